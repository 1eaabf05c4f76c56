package io.keylane.launcher.process;

import io.keylane.node.config.Configuration;
import java.nio.file.Path;
import java.util.List;

/** Where the settings of one node come from. {@code overrides}, each {@code NAME=VALUE}, take precedence. */
public record NodeConfiguration(Role role, Path file, List<String> overrides) {
    public Configuration loadConfiguration() {
        return Settings.loadConfiguration(file, overrides);
    }
}
