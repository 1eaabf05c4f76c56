package io.keylane.engine.keyed;

import io.keylane.api.function.TimeDomain;
import io.keylane.engine.epoch.Epoch;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pending records and due timers of one key. It exists only while there are any, or deferred timers. */
final class KeyQueue {
    OperatorKey key;

    /** Whether the queue is in the executor's ready list, or running. */
    boolean isScheduled;

    /** Whether the executor's table has the queue. One that empties at once is never added. */
    boolean isRegistered;

    /** Whether the key has waited for a dependent read, so that its blocked records have shadows. */
    boolean isRunningAhead;

    /** Whether an owner has waited for a request of one of its callbacks. */
    boolean hasDependentWait;

    /** The timers that have started since the last such wait, or since they last doubled a {@link TimerQueueLimit}. */
    long fastTimerCount;

    /** Whether an event-time timer of the key has been deferred, so that it may have joined a later epoch than the cursor's. */
    boolean hasDeferredEventTimer;

    /** The timers of both domains that {@link DeferredTimers} holds for this key. */
    int deferredTimerCount;
    /** The earliest event-time timer that has joined the queue. */
    long firstTimerMillis = Long.MAX_VALUE;

    /** The records and timers that have joined the queue, and those of them that have acquired the key. */
    long addedCount;

    long startedCount;

    /** Has bit {@code flowIndex} modulo 64 of each record that has joined the queue. Timers have a {@link TimerQueueLimit}. */
    private long flowMask;

    private int processingTimerCount;

    /** The invocation whose first callback has started and whose last has not finished. */
    private @Nullable Invocation owner;

    private @Nullable Invocation firstRecord;
    private @Nullable Invocation lastRecord;
    private @Nullable TreeMap<byte[], Invocation> dueTimers;

    KeyQueue(OperatorKey key) {
        this.key = key;
    }

    /** Prepares a queue that has emptied without waiting for another key. */
    void reuseForKey(OperatorKey newKey) {
        key = newKey;
        fastTimerCount = 0;
        firstTimerMillis = Long.MAX_VALUE;
        addedCount = 0;
        startedCount = 0;
        flowMask = 0;
    }

    /** Returns the number of records and timers that have not started. */
    int getLength() {
        return (int) (addedCount - startedCount);
    }

    /** Returns the number of due timers that have not started. */
    int getTimerCount() {
        return getTimerCount(TimeDomain.EVENT_TIME) + processingTimerCount;
    }

    int getTimerCount(TimeDomain domain) {
        if (domain == TimeDomain.PROCESSING_TIME) {
            return processingTimerCount;
        }
        return dueTimers == null ? 0 : dueTimers.size();
    }

    /** Adds the invocations that will probably run next to {@code batch}, until it has {@code maxSize} elements. */
    void collectInvocations(List<Invocation> batch, int maxSize) {
        Invocation next = peekInvocation();
        if (next != null && next != firstRecord) {
            batch.add(next);
        }
        for (next = firstRecord;
                next != null && next.outstandingReadCount == 0 && batch.size() < maxSize;
                next = next.nextRecord) {
            batch.add(next);
        }
    }

    void addRecord(Invocation record) {
        addedCount++;
        if (record.isProcessingTimer) {
            processingTimerCount++;
        } else {
            flowMask |= 1L << record.flowIndex;
        }
        if (lastRecord == null) {
            firstRecord = record;
        } else {
            lastRecord.nextRecord = record;
        }
        lastRecord = record;
    }

    /** Returns whether there are blocked records, and the first and the last belong to the same epoch. */
    boolean hasSingleEpoch() {
        return firstRecord != null
                && lastRecord != null
                && firstRecord.epoch.getNumber() == lastRecord.epoch.getNumber();
    }

    boolean hasFlow(int flowIndex) {
        return (flowMask & (1L << flowIndex)) != 0;
    }

    /** Returns the first blocked records of each partition, without timers. */
    List<Invocation> listBlockedRecords(int maxCountPerPartition) {
        List<Invocation> records = new ArrayList<>();
        Map<Integer, Integer> countsByPartition = new HashMap<>();
        forEachBlockedRecord(record -> {
            if (!record.isProcessingTimer
                    && countsByPartition.merge(record.partition, 1, Integer::sum) <= maxCountPerPartition) {
                records.add(record);
            }
        });

        return records;
    }

    void forEachBlockedRecord(Consumer<Invocation> action) {
        for (Invocation record = firstRecord; record != null; record = record.nextRecord) {
            action.accept(record);
        }
    }

    void addTimer(byte[] timerKey, Invocation timer) {
        if (dueTimers == null) {
            dueTimers = new TreeMap<>(Arrays::compareUnsigned);
        }
        dueTimers.put(timerKey, timer);
        firstTimerMillis = Math.min(firstTimerMillis, StorageKeys.getTimerTime(timerKey));
        addedCount++;
    }

    /** Returns the latest of {@code minEpoch} and the epochs of the waiting invocations that precede {@code timerKey}. */
    Epoch findEpochForTimer(byte[] timerKey, Epoch minEpoch) {
        Map.Entry<byte[], Invocation> timer = dueTimers == null ? null : dueTimers.lowerEntry(timerKey);
        Epoch epoch = timer == null ? minEpoch : selectLaterEpoch(minEpoch, timer.getValue().epoch);
        for (Invocation record = firstRecord;
                record != null && !record.followsTimer(timerKey);
                record = record.nextRecord) {
            epoch = selectLaterEpoch(epoch, record.epoch);
        }
        return epoch;
    }

    private static Epoch selectLaterEpoch(Epoch first, Epoch second) {
        return first.getNumber() >= second.getNumber() ? first : second;
    }

    /** Returns a due timer that has not started. */
    @Nullable
    Invocation findTimer(byte[] timerKey) {
        return dueTimers == null ? null : dueTimers.get(timerKey);
    }

    /** Returns the invocation that runs next, or null if the queue is empty. */
    @Nullable
    Invocation peekInvocation() {
        if (owner != null) {
            return owner;
        }
        Map.Entry<byte[], Invocation> timer = dueTimers == null ? null : dueTimers.firstEntry();
        return timer != null && (firstRecord == null || firstRecord.followsTimer(timer.getKey()))
                ? timer.getValue()
                : firstRecord;
    }

    /** Gives the key to the result of {@link #peekInvocation}. */
    void acquireKey(Invocation invocation) {
        if (owner != null) {
            return;
        }
        owner = invocation;
        startedCount++;
        fastTimerCount += isOwnedByTimer() ? 1 : 0;
        processingTimerCount -= invocation.isProcessingTimer ? 1 : 0;
        if (invocation.timerKey != null) {
            Objects.requireNonNull(dueTimers).remove(invocation.timerKey);
            if (dueTimers.isEmpty()) {
                dueTimers = null;
            }
        } else {
            firstRecord = invocation.nextRecord;
            // A dead object in the old generation would otherwise keep all later records of a busy key alive.
            invocation.nextRecord = null;
            if (firstRecord == null) {
                lastRecord = null;
            }
        }
    }

    void releaseKey() {
        owner = null;
    }

    boolean isOwnedByTimer() {
        return owner != null && (owner.timerKey != null || owner.isProcessingTimer);
    }

    boolean awaitsCall() {
        return owner != null && owner.deferredWork != null && owner.deferredWork.hasRunningCall();
    }
}
