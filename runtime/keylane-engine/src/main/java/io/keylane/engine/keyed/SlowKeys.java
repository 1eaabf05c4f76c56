package io.keylane.engine.keyed;

import io.keylane.protocol.KeyReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys whose records wait for one round trip after another, and computes how much input their queues can take.
 *
 * <p>Thread ownership: the task's loop.
 */
final class SlowKeys {
    /** A short queue needs no limit, however slow its key is. */
    static final int MIN_QUEUE_LENGTH = 4;

    /** A key is judged by its latest waits, and only after some of them, because the first ones start its run-ahead. */
    private static final int MAX_WAIT_COUNT = 8;

    private static final int MIN_WAIT_COUNT = 4;

    /** A queue may always hold the records of this many round trips, so slow storage alone does not limit input. */
    private static final int MIN_ROUND_TRIP_COUNT = 16;

    /** Run-ahead does not shorten external calls, and they may be long. So they count from the first, for fewer round trips. */
    private static final int MIN_CALL_COUNT = 6;

    /** A queue is overloaded if it has this multiple of its bound, and would make checkpoints time out. */
    private static final int OVERLOAD_FACTOR = 3;

    private static final long OVERLOAD_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final int MAX_REPORTED_RECORDS_PER_PARTITION = 32;

    /** If fewer reads take that long, storage is slow, and so would be a rollback. */
    private static final int MIN_OVERLOAD_READ_COUNT = 256;

    /** Run-ahead ends a shorter overload by itself. */
    private static final long MIN_OVERLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * The counts at the start of one wait.
     *
     * @param overload the consecutive waits at which the queue was overloaded, or null
     */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Wait(
            long startNanos,
            long keyAddedCount,
            long keyFinishedCount,
            int queuedRecordCount,
            long[] flowAddedCounts,
            boolean isCall,
            @Nullable Overload overload) {}

    private record Overload(long startNanos, int waitCount) {}

    private final LongSupplier clock;
    private final long drainTimeNanos;
    private final Map<KeyQueue, ArrayDeque<Wait>> waitsByQueue = new LinkedHashMap<>();
    private final long[] flowAddedCounts;
    private final KeyMonitor.OverloadListener listener;

    SlowKeys(LongSupplier clock, long drainTimeNanos, int flowCount, KeyMonitor.OverloadListener listener) {
        this.clock = clock;
        this.drainTimeNanos = drainTimeNanos;
        this.listener = listener;
        flowAddedCounts = new long[flowCount];
    }

    void countRecord(int flowIndex) {
        flowAddedCounts[flowIndex]++;
    }

    /** Records that the owner of {@code queue} starts to wait for a request of one of its callbacks. */
    void recordWait(KeyQueue queue, boolean isCall) {
        if (queue.getLength() >= MIN_QUEUE_LENGTH) {
            ArrayDeque<Wait> waits = waitsByQueue.computeIfAbsent(queue, unused -> new ArrayDeque<>());
            Overload overload = waits.size() < MIN_WAIT_COUNT ? null : checkOverload(queue, waits);
            if (waits.size() == MAX_WAIT_COUNT) {
                waits.removeFirst();
            }
            waits.addLast(new Wait(
                    clock.getAsLong(),
                    queue.addedCount,
                    queue.startedCount,
                    countQueuedRecords(queue),
                    flowAddedCounts.clone(),
                    isCall,
                    overload));
        }
    }

    /**
     * Returns how many unfinished records one flow may have without a queue exceeding its bound.
     *
     * @param presumesSlowCalls whether a key's first calls count as slow, instead of by their duration so far
     */
    long computeRecordLimit(int flowIndex, boolean presumesSlowCalls) {
        if (waitsByQueue.isEmpty()) {
            return Long.MAX_VALUE;
        }
        waitsByQueue.keySet().removeIf(queue -> queue.peekInvocation() == null);
        double limit = Double.MAX_VALUE;
        for (Map.Entry<KeyQueue, ArrayDeque<Wait>> entry : waitsByQueue.entrySet()) {
            KeyQueue queue = entry.getKey();
            if (queue.hasFlow(flowIndex)
                    && (entry.getValue().size() >= MIN_WAIT_COUNT
                            || entry.getValue().getLast().isCall())) {
                double share = computeShare(queue, entry.getValue().getFirst());
                double maxLength = presumesSlowCalls && entry.getValue().size() < MIN_WAIT_COUNT
                        ? computeMinLength(queue, entry.getValue())
                        : computeMaxLength(queue, entry.getValue());
                limit = Math.min(limit, computeLimit(queue.getLength(), maxLength, share));
            }
        }
        return (long) limit;
    }

    /** Returns how many records a slow key finishes in {@code durationNanos}, or infinity if that is not measured. */
    double computeDrainableCount(KeyQueue queue, long durationNanos) {
        ArrayDeque<Wait> waits = queue.hasDependentWait ? waitsByQueue.get(queue) : null;
        return waits == null || waits.size() < MIN_WAIT_COUNT
                ? Double.POSITIVE_INFINITY
                : computeRecordsPerNano(queue, waits.getFirst()) * durationNanos;
    }

    /** Returns the keys whose queue has reached half of its bound. */
    List<KeyReport> reportKeys() {
        List<KeyReport> reports = new ArrayList<>();
        waitsByQueue.forEach((queue, waits) -> {
            if (waits.size() >= MIN_WAIT_COUNT && queue.getLength() >= computeMaxLength(queue, waits) / 2) {
                double recordsPerSecond = computeRecordsPerNano(queue, waits.getFirst()) * TimeUnit.SECONDS.toNanos(1);
                long drainMillis = (long) (queue.getLength() / recordsPerSecond * TimeUnit.SECONDS.toMillis(1));
                reports.add(queue.key.createReport(Math.round(recordsPerSecond), queue.getLength(), drainMillis, true));
            }
        });
        reports.sort(Comparator.comparingLong(KeyReport::drainMillis).reversed());
        return reports;
    }

    /** Returns the overload that a new wait continues or starts, and reports one that has lasted. */
    private @Nullable Overload checkOverload(KeyQueue queue, ArrayDeque<Wait> waits) {
        if (queue.isOwnedByTimer()) {
            // The wait of a timer does not show that the records behind it are slow.
            return waits.getLast().overload();
        }
        boolean isCall = waits.getLast().isCall();
        int recordCount = countQueuedRecords(queue);
        double rateFactor = 1;
        if (isCall && queue.hasSingleEpoch()) {
            // That epoch's checkpoint also waits for the calls that end during this measurement.
            for (Wait wait : waits) {
                recordCount = Math.max(recordCount, wait.queuedRecordCount());
            }
            // The rate includes the running record, which would overstate that of so few records by up to half.
            long finishedCount = countFinishedRecords(queue, waits.getFirst());
            rateFactor = finishedCount > 2 ? (finishedCount - 1.0) / finishedCount : 1;
        }
        double drainNanos = recordCount / (rateFactor * computeRecordsPerNano(queue, waits.getFirst()));

        if (drainNanos < OVERLOAD_DRAIN_NANOS
                || recordCount <= (isCall ? 0 : MIN_OVERLOAD_READ_COUNT)
                || recordCount < OVERLOAD_FACTOR * rateFactor * computeMaxLength(queue, waits)) {
            return null;
        }
        Overload previous = waits.getLast().overload();
        if (previous == null) {
            return new Overload(clock.getAsLong(), 1);
        }
        if (previous.waitCount() + 1 >= MIN_WAIT_COUNT
                && clock.getAsLong() - previous.startNanos() >= MIN_OVERLOAD_NANOS) {
            listener.handleOverloadedKey(
                    queue.listBlockedRecords(MAX_REPORTED_RECORDS_PER_PARTITION), recordCount, (long) drainNanos);
        }
        return new Overload(previous.startNanos(), previous.waitCount() + 1);
    }

    /** A rollback would not shorten a queue of timers: they have a bound, or one record has set them. */
    private static int countQueuedRecords(KeyQueue queue) {
        return queue.getLength() - queue.getTimerCount();
    }

    /** Returns the key's share of the records of its flows. */
    private double computeShare(KeyQueue queue, Wait since) {
        long addedCount = 1;
        for (int flowIndex = 0; flowIndex < flowAddedCounts.length; flowIndex++) {
            addedCount +=
                    queue.hasFlow(flowIndex) ? flowAddedCounts[flowIndex] - since.flowAddedCounts()[flowIndex] : 0;
        }
        // The count of the key includes its timers.
        return Math.min(1, (queue.addedCount - since.keyAddedCount() + 1.0) / addedCount);
    }

    /**
     * While a key is throttled, the input of other partitions dilutes its {@code share}. So near {@code maxLength}, few records
     * are admitted per free position, and four times as many for each further eighth of the queue that is free.
     */
    private static double computeLimit(int length, double maxLength, double share) {
        double freeCount = maxLength - length;
        double maxRecordsPerPosition = Math.pow(4, 8 * freeCount / maxLength);
        return freeCount <= 0 ? 0 : length + freeCount * Math.min(1 / share, maxRecordsPerPosition);
    }

    private double computeMaxLength(KeyQueue queue, ArrayDeque<Wait> waits) {
        return Math.max(
                computeMinLength(queue, waits), computeRecordsPerNano(queue, waits.getFirst()) * drainTimeNanos);
    }

    /** Returns the length that a queue may have at any rate. */
    private static double computeMinLength(KeyQueue queue, ArrayDeque<Wait> waits) {
        double recordsPerWait = (double) countFinishedRecords(queue, waits.getFirst()) / waits.size();
        return recordsPerWait * (waits.getLast().isCall() ? MIN_CALL_COUNT : MIN_ROUND_TRIP_COUNT);
    }

    private double computeRecordsPerNano(KeyQueue queue, Wait since) {
        return (double) countFinishedRecords(queue, since) / Math.max(1, clock.getAsLong() - since.startNanos());
    }

    /** Includes the running record, so the result is positive. */
    private static long countFinishedRecords(KeyQueue queue, Wait since) {
        return queue.startedCount - since.keyFinishedCount() + 1;
    }
}
