package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.ErasureStatus;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Role;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.format.Compression;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.stateclient.ClientSettings;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.editor.StateEditor;
import io.keylane.transfer.session.ToolSession;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Changes the stored state of one job, on real processes, in each way that an operator can. */
class StoredStateIT extends AccountClusterFixture {
    private static final long RECORD_COUNT = 1000;
    private static final String KEY = AccountJob.selectKey(1);

    @Test
    void importsEvolvesAndErasesState() throws Exception {
        startCluster(RECORD_COUNT);
        waitForOffset(RECORD_COUNT);
        runCommand("cluster stop").requireSuccess();
        List<String> exported =
                runCommand("state export").requireSuccess().output().lines().toList();
        assertThat(cluster.readManifest().findLiveNodes()).isEmpty();
        assertThat(String.join("\n", exported))
                .contains("\"index\":2", "\"map_key\":2", "\"processing_timer\"", "\"timer\"");

        startCluster(2 * RECORD_COUNT);
        waitForOffset(2 * RECORD_COUNT);
        Set<String> expectedEntries = exportEntries();
        importFiles(exported);
        // The imported job reads the second half again, and must arrive at the same state.
        waitForOffset(2 * RECORD_COUNT);
        assertThat(exportEntries()).isEqualTo(expectedEntries);

        runCommand("cluster upgrade", "--", "retyped", 0).requireFailure("state='account'", "field='count'");
        runCommand("cluster upgrade", "--", "extended", 2 * RECORD_COUNT).requireSuccess();
        assertThat(runCommand("state get", AccountJob.OPERATOR, KEY).output())
                .contains("{\"owner\":null,\"count\":40}");

        eraseKey();
        failImportOfMissingJob(exported.get(0));
    }

    @Test
    void keepsSavepointOfOriginalDuringErasureInCopy() throws Exception {
        Path savepoint = startAndCreateSavepoint();
        runCommand("cluster stop").requireSuccess();
        Path original = directory;
        switchToDirectory(copyDirectory());
        Files.move(original, original.resolveSibling("moved"));
        startCluster(RECORD_COUNT);

        var result = Keylane.runCommand(
                List.of("state", "erase", "--config", directory.resolve("config/worker-0.properties")),
                List.of("--class-path", getTestClasses(), AccountJob.OPERATOR, KEY));
        assertThat(findFilesWithText(savepoint, KEY)).as("after --config").isNotEmpty();
        assertThat(result.exitCode()).isOne();
        assertThat(result.errors()).contains(savepoint.toRealPath() + ", which is unchanged");

        runCommand("savepoint restore --replace", savepoint).requireSuccess();
        result = runCommand("state erase", AccountJob.OPERATOR, KEY);
        assertThat(findFilesWithText(savepoint, KEY)).as("after a restore").isNotEmpty();
        assertThat(result.exitCode()).isOne();
        assertThat(result.errors()).contains("may also belong to the original");

        String otherKey = AccountJob.selectKey(2);
        Path ownSavepoint = directory.resolveSibling("own-savepoint");
        runCommand("savepoint forget", savepoint).requireSuccess();
        runCommand("savepoint create", ownSavepoint).requireSuccess();
        runCommand("savepoint restore --replace", ownSavepoint).requireSuccess();
        assertThat(findFilesWithText(ownSavepoint, otherKey)).isNotEmpty();
        runCommand("state erase", AccountJob.OPERATOR, otherKey).requireSuccess();
        assertThat(findFilesWithText(ownSavepoint, otherKey)).isEmpty();
    }

    @Test
    void erasesFromSavepointThatOriginalHasWrittenAfterCopy() throws Exception {
        Path savepoint = directory.resolveSibling("savepoint");
        startCluster(RECORD_COUNT);
        waitForOffset(RECORD_COUNT);
        runCommand("cluster stop").requireSuccess();
        Path copy = copyDirectory();
        startCluster(2 * RECORD_COUNT);
        waitForOffset(2 * RECORD_COUNT);
        runCommand("savepoint create", savepoint).requireSuccess();
        runCommand("cluster stop").requireSuccess();
        switchToDirectory(copy);
        assertThat(findFilesWithText(savepoint, KEY)).isNotEmpty();

        runCommand("state erase", "--savepoint", savepoint, AccountJob.OPERATOR, KEY)
                .requireSuccess();

        assertThat(findFilesWithText(savepoint, KEY)).isEmpty();
    }

    @Test
    void restoresNeitherKeyNorMapKeyOfDeferredErasure() throws Exception {
        Path savepoint = startAndCreateSavepoint();
        Set<String> otherEntries = new HashSet<>(exportEntries());
        assertThat(otherEntries.removeIf(line -> line.contains(KEY))).isTrue();
        assertThat(otherEntries.removeIf(line -> line.contains("\"map_key\":2")))
                .isTrue();

        runCommand("state erase --map ledger/account", AccountJob.OPERATOR, 2).requireFailure("ledger/notes");
        runCommand("state erase --no-wait", AccountJob.OPERATOR, KEY, KEY).requireSuccess();
        runCommand("state erase --no-wait --map ledger/notes", AccountJob.OPERATOR, 2)
                .requireSuccess();
        assertThat(exportEntries()).isEqualTo(otherEntries);
        runCommand("savepoint restore --replace", savepoint).requireSuccess();

        assertThat(exportEntries()).isEqualTo(otherEntries);
        var client = cluster.createClient(null);
        Keylane.waitUntil("only the savepoint has the keys", () -> client.getStatus().erasures().stream()
                .allMatch(erasure -> erasure.waitReason().endsWith("/savepoint")));
        assertThat(client.getStatus().erasures()).hasSize(3);
        assertThat(findFilesWithText(directory, KEY)).isEmpty();
        assertThat(findFilesWithText(savepoint, KEY)).isNotEmpty();
        runCommand("savepoint delete", savepoint).requireSuccess();
        Keylane.waitUntil("the erasures are complete", () -> client.getStatus().erasures().stream()
                .allMatch(erasure -> erasure.completionEpochMillis() != null));
        assertThat(runCommand("status").output()).contains("last byte gone");
    }

    @Test
    void completesErasureOfRestoreWithRewriteOfItsSavepoint() throws Exception {
        Path savepoint = startAndCreateSavepoint();
        runCommand("state erase --no-wait", AccountJob.OPERATOR, KEY).requireSuccess();
        runCommand("savepoint restore --replace", savepoint).requireSuccess();
        var client = cluster.createClient(null);
        Keylane.waitUntil("only the savepoint has the key", () -> client.getStatus().erasures().stream()
                .allMatch(erasure -> erasure.waitReason().endsWith("/savepoint")));

        runCommand("state erase", AccountJob.OPERATOR, AccountJob.selectKey(3)).requireSuccess();

        assertThat(findFilesWithText(savepoint, KEY)).isEmpty();
        assertThat(waitForErasures()).hasSize(3).allMatch(erasure -> erasure.completionEpochMillis() != null);
    }

    @KnownIssue("operator2-3: the coordinators cannot compare the keys of two erasures.")
    @Test
    void failsToCompleteFailedErasureWithItsRepetition() throws Exception {
        Path savepoint = startAndCreateSavepoint();
        Path unmounted = Files.move(savepoint, savepoint.resolveSibling("unmounted"));
        runCommand("state erase", AccountJob.OPERATOR, KEY).requireFailure("no such directory");
        Files.move(unmounted, savepoint);

        runCommand("state erase", AccountJob.OPERATOR, KEY).requireSuccess();

        assertThat(findFilesWithText(savepoint, KEY)).isEmpty();
        List<ErasureStatus> erasures = waitForErasures();
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(erasures).allMatch(erasure -> erasure.completionEpochMillis() != null));
    }

    /** Returns all erasures once the last one is complete. The coordinators complete them in the order of their rewrites. */
    private List<ErasureStatus> waitForErasures() {
        var client = cluster.createClient(null);
        Keylane.waitUntil("the last erasure is complete", () -> {
            List<ErasureStatus> erasures = client.getStatus().erasures();
            return erasures.get(erasures.size() - 1).completionEpochMillis() != null;
        });
        return client.getStatus().erasures();
    }

    private Path startAndCreateSavepoint() {
        Path savepoint = directory.resolveSibling("savepoint");
        startCluster(RECORD_COUNT);
        waitForOffset(RECORD_COUNT);
        runCommand("savepoint create", savepoint).requireSuccess();
        return savepoint;
    }

    private Path copyDirectory() throws IOException {
        Path copy = directory.resolveSibling("copy");
        try (var paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(directory.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        return copy;
    }

    private void switchToDirectory(Path newDirectory) {
        directory = newDirectory;
        cluster = new LocalCluster(Installation.getCurrent(), newDirectory);
    }

    private void failImportOfMissingJob(String header) throws IOException {
        for (LocalNode worker : cluster.readManifest().findNodes(Role.WORKER)) {
            Keylane.sendSignal("KILL", worker.pid());
        }
        var client = cluster.createClient(AccountJob.NAME);
        Keylane.waitUntil("the workers are dead", () -> client.getStatus().workers().stream()
                .noneMatch(WorkerStatus::isPossiblyAlive));
        client.deleteJob();
        startUnfinishedImport();
        Path file = Files.writeString(directory.resolveSibling("malformed.jsonl"), header + "\n{\"operator\"\n");

        var result = runCommand("state import", file);

        assertThat(result.exitCode()).isOne();
        assertThat(result.errors()).contains("The job waits for a corrected import");
        assertThat(client.describeCluster().jobs()).singleElement().matches(job -> job.hasUnfinishedImport());
    }

    private void importFiles(List<String> exported) throws IOException {
        Path files = Files.createDirectory(directory.resolveSibling("export"));
        Files.writeString(files.resolve("a.jsonl"), "\uFEFF" + String.join("\r\n\r\n", exported.subList(0, 100)));
        Path second = Files.writeString(files.resolve("b.jsonl"), exported.get(100) + "\n{\"operator\":\"ledger\"\n");
        int attempt = getAttempt();
        runCommand("state import", files).requireFailure("exists", "--replace");
        runCommand("state import", "--replace", files).requireFailure(second + ":2: ");
        assertThat(getAttempt()).isEqualTo(attempt);

        Files.write(second, exported.subList(100, exported.size()));
        assertThat(runCommand("state import", "--replace", files)
                        .requireSuccess()
                        .output())
                .contains((exported.size() - 1) + " entries");
        Keylane.waitUntil("the replaced job's log is deleted", () -> findFiles(
                        directory, file -> file.getFileName().toString().startsWith("job-1-"))
                .isEmpty());
    }

    private void eraseKey() throws IOException {
        Set<String> otherEntries = new HashSet<>(exportEntries());
        assertThat(otherEntries.removeIf(line -> line.contains(KEY))).isTrue();
        assertThat(findFilesWithText(directory, KEY))
                .anyMatch(file -> file.endsWith("data"))
                .anyMatch(file -> file.toString().endsWith(".log"));

        startUnfinishedImport();
        runCommand("state erase", AccountJob.OPERATOR, KEY).requireFailure("Nothing was erased", "discard-import");
        runCommand("state discard-import").requireSuccess();
        runCommand("state erase", "misspelt", KEY).requireFailure("misspelt", AccountJob.OPERATOR);
        runCommand("state erase", AccountJob.OPERATOR, KEY + "\r")
                .requireFailure("matched nothing", "KEY 1 (has outer whitespace");
        Files.writeString(
                Files.createDirectories(directory.resolve("storage-0/corrupt-1/store"))
                        .resolve("data"),
                KEY);
        Path savepoint = directory.resolveSibling("savepoint");
        long savedEpoch = getEpoch();
        runWithAssistant("savepoint create", savepoint);
        Path formerPath = directory.resolveSibling("before-move");
        runCommand("savepoint create", formerPath).requireSuccess();
        Path movedSavepoint = Files.move(formerPath, directory.resolveSibling("moved"));
        var incompleteErasure = runCommand("state erase", AccountJob.OPERATOR, "other");
        assertThat(incompleteErasure.exitCode()).isOne();
        assertThat(incompleteErasure.errors()).contains(formerPath + " on ", "savepoint forget");
        assertThat(runCommand("savepoint forget", "--missing").output())
                .contains(formerPath.toString())
                .hasLineCount(1);
        assertThat(findFilesWithText(savepoint, KEY)).isNotEmpty();
        Path keysFile = Files.writeString(directory.resolveSibling("keys.txt"), "\uFEFF" + KEY + "\r\n\r\n");
        runCommand("state erase", AccountJob.OPERATOR, "--keys-file", keysFile, "--savepoint", movedSavepoint)
                .requireSuccess();

        assertThat(findFilesWithText(directory, KEY)).isEmpty();
        assertThat(findFilesWithText(savepoint, KEY)).isEmpty();
        assertThat(findFilesWithText(movedSavepoint, KEY)).isEmpty();
        assertThat(exportEntries()).isEqualTo(otherEntries);
        Keylane.waitUntil(
                "the job continues",
                () -> cluster.createClient(null).getStatus().jobState() == JobState.RUNNING);
        runWithAssistant("savepoint restore --replace", savepoint);
        assertThat(getEpoch()).as("epoch, which orders list elements").isGreaterThan(savedEpoch);
        assertThat(exportEntries()).isEqualTo(otherEntries);
    }

    private void startUnfinishedImport() throws IOException {
        var access = cluster.createClient(null).getAccess();
        var plan = new ImportPlan("unfinished", 4, List.of(), StateCatalog.EMPTY, true, null, Map.of(), 0);
        try (var session = new ToolSession(access)) {
            var editor = new StateEditor(
                    session.getEnvironment(), access.coordinators(), AccountJob.NAME, plan, ClientSettings.DEFAULT);
            session.submitStep(editor::startEdit).join();
        }
    }

    private void runWithAssistant(String command, Path savepoint) throws IOException {
        Path workDirectory = directory.resolveSibling("work");
        Path errorFile = directory.resolveSibling("assistant.err");
        Process assistant = Keylane.prepareCommand("savepoint", "assist", "--dir", directory, workDirectory)
                .redirectError(errorFile.toFile())
                .start();
        try {
            Keylane.waitUntil("the assistant waits", () -> containsText(errorFile, "waiting for"));
            runCommand(command, "--work-directory", workDirectory, savepoint).requireSuccess();
            Keylane.waitUntil("the assistant has ended", () -> !assistant.isAlive());
            assertThat(assistant.exitValue()).as(Files.readString(errorFile)).isZero();
        } finally {
            assistant.destroy();
        }
    }

    /** Decompresses the parts of a savepoint's run file. */
    private static byte[] readContent(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (!file.toString().endsWith(".run")) {
            return bytes;
        }
        ByteWriter content = new ByteWriter();
        ByteReader reader = new ByteReader(bytes);
        reader.skipBytes(Integer.BYTES);
        while (reader.getRemainingBytes() > 0) {
            int frameLength = reader.readInt();
            int partLength = reader.readInt();
            content.writeBytes(Compression.decompressBytes(reader.readBytes(frameLength), 0, partLength));
        }
        return content.toByteArray();
    }

    private void waitForOffset(long offset) {
        Keylane.waitUntil("input is committed", () -> {
            CheckpointSummary checkpoint =
                    cluster.createClient(null).getStatus().lastCheckpoint();
            return checkpoint != null && checkpoint.sourceOffsets().get(0).offset() == offset;
        });
    }

    private long getEpoch() {
        return cluster.createClient(null).getStatus().publishedEpoch();
    }

    private int getAttempt() {
        return cluster.createClient(null).getStatus().attempt();
    }

    private Set<String> exportEntries() {
        return runCommand("state export")
                .requireSuccess()
                .output()
                .lines()
                .skip(1)
                .collect(Collectors.toSet());
    }

    static List<Path> findFilesWithText(Path directory, String text) {
        return findFiles(directory, file -> containsText(file, text));
    }

    /** Files may be deleted during the search. */
    private static List<Path> findFiles(Path directory, Predicate<Path> condition) {
        List<Path> found = new ArrayList<>();
        for (Deque<File> pending = new ArrayDeque<>(List.of(directory.toFile())); !pending.isEmpty(); ) {
            File file = pending.pop();
            pending.addAll(List.of(Objects.requireNonNullElse(file.listFiles(), new File[0])));
            if (file.isFile() && condition.test(file.toPath())) {
                found.add(file.toPath());
            }
        }
        return found;
    }

    private static boolean containsText(Path file, String text) {
        try {
            return new String(readContent(file), StandardCharsets.ISO_8859_1).contains(text);
        } catch (NoSuchFileException deleted) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
