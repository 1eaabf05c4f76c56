package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.state.State;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.testing.RandomInput.Payment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class TemporalOperatorTest {
    private static final int MAX_DELAY_MILLIS = 300;

    record Ids(String card, List<Integer> ids) {
        static Ids fromPayments(List<Payment> payments) {
            return new Ids(
                    payments.get(0).card(), payments.stream().map(Payment::id).toList());
        }
    }

    /** Emits each payment, and a payment with the id -1 in a timer at its time. */
    private static final class Echo implements KeyedFunction<String, Payment, Payment> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Payment> processRecord(String card, Payment payment, StateReader reader) {
            return context -> {
                if (payment.amount() == Long.MIN_VALUE) {
                    throw new InvalidRecordException("amount");
                }
                context.emit(payment);
                context.setTimer(payment.timeMillis());
            };
        }

        @Override
        public Callback<Payment> processTimer(String card, Timer timer, StateReader reader) {
            return context -> context.emit(new Payment(-1, card, timer.timeMillis(), 0));
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void ordersRecordsAndTimersByTime(long seed) {
        Random random = new Random(seed);
        List<Payment> payments = RandomInput.generatePayments(random, 1000, MAX_DELAY_MILLIS);
        JobHarness harness = startJob(seed, graph -> readPayments(graph, "payments")
                .orderByEventTime(Payment::timeMillis)
                .process("card", new Echo()));

        RandomInput.addWithFailures(harness, "payments", payments, random);
        harness.endInput();

        Stream<Payment> timers = payments.stream()
                .map(payment -> new Payment(-1, payment.card(), payment.timeMillis(), 0))
                .distinct();
        assertThat(harness.getOutput(Payment.class).stream().collect(Collectors.groupingBy(Payment::card)))
                .isEqualTo(sortByCard(Stream.concat(payments.stream(), timers)));
        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isZero();
    }

    @Test
    void passesLateRecordOnAndMakesStoredRecordItsDeadLetter() {
        SideOutput<DeadLetter> tag = new SideOutput<>("failed");
        JobHarness harness = startJob(0, graph -> {
            DataStream<Payment> output = readPayments(graph, "payments")
                    .orderByEventTime(Payment::timeMillis)
                    .withDeadLetters(tag)
                    .process("card", new Echo());
            return output.union(output.getSideOutput(tag).map(letter -> (Payment) letter.input()));
        });
        Payment invalid = new Payment(0, "card", 10, Long.MIN_VALUE);
        Payment late = new Payment(1, "card", 5, 1);

        harness.addRecords("payments", invalid);
        harness.advanceEventTime(20);
        harness.addRecords("payments", late);

        assertThat(harness.getOutput(Payment.class)).containsExactly(invalid, late, new Payment(-1, "card", 5, 0));
        assertThat(harness.getRecordCount(RecordOutcome.DEAD_LETTERED)).isOne();
        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isOne();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void joinsEachPairWithinIntervalOnce(long seed) {
        Random random = new Random(seed);
        List<Payment> all = RandomInput.generatePayments(random, 1000, MAX_DELAY_MILLIS);
        long minOffset = -40 + seed % 3 * 25 + random.nextInt(5);
        long maxOffset = minOffset + 30;
        var interval = JoinInterval.create(
                Payment::timeMillis, Payment::timeMillis, Duration.ofMillis(minOffset), Duration.ofMillis(maxOffset));
        JobHarness harness = startJob(seed, graph -> readPayments(graph, "input-0")
                .joinWithin(
                        "join",
                        readPayments(graph, "input-1"),
                        interval,
                        (first, second) -> Ids.fromPayments(List.of(first, second))));

        for (int part = 0; part < 4; part++) {
            int input = part % 2;
            RandomInput.addWithFailures(
                    harness,
                    "input-" + input,
                    all.subList(part / 2 * 500, part / 2 * 500 + 500).stream()
                            .filter(payment -> payment.id() % 2 == input)
                            .toList(),
                    random);
        }

        Set<Ids> expected = new HashSet<>();
        for (Payment first : all) {
            for (Payment second : all) {
                long offset = second.timeMillis() - first.timeMillis();
                if (first.id() % 2 < second.id() % 2
                        && first.card().equals(second.card())
                        && offset >= minOffset
                        && offset <= maxOffset) {
                    expected.add(Ids.fromPayments(List.of(first, second)));
                }
            }
        }
        List<Ids> pairs = harness.getOutput(Ids.class);
        assertThat(new HashSet<>(pairs)).isNotEmpty().hasSameSizeAs(pairs).isEqualTo(expected);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void matchesPatternLikeBacktrackingSearch(long seed) {
        Random random = new Random(seed);
        List<Payment> payments = RandomInput.generatePayments(random, 1500, MAX_DELAY_MILLIS);
        Predicate<Payment> isSmall = payment -> payment.amount() < 250;
        long excludedRemainder = random.nextInt(4);
        var model = new PatternModel(
                List.of(isSmall, isSmall, payment -> payment.amount() % 2 == 0, payment -> payment.amount() > 800),
                payment -> payment.amount() % 3 <= excludedRemainder,
                random.nextInt(20, 200));
        var pattern = SequencePattern.<Payment>builder(Duration.ofMillis(model.maxMillis))
                .addSteps(2, isSmall)
                .excludeRecords(model.exclusion)
                .addStep(model.conditions.get(2))
                .addStep(model.conditions.get(3))
                .build();
        JobHarness harness = startJob(seed, graph -> readPayments(graph, "payments")
                .matchPattern("card", pattern, Payment::timeMillis)
                .map(Ids::fromPayments));

        RandomInput.addWithFailures(harness, "payments", payments, random);
        harness.endInput();

        assertThat(harness.getOutput(Ids.class))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(sortByCard(payments.stream()).values().stream()
                        .flatMap(history -> model.findMatches(history).stream())
                        .toList());
    }

    @Test
    void continuesOnlyPartialMatchesThatFitChangedPattern() {
        var changed = createPattern(0, 1, 1, 2).build();

        assertThat(matchThroughUpgrade(createPattern(1, 1, 2).build(), changed)).isEmpty();
        assertThat(matchThroughUpgrade(
                        createPattern(1, 1, 1, 3).build(),
                        createPattern(1, 1, 1, 2).build()))
                .hasSize(1);
    }

    @Test
    void discardsPartialMatchThatAddedExclusionHasNotTested() {
        var changed = createPattern(1)
                .excludeRecords(payment -> payment.amount() == 9)
                .addSteps(2, payment -> payment.amount() == 1)
                .addStep(payment -> payment.amount() == 2)
                .build();

        assertThat(matchThroughUpgrade(createPattern(1, 1, 1, 3).build(), changed))
                .isEmpty();
    }

    @ParameterizedTest(name = "{0} -> {1}")
    @CsvSource({"8, 9, 0", "8, 7, 1", "8, 8, 1"})
    void testsEarlierRecordsAgainstChangedExclusion(int oldAmount, int newAmount, int matchCount) {
        IntFunction<SequencePattern<Payment>> createVersion = excludedAmount -> createPattern(1)
                .excludeRecords(payment -> payment.amount() == excludedAmount)
                .addSteps(2, payment -> payment.amount() == 1)
                .addStep(payment -> payment.amount() == 2)
                .build();

        assertThat(matchThroughUpgrade(createVersion.apply(oldAmount), createVersion.apply(newAmount)))
                .hasSize(matchCount);
    }

    /** The forbidden record is on the third page of those that follow the match's last step. */
    @ParameterizedTest(name = "excludedAmount={0}")
    @CsvSource({"700, 0", "900, 1"})
    void testsLongSequenceAgainstChangedExclusion(int excludedAmount, int matchCount) {
        IntFunction<GraphJob> createVersion = amount -> createJob(graph -> readPayments(graph, "payments")
                .matchPattern(
                        "card",
                        createPattern(1)
                                .excludeRecords(payment -> payment.amount() == amount)
                                .addStep(payment -> payment.amount() == 800)
                                .build(),
                        Payment::timeMillis)
                .map(Ids::fromPayments));
        JobHarness harness = JobHarness.builder(createVersion.apply(0)).start();
        IntStream.range(1, 800)
                .forEach(index -> harness.addRecords("payments", new Payment(index, "card", index, index)));
        harness.advanceEventTime(800);

        harness.upgradeJob(createVersion.apply(excludedAmount));
        harness.addRecords("payments", new Payment(800, "card", 900, 800));
        harness.endInput();

        assertThat(harness.getOutput(Ids.class)).hasSize(matchCount);
    }

    private static SequencePattern.Builder<Payment> createPattern(int... amounts) {
        var builder = SequencePattern.<Payment>builder(Duration.ofSeconds(1));
        IntStream.of(amounts).forEach(amount -> builder.addStep(payment -> payment.amount() == amount));
        return builder;
    }

    /** The amounts are 1, 9 and 1 before the upgrade, and 1 and 2 after it. */
    private static List<Ids> matchThroughUpgrade(SequencePattern<Payment> first, SequencePattern<Payment> second) {
        Function<SequencePattern<Payment>, GraphJob> createVersion =
                pattern -> createJob(graph -> readPayments(graph, "payments")
                        .matchPattern("card", pattern, Payment::timeMillis)
                        .map(Ids::fromPayments));
        JobHarness harness = JobHarness.builder(createVersion.apply(first)).start();
        harness.addRecords(
                "payments", new Payment(0, "card", 1, 1), new Payment(1, "card", 2, 9), new Payment(2, "card", 3, 1));
        harness.advanceEventTime(5);
        harness.upgradeJob(createVersion.apply(second));
        harness.addRecords("payments", new Payment(3, "card", 10, 1), new Payment(4, "card", 11, 2));
        harness.endInput();
        return harness.getOutput(Ids.class);
    }

    @Test
    void namesSourceLocationInDeadLetterOfStoredRecord() {
        SideOutput<DeadLetter> tag = new SideOutput<>("failed");
        JobHarness harness = startJob(0, graph -> readPayments(graph, "payments")
                .orderByEventTime(Payment::timeMillis)
                .withDeadLetters(tag)
                .process("card", new Echo())
                .getSideOutput(tag)
                .map(letter -> letter.partition() + " " + letter.offset()));

        harness.addRecords("payments", new Payment(0, "card", 20, 1), new Payment(1, "card", 10, Long.MIN_VALUE));
        harness.endInput();

        assertThat(harness.getOutput(String.class)).containsExactly("0 1");
    }

    @Test
    void passesNoTimerOfRemovedOrderingToFunction() {
        JobHarness harness = startJob(0, graph -> readPayments(graph, "payments")
                .orderByEventTime(Payment::timeMillis)
                .process("card", new Echo()));
        harness.addRecords("payments", new Payment(0, "card", 10, 1));

        harness.upgradeJob(createJob(graph -> {
            graph.confirmRemoval("card/ordering-records");
            graph.confirmRemoval("card/ordering-sequence");
            return readPayments(graph, "payments").process("card", new Echo());
        }));
        harness.endInput();

        assertThat(harness.getOutput(Payment.class)).isEmpty();
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED)).isOne();
    }

    /** {@code exclusion} applies between the second step and the third. */
    private record PatternModel(List<Predicate<Payment>> conditions, Predicate<Payment> exclusion, long maxMillis) {
        List<Ids> findMatches(List<Payment> history) {
            List<Ids> matches = new ArrayList<>();
            List<Payment> candidates = new ArrayList<>();
            for (Payment payment : history) {
                candidates.add(payment);
                candidates.removeIf(earlier -> payment.timeMillis() - earlier.timeMillis() > maxMillis);
                List<Payment> match = searchBackwards(candidates, candidates.size() - 1, conditions.size() - 1);
                if (!match.isEmpty()) {
                    matches.add(Ids.fromPayments(match));
                    candidates.clear();
                }
            }
            return matches;
        }

        private List<Payment> searchBackwards(List<Payment> candidates, int index, int step) {
            if (!conditions.get(step).test(candidates.get(index))) {
                return List.of();
            } else if (step == 0) {
                return List.of(candidates.get(index));
            }
            for (int earlier = index - 1; earlier >= 0; earlier--) {
                List<Payment> prefix = searchBackwards(candidates, earlier, step - 1);
                if (!prefix.isEmpty()) {
                    return Stream.concat(prefix.stream(), Stream.of(candidates.get(index)))
                            .toList();
                } else if (step == 2 && exclusion.test(candidates.get(earlier))) {
                    break;
                }
            }
            return List.of();
        }
    }

    private static Map<String, List<Payment>> sortByCard(Stream<Payment> payments) {
        return payments.sorted(Comparator.comparing(Payment::timeMillis)).collect(Collectors.groupingBy(Payment::card));
    }

    private static KeyedStream<String, Payment> readPayments(JobGraph graph, String sourceName) {
        return RandomInput.readPayments(graph, sourceName, MAX_DELAY_MILLIS);
    }

    private static JobHarness startJob(long seed, Function<JobGraph, DataStream<?>> definition) {
        return JobHarness.builder(createJob(definition)).setSeed(seed).start();
    }

    private static GraphJob createJob(Function<JobGraph, DataStream<?>> definition) {
        return new GraphJob(graph -> definition.apply(graph).writeTo(Placeholders.createSink()));
    }
}
