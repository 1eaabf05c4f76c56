package io.keylane.cli.command;

import io.keylane.launcher.process.Settings;
import io.keylane.node.config.Configuration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;

/** The options of a command that needs no cluster, but takes the {@code s3.} settings from its configuration. */
final class OptionalClusterTarget {
    @ArgGroup
    ClusterTarget.@Nullable Location location;

    Configuration loadConfiguration() {
        if (location == null) {
            return Settings.validateSettings(Map.of());
        }
        ClusterTarget target = new ClusterTarget();
        target.location = location;
        return target.loadConfiguration();
    }
}
