package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregateFunction;
import io.keylane.api.state.MergeableFunction;
import io.keylane.api.window.Window;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.RandomInput.Payment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PaneWindowTest {
    private static final int MAX_DELAY_MILLIS = 300;

    /** Sums a hash of each id, so that a result identifies its set of records. */
    private static class IdSum implements AggregateFunction<Payment, Long, Long> {
        @Override
        public Long createAccumulator() {
            return 0L;
        }

        @Override
        public Long add(Payment payment, Long sum) {
            return sum + new SplittableRandom(payment.id()).nextLong();
        }

        @Override
        public Long getResult(Long sum) {
            return sum;
        }
    }

    private static final class MergeableIdSum extends IdSum implements MergeableFunction<Payment, Long, Long> {
        @Override
        public Long merge(Long first, Long second) {
            return first + second;
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void continuesWindowsWithoutPanesThroughRestartsAndRescaling(long seed) {
        Random random = new Random(seed);
        Windows.Sliding windows = chooseWindows(seed, random);
        List<Payment> payments = RandomInput.generatePayments(random, 400, MAX_DELAY_MILLIS);
        JobHarness harness = JobHarness.builder(createJob(windows, new IdSum(), MAX_DELAY_MILLIS, 0))
                .setSeed(seed)
                .start();
        harness.addRecords("payments", payments.subList(0, 80));

        harness.upgradeJob(createJob(windows, new MergeableIdSum(), MAX_DELAY_MILLIS, 0));
        RandomInput.addWithFailures(harness, "payments", payments.subList(80, 400), random);
        harness.endInput();

        Map<Map.Entry<String, Window>, Long> sums = new HashMap<>();
        for (Payment payment : payments) {
            LongStream.rangeClosed(payment.timeMillis() - windows.sizeMillis() + 1, payment.timeMillis())
                    .filter(start -> Math.floorMod(start, windows.slideMillis()) == windows.offsetMillis())
                    .forEach(start -> sums.merge(
                            Map.entry(payment.card(), new Window(start, start + windows.sizeMillis())),
                            new IdSum().add(payment, 0L),
                            Long::sum));
        }
        assertThat(listResults(harness))
                .isEqualTo(sums.entrySet().stream()
                        .map(entry -> new WindowResult<>(
                                        entry.getKey().getKey(), entry.getKey().getValue(), entry.getValue())
                                .toString())
                        .sorted()
                        .toList());
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void treatsLateRecordsLikeWindowsWithoutPanes(long seed) {
        JobHarness expected = runWithLateRecords(seed, new IdSum());

        JobHarness actual = runWithLateRecords(seed, new MergeableIdSum());

        assertThat(listResults(actual)).isEqualTo(listResults(expected));
        for (RecordOutcome outcome : List.of(RecordOutcome.LATE, RecordOutcome.DROPPED)) {
            assertThat(actual.getRecordCount(outcome)).isPositive().isEqualTo(expected.getRecordCount(outcome));
        }
    }

    @Test
    void ignoresTimersOfRemovedPanes() {
        var windows = new Windows.Sliding(90, 10, 0);
        JobHarness harness = JobHarness.builder(createJob(windows, new MergeableIdSum(), 0, 0))
                .start();
        harness.addRecords("payments", new Payment(0, "card", 0, 0));

        harness.upgradeJob(new GraphJob(graph -> {
            List.of("card/panes", "card/pane-suffixes", "card/merged-panes", "card/pane-progress")
                    .forEach(graph::confirmRemoval);
            createJob(windows, new IdSum(), 0, 0).definition().accept(graph);
        }));
        harness.addRecords("payments", new Payment(1, "card", 10, 0));
        harness.endInput();

        assertThat(listResults(harness)).hasSize(9);
    }

    /** Lists the cards' amounts. A window with a negative and a positive one is invalid. */
    private record AmountList(boolean rejectsInMerge) implements MergeableFunction<Payment, String, String> {
        @Override
        public String createAccumulator() {
            return "";
        }

        @Override
        public String add(Payment payment, String amounts) {
            return amounts + "%+d".formatted(payment.amount());
        }

        @Override
        public String merge(String first, String second) {
            return rejectsInMerge ? getResult(first + second) : first + second;
        }

        @Override
        public String getResult(String amounts) {
            if (amounts.contains("+") && amounts.contains("-")) {
                throw new InvalidRecordException("Planned failure");
            }
            return amounts;
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.keylane.testing.RandomInput#generateSeeds")
    void discardsOnlyWindowsWhoseMergeFails(long seed) {
        List<String> expected = runWithInvalidWindows(seed, new AmountList(false));

        List<String> actual = runWithInvalidWindows(seed, new AmountList(true));

        assertThat(actual).isEqualTo(expected).anyMatch(result -> result.startsWith("invalid"));
    }

    @Test
    void firesWindowWhoseMergedPanesExceedValueLimit() {
        var concatenation = new MergeableFunction<Payment, String, Integer>() {
            @Override
            public String createAccumulator() {
                return "";
            }

            @Override
            public String add(Payment payment, String text) {
                return text + "x".repeat((int) payment.amount());
            }

            @Override
            public String merge(String first, String second) {
                return first + second;
            }

            @Override
            public Integer getResult(String text) {
                return text.length() >> 20;
            }
        };
        JobHarness harness = startWithDeadLetters(0, new Windows.Sliding(90, 10, 0), concatenation);
        harness.addRecords("payments", new Payment(0, "card", 0, 9 << 20), new Payment(1, "card", 80, 8 << 20));
        harness.endInput();

        assertThat(listResults(harness)).hasSize(17).containsOnlyOnce("card Window[startMillis=0, endMillis=90] 17");
    }

    private static List<String> runWithInvalidWindows(long seed, AmountList function) {
        Random random = new Random(seed);
        JobHarness harness = startWithDeadLetters(seed, chooseWindows(seed, random), function);
        for (int id = 0; id < 60; id++) {
            harness.addRecords(
                    "payments",
                    new Payment(id, "card-" + random.nextInt(2), id * 100L, random.nextInt(6) == 0 ? -id : id));
        }
        harness.endInput();
        return listResults(harness);
    }

    private static JobHarness startWithDeadLetters(
            long seed, Windows windows, MergeableFunction<Payment, String, ?> function) {
        SideOutput<DeadLetter> tag = new SideOutput<>("letters");
        GraphJob job = new GraphJob(graph -> {
            var results = RandomInput.readPayments(graph, "payments", 0)
                    .withDeadLetters(tag)
                    .window(windows, Payment::timeMillis)
                    .aggregate("card", function, Serializers.STRING);
            results.map(PaneWindowTest::describeResult).writeTo(Placeholders.createSink());
            results.getSideOutput(tag)
                    .map(letter -> "invalid " + describeResult((WindowResult<?, ?>) letter.input()))
                    .writeTo(Placeholders.createSink());
        });
        return JobHarness.builder(job).setSeed(seed).start();
    }

    private static String describeResult(WindowResult<?, ?> result) {
        Object value = result.value() instanceof List<?> parts
                ? parts.stream().map(Object::toString).collect(Collectors.joining())
                : result.value();
        return result.key() + " " + result.window() + " " + value;
    }

    private static JobHarness runWithLateRecords(long seed, IdSum function) {
        Random random = new Random(seed);
        JobHarness harness = JobHarness.builder(
                        createJob(chooseWindows(seed, random), function, 1_000_000, seed % 3 * 70))
                .setSeed(seed)
                .start();
        int id = 0;
        for (long watermark = 0; watermark < 3000; watermark += random.nextInt(300)) {
            harness.advanceEventTime(watermark);
            for (int count = 0; count < 8; count++) {
                harness.addRecords(
                        "payments",
                        new Payment(id++, "card-" + random.nextInt(4), watermark + random.nextInt(-1500, 1500), 0));
            }
        }
        harness.runUntilIdle();
        harness.endInput();
        return harness;
    }

    private static Windows.Sliding chooseWindows(long seed, Random random) {
        long slideMillis = random.nextInt(30, 60);
        return new Windows.Sliding(
                slideMillis * random.nextInt(9, 14) + seed % 2 * random.nextInt(1, 30),
                slideMillis,
                random.nextInt(100));
    }

    private static List<String> listResults(JobHarness harness) {
        return harness.getOutput(Object.class).stream()
                .map(Object::toString)
                .sorted()
                .toList();
    }

    private static GraphJob createJob(Windows windows, IdSum function, long maxDelayMillis, long latenessMillis) {
        return new GraphJob(graph -> RandomInput.readPayments(graph, "payments", maxDelayMillis)
                .window(windows, Payment::timeMillis)
                .withAllowedLateness(Duration.ofMillis(latenessMillis))
                .aggregate("card", function, Serializers.LONG)
                .writeTo(Placeholders.createSink()));
    }
}
