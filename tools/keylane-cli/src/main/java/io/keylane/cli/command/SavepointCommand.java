package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.node.StartupException;
import io.keylane.transfer.savepoint.OffsetTranslation;
import io.keylane.transfer.savepoint.RegisteredSavepoints;
import io.keylane.transfer.savepoint.Savepoint;
import io.keylane.transfer.savepoint.SavepointAccess;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.savepoint.TransferAssistant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "savepoint",
        subcommands = {CreateSavepointCommand.class, ScheduleCommand.class},
        description = "Copies a job's state to a directory or to object storage, and restores it.")
public final class SavepointCommand {
    static final String WORK_DIRECTORY_DESCRIPTION =
            "A directory on a shared file system, through which 'savepoint assist' on other machines takes part.";

    @Command(name = "verify", description = "Reads a savepoint and checks all its checksums.")
    void verifySavepoint(
            @Mixin OptionalClusterTarget target,
            @Mixin SavepointAccessOption accessOption,
            @Parameters(paramLabel = "SAVEPOINT") SavepointAddress address)
            throws IOException {
        try (var source = Savepoint.open(address.openStorage(accessOption.createAccess(target.loadConfiguration())))) {
            source.verifyBlocks();
            printSavepoint("Verified", source.getManifest());
        }
    }

    @Command(name = "offsets", description = "Prints the next offset of each input partition of a savepoint as JSON.")
    void printOffsets(
            @Mixin OptionalClusterTarget target, @Parameters(paramLabel = "SAVEPOINT") SavepointAddress address)
            throws IOException {
        SavepointStorage storage =
                address.openStorage(SavepointAccessOption.createAccessWithoutKeys(target.loadConfiguration()));
        System.out.println(OffsetTranslation.formatOffsets(
                SavepointManifest.readManifest(storage).sourceOffsets()));
    }

    @Command(name = "restore", description = "Creates a job from a savepoint. Repeat it to continue after a failure.")
    void restoreSavepoint(
            @Mixin ClusterTarget target,
            @Mixin ClassPathOption classPath,
            @Mixin SavepointAccessOption accessOption,
            @Mixin OffsetTranslationOptions translationOptions,
            @Option(names = "--replace", description = StateLoads.REPLACE_DESCRIPTION) boolean replacesJob,
            @Option(names = "--repeat-output", description = StateLoads.REPEAT_OUTPUT_DESCRIPTION)
                    boolean repeatsOutput,
            @Option(names = "--work-directory", paramLabel = "DIRECTORY", description = WORK_DIRECTORY_DESCRIPTION)
                    @Nullable
                    Path workDirectory,
            @Parameters(paramLabel = "SAVEPOINT") SavepointAddress address)
            throws IOException {
        SavepointStorage storage = address.openStorage(accessOption.createAccess(target.loadConfiguration()));
        OffsetTranslation translation = translationOptions.readTranslation();
        JobGraph graph = target.loadJob(classPath.classPaths);
        target.runOperation(client -> new StateLoads(client, target.getJobName(), graph, replacesJob, repeatsOutput)
                .restoreSavepoint(storage, workDirectory, translation));
    }

    @Command(
            name = "assist",
            description = "Copies some shards of a savepoint or restore that runs on another machine.")
    void assistTransfer(
            @Mixin ClusterTarget target,
            @Mixin SavepointAccessOption accessOption,
            @Parameters(paramLabel = "WORK_DIRECTORY", description = "The --work-directory of that command.")
                    Path workDirectory)
            throws IOException {
        long byteCount = new TransferAssistant(
                        target.createClient().getAccess(), accessOption.createAccess(target.loadConfiguration()))
                .assistTransfer(workDirectory);
        System.out.printf("Copied %d bytes.%n", byteCount);
    }

    @Command(
            name = "list",
            description = "Lists the savepoints that the cluster has written or restored. An erasure covers them.")
    void listSavepoints(@Mixin ClusterTarget target) throws IOException {
        SavepointAccess access = SavepointAccessOption.createAccessWithoutKeys(target.loadConfiguration());
        target.runOperation(client -> {
            for (SavepointLocation location :
                    client.listSavepoints(client.getStatus().job())) {
                if (location.equals(SavepointLocation.UNLISTED)) {
                    System.out.println("The list may lack savepoints from before the coordinators lost their log.");
                    continue;
                }
                String failure = RegisteredSavepoints.findAccessFailure(location, access);
                System.out.printf(
                        "%s on %s, checkpoint %s%s%n",
                        location.path(), location.host(), location.checkpoint(), failure == null ? "" : ": " + failure);
            }
        });
    }

    @Command(
            name = "delete",
            description = "Deletes a savepoint and the runs that no other one needs, and removes it from the list.")
    void deleteSavepoint(@Mixin ClusterTarget target, @Parameters(paramLabel = "SAVEPOINT") SavepointAddress address)
            throws IOException {
        SavepointStorage storage =
                address.openStorage(SavepointAccessOption.createAccessWithoutKeys(target.loadConfiguration()));
        target.runOperation(
                client -> new RegisteredSavepoints(client, client.getStatus().job()).deleteSavepoint(storage));
        System.out.printf("Deleted %s.%n", storage);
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
            @Parameters(paramLabel = "SAVEPOINT") @Nullable List<SavepointAddress> addresses)
            throws IOException {
        if (addresses == null && !includesMissing && !includesUnlisted) {
            throw new StartupException("Expected a SAVEPOINT, --missing or --unlisted");
        }
        SavepointAccess access = SavepointAccessOption.createAccessWithoutKeys(target.loadConfiguration());
        target.runOperation(client -> {
            var savepoints = new RegisteredSavepoints(client, client.getStatus().job());
            Set<SavepointLocation> locations = new LinkedHashSet<>();
            for (SavepointAddress address : addresses == null ? List.<SavepointAddress>of() : addresses) {
                List<SavepointLocation> matches = savepoints.findLocations(address.openStorage(access));
                if (matches.isEmpty()) {
                    throw new StartupException(
                            "%s is not in the output of 'keylane savepoint list'".formatted(address));
                }
                locations.addAll(matches);
            }
            for (SavepointLocation location : savepoints.listLocations()) {
                if (includesMissing && RegisteredSavepoints.isMissing(location, access)) {
                    locations.add(location);
                }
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

    static void printSavepoint(String action, SavepointManifest manifest) {
        System.out.printf(
                "%s checkpoint %s of job %s: %d bytes.%n",
                action,
                manifest.checkpoint(),
                manifest.job(),
                Arrays.stream(manifest.shardFileBytes()).sum());
    }
}
