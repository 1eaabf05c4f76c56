package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.testing.RandomInput.Payment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each complete value with a model of all input, through the versions of a job. */
class RollingCompletenessTest {
    private static final long SHORT_MILLIS = 1000;
    private static final long LONG_MILLIS = 4000;
    private static final long LEAD_MILLIS = 300;

    record Row(int id, boolean isComplete, long count) {}

    /**
     * @param generation names the operator and its state
     * @param readsSecond whether the source "second" reaches the state; otherwise it has no event time
     * @param startOffsets those of a backfill of the source "first", or empty
     */
    private record Version(int generation, long windowMillis, boolean readsSecond, List<Long> startOffsets) {
        GraphJob createJob() {
            return new GraphJob(this::defineGraph);
        }

        private void defineGraph(JobGraph graph) {
            graph.setMaxEventTimeLead(Duration.ofMillis(LEAD_MILLIS));
            IntStream.range(0, generation).forEach(former -> graph.confirmRemoval("card-" + former));
            DataStream<Payment> first = graph.readFrom("first", Placeholders.createSource(Payment.class));
            DataStream<Payment> second = graph.readFrom("second", Placeholders.createSource(Payment.class));
            second.filter(payment -> false).writeTo(Placeholders.createSink());
            DataStream<Payment> live =
                    readsSecond ? addEventTime(first).union(addEventTime(second)) : addEventTime(first);
            aggregateRows(first, live, generation, windowMillis, startOffsets);
        }
    }

    private static final class UnopenedConnector implements Source<Payment> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            throw new UnsupportedOperationException();
        }

        @Override
        public SourceReader<Payment> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }
    }

    private final List<Payment> payments = new ArrayList<>();
    private final List<String> sourceNames = new ArrayList<>();
    private final Map<Integer, Long> expectedCounts = new HashMap<>();
    private Version version = new Version(0, SHORT_MILLIS, false, List.of());
    private boolean hasReadSecond;
    private long nowMillis;

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void equalsModelWheneverCompleteThroughUpgrades(long seed) {
        Random random = new Random(seed);
        JobHarness harness = startJob(seed);
        addPayments(harness, "first", List.of(1_000_000_000_000L));

        for (int step = 0; step < 12; step++) {
            for (int round = random.nextInt(3); round >= 0; round--) {
                addRandomPayments(harness, random);
            }
            int generation = version.generation;
            boolean readsSecond = random.nextBoolean();
            upgradeJob(
                    harness,
                    switch (random.nextInt(4)) {
                        case 0 -> new Version(generation + 1, SHORT_MILLIS, readsSecond, List.of());
                        case 1 -> new Version(generation + 1, SHORT_MILLIS, readsSecond, List.of(0L));
                        case 2 -> new Version(generation, version.windowMillis, !version.readsSecond, List.of());
                        default ->
                            new Version(
                                    generation,
                                    SHORT_MILLIS + LONG_MILLIS - version.windowMillis,
                                    version.readsSecond,
                                    List.of());
                    });
        }
        advanceClock(harness, 3 * LONG_MILLIS);
        addPayments(harness, "first", List.of(nowMillis));

        assertThat(verifyRows(harness)).last().matches(Row::isComplete);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksInputOfSourceThatWasReadWithoutState(boolean hasBackfill) {
        JobHarness harness = startJob(0);
        addPayments(harness, "first", List.of(-5 * SHORT_MILLIS));
        addPayments(harness, "second", List.of(0L, 1L));

        upgradeJob(harness, new Version(1, SHORT_MILLIS, true, hasBackfill ? List.of(0L) : List.of()));
        addPayments(harness, "first", List.of(2L));

        assertThat(verifyRows(harness)).last().isEqualTo(new Row(3, false, 1));
    }

    @Test
    void marksFutureDatedInputOnlyInWindowsThatContainIt() {
        JobHarness harness = startJob(0);
        addPayments(harness, "first", List.of(0L, 1_000_000L));

        upgradeJob(harness, new Version(1, SHORT_MILLIS, false, List.of()));
        addPayments(harness, "first", List.of(SHORT_MILLIS, 1_000_001L));

        assertThat(verifyRows(harness)).endsWith(new Row(2, true, 1), new Row(3, false, 1));
    }

    @Test
    void refusesChangedStartOffsets() {
        JobHarness harness = startJob(0);
        addPayments(harness, "first", List.of(0L, 1L));
        upgradeJob(harness, new Version(1, SHORT_MILLIS, false, List.of(1L)));

        assertThatThrownBy(() -> upgradeJob(harness, new Version(1, SHORT_MILLIS, false, List.of(0L))))
                .hasStackTraceContaining("has begun at startOffsets=[1], and cannot change to startOffsets=[0]");
    }

    @Test
    void countsOnlyLateRecordsAfterLongerWindow() {
        JobHarness harness = startJob(0);
        addPayments(harness, "first", List.of(0L));
        upgradeJob(harness, new Version(0, LONG_MILLIS, false, List.of()));

        addPayments(harness, "first", List.of(1L, 2L));
        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isZero();

        addPayments(harness, "first", List.of(-200L));
        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isEqualTo(1);
    }

    @Test
    void countsNoTimelyRecordAsLateAfterLongerJoinInterval() {
        JobHarness harness = JobHarness.builder(createJoinJob(SHORT_MILLIS)).start();
        harness.advanceEventTime(0);
        harness.upgradeJob(createJoinJob(LONG_MILLIS));

        addPayments(harness, "first", List.of(1L));
        addPayments(harness, "second", List.of(2L));

        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isZero();
    }

    @Test
    void replaysMemoryForOffsetsOfDeployedBackfill() {
        JobHarness harness = JobHarness.builder(createDeployedJob(0, List.of())).start();
        addPayments(harness, "first", List.of(0L, 1L));

        harness.upgradeJob(createDeployedJob(1, List.of(81_250L, 79_904L)));
        harness.crashAndRestore();
        addPayments(harness, "first", List.of(2L));

        assertThat(verifyRows(harness)).last().isEqualTo(new Row(2, true, 3));
    }

    private JobHarness startJob(long seed) {
        return JobHarness.builder(version.createJob())
                .setSeed(seed)
                .setProcessingTime(nowMillis)
                .start();
    }

    private void upgradeJob(JobHarness harness, Version next) {
        hasReadSecond = next.readsSecond || (hasReadSecond && next.generation == version.generation);
        version = next;
        harness.upgradeJob(next.createJob());
    }

    private void advanceClock(JobHarness harness, long durationMillis) {
        nowMillis += durationMillis;
        harness.advanceProcessingTime(Duration.ofMillis(durationMillis));
    }

    /** Some are late. Only a source with event time has future-dated ones, since the clock bounds the times of another. */
    private void addRandomPayments(JobHarness harness, Random random) {
        advanceClock(harness, random.nextInt(900));
        for (String source : List.of("second", "first")) {
            boolean isTimed = source.equals("first") || version.readsSecond;
            addPayments(
                    harness,
                    source,
                    IntStream.range(0, 12)
                            .mapToObj(index -> nowMillis
                                    + (isTimed && random.nextInt(12) == 0
                                            ? random.nextLong(2 * SHORT_MILLIS)
                                            : -random.nextLong(200)))
                            .toList());
        }
    }

    private void addPayments(JobHarness harness, String source, List<Long> times) {
        for (long timeMillis : times) {
            var payment = new Payment(payments.size(), "card", timeMillis, 1);
            payments.add(payment);
            sourceNames.add(source);
            harness.addRecords(source, payment);
            // A state keeps the records of a source that no longer reaches it.
            if (version.readsSecond || !hasReadSecond) {
                expectedCounts.put(
                        payment.id(),
                        payments.stream()
                                .filter(other -> version.readsSecond
                                        || sourceNames.get(other.id()).equals("first"))
                                .filter(other -> other.timeMillis() <= timeMillis
                                        && other.timeMillis() > timeMillis - version.windowMillis)
                                .count());
            }
        }
        harness.runUntilIdle();
    }

    private List<Row> verifyRows(JobHarness harness) {
        List<Row> rows = harness.getOutput(Row.class);
        assertThat(rows)
                .filteredOn(row -> row.isComplete() && expectedCounts.containsKey(row.id()))
                .isNotEmpty()
                .allSatisfy(row -> assertThat(row.count()).isEqualTo(expectedCounts.get(row.id())));
        return rows;
    }

    private static GraphJob createDeployedJob(int generation, List<Long> startOffsets) {
        return new GraphJob(graph -> {
            IntStream.range(0, generation).forEach(former -> graph.confirmRemoval("card-" + former));
            DataStream<Payment> first = graph.readFrom("first", new UnopenedConnector());
            aggregateRows(first, addEventTime(first), generation, SHORT_MILLIS, startOffsets);
        });
    }

    private static GraphJob createJoinJob(long intervalMillis) {
        return new GraphJob(graph -> RandomInput.readPayments(graph, "first", 0)
                .joinWithin(
                        "join",
                        RandomInput.readPayments(graph, "second", 0),
                        JoinInterval.create(
                                Payment::timeMillis,
                                Payment::timeMillis,
                                Duration.ZERO,
                                Duration.ofMillis(intervalMillis)),
                        (first, second) -> first)
                .writeTo(Placeholders.createSink()));
    }

    private static void aggregateRows(
            DataStream<Payment> replayed,
            DataStream<Payment> live,
            int generation,
            long windowMillis,
            List<Long> startOffsets) {
        Duration window = Duration.ofMillis(windowMillis);
        RollingState<Payment> state = RollingState.builder("features-" + generation, Payment::timeMillis)
                .setWindows(window)
                .setAllowedLateness(Duration.ofMillis(100))
                .addCount("count")
                .build();
        BiFunction<Payment, RollingValues, Row> mapper =
                (payment, values) -> new Row(payment.id(), values.isComplete(), values.getCount("count", window));
        String name = "card-" + generation;
        DataStream<Row> rows = startOffsets.isEmpty()
                ? keyPayments(live).aggregateRolling(name, state, mapper)
                : keyPayments(live)
                        .aggregateRolling(
                                name,
                                state,
                                keyPayments(
                                        Backfill.builder(replayed, startOffsets).readRecords(state)),
                                mapper);
        rows.writeTo(Placeholders.createSink());
    }

    private static DataStream<Payment> addEventTime(DataStream<Payment> payments) {
        return payments.withEventTime(Payment::timeMillis, Duration.ZERO);
    }

    private static KeyedStream<String, Payment> keyPayments(DataStream<Payment> payments) {
        return payments.keyBy(Payment::card, Serializers.STRING, RandomInput.SERIALIZER);
    }
}
