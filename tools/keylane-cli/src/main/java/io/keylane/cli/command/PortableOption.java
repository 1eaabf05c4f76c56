package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which a savepoint gets the fingerprints of its offsets. */
final class PortableOption {
    @Option(
            names = "--portable",
            description =
                    "Lets a restore find the offsets in a mirror of the input. It needs the job's classes, and reads the input.")
    boolean isPortable;

    @Mixin
    ClassPathOption classPath;

    /** Returns null without the option. */
    @Nullable
    JobGraph loadJob(ClusterTarget target) {
        return isPortable ? target.loadJob(classPath.classPaths) : null;
    }
}
