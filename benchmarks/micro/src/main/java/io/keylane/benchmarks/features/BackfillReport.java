package io.keylane.benchmarks.features;

import static io.keylane.benchmarks.features.BackfillLoad.HISTORY_COUNT;
import static io.keylane.benchmarks.features.BackfillLoad.MEASURED_SECONDS;
import static io.keylane.benchmarks.features.BackfillLoad.UPGRADE_SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Verifies the results of {@link BackfillJob}, and computes the latency of its scores and timers. Indexes count from the first live payment. */
final class BackfillReport {
    private static final int PAYMENTS_PER_SECOND = 1000 * BackfillLoad.PAYMENTS_PER_MILLISECOND;
    private static final int MEASURED_COUNT = MEASURED_SECONDS * PAYMENTS_PER_SECOND;
    private static final int BASELINE_START_SECOND = 15;

    /** After a pause, the job takes this long to clear its backlog. */
    private static final int RECOVERY_SECONDS = 3;

    private final List<Payment> payments;
    private final long startMillis;
    private final Map<String, Integer> scoreCounts = new HashMap<>();
    private final List<Result> features = new ArrayList<>();

    /** By index; 0 until the result has arrived. */
    private final long[] scoreMillis = new long[MEASURED_COUNT];

    private final long[] timerMillis = new long[MEASURED_COUNT];
    private int missingCount = MEASURED_COUNT + MEASURED_COUNT / 10;

    BackfillReport(List<Payment> payments, long startMillis) {
        this.payments = payments;
        this.startMillis = startMillis;
    }

    void addResult(Result result, long nowMillis) {
        int index = Math.toIntExact(result.id() - HISTORY_COUNT);
        if (index >= MEASURED_COUNT) {
            return;
        } else if (result.values().size() > 1) {
            features.add(result);
            return;
        }
        boolean isScore = !result.values().isEmpty();
        long[] arrivalMillis = isScore ? scoreMillis : timerMillis;
        if (arrivalMillis[index] != 0
                || (isScore
                        && result.values().get(0).intValue() != scoreCounts.merge(result.card(), 1, Integer::sum))) {
            throw new IllegalStateException(result + " is repeated, out of order or wrong");
        }
        arrivalMillis[index] = nowMillis;
        missingCount--;
    }

    boolean hasAllResults() {
        return missingCount == 0;
    }

    /** Each sampled payment must have features from the first one that has any, apart from the switch itself. */
    void verifyFeatures() {
        Map<String, List<Payment>> paymentsByCard = payments.stream().collect(Collectors.groupingBy(Payment::card));
        for (Result result : features) {
            ResultModel.verifyFeatures(
                    result,
                    paymentsByCard.getOrDefault(result.card(), List.of()).stream()
                            .filter(payment -> payment.id() <= result.id())
                            .toList());
        }
        long firstId = HISTORY_COUNT + (long) (getFinishSecond() + 2) * PAYMENTS_PER_SECOND;
        List<Long> expectedIds = payments.subList(0, HISTORY_COUNT + MEASURED_COUNT).stream()
                .filter(payment -> payment.belongsToSample() && payment.id() >= firstId)
                .map(Payment::id)
                .toList();
        if (!features.stream()
                .map(Result::id)
                .filter(id -> id >= firstId)
                .sorted()
                .toList()
                .equals(expectedIds)) {
            throw new IllegalStateException("Features are missing or repeated from id=" + firstId);
        }
    }

    void printTable() {
        long[] arrivals = Arrays.stream(scoreMillis).sorted().toArray();
        int resumeIndex = findLongestGap(arrivals, UPGRADE_SECOND, getFinishSecond() - 1);
        int switchIndex = findLongestGap(arrivals, getFinishSecond() - 1, MEASURED_SECONDS);
        int resumeSecond = (int) ((arrivals[resumeIndex] - startMillis) / 1000);
        System.out.println("| Phase | Seconds | Score p99, ms | Timer p99, ms |\n|---|---|---|---|");
        printPhase("before", BASELINE_START_SECOND, UPGRADE_SECOND);
        printPhase("backfill", resumeSecond + RECOVERY_SECONDS, getFinishSecond() - 2);
        printPhase("switch", getFinishSecond() - 2, getFinishSecond() + RECOVERY_SECONDS);
        printPhase("after", getFinishSecond() + RECOVERY_SECONDS, MEASURED_SECONDS);
        System.out.printf(
                "%nNo score for %d ms at the upgrade, and for %d ms at the switch. Verified: %d scores, %d feature vectors.%n",
                arrivals[resumeIndex] - arrivals[resumeIndex - 1],
                arrivals[switchIndex] - arrivals[switchIndex - 1],
                MEASURED_COUNT,
                features.size());
    }

    /** Returns the second in which the first payment with features was sent. */
    private int getFinishSecond() {
        long firstId = features.stream()
                .mapToLong(Result::id)
                .min()
                .orElseThrow(() -> new IllegalStateException("The backfill has not finished"));
        return (int) (firstId - HISTORY_COUNT) / PAYMENTS_PER_SECOND;
    }

    /** Returns the index in {@code arrivals} that ends the longest gap among those that start in the range. */
    private int findLongestGap(long[] arrivals, int startSecond, int endSecond) {
        return IntStream.range(1, arrivals.length)
                .filter(index -> arrivals[index - 1] >= startMillis + 1000L * startSecond
                        && arrivals[index - 1] < startMillis + 1000L * endSecond)
                .reduce((first, second) ->
                        arrivals[second] - arrivals[second - 1] > arrivals[first] - arrivals[first - 1]
                                ? second
                                : first)
                .orElseThrow();
    }

    private void printPhase(String name, int startSecond, int endSecond) {
        System.out.printf(
                "| %s | %d to %d | %d | %d |%n",
                name,
                startSecond,
                endSecond,
                computeP99(scoreMillis, 0, startSecond, endSecond),
                computeP99(timerMillis, BackfillJob.TIMER_DELAY_MILLIS, startSecond, endSecond));
    }

    /** Covers the results that were due in the range. Returns -1 if there are none. */
    private long computeP99(long[] arrivalMillis, long delayMillis, int startSecond, int endSecond) {
        long[] latencies = IntStream.range(0, MEASURED_COUNT)
                .filter(index -> {
                    long dueSecond = (payments.get(HISTORY_COUNT + index).time() + delayMillis - startMillis) / 1000;
                    return arrivalMillis[index] != 0 && dueSecond >= startSecond && dueSecond < endSecond;
                })
                .mapToLong(index -> arrivalMillis[index]
                        - payments.get(HISTORY_COUNT + index).time()
                        - delayMillis)
                .sorted()
                .toArray();
        return latencies.length == 0 ? -1 : latencies[(int) (0.99 * latencies.length)];
    }
}
