package io.keylane.cli.command;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that adds a user's own jobs. */
final class ClassPathOption {
    @Option(
            names = "--class-path",
            paramLabel = "PATH",
            description = "Jars and directories with your own job, in the syntax of java -cp.")
    List<String> classPaths = new ArrayList<>();
}
