package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.keylane.admin.Polling;
import io.keylane.cli.demo.Checker;
import io.keylane.launcher.process.Installation;
import io.keylane.node.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues {@link FixtureJob} from data that each release stored. All state and output must equal those of an
 * uninterrupted run of that release. {@code fixtures/README.md} describes the data.
 */
@ParameterizedClass(name = "release={0}")
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
class ReleasedDataIT extends ReleasedDataFixture {
    private static final long COMMITTED_OFFSET = 1200;
    private static final long END_OFFSET = 1600;

    @Parameter
    String release;

    @BeforeEach
    void extractRelease() throws IOException {
        extractArchive(release);
    }

    @Test
    void resumesKilledClusterWithUnpublishedFileOutput() throws IOException {
        selectStoredCluster("files");
        assertThat(readFileOutput()).containsExactlyInAnyOrderElementsOf(readOutputBeforeSavepoint());

        startJob(List.of(), "files", END_OFFSET);

        checkOutputAndState(this::readFileOutput, readExpectedOutput());
    }

    @Test
    void restoresJobFromBackupsOfLostCoordinators() throws IOException {
        assumeFalse(release.equals("0.1.0"), "Release 0.1.0 wrote no backups");
        selectStoredCluster("files");
        for (int index = 0; index < 3; index++) {
            PrivateFiles.deleteRecursively(directory.resolve("coordinator-" + index));
        }

        startJob(List.of(), "files", END_OFFSET);

        checkOutputAndState(this::readFileOutput, readExpectedOutput());
    }

    @Test
    void resumesKilledClusterWithUnpublishedKafkaOutput() throws Exception {
        selectStoredCluster("kafka");
        int brokerPort = Keylane.findFreePorts();
        try (var broker = new Checker(Installation.getCurrent(), directory.getParent(), brokerPort)) {
            broker.startBroker();
            var topics = new FixtureTopics("127.0.0.1:" + brokerPort);
            assertThat(topics.readResults())
                    .anyMatch(line -> line.contains("|record 799 "))
                    .noneMatch(line -> line.contains("|record 800 "));
            topics.produceNumbers(COMMITTED_OFFSET, END_OFFSET);

            startJob(List.of(), "kafka", topics.bootstrapServers());

            checkOutputAndState(
                    topics::readResults,
                    readExpectedOutput().stream()
                            .filter(line -> !line.startsWith("note "))
                            .map(line -> line.substring(0, 8) + "|" + line.length() + "|" + line)
                            .toList());
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"--restore, savepoint", "--import, export.jsonl"})
    void loadsStateIntoNewCluster(String option, String fileName) throws IOException {
        Path workingDirectory = Files.createDirectory(fixtureDirectory.resolve("new"));
        Files.copy(fixtureDirectory.resolve("files/notes.jsonl"), workingDirectory.resolve("notes.jsonl"));
        selectCluster("new");

        Path input = fixtureDirectory.resolve("files").resolve(fileName);
        List<Object> options = new ArrayList<>(List.of(option, input));
        if (option.equals("--import") && List.of("0.1.0", "0.2.0").contains(release)) {
            tryStartJob(options, "files", END_OFFSET)
                    .requireFailure("'batches/windows'", "'ledger/protobuf'", "--unchanged-job");
            options.add("--unchanged-job");
        }

        List<String> inputFiles = describeFiles(input);

        startJob(options, "files", END_OFFSET);

        assertThat(describeFiles(input)).as("the input may be read-only").isEqualTo(inputFiles);
        List<String> expectedOutput = new ArrayList<>(readExpectedOutput());
        expectedOutput.removeAll(readOutputBeforeSavepoint());
        checkOutputAndState(this::readFileOutput, expectedOutput);
    }

    private static List<String> describeFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.sorted()
                    .map(path -> path + " " + path.toFile().lastModified())
                    .toList();
        }
    }

    private void startJob(List<?> options, Object... jobArguments) {
        tryStartJob(options, jobArguments).requireSuccess();
    }

    private Keylane.Result tryStartJob(List<?> options, Object... jobArguments) {
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> entry.contains("avro") || entry.contains("protobuf"))
                .collect(Collectors.joining(File.pathSeparator, getTestClasses() + File.pathSeparator, ""));
        return runInStartDirectory(
                "cluster start",
                List.of("--job", FixtureJob.NAME, "--class-path", classPath, "--latency", "none"),
                List.of("--base-port", Keylane.findFreePorts(), "--workers", 1),
                options,
                "--",
                List.of(jobArguments));
    }

    private void checkOutputAndState(Supplier<List<String>> output, List<String> expectedOutput) throws IOException {
        // After a timeout, the assertions show what is missing.
        Polling.waitUntil(OUTPUT_TIMEOUT, () -> output.get().size() >= expectedOutput.size());
        String export = runInStartDirectory("state export").requireSuccess().output();
        runCommand("cluster stop").requireSuccess();
        assertThat(output.get()).containsExactlyInAnyOrderElementsOf(expectedOutput);
        assertThat(export.lines().skip(1).map(ReleasedDataIT::removeSessionTimerTime))
                .containsExactlyInAnyOrderElementsOf(
                        Files.readAllLines(fixtureDirectory.resolve("expected-state.jsonl")).stream()
                                .map(ReleasedDataIT::removeSessionTimerTime)
                                .toList());
        checkSessionTimers(export);
    }

    /**
     * A session's timer moves to the session's end only when it becomes due, so its time depends on when watermarks
     * arrive. It is one gap after one of its key's records, and above the final watermark. Its tag is the session's
     * start, or empty if a release before 0.4.0 has set it.
     */
    private void checkSessionTimers(String export) {
        long watermark = FixtureJob.getEventTime(END_OFFSET - 1) - 1;
        List<String> pendingTimers = LongStream.range(0, END_OFFSET)
                .filter(number -> getSessionEnd(number) > watermark)
                .boxed()
                .flatMap(number -> Stream.of("", "@" + findSessionStart(number))
                        .filter(tag -> !tag.isEmpty()
                                || (number < COMMITTED_OFFSET
                                        && List.of("0.1.0", "0.2.0", "0.3.0").contains(release)))
                        .map(tag -> "{\"operator\":\"sessions\",\"key\":\"%s\",\"timer\":%d,\"tag\":\"%s\"}"
                                .formatted(FixtureJob.selectKey(number), getSessionEnd(number), tag)))
                .toList();
        assertThat(export.lines().skip(1).filter(line -> !removeSessionTimerTime(line)
                        .equals(line)))
                .isNotEmpty()
                .isSubsetOf(pendingTimers);
    }

    private static long findSessionStart(long lastNumber) {
        long startMillis = FixtureJob.getEventTime(lastNumber);
        for (long number = lastNumber; number >= 0 && getSessionEnd(number) >= startMillis; number--) {
            if (FixtureJob.selectKey(number).equals(FixtureJob.selectKey(lastNumber))) {
                startMillis = FixtureJob.getEventTime(number);
            }
        }
        return startMillis;
    }

    private static long getSessionEnd(long lastNumber) {
        return FixtureJob.getEventTime(lastNumber) + FixtureJob.SESSION_GAP_MILLIS;
    }

    private static String removeSessionTimerTime(String line) {
        return line.replaceFirst("(\"sessions\".*\"timer\":)\\d+(,\"tag\":\")(@\\d+)?", "$1$2");
    }
}
