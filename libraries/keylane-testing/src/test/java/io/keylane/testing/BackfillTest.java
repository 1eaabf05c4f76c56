package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TwoInputFunction;
import io.keylane.api.rolling.LongStatistics;
import io.keylane.api.rolling.RollingAccess;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.RandomInput.Payment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BackfillTest {
    private static final int MAX_DELAY_MILLIS = 2000;
    private static final int PARTITION_COUNT = 2;
    private static final Duration WINDOW = Duration.ofSeconds(20);
    private static final RollingState<Payment> OLD_STATE = declareState("old");
    private static final RollingState<Payment> NEW_STATE = declareState("new");

    record Row(String state, int id, boolean isComplete, long count, long sum) {}

    /** Adds the new state to the operator of the old one. */
    private static final class BothStates implements TwoInputFunction<String, Payment, Payment, Row> {
        @Override
        public List<State<?>> getStates() {
            return NEW_STATE.getStates(OLD_STATE.getStates().toArray(State<?>[]::new));
        }

        @Override
        public Callback<Row> processFirst(String card, Payment payment, StateReader reader) {
            RollingAccess<Payment> oldAccess = OLD_STATE.read(reader);
            RollingAccess<Payment> newAccess = NEW_STATE.read(reader);
            return context -> oldAccess.addRecord(
                    payment,
                    context,
                    (oldValues, next) -> newAccess.addRecord(payment, next, (newValues, last) -> {
                        last.emit(createRow("old", payment, oldValues));
                        last.emit(createRow("new", payment, newValues));
                    }));
        }

        @Override
        public Callback<Row> processSecond(String card, Payment payment, StateReader reader) {
            RollingAccess<Payment> access = NEW_STATE.read(reader);
            return context -> access.storeMissedRecord(payment, context);
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void countsEachPaymentOnceThroughRestartsAndRescaling(long seed) {
        Random random = new Random(seed);
        boolean sharesOperator = seed % 2 == 0;
        List<Payment> payments = RandomInput.generatePayments(random, 1200, MAX_DELAY_MILLIS);
        List<Payment> history = new ArrayList<>(payments.subList(0, random.nextInt(600)));
        List<Long> startOffsets = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(
                        partition -> (long) selectPartition(history, partition).size())
                .toList();
        Collections.shuffle(history, random);
        JobHarness harness = JobHarness.builder(createOldJob())
                .setSeed(seed)
                .setPartitionCount(PARTITION_COUNT)
                .start();
        addPayments(harness, payments.subList(0, 600), random);

        harness.upgradeJob(createNewJob(startOffsets, 50 + random.nextInt(500), sharesOperator));
        addPayments(harness, payments.subList(600, 700), random);
        harness.runUntilIdle();
        harness.addRecords("new-history", history);
        harness.endSource("new-history");
        addPayments(harness, payments.subList(700, 1000), random);
        harness.runUntilIdle();
        addPayments(harness, payments.subList(1000, 1100), random);
        harness.upgradeJob(sharesOperator ? createNewJob(startOffsets, 1, true) : createFinalJob());
        addPayments(harness, payments.subList(1100, 1200), random);

        List<Row> rows = harness.getOutput(0, Row.class);
        assertThat(rows.stream().filter(row -> row.state().equals("old")))
                .containsExactlyInAnyOrderElementsOf(payments.stream()
                        .map(payment -> computeRow("old", payments, payment))
                        .toList());
        List<Row> newRows =
                rows.stream().filter(row -> row.state().equals("new")).toList();
        assertThat(newRows)
                .extracting(Row::id)
                .doesNotHaveDuplicates()
                .containsAll(IntStream.range(sharesOperator ? 600 : 1000, 1200)
                        .boxed()
                        .toList());
        assertThat(newRows).allSatisfy(row -> {
            if (row.isComplete() || row.id() >= 1000 || !sharesOperator) {
                assertThat(row.id()).isGreaterThanOrEqualTo(700);
                assertThat(row).isEqualTo(computeRow("new", payments, payments.get(row.id())));
            }
        });
    }

    @Test
    void backfillsSecondStateAfterFirstBackfillWasDropped() {
        JobHarness harness = JobHarness.builder(createNewJob(List.of(0L, 0L), 10, false))
                .setPartitionCount(PARTITION_COUNT)
                .start();
        harness.addRecords("payments", new Payment(0, "card", 0, 1));
        harness.endSource("new-history");
        harness.upgradeJob(createFinalJob());
        RollingState<Payment> thirdState = declareState("third");

        harness.upgradeJob(new GraphJob(graph -> {
            DataStream<Payment> payments = readPayments(graph);
            DataStream<Payment> missed =
                    Backfill.builder(payments, List.of(0L, 0L)).readRecords(thirdState);
            keyPayments(addEventTime(payments))
                    .aggregateRolling(
                            "third",
                            thirdState,
                            keyPayments(missed),
                            (payment, values) -> createRow("third", payment, values))
                    .writeTo(Placeholders.createSink());
            List.of("card", "added").forEach(graph::confirmRemoval);
        }));
        harness.runUntilIdle();
        harness.addRecords("payments", new Payment(1, "card", 1, 2));

        assertThat(harness.getOutput(Row.class)).contains(new Row("third", 1, true, 2, 3));
    }

    @Test
    void omitsRecordThatLiveSourceHasSkipped() {
        JobHarness harness = JobHarness.builder(createOldJob())
                .setPartitionCount(PARTITION_COUNT)
                .start();
        harness.runUntilIdle();
        harness.skipRecord("payments", 0, 1);
        harness.addRecords("payments", new Payment(0, "card", 0, 1), new Payment(1, "card", 1, 10));

        harness.upgradeJob(createNewJob(List.of(0L, 0L), 10, false));
        harness.endSource("new-history");
        harness.runUntilIdle();
        harness.addRecords("payments", new Payment(2, "card", 2, 100));

        assertThat(harness.getOutput(Row.class))
                .contains(new Row("old", 2, true, 2, 101), new Row("new", 2, true, 2, 101));
    }

    @Test
    void firesTimersWhileHistoryIsUnread() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Payment> payments = readPayments(graph);
                    KeyedStream<String, Payment> live = keyPayments(addEventTime(payments));
                    live.aggregateRolling(
                            "added",
                            NEW_STATE,
                            keyPayments(readBackfill(payments, List.of(0L), 10)),
                            (payment, values) -> payment);
                    live.window(Windows.createTumbling(Duration.ofSeconds(1)), Payment::timeMillis)
                            .countRecords("window")
                            .map(WindowResult::value)
                            .writeTo(Placeholders.createSink());
                }))
                .setPartitionCount(1)
                .start();

        harness.addRecords("payments", new Payment(0, "card", 0, 1), new Payment(1, "card", 5000, 1));

        assertThat(harness.getOutput(Long.class)).containsExactly(1L);
    }

    @Test
    void refusesHistoryThatOverlapsUnreadInput() {
        assertUpgradeFails(List.of(0L, 5L), "starts partition=1 at offset=5, but the job is only at offset=1");
    }

    @Test
    void refusesMissingStartOffset() {
        assertUpgradeFails(List.of(0L), "has no start offset for partition=1");
    }

    @Test
    void refusesBackfillOfExistingState() {
        JobHarness harness = JobHarness.builder(createFinalJob())
                .setPartitionCount(PARTITION_COUNT)
                .start();

        assertThatThrownBy(() -> {
                    harness.upgradeJob(createNewJob(List.of(0L, 0L), 10, false));
                    harness.runUntilIdle();
                })
                .hasStackTraceContaining("would count twice. Give the state a new name");
    }

    @Test
    void refusesSourcesOfEarlierBackfill() {
        JobHarness harness = JobHarness.builder(createNewJob(List.of(0L, 0L), 10, false))
                .setPartitionCount(PARTITION_COUNT)
                .start();
        harness.endSource("new-history");

        assertThatThrownBy(() -> {
                    harness.upgradeJob(new GraphJob(graph -> {
                        createNewJob(List.of(0L, 0L), 10, true).defineGraph(graph, List.of());
                        graph.confirmRemoval("added");
                    }));
                    harness.runUntilIdle();
                })
                .hasStackTraceContaining("needs source='new-replay', which the job has already read");
    }

    @Test
    void refusesGraphThatCannotCompleteState() {
        assertGraphRefused(
                missed -> missed.withEventTime(Payment::timeMillis, Duration.ZERO), "must not pass withEventTime");
        assertGraphRefused(
                missed -> keyPayments(missed).aggregateRolling("between", OLD_STATE, (payment, values) -> payment),
                "follows no keyed operator");
        assertGraphRefused(
                missed -> keyPayments(missed)
                        .orderByEventTime(Payment::timeMillis)
                        .aggregateRolling("between", OLD_STATE, (payment, values) -> payment),
                "cannot order the records of a Backfill");
    }

    private static void assertGraphRefused(UnaryOperator<DataStream<Payment>> step, String expectedMessage) {
        var job = new GraphJob(graph -> {
            DataStream<Payment> payments = readPayments(graph);
            keyPayments(addEventTime(payments))
                    .aggregateRolling(
                            "added",
                            NEW_STATE,
                            keyPayments(step.apply(readBackfill(payments, List.of(0L), 10))),
                            (payment, values) -> payment);
        });

        assertThatThrownBy(() -> JobGraph.buildGraph(job, List.of())).hasMessageContaining(expectedMessage);
    }

    private static void assertUpgradeFails(List<Long> startOffsets, String expectedMessage) {
        JobHarness harness = JobHarness.builder(createOldJob())
                .setPartitionCount(PARTITION_COUNT)
                .start();
        harness.addPartitionRecords("payments", 1, List.of(new Payment(0, "card", 0, 1)));

        assertThatThrownBy(() -> {
                    harness.upgradeJob(createNewJob(startOffsets, 10, false));
                    harness.runUntilIdle();
                })
                .hasStackTraceContaining(expectedMessage);
    }

    private static Row computeRow(String state, List<Payment> payments, Payment payment) {
        long[] amounts = payments.subList(0, payment.id() + 1).stream()
                .filter(other -> other.card().equals(payment.card())
                        && other.timeMillis() <= payment.timeMillis()
                        && other.timeMillis() > payment.timeMillis() - WINDOW.toMillis())
                .mapToLong(Payment::amount)
                .toArray();
        return new Row(
                state,
                payment.id(),
                true,
                amounts.length,
                LongStream.of(amounts).sum());
    }

    private static void addPayments(JobHarness harness, List<Payment> payments, Random random) {
        RandomInput.addWithFailures(harness, payments, random, part -> IntStream.range(0, PARTITION_COUNT)
                .forEach(partition ->
                        harness.addPartitionRecords("payments", partition, selectPartition(part, partition))));
    }

    private static List<Payment> selectPartition(List<Payment> payments, int partition) {
        return payments.stream()
                .filter(payment -> Math.floorMod(payment.card().hashCode(), PARTITION_COUNT) == partition)
                .toList();
    }

    private static GraphJob createOldJob() {
        return new GraphJob(graph -> aggregateTimed(addEventTime(readPayments(graph)), "card", OLD_STATE)
                .writeTo(Placeholders.createSink()));
    }

    private static GraphJob createNewJob(List<Long> startOffsets, int maxRate, boolean sharesOperator) {
        return new GraphJob(graph -> {
            DataStream<Payment> payments = readPayments(graph);
            KeyedStream<String, Payment> missed = keyPayments(readBackfill(payments, startOffsets, maxRate));
            DataStream<Payment> timed = addEventTime(payments);
            DataStream<Row> rows = sharesOperator
                    ? keyPayments(timed).connect(missed).process("card", new BothStates())
                    : keyPayments(timed)
                            .aggregateRolling(
                                    "added", NEW_STATE, missed, (payment, values) -> createRow("new", payment, values))
                            .union(aggregateTimed(timed, "card", OLD_STATE));
            rows.writeTo(Placeholders.createSink());
        });
    }

    /** Has both states, and no backfill. */
    private static GraphJob createFinalJob() {
        return new GraphJob(graph -> {
            DataStream<Payment> timed = addEventTime(readPayments(graph));
            aggregateTimed(timed, "card", OLD_STATE)
                    .union(aggregateTimed(timed, "added", NEW_STATE))
                    .writeTo(Placeholders.createSink());
        });
    }

    private static DataStream<Row> aggregateTimed(DataStream<Payment> timed, String name, RollingState<Payment> state) {
        return keyPayments(timed)
                .aggregateRolling(name, state, (payment, values) -> createRow(state.getName(), payment, values));
    }

    private static DataStream<Payment> readBackfill(
            DataStream<Payment> payments, List<Long> startOffsets, int maxRate) {
        return Backfill.builder(payments, startOffsets)
                .setHistory(Placeholders.createSource(Payment.class))
                .setMaxRate(maxRate)
                .readRecords(NEW_STATE);
    }

    private static DataStream<Payment> readPayments(JobGraph graph) {
        return graph.readFrom("payments", Placeholders.createSource(Payment.class));
    }

    private static DataStream<Payment> addEventTime(DataStream<Payment> payments) {
        return payments.withEventTime(Payment::timeMillis, Duration.ofMillis(MAX_DELAY_MILLIS));
    }

    private static KeyedStream<String, Payment> keyPayments(DataStream<Payment> payments) {
        return payments.keyBy(Payment::card, Serializers.STRING, RandomInput.SERIALIZER);
    }

    private static Row createRow(String state, Payment payment, RollingValues values) {
        LongStatistics amount = values.getStatistics("amount", WINDOW);
        return new Row(state, payment.id(), values.isComplete(), amount.count(), amount.sum());
    }

    private static RollingState<Payment> declareState(String name) {
        return RollingState.builder(name, Payment::timeMillis)
                .setWindows(Duration.ofMillis(500), WINDOW)
                .addStatistics("amount", Payment::amount)
                .build();
    }
}
