package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.admin.ClusterClient;
import io.keylane.s3server.LocalS3Server;
import io.keylane.transfer.savepoint.SavepointAccess;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointSeries;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.savepoint.SavepointWriter;
import io.keylane.transfer.state.PinnedScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Savepoints on an S3 server on loopback. */
class ObjectStorageIT extends AccountClusterFixture {
    /** Each shard then has a run that needs a multipart upload. */
    private static final int RECORD_COUNT = 40_000;

    private static final String PARENT = "s3://" + LocalS3Server.BUCKET + "/all jobs+1";
    private static final String FIRST = PARENT + "/first";
    private static final String SECOND = PARENT + "/second";

    private LocalS3Server server;
    private List<?> keyOption;

    @BeforeEach
    void startProcesses() throws Exception {
        server = new LocalS3Server(directory.resolveSibling("server"), Keylane.findFreePorts());
        environment.putAll(server.getEnvironment());
        keyOption = createKeyOption("key");
        startBulkJob(server, RECORD_COUNT);
    }

    @AfterEach
    void stopServer() throws Exception {
        server.stopServer();
    }

    @Test
    void restoresEncryptedIncrementAfterFaultsAndDeletionOfItsBase() throws IOException {
        Set<String> expectedEntries = exportEntries();
        runCommand("savepoint create", "--portable", directory.resolveSibling("refused"))
                .requireFailure("computeFingerprint");
        saveWithFaults();
        runCommand("savepoint verify", keyOption, FIRST).requireSuccess();

        runCommand("savepoint create", "--base", FIRST, SECOND).requireFailure("is encrypted");
        // The first completions of the manifest and of its copy conflict, so each needs a new upload.
        Set<String> namePrefixes = ConcurrentHashMap.newKeySet();
        server.setConflictCondition(
                key -> key.contains("manifest") && namePrefixes.add(key.substring(0, key.indexOf("manifest"))));
        assertThat(runCommand("savepoint create", keyOption, "--base", FIRST, SECOND)
                        .requireSuccess()
                        .output())
                .contains("Copied 0 bytes");
        assertThat(namePrefixes).hasSize(2);
        runCommand("cluster start-node", "storage-0").requireSuccess();
        runCommand("savepoint delete", FIRST).requireSuccess();
        runCommand("savepoint restore", "--replace", createKeyOption("other-key"), SECOND)
                .requireFailure("encrypted with another key");

        long savedBytes =
                listRuns().stream().mapToLong(file -> file.toFile().length()).sum();
        server.takeSentBytes();
        runCommand("savepoint restore", "--replace", keyOption, SECOND).requireSuccess();
        assertThat((double) server.takeSentBytes() / (double) savedBytes).isBetween(1.0, 3.01);
        assertThat(exportEntries().equals(expectedEntries)).isTrue();

        List<Path> runsBeforeErasure = listRuns();
        assertThat(runCommand("state erase", keyOption, BulkJob.OPERATOR, 7)
                        .requireSuccess()
                        .output())
                .contains("Erased 1 keys from " + SECOND);
        assertThat(runsBeforeErasure).anyMatch(Files::notExists);
        runCommand("savepoint restore", "--replace", keyOption, SECOND).requireSuccess();
        assertThat(exportEntries().size()).isEqualTo(RECORD_COUNT - 1);

        refuseDamagedRun();
        runCommand("savepoint delete", SECOND).requireSuccess();
        assertThat(server.listFiles("")).isEmpty();
        assertThat(runCommand("savepoint list").requireSuccess().output()).isEmpty();
    }

    @Test
    void savesNoSuccessorInSeriesOfReplacedJob() throws IOException {
        ClusterClient client = cluster.createClient(BulkJob.NAME);
        SavepointStorage parent =
                new SavepointAddress(directory.resolveSibling("series").toString()).openStorage(SavepointAccess.LOCAL);
        SavepointSeries.Round round = new SavepointSeries(
                        parent, PinnedScan.describeCheckpoint(client).jobInstanceId())
                .planRound(Instant.now());
        runCommand("backup", FIRST).requireSuccess();
        runCommand("savepoint restore", "--replace", FIRST).requireSuccess();

        assertThatThrownBy(() -> SavepointWriter.createForRound(client, round).writeSavepoint(null))
                .hasMessageContaining("was replaced");
    }

    @Test
    void savesAndRestoresWhileOneNodeIsDeniedAccess() throws IOException {
        cluster.killNode("storage-0");
        Path credentials = Files.writeString(
                directory.resolveSibling("credentials"),
                "[default]\naws_access_key_id=wrong\naws_secret_access_key=wrong\n");
        Path configuration = directory.resolve("config/storage-0.properties");
        Files.writeString(configuration, replaceSetting(configuration, "s3.credentials-file", credentials));
        runCommand("cluster start-node", "storage-0").requireSuccess();
        Keylane.waitUntil(
                "storage-0 serves its shards",
                () -> cluster.createClient(null).getStatus().underReplicatedShardCount() == 0);

        assertThat(runCommand("backup", FIRST).requireSuccess().errors()).contains("storage-0: ", "status=403");
        assertThat(runCommand("backup", "--base", FIRST, SECOND)
                        .requireSuccess()
                        .errors())
                .doesNotContain("Copying its run");
        runCommand("savepoint restore", "--replace", SECOND).requireSuccess();

        assertThat(exportEntries().size()).isEqualTo(RECORD_COUNT);
    }

    /** The command has a server of its own for the same bucket. */
    @Test
    void findsDamagedRunOfSeriesWithoutReadingRunsInCommand() throws Exception {
        var commandServer = new LocalS3Server(directory.resolveSibling("server"), 0);
        try {
            Set<String> readKeys = ConcurrentHashMap.newKeySet();
            commandServer.setHook((key, isWrite) -> readKeys.add(key));
            Path configuration = Files.writeString(
                    directory.resolve("config/command.properties"),
                    replaceSetting(
                            directory.resolve("config/worker-0.properties"),
                            "s3.endpoint",
                            commandServer.getEndpoint()));
            List<?> schedule =
                    List.of("savepoint", "schedule", "--config", configuration, keyOption, "--keep", 2, PARENT);
            Keylane.runCommand(schedule).requireSuccess();
            Keylane.runCommand(schedule).requireSuccess();
            Path damagedRun = flipBit(Collections.max(
                    listRuns(), Comparator.comparingLong(file -> file.toFile().length())));

            Keylane.Result round = Keylane.runCommand(schedule).requireSuccess();

            assertThat(round.errors())
                    .containsPattern(damagedRun.getFileName() + " is damaged.*Copying its run")
                    .containsPattern("does not count for --keep.*" + damagedRun.getFileName() + " is damaged");
            assertThat(round.output()).doesNotContain("Deleted");
            assertThat(Keylane.runCommand(schedule).requireSuccess().output()).contains("Deleted");
            assertThat(damagedRun).doesNotExist();
            assertThat(readKeys).isNotEmpty().noneMatch(key -> key.endsWith(".run"));
        } finally {
            commandServer.stopServer();
        }
    }

    private static String replaceSetting(Path configuration, String name, Object value) throws IOException {
        return Files.readString(configuration).replaceFirst("(?m)^" + name + "=.*", name + "=" + value);
    }

    private static Path flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        return Files.write(file, bytes);
    }

    /** Leaves {@link #FIRST} complete, and storage-0 dead. */
    private void saveWithFaults() {
        environment.put("AWS_SECRET_ACCESS_KEY", "wrong-secret");
        ProcessBuilder withoutSettings = Keylane.prepareCommand("savepoint", "verify", FIRST);
        withoutSettings.environment().putAll(environment);
        Keylane.runProcess(withoutSettings).requireFailure("status=403", FIRST);
        environment.putAll(server.getEnvironment());

        AtomicInteger writeCount = new AtomicInteger();
        server.setHook((key, isWrite) -> {
            if (isWrite && writeCount.incrementAndGet() > 3) {
                throw LocalS3Server.createError(403, "QuotaExceeded");
            }
        });
        requireError(runCommand("savepoint create", keyOption, FIRST), "QuotaExceeded");
        runCommand("savepoint verify", keyOption, FIRST).requireFailure("not a complete savepoint");

        writeCount.set(0);
        server.setHook((key, isWrite) -> {
            int count = key.endsWith(".run") ? writeCount.incrementAndGet() : 0;
            if (count == 1) {
                cluster.killNode("storage-0");
            } else if (count % 3 == 2) {
                throw LocalS3Server.createError(503, "SlowDown");
            }
        });
        runCommand("savepoint create", keyOption, FIRST).requireSuccess();
        server.setHook((key, isWrite) -> {});
    }

    private void refuseDamagedRun() throws IOException {
        Path run = flipBit(listRuns().get(0));
        byte[] bytes = Files.readAllBytes(run);
        requireError(runCommand("savepoint verify", keyOption, SECOND), run.getFileName() + " is damaged");
        requireError(
                runCommand("savepoint restore", "--replace", keyOption, SECOND), run.getFileName() + " is damaged");
        Files.write(run, Arrays.copyOf(bytes, bytes.length - 1));
        requireError(runCommand("savepoint verify", keyOption, SECOND), run.getFileName() + " must be an object of");
    }

    /** Progress lines may precede the error. */
    private static void requireError(Keylane.Result result, String expectedText) {
        assertThat(result.errors()).contains(expectedText).doesNotContain("\tat ", LocalS3Server.SECRET_KEY);
        assertThat(result.exitCode()).isOne();
    }

    private List<Path> listRuns() throws IOException {
        return server.listFiles("").stream()
                .filter(file -> file.toString().endsWith(".run"))
                .toList();
    }

    private Set<String> exportEntries() {
        return runCommand("state export")
                .requireSuccess()
                .output()
                .lines()
                .skip(1)
                .collect(Collectors.toSet());
    }

    private List<?> createKeyOption(String fileName) throws IOException {
        byte[] key = new byte[32];
        new SecureRandom().nextBytes(key);
        return List.of(
                "--encryption-key",
                Files.writeString(
                        directory.resolveSibling(fileName), Base64.getEncoder().encodeToString(key) + "\r\n"));
    }
}
