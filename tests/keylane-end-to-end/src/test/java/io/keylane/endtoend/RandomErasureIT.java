package io.keylane.endtoend;

import static io.keylane.endtoend.BackfilledCardJob.CARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.ErasureStatus;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.s3server.LocalS3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Mixes erasures with savepoints, schedules, restores, imports, a backfill and killed commands. After a confirmed erasure, no restore has
 * its card, and no file once the last byte is reported as gone. {@code -Dkeylane.seed} and {@code -Dkeylane.rounds} select other runs.
 */
class RandomErasureIT extends AccountClusterFixture {
    private static final long SEED = Long.getLong("keylane.seed", 1);
    private static final int ROUND_COUNT = Integer.getInteger("keylane.rounds", 1);
    private static final int MAX_ATTEMPT_COUNT = 6;

    private enum Step {
        ERASE_BESIDE_SCHEDULE,
        ERASE_AFTER_KILL,
        ERASE_WITHOUT_WAIT,
        SAVE,
        KILL_SAVEPOINT,
        RESTORE_AFTER_KILL,
        IMPORT
    }

    private final Random random = new Random(SEED);
    private final List<String> keptCards = new ArrayList<>(IntStream.range(0, CARD_COUNT)
            .mapToObj(BackfilledCardJob::selectCard)
            .toList());
    /** The cards that a restore must omit, with the id of the confirmed erasure. */
    private final Map<String, String> erasureIdsByCard = new HashMap<>();

    private final List<String> purgedCards = new ArrayList<>();
    private final List<String> completeSavepoints = new ArrayList<>();
    private final List<Process> processes = new ArrayList<>();
    private LocalS3Server server;
    private ClusterClient client;
    private int savepointCount;

    @AfterEach
    void stopProcesses() throws Exception {
        processes.forEach(Process::destroyForcibly);
        server.stopServer();
    }

    @Test
    void findsConfirmedErasureInNoFileAndNoRestore() throws Exception {
        server = new LocalS3Server(directory.resolveSibling("server"), Keylane.findFreePorts());
        environment.putAll(server.getEnvironment());
        startJob(server, BackfilledCardJob.NAME, 0);
        client = cluster.createClient(BackfilledCardJob.NAME);
        Keylane.waitUntil("the input is committed", () -> client.describeOutput().positions().stream()
                .anyMatch(position -> position.offset() == BackfilledCardJob.RECORD_COUNT));
        runCommand("cluster upgrade", "--", 20).requireSuccess();
        runStep(Step.SAVE);
        eraseCard(takeCard(), true);

        for (int round = 0; round < ROUND_COUNT; round++) {
            List<Step> steps = new ArrayList<>(List.of(Step.values()));
            Collections.shuffle(steps, random);
            for (Step step : steps) {
                System.out.printf("seed=%d: %s%n", SEED, step);
                runStep(step);
                checkFiles();
            }
        }

        for (String savepoint : completeSavepoints) {
            restoreSavepoint(savepoint);
        }
        listSavepoints().forEach(this::deleteSavepoint);
        Keylane.waitUntil("all erasures are complete", () -> client.getStatus().erasures().stream()
                .allMatch(erasure -> erasure.completionEpochMillis() != null));
        checkFiles();
    }

    private void runStep(Step step) throws Exception {
        switch (step) {
            case ERASE_BESIDE_SCHEDULE -> {
                List<String> earlier = listSavepoints();
                Process schedule = startCommand("savepoint schedule --interval 2s --keep 2", createAddress());
                Keylane.waitUntil("the schedule has begun", () -> !earlier.containsAll(listSavepoints()));
                eraseCard(takeCard(), true);
                schedule.destroy();
                schedule.waitFor();
            }
            case ERASE_AFTER_KILL -> {
                String card = takeCard();
                int attempt = client.getStatus().attempt();
                Process erasure = startCommand("state erase", createErasureArguments(card));
                Keylane.waitUntil(
                        "the erasure has begun",
                        () -> !erasure.isAlive() || client.getStatus().attempt() > attempt);
                killCommand(erasure);
                eraseCard(card, true);
            }
            case ERASE_WITHOUT_WAIT -> eraseCard(takeCard(), false);
            case SAVE -> createSavepoint();
            case KILL_SAVEPOINT -> {
                List<String> earlier = listSavepoints();
                Process writer = startCommand("savepoint create", createAddress());
                Keylane.waitUntil("the savepoint is listed", () -> !earlier.containsAll(listSavepoints()));
                killCommand(writer);
                // The next purge would wait for the end of the pin's lease.
                client.listSavepoints(BackfilledCardJob.NAME).stream()
                        .filter(location -> !earlier.contains(location.path()))
                        .forEach(location -> client.releasePin(location.checkpoint()));
            }
            case RESTORE_AFTER_KILL -> {
                String savepoint = completeSavepoints.isEmpty()
                        ? createSavepoint()
                        : completeSavepoints.get(random.nextInt(completeSavepoints.size()));
                Process restore = startCommand("savepoint restore --replace", savepoint);
                Keylane.waitUntil(
                        "the restore has begun",
                        () -> !restore.isAlive()
                                || client.describeCluster().jobs().get(0).hasUnfinishedImport());
                killCommand(restore);
                restoreSavepoint(savepoint);
            }
            case IMPORT -> {
                Path file = Files.writeString(directory.resolveSibling("export.jsonl"), exportState());
                runCommand("state import --replace", file).requireSuccess();
                Files.delete(file);
            }
        }
    }

    /** Repeats the command, after the remedy for each savepoint that it names, until it confirms the erasure. */
    private void eraseCard(String card, boolean waitsForLastByte) {
        for (int attemptCount = 1; ; attemptCount++) {
            var result = runCommand(
                    waitsForLastByte ? "state erase" : "state erase --no-wait", createErasureArguments(card));
            // An earlier attempt may have left nothing to match.
            if (result.exitCode() == 0 || result.errors().contains("matched nothing")) {
                break;
            }
            System.out.println(result.errors());
            assertThat(result.errors()).contains("The keys are erased from the job, but may remain in");
            assertThat(attemptCount).as(result.errors()).isLessThan(MAX_ATTEMPT_COUNT);
            listSavepoints().stream().filter(result.errors()::contains).forEach(this::deleteSavepoint);
        }
        List<ErasureStatus> erasures = client.getStatus().erasures();
        erasureIdsByCard.put(card, erasures.get(erasures.size() - 1).erasureId());
        if (waitsForLastByte) {
            purgedCards.add(card);
        }
        checkFiles();
    }

    private String takeCard() {
        String card = keptCards.remove(random.nextInt(keptCards.size()));
        assertThat(findFilesWithCard(directory, card))
                .as("The search finds a stored card")
                .isNotEmpty();
        return card;
    }

    /** The store omits the prefix that a key shares with the previous one. */
    private static List<Path> findFilesWithCard(Path searchedDirectory, String card) {
        return StoredStateIT.findFilesWithText(searchedDirectory, card.substring(card.indexOf('-')));
    }

    private static List<String> createErasureArguments(String card) {
        return List.of("--map", BackfilledCardJob.MAP_NAME, BackfilledCardJob.OPERATOR, card);
    }

    private void checkFiles() {
        List<String> completeIds = client.getStatus().erasures().stream()
                .filter(erasure -> erasure.completionEpochMillis() != null)
                .map(ErasureStatus::erasureId)
                .toList();
        erasureIdsByCard.forEach((card, erasureId) -> {
            if (purgedCards.contains(card) || completeIds.contains(erasureId)) {
                assertThat(findFilesWithCard(directory.getParent(), card))
                        .as("seed=%d, card=%s", SEED, card)
                        .isEmpty();
            }
        });
    }

    private String exportState() {
        String export = runCommand("state export").requireSuccess().output();
        assertThat(export).as("seed=%d", SEED).contains(keptCards).doesNotContain(erasureIdsByCard.keySet());
        return export;
    }

    private String createSavepoint() {
        String address = createAddress();
        runCommand("savepoint create", address).requireSuccess();
        completeSavepoints.add(address);
        return address;
    }

    private void restoreSavepoint(String savepoint) {
        runCommand("savepoint restore --replace", savepoint).requireSuccess();
        exportState();
    }

    private void deleteSavepoint(String savepoint) {
        // A schedule may be writing or deleting it.
        if (runCommand("savepoint delete", savepoint).exitCode() == 0) {
            completeSavepoints.remove(savepoint);
        }
    }

    private List<String> listSavepoints() {
        return client.listSavepoints(BackfilledCardJob.NAME).stream()
                .map(SavepointLocation::path)
                .toList();
    }

    private String createAddress() {
        String name = "savepoint-%03d".formatted(savepointCount++);
        return random.nextBoolean()
                ? "s3://%s/job/%s".formatted(LocalS3Server.BUCKET, name)
                : directory.resolveSibling(name).toString();
    }

    private Process startCommand(String command, Object... arguments) throws IOException {
        Process process = prepareCommand(command, arguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        processes.add(process);
        return process;
    }

    private void killCommand(Process process) throws InterruptedException {
        Polling.sleepFor(Duration.ofMillis(random.nextInt(300)));
        process.destroyForcibly().waitFor();
    }
}
