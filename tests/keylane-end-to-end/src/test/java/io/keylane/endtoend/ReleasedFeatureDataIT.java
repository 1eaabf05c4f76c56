package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.admin.Polling;
import io.keylane.node.admin.AdminJson;
import io.keylane.s3server.LocalS3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Like {@link ReleasedDataIT}, for {@link FeatureFixtureJob} and the kinds of data that release 0.4.0 has added. */
@ParameterizedClass(name = "release={0}")
@ValueSource(strings = {"0.4.0", "0.5.0"})
class ReleasedFeatureDataIT extends ReleasedDataFixture {
    private static final long END_OFFSET = 1600;

    /** The sum of the offsets of the live source, its replay up to the upgrade, and the history, whose lines start at 1. */
    private static final long BACKFILLED_COUNT = FeatureFixtureJob.BACKFILL_END_OFFSET + 400 + 201;

    /** The watermark of the export and of the restored savepoints of release 0.4.0. */
    private static final long SAVED_WATERMARK = 1_700_000_007_689L;

    /** The watermark of the killed cluster's last checkpoint in release 0.4.0. */
    private static final long STORED_WATERMARK = 1_700_000_010_579L;

    /** The export of release 0.5.0 omits the expired buckets up to this event time. */
    private static final long EXPIRED_MILLIS = 1_699_999_992_690L;

    @Parameter
    String release;

    @BeforeEach
    void extractRelease() throws IOException {
        extractArchive(release + "-features");
    }

    @Test
    void resumesKilledClusterWithExchangeLogAndRunningBackfill() throws IOException {
        selectStoredCluster("files");
        Set<String> publishedLines = Set.copyOf(readFileOutput());

        continueJob(
                List.of(),
                readExpectedOutput().stream()
                        .map(line -> publishedLines.contains(line) || isInStoredCheckpoint(line)
                                ? line
                                : markIncompleteValue(line, STORED_WATERMARK))
                        .toList());
        assertMissedTimes(recordsMissedInput() ? Long.MIN_VALUE : STORED_WATERMARK);
    }

    @Test
    void importsExport() throws IOException {
        loadIntoNewCluster(List.of("--import", fixtureDirectory.resolve("files/export.jsonl")));
    }

    @Test
    void restoresEncryptedDirectory() throws IOException {
        loadIntoNewCluster(List.of(getKeyOption(), "--restore", fixtureDirectory.resolve("files/savepoint")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain/savepoint", "encrypted/increment"})
    void restoresFromObjectStorage(String prefix) throws Exception {
        var server = new LocalS3Server(directory.resolveSibling("server"), Keylane.findFreePorts());
        try {
            Files.delete(server.getPath(""));
            Files.move(fixtureDirectory.resolve("s3").resolve(LocalS3Server.BUCKET), server.getPath(""));
            environment.putAll(server.getEnvironment());

            loadIntoNewCluster(List.of(
                    prefix.startsWith("encrypted") ? getKeyOption() : List.of(),
                    "--restore",
                    "s3://%s/%s".formatted(LocalS3Server.BUCKET, prefix)));
        } finally {
            server.stopServer();
        }
    }

    /** Returns whether the paused worker had reached this rolling result. Its last ones are only in its outbox. */
    private static boolean isInStoredCheckpoint(String line) {
        String[] fields = line.split(" ", -1);
        return switch (fields[0]) {
            case "rolling" -> Long.parseLong(fields[1]) <= 915;
            case "ordered" ->
                FeatureFixtureJob.getEventTime(Long.parseLong(fields[1])) <= FeatureFixtureJob.getEventTime(884);
            default -> false;
        };
    }

    private List<?> getKeyOption() {
        return List.of("--encryption-key", fixtureDirectory.resolve("files/savepoint.key"));
    }

    private void loadIntoNewCluster(List<?> options) throws IOException {
        Path workingDirectory = Files.createDirectory(fixtureDirectory.resolve("new"));
        Files.copy(fixtureDirectory.resolve("files/history.jsonl"), workingDirectory.resolve("history.jsonl"));
        selectCluster("new");
        List<String> expectedOutput = new ArrayList<>(readExpectedOutput());
        expectedOutput.removeAll(readOutputBeforeSavepoint());
        expectedOutput.replaceAll(line -> markIncompleteValue(line, SAVED_WATERMARK));

        continueJob(options, expectedOutput);
        long omittedMillis = options.contains("--import") ? EXPIRED_MILLIS : Long.MIN_VALUE;
        assertMissedTimes(recordsMissedInput() ? omittedMillis : SAVED_WATERMARK);
    }

    /** No window begins after the watermark, so only the header shows when the states become complete. */
    private void assertMissedTimes(long expectedMillis) throws IOException {
        String export = runInStartDirectory("state export").requireSuccess().output();
        JsonNode states = AdminJson.MAPPER
                .readTree(export.lines().findFirst().orElseThrow())
                .get("rolling_states");
        assertThat(states.get("backfill/backfilled").at("/backfill/is_finished").asBoolean())
                .as("%s", states)
                .isTrue();
        assertThat(states).hasSize(3).allSatisfy(state -> {
            assertThat(state.path("max_missed_event_time").asLong(Long.MIN_VALUE))
                    .isEqualTo(expectedMillis);
            assertThat(state.has("later_missed_times")).isFalse();
        });
    }

    /** No data of release 0.4.0 says whether a command has removed input from a rolling state. */
    private boolean recordsMissedInput() {
        return !release.equals("0.4.0");
    }

    private String markIncompleteValue(String line, long watermark) {
        String[] fields = line.split(" ", -1);
        if (recordsMissedInput() || !List.of("rolling", "ordered", "backfill").contains(fields[0])) {
            return line;
        }
        long firstMillis = FeatureFixtureJob.getEventTime(Long.parseLong(fields[1]))
                - FeatureFixtureJob.LONG_WINDOW.toMillis()
                + 1;
        return firstMillis <= watermark ? line.replace("true", "false") : line;
    }

    private void continueJob(List<?> options, List<String> expectedOutput) {
        startJob(options, FeatureFixtureJob.BACKFILL_END_OFFSET);
        Keylane.waitUntil(
                "the backfill has finished",
                () -> Keylane.getCommittedCount(List.of("--dir", directory)) == BACKFILLED_COUNT);
        runCommand("cluster stop").requireSuccess();
        startJob(List.of(), END_OFFSET);

        // After a timeout, the assertion shows what is missing.
        Polling.waitUntil(OUTPUT_TIMEOUT, () -> readFileOutput().size() >= expectedOutput.size());
        runCommand("cluster stop").requireSuccess();
        assertThat(readFileOutput()).containsExactlyInAnyOrderElementsOf(expectedOutput);
    }

    private void startJob(List<?> options, long endOffset) {
        runInStartDirectory(
                        "cluster start",
                        List.of("--job", FeatureFixtureJob.NAME, "--class-path", getTestClasses()),
                        List.of("--base-port", Keylane.findFreePorts(), "--workers", 1),
                        options,
                        "--",
                        List.of(endOffset, 200, 5000))
                .requireSuccess();
    }
}
