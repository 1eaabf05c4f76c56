package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.keylane.api.rolling.DoubleStatistics;
import io.keylane.api.rolling.LongStatistics;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MergeableFunction;
import io.keylane.testing.RandomInput.Payment;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RollingStateTest {
    private static final int LATENESS_MILLIS = 500;

    record Values(long windowMillis, LongStatistics amount, DoubleStatistics halves, long refundCount, long idHash) {}

    record Row(int id, boolean isComplete, List<Values> windows) {}

    record Polynomial(long hash, long power) {}

    /** Depends on the order of the records. */
    private static final class IdHash implements MergeableFunction<Payment, Polynomial, Long> {
        @Override
        public Polynomial createAccumulator() {
            return new Polynomial(0, 1);
        }

        @Override
        public Polynomial add(Payment payment, Polynomial accumulator) {
            return merge(accumulator, new Polynomial(payment.id() + 1, 31));
        }

        @Override
        public Polynomial merge(Polynomial first, Polynomial second) {
            return new Polynomial(first.hash() * second.power() + second.hash(), first.power() * second.power());
        }

        @Override
        public Long getResult(Polynomial accumulator) {
            return accumulator.hash();
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void equalsModelThroughRestartsAndRescaling(long seed) {
        Random random = new Random(seed);
        List<Payment> payments = RandomInput.generatePayments(random, 2000, 4 * LATENESS_MILLIS);
        JobHarness harness = JobHarness.builder(createJob(1, 40, 700, 1000L << random.nextInt(7)))
                .setSeed(seed)
                .start();

        RandomInput.addWithFailures(harness, "payments", payments, random);

        List<Row> rows = verifyRows(harness, payments);
        long maxTimeMillis = Long.MIN_VALUE;
        for (Payment payment : payments) {
            maxTimeMillis = Math.max(maxTimeMillis, payment.timeMillis());
            assertThat(rows.get(payment.id()).isComplete() || payment.timeMillis() < maxTimeMillis - LATENESS_MILLIS)
                    .as("%s", payment)
                    .isTrue();
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void marksValuesIncompleteUntilLongerWindowHasFilled(long seed) {
        Random random = new Random(seed);
        List<Payment> payments = IntStream.range(0, 1500)
                .mapToObj(id -> new Payment(id, "card-" + random.nextInt(2), 10L * id, id))
                .toList();
        JobHarness harness =
                JobHarness.builder(createJob(300, 2000)).setSeed(seed).start();
        RandomInput.addWithFailures(harness, "payments", payments.subList(0, 700), random);

        harness.upgradeJob(createJob(100, 900, 6000));
        RandomInput.addWithFailures(harness, "payments", payments.subList(700, 1500), random);

        // The first version has kept the records after 6990 - 2000 - LATENESS_MILLIS.
        assertThat(verifyRows(harness, payments))
                .allMatch(row -> row.isComplete() == (row.id() < 700 || 10 * row.id() >= 4490 + 6000));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void marksValuesIncompleteUntilAddedStateHasFilled(long seed) {
        Random random = new Random(seed);
        List<Payment> payments = IntStream.range(0, 600)
                .mapToObj(id -> new Payment(id, "card-" + random.nextInt(2), 10L * id, id))
                .toList();
        int maxOutOfOrdernessMillis = random.nextInt(400);
        RollingState<Payment> earlierState = declareState(1000);
        JobHarness harness = JobHarness.builder(
                        new GraphJob(graph -> RandomInput.readPayments(graph, "payments", maxOutOfOrdernessMillis)
                                .aggregateRolling(
                                        "earlier",
                                        earlierState,
                                        (payment, values) -> new Row(payment.id(), values.isComplete(), List.of()))
                                .writeTo(Placeholders.createSink())))
                .setSeed(seed)
                .start();
        RandomInput.addWithFailures(harness, "payments", payments.subList(0, 200), random);

        // A version with a lower out-of-orderness runs in between.
        harness.upgradeJob(new GraphJob(graph -> RandomInput.readPayments(graph, "payments", 0)
                .aggregateRolling("earlier", earlierState, (payment, values) -> payment)
                .filter(payment -> false)
                .writeTo(Placeholders.createSink())));
        harness.upgradeJob(new GraphJob(graph -> {
            createJob(300, 2000).defineGraph(graph, List.of());
            graph.confirmRemoval("earlier");
        }));
        RandomInput.addWithFailures(harness, "payments", payments.subList(200, 600), random);

        // The last record that the added state lacks has timeMillis=1990.
        assertThat(verifyRows(harness, payments))
                .allMatch(row -> row.isComplete() == (row.id() < 200 || 10 * row.id() >= 1990 + 2000));
    }

    @Test
    void namesUndeclaredWindow() {
        RollingState<Payment> state = declareState(1000);
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> RandomInput.readPayments(graph, "payments", 0)
                        .aggregateRolling(
                                "card", state, (payment, values) -> values.getCount("refunds", Duration.ofHours(2)))
                        .writeTo(Placeholders.createSink())))
                .start();

        harness.addRecords("payments", new Payment(0, "card", 0, 1));

        assertThatThrownBy(harness::runUntilIdle).hasStackTraceContaining("has no window=2h; it has [1s]");
    }

    /** An incomplete row may lack only the oldest records of a window. */
    private static List<Row> verifyRows(JobHarness harness, List<Payment> payments) {
        List<Row> rows = harness.getOutput(Row.class).stream()
                .sorted(Comparator.comparing(Row::id))
                .toList();
        assertThat(rows)
                .extracting(Row::id)
                .isEqualTo(payments.stream().map(Payment::id).toList());
        for (Row row : rows) {
            Payment payment = payments.get(row.id());
            for (Values values : row.windows()) {
                List<Payment> window = payments.subList(0, row.id() + 1).stream()
                        .filter(other -> other.card().equals(payment.card())
                                && other.timeMillis() <= payment.timeMillis()
                                && other.timeMillis() > payment.timeMillis() - values.windowMillis())
                        .sorted(Comparator.comparing(Payment::timeMillis))
                        .toList();
                verifyValues(
                        values,
                        window.subList(
                                row.isComplete()
                                        ? 0
                                        : window.size() - (int) values.amount().count(),
                                window.size()));
            }
        }
        return rows;
    }

    private static void verifyValues(Values values, List<Payment> window) {
        var amounts = window.stream().mapToLong(Payment::amount).summaryStatistics();
        double variance = window.stream()
                .mapToDouble(payment -> Math.pow(payment.amount() - amounts.getAverage(), 2))
                .average()
                .orElse(0);
        long min = window.isEmpty() ? 0 : amounts.getMin();
        long max = window.isEmpty() ? 0 : amounts.getMax();
        assertThat(values.amount())
                .isEqualTo(new LongStatistics(
                        window.size(),
                        amounts.getSum(),
                        min,
                        max,
                        amounts.getAverage(),
                        values.amount().variance()));
        assertThat(values.amount().variance()).isCloseTo(variance, within(1e-6));
        assertThat(values.halves())
                .isEqualTo(new DoubleStatistics(
                        window.size(),
                        amounts.getSum() / 2.0,
                        min / 2.0,
                        max / 2.0,
                        amounts.getAverage() / 2,
                        values.halves().variance()));
        assertThat(values.halves().variance()).isCloseTo(variance / 4, within(1e-6));
        assertThat(values.refundCount())
                .isEqualTo(
                        window.stream().filter(payment -> payment.amount() < 0).count());
        assertThat(values.idHash())
                .isEqualTo(
                        window.stream().mapToLong(payment -> payment.id() + 1).reduce(0, (hash, id) -> 31 * hash + id));
    }

    private static RollingState<Payment> declareState(long... windowMillis) {
        return RollingState.builder("features", Payment::timeMillis)
                .setWindows(
                        LongStream.of(windowMillis).mapToObj(Duration::ofMillis).toArray(Duration[]::new))
                .setAllowedLateness(Duration.ofMillis(LATENESS_MILLIS))
                .addStatistics("amount", Payment::amount)
                .addDoubleStatistics("halves", payment -> payment.amount() / 2.0)
                .addCount("refunds", payment -> payment.amount() < 0)
                .addFeature("ids", new IdHash(), Serializers.forRecord(Polynomial.class))
                .build();
    }

    private static GraphJob createJob(long... windowMillis) {
        return new GraphJob(graph -> RandomInput.readPayments(graph, "payments", 0)
                .aggregateRolling(
                        "card",
                        declareState(windowMillis),
                        (payment, values) -> new Row(
                                payment.id(),
                                values.isComplete(),
                                LongStream.of(windowMillis)
                                        .mapToObj(millis -> selectValues(values, Duration.ofMillis(millis)))
                                        .toList()))
                .writeTo(Placeholders.createSink()));
    }

    private static Values selectValues(RollingValues values, Duration window) {
        return new Values(
                window.toMillis(),
                values.getStatistics("amount", window),
                values.getDoubleStatistics("halves", window),
                values.getCount("refunds", window),
                values.getValue("ids", window, Long.class));
    }
}
