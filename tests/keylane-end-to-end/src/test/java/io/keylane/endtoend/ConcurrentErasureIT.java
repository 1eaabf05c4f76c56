package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.keylane.admin.ClusterClient;
import io.keylane.s3server.LocalS3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs {@code state erase --no-wait} while other commands write or restore a savepoint, with an S3 server on loopback. */
class ConcurrentErasureIT extends AccountClusterFixture {
    private static final int RECORD_COUNT = 20;
    private static final String BUCKET_SAVEPOINT = "s3://" + LocalS3Server.BUCKET + "/job/savepoint";

    private record RunningCommand(Process process, Path logFile) {
        void sendSignal(String signal) {
            Keylane.sendSignal(signal, process.pid());
        }

        void requireSuccess() throws IOException, InterruptedException {
            assertThat(process.waitFor(Keylane.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
        }
    }

    private final List<Process> processes = new ArrayList<>();
    private final CompletableFuture<Boolean> uploadPermit = new CompletableFuture<>();
    private LocalS3Server server;
    private ClusterClient client;

    @BeforeEach
    void startProcesses() throws Exception {
        server = new LocalS3Server(directory.resolveSibling("server"), Keylane.findFreePorts());
        environment.putAll(server.getEnvironment());
        startBulkJob(server, RECORD_COUNT);
        client = cluster.createClient(BulkJob.NAME);
    }

    @AfterEach
    void stopProcesses() throws Exception {
        processes.forEach(Process::destroyForcibly);
        uploadPermit.complete(true);
        server.stopServer();
    }

    @Test
    void restoresNoKeyThatWasErasedDuringSavepointOrRestore() throws Exception {
        Path directorySavepoint = directory.resolveSibling("savepoint");
        eraseKeyDuringSavepoints(0, directorySavepoint);
        eraseKeyDuringRestore(1);
        assertThat(exportKeys()).isEqualTo(listKeysFrom(2));

        runCommand("savepoint restore --replace", directorySavepoint).requireSuccess();
        assertThat(exportKeys()).isEqualTo(listKeysFrom(2));
        eraseKeyDuringDeletion(2);
    }

    /** The savepoint is deleted, as by a schedule, after the erasure has read it. */
    private void eraseKeyDuringDeletion(long key) {
        var deletion = new CompletableFuture<Keylane.Result>();
        server.setHook((objectKey, isWrite) -> {
            if (isWrite && objectKey.endsWith("manifest.json")) {
                server.setHook((laterKey, isLaterWrite) -> {});
                deletion.complete(runCommand("savepoint delete", BUCKET_SAVEPOINT));
                throw LocalS3Server.createError(412, "PreconditionFailed");
            }
        });
        runCommand("state erase --no-wait", BulkJob.OPERATOR, key).requireSuccess();
        assertThat(deletion).isCompletedWithValueMatching(result -> result.exitCode() == 0);
    }

    /** Both savepoints have pinned a checkpoint before the deletion. The coordinators list only that in the bucket. */
    private void eraseKeyDuringSavepoints(long key, Path directorySavepoint) throws Exception {
        var uploadStart = new CompletableFuture<Boolean>();
        server.setHook((objectKey, isWrite) -> {
            if (objectKey.endsWith(".run")) {
                uploadStart.complete(true);
                uploadPermit.join();
            }
        });
        Path fingerprintFile = Files.createFile(directory.resolveSibling("fingerprint"));
        environment.put(OffsetSource.FINGERPRINT_FILE_VARIABLE, fingerprintFile.toString());
        RunningCommand directoryWriter = startCommand("savepoint create --portable", directorySavepoint);
        Keylane.waitUntil("a checkpoint is pinned", () -> client.describeErasureScope(BulkJob.NAME)
                .hasPin());
        RunningCommand bucketWriter = startCommand("savepoint create", BUCKET_SAVEPOINT);
        Keylane.waitUntil("an upload has started", uploadStart::isDone);

        RunningCommand erasure = startCommand("state erase --no-wait", BulkJob.OPERATOR, key);
        Keylane.waitUntil(
                "the erasure waits or has ended",
                () -> !erasure.process.isAlive()
                        || contentOf(erasure.logFile.toFile())
                                .contains("another command that writes " + BUCKET_SAVEPOINT));
        uploadPermit.complete(true);
        bucketWriter.requireSuccess();
        erasure.requireSuccess();
        Files.delete(fingerprintFile);
        directoryWriter.requireSuccess();
    }

    /** The whole erasure runs after the restore has read the manifest, and before the coordinators know that restore. */
    private void eraseKeyDuringRestore(long key) throws Exception {
        var restore = new CompletableFuture<RunningCommand>();
        server.takeSentBytes();
        server.setHook((objectKey, isWrite) -> restore.join().sendSignal("STOP"));
        restore.complete(startCommand("savepoint restore --replace", BUCKET_SAVEPOINT));
        Keylane.waitUntil("the server has sent the manifest", () -> server.takeSentBytes() > 0);
        server.setHook((objectKey, isWrite) -> {});

        runCommand("state erase --no-wait", BulkJob.OPERATOR, key).requireSuccess();
        restore.join().sendSignal("CONT");
        restore.join().requireSuccess();
    }

    private RunningCommand startCommand(String command, Object... arguments) throws IOException {
        Path logFile = directory.resolveSibling("command-" + processes.size() + ".log");
        Process process = prepareCommand(command, arguments)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        processes.add(process);
        return new RunningCommand(process, logFile);
    }

    private List<Long> exportKeys() {
        return runCommand("state export").parseJsonLines().stream()
                .skip(1)
                .map(line -> line.path("key").asLong())
                .sorted()
                .toList();
    }

    private static List<Long> listKeysFrom(long firstKey) {
        return LongStream.range(firstKey, RECORD_COUNT).boxed().toList();
    }
}
