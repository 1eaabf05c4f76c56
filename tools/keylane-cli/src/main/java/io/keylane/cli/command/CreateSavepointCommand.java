package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.node.StartupException;
import io.keylane.transfer.savepoint.PortableOffsets;
import io.keylane.transfer.savepoint.SavepointAccess;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointWriter;
import io.keylane.transfer.state.PinnedScan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        description = "Copies one checkpoint to a directory or to s3://BUCKET/PREFIX, while the job continues.")
public class CreateSavepointCommand implements Callable<Integer> {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

    @Command(name = "backup", description = "The same as 'savepoint create'.")
    public static final class Backup extends CreateSavepointCommand {}

    @Mixin
    ClusterTarget target;

    @Mixin
    SavepointAccessOption accessOption;

    @Mixin
    PortableOption portableOption;

    @Option(names = "--stop", description = "Stops the job first, so that a restore repeats no output.")
    boolean stopsJob;

    @Option(
            names = "--base",
            paramLabel = "SAVEPOINT",
            description = "An earlier savepoint, whose unchanged runs are shared instead of copied.")
    @Nullable
    SavepointAddress base;

    @Option(
            names = "--work-directory",
            paramLabel = "DIRECTORY",
            description = SavepointCommand.WORK_DIRECTORY_DESCRIPTION)
    @Nullable
    Path workDirectory;

    @Parameters(
            paramLabel = "SAVEPOINT",
            description = "A new or empty directory or prefix, or that of an interrupted savepoint.")
    SavepointAddress address;

    @Override
    public Integer call() throws IOException {
        SavepointAccess access = accessOption.createAccess(target.loadConfiguration());
        JobGraph graph = portableOption.loadJob(target);
        target.runOperation(client -> {
            var writer = new SavepointWriter(
                    client, address.openStorage(access), base == null ? null : base.openStorage(access), workDirectory);
            if (stopsJob) {
                // Without workers, only this command can replay the logged records that a stop waits for.
                PinnedScan.awaitEditableCheckpoint(client);
                client.stopJob(STOP_TIMEOUT);
            }
            SavepointManifest manifest = writer.writeSavepoint(graph);
            SavepointCommand.printSavepoint("Saved", manifest);
            System.out.printf("Copied %d bytes from the storage nodes.%n", writer.getCopiedBytes());
            List<String> failures = graph == null ? List.of() : PortableOffsets.listRestoreFailures(graph, manifest);
            if (!failures.isEmpty()) {
                throw new StartupException(String.join(System.lineSeparator(), failures));
            }
        });
        return 0;
    }
}
