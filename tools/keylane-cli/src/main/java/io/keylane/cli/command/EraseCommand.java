package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import io.keylane.transfer.edit.KeyArgument;
import io.keylane.transfer.edit.StateEraser;
import io.keylane.transfer.savepoint.SavepointAccess;
import io.keylane.transfer.savepoint.SavepointAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "erase",
        description = "Deletes all state and timers of keys, also from the storage nodes' files and from savepoints.")
final class EraseCommand implements Callable<Integer> {
    @Mixin
    ClusterTarget target;

    @Mixin
    ClassPathOption classPath;

    @Mixin
    SavepointAccessOption accessOption;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "Each wait for storage nodes or savepoints. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 3600;

    @Option(
            names = "--keys-file",
            paramLabel = "FILE",
            description =
                    "Has one key per line; - is standard input. Other users can see arguments, but not these keys.")
    @Nullable
    Path keysFile;

    @Option(
            names = "--savepoint",
            paramLabel = "SAVEPOINT",
            description = "One that savepoint list omits, such as a copy; repeatable.")
    List<SavepointAddress> savepoints = new ArrayList<>();

    @Option(
            names = "--storage-nodes",
            paramLabel = "NAME",
            split = ",",
            description =
                    "All that a deployment has had, if the command asks for them. The coordinators remember them.")
    List<String> storageNodeNames = new ArrayList<>();

    @Option(
            names = "--map",
            paramLabel = "OPERATOR/STATE",
            description = "A map state that also loses the keys as its map keys; repeatable.")
    List<String> mapNames = new ArrayList<>();

    @Option(
            names = "--no-wait",
            description =
                    "Returns once neither the job nor a restore has the keys, and rewrites no savepoint. 'keylane status' shows when their last byte is gone.")
    boolean returnsEarly;

    @Parameters(index = "0", paramLabel = "OPERATOR", description = "The name of a keyed operator.")
    String operator;

    @Parameters(index = "1..*", paramLabel = "KEY", description = "As for state get.")
    List<String> keyTexts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        List<KeyArgument> keys = new ArrayList<>(KeyArgument.fromCommandLine(keyTexts));
        if (keysFile != null) {
            keys.addAll(KeyArgument.readFile(keysFile));
        }
        if (keys.isEmpty()) {
            throw new StartupException("Expected at least one key, as KEY or in --keys-file");
        }
        SavepointAccess savepointAccess = accessOption.createAccess(target.loadConfiguration());
        JobGraph graph = target.loadJobFormats(classPath.classPaths);
        List<String> nodeNames = new ArrayList<>(storageNodeNames);
        LocalCluster cluster = target.findLocalCluster();
        if (cluster != null) {
            // A local cluster deletes the directory of each node that leaves it.
            cluster.readManifest().findNodes(Role.STORAGE).forEach(node -> nodeNames.add(node.name()));
        }
        target.runOperation(client -> {
            var eraser = new StateEraser(
                    client,
                    target.getJobName(),
                    graph,
                    Duration.ofSeconds(timeoutSeconds),
                    savepointAccess,
                    (location, manifest) -> LocalCluster.mayBeFromOtherPath(
                            client.getAccess(), location, manifest.creationEpochMillis()));
            if (!nodeNames.isEmpty()) {
                eraser.recordStorageNodes(nodeNames);
            }
            eraser.eraseKeys(operator, mapNames, keys, savepoints, !returnsEarly, System.out::println);
        });
        if (returnsEarly) {
            System.out.println(
                    "The keys are deleted. Files still hold them until 'keylane status' shows that the last byte is gone.");
            return 0;
        }
        System.out.println("No storage node's files hold the erased entries any more, nor do the job's savepoints.");
        System.out.println(
                "Earlier exports still do, and so do savepoints that neither 'savepoint list' nor --savepoint names.");
        return 0;
    }
}
