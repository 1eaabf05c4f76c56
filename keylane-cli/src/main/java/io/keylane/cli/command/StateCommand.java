package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.cli.state.StateExporter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "state", description = "Reads committed state.")
public final class StateCommand {
    /** Unlike {@code System.out}, it reports a closed pipe or a full disk. */
    private static final OutputStream STANDARD_OUTPUT = new FileOutputStream(FileDescriptor.out);

    @Command(name = "export", description = "Prints all state and timers of one checkpoint as JSON Lines.")
    void exportState(@Mixin ClusterTarget target, @Mixin ClassPathOption classPath) throws IOException {
        createExporter(target, classPath).exportState(STANDARD_OUTPUT);
    }

    @Command(name = "get", description = "Prints the state and timers of one key as JSON.")
    void exportKey(
            @Mixin ClusterTarget target,
            @Mixin ClassPathOption classPath,
            @Option(names = "--json", description = "Has no effect: the output is always JSON.") boolean unusedIsJson,
            @Parameters(paramLabel = "OPERATOR", description = "The name of a keyed operator.") String operator,
            @Parameters(paramLabel = "KEY", description = "A string key as it is; any other key as JSON.") String key)
            throws IOException {
        createExporter(target, classPath).exportKey(operator, key, STANDARD_OUTPUT);
    }

    private static StateExporter createExporter(ClusterTarget target, ClassPathOption classPath) {
        JobGraph graph = target.loadJob(classPath.classPaths);
        return new StateExporter(target.createClient(), graph);
    }
}
