package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.node.StartupException;
import io.keylane.transfer.savepoint.RegisteredSavepoints;
import io.keylane.transfer.savepoint.Savepoint;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointWriter;
import io.keylane.transfer.savepoint.TransferAssistant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "savepoint", aliases = "backup", description = "Copies a job's state to a directory, and restores it.")
public final class SavepointCommand {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    private static final String WORK_DIRECTORY_DESCRIPTION =
            "A directory on a shared file system, through which 'savepoint assist' on other machines takes part.";

    @Command(name = "create", description = "Copies one checkpoint to a directory, while the job continues.")
    void createSavepoint(
            @Mixin ClusterTarget target,
            @Option(names = "--stop", description = "Stops the job first, so that a restore repeats no output.")
                    boolean stopsJob,
            @Option(
                            names = "--base",
                            paramLabel = "SAVEPOINT",
                            description = "An earlier savepoint, whose unchanged files are linked instead of copied.")
                    @Nullable
                    Path baseDirectory,
            @Option(names = "--work-directory", paramLabel = "DIRECTORY", description = WORK_DIRECTORY_DESCRIPTION)
                    @Nullable
                    Path workDirectory,
            @Parameters(
                            paramLabel = "SAVEPOINT",
                            description = "A new or empty directory, or that of an interrupted savepoint.")
                    Path directory)
            throws IOException {
        target.runOperation(client -> {
            var writer = new SavepointWriter(client, directory, baseDirectory, workDirectory);
            if (stopsJob) {
                client.stopJob(STOP_TIMEOUT);
            }
            printSavepoint("Saved", writer.writeSavepoint());
            System.out.printf("Copied %d bytes from the storage nodes.%n", writer.getDownloadedBytes());
        });
    }

    @Command(name = "verify", description = "Reads a savepoint and checks all its checksums.")
    void verifySavepoint(@Parameters(paramLabel = "SAVEPOINT") Path directory) throws IOException {
        try (var source = Savepoint.open(directory)) {
            source.verifyBlocks();
            printSavepoint("Verified", source.getManifest());
        }
    }

    @Command(name = "restore", description = "Creates a job from a savepoint. Repeat it to continue after a failure.")
    void restoreSavepoint(
            @Mixin ClusterTarget target,
            @Mixin ClassPathOption classPath,
            @Option(names = "--replace", description = StateLoads.REPLACE_DESCRIPTION) boolean replacesJob,
            @Option(names = "--repeat-output", description = StateLoads.REPEAT_OUTPUT_DESCRIPTION)
                    boolean repeatsOutput,
            @Option(names = "--work-directory", paramLabel = "DIRECTORY", description = WORK_DIRECTORY_DESCRIPTION)
                    @Nullable
                    Path workDirectory,
            @Parameters(paramLabel = "SAVEPOINT") Path directory)
            throws IOException {
        JobGraph graph = target.loadJob(classPath.classPaths);
        target.runOperation(client -> new StateLoads(client, target.getJobName(), graph, replacesJob, repeatsOutput)
                .restoreSavepoint(directory, workDirectory));
    }

    @Command(
            name = "assist",
            description = "Copies some shards of a savepoint or restore that runs on another machine.")
    void assistTransfer(
            @Mixin ClusterTarget target,
            @Parameters(paramLabel = "WORK_DIRECTORY", description = "The --work-directory of that command.")
                    Path workDirectory)
            throws IOException {
        long byteCount = new TransferAssistant(target.createClient().getAccess()).assistTransfer(workDirectory);
        System.out.printf("Copied %d bytes.%n", byteCount);
    }

    @Command(
            name = "list",
            description = "Lists the savepoints that the cluster has written or restored. An erasure covers them.")
    void listSavepoints(@Mixin ClusterTarget target) throws IOException {
        target.runOperation(client -> {
            for (SavepointLocation location :
                    client.listSavepoints(client.getStatus().job())) {
                if (location.equals(SavepointLocation.UNLISTED)) {
                    System.out.println("The list may lack savepoints from before the coordinators lost their log.");
                    continue;
                }
                String failure = RegisteredSavepoints.findAccessFailure(location);
                System.out.printf(
                        "%s on %s, checkpoint %s%s%n",
                        location.path(), location.host(), location.checkpoint(), failure == null ? "" : ": " + failure);
            }
        });
    }

    @Command(name = "forget", description = "Removes deleted savepoints from the list. It deletes no file.")
    void forgetSavepoints(
            @Mixin ClusterTarget target,
            @Option(names = "--missing", description = "All that this machine has written and no longer has.")
                    boolean includesMissing,
            @Option(
                            names = "--unlisted",
                            description = "Those that the list has lacked since the coordinators lost their log.")
                    boolean includesUnlisted,
            @Parameters(paramLabel = "SAVEPOINT") @Nullable List<Path> directories)
            throws IOException {
        if (directories == null && !includesMissing && !includesUnlisted) {
            throw new StartupException("Expected a SAVEPOINT, --missing or --unlisted");
        }
        target.runOperation(client -> {
            var savepoints = new RegisteredSavepoints(client, client.getStatus().job());
            Set<SavepointLocation> locations = new LinkedHashSet<>();
            for (Path directory : directories == null ? List.<Path>of() : directories) {
                List<SavepointLocation> matches = savepoints.findLocations(directory);
                if (matches.isEmpty()) {
                    throw new StartupException(
                            "%s is not in the output of 'keylane savepoint list'".formatted(directory));
                }
                locations.addAll(matches);
            }
            if (includesMissing) {
                savepoints.listLocations().stream()
                        .filter(RegisteredSavepoints::isMissing)
                        .forEach(locations::add);
            }
            for (SavepointLocation location : locations) {
                client.registerSavepoint(location, false);
                System.out.printf("Forgot %s on %s.%n", location.path(), location.host());
            }
            if (includesUnlisted) {
                client.registerSavepoint(SavepointLocation.UNLISTED, false);
                System.out.println("Erasures now cover only the listed savepoints, and those of --savepoint.");
            }
        });
    }

    private static void printSavepoint(String action, SavepointManifest manifest) {
        System.out.printf(
                "%s checkpoint %s of job %s: %d bytes.%n",
                action,
                manifest.checkpoint(),
                manifest.job(),
                Arrays.stream(manifest.shardFileBytes()).sum());
    }
}
