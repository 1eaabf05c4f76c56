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
import java.util.function.Predicate;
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
    private @Nullable Invocation firstTimer;

    // Most keys never have a second record or timer. Unlike those of a linked list, the loads of an array's records
    // overlap.
    private @Nullable RecordQueue laterRecords;
    private @Nullable TreeMap<byte[], Invocation> laterTimers;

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
        return (firstTimer == null ? 0 : 1) + (laterTimers == null ? 0 : laterTimers.size());
    }

    /** Stores the invocations that will probably run next in {@code batch}, from {@code startIndex} on. Returns the index after them. */
    int collectInvocations(Invocation[] batch, int startIndex) {
        int endIndex = startIndex;
        Invocation next = peekInvocation();
        if (next != null && next != firstRecord) {
            batch[endIndex++] = next;
        }
        if (firstRecord != null && endIndex < batch.length) {
            batch[endIndex++] = firstRecord;
            if (laterRecords != null) {
                endIndex += laterRecords.copyFirstRecords(batch, endIndex);
            }
        }
        return endIndex;
    }

    void addRecord(Invocation record) {
        addedCount++;
        if (record.isProcessingTimer) {
            processingTimerCount++;
        } else {
            flowMask |= 1L << record.flowIndex;
        }
        if (firstRecord == null) {
            firstRecord = record;
            return;
        }
        if (laterRecords == null) {
            laterRecords = new RecordQueue();
        }
        laterRecords.addLast(record);
    }

    /** Returns whether there are blocked records, and the first and the last belong to the same epoch. */
    boolean hasSingleEpoch() {
        return firstRecord != null
                && (laterRecords == null
                        || firstRecord.epoch == laterRecords.getRecord(laterRecords.getSize() - 1).epoch);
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
        visitBlockedRecords(record -> {
            action.accept(record);
            return true;
        });
    }

    void forEachEventTimer(Consumer<Invocation> action) {
        if (firstTimer != null) {
            action.accept(firstTimer);
        }
        if (laterTimers != null) {
            laterTimers.values().forEach(action);
        }
    }

    /** Visits the records in order until {@code visitor} returns false, and returns the last one that it has accepted. */
    private @Nullable Invocation visitBlockedRecords(Predicate<Invocation> visitor) {
        Invocation accepted = firstRecord != null && visitor.test(firstRecord) ? firstRecord : null;
        if (accepted != null && laterRecords != null) {
            for (int index = 0; index < laterRecords.getSize(); index++) {
                Invocation record = laterRecords.getRecord(index);
                if (!visitor.test(record)) {
                    break;
                }
                accepted = record;
            }
        }
        return accepted;
    }

    void addTimer(byte[] timerKey, Invocation timer) {
        if (firstTimer == null) {
            firstTimer = timer;
        } else {
            if (laterTimers == null) {
                laterTimers = new TreeMap<>(Arrays::compareUnsigned);
            }
            int order = Arrays.compareUnsigned(timerKey, firstTimer.timerKey);
            Invocation laterTimer = order < 0 ? firstTimer : timer;
            if (order != 0) {
                laterTimers.put(laterTimer.timerKey, laterTimer);
            }
            firstTimer = order <= 0 ? timer : firstTimer;
        }
        firstTimerMillis = Math.min(firstTimerMillis, StorageKeys.getTimerTime(timerKey));
        addedCount++;
    }

    /** Returns the latest of {@code minEpoch} and the epochs of the waiting invocations that precede {@code timerKey}. */
    Epoch findEpochForTimer(byte[] timerKey, Epoch minEpoch) {
        Map.Entry<byte[], Invocation> laterTimer = laterTimers == null ? null : laterTimers.lowerEntry(timerKey);
        Epoch epoch = minEpoch;
        if (laterTimer != null) {
            epoch = selectLaterEpoch(epoch, laterTimer.getValue().epoch);
        } else if (firstTimer != null && Arrays.compareUnsigned(firstTimer.timerKey, timerKey) < 0) {
            epoch = selectLaterEpoch(epoch, firstTimer.epoch);
        }
        Invocation lastRecord = visitBlockedRecords(record -> !record.followsTimer(timerKey));
        return lastRecord == null ? epoch : selectLaterEpoch(epoch, lastRecord.epoch);
    }

    private static Epoch selectLaterEpoch(Epoch first, Epoch second) {
        return first.getNumber() >= second.getNumber() ? first : second;
    }

    /** Returns a due timer that has not started. */
    @Nullable
    Invocation findTimer(byte[] timerKey) {
        if (firstTimer != null && Arrays.equals(firstTimer.timerKey, timerKey)) {
            return firstTimer;
        }
        return laterTimers == null ? null : laterTimers.get(timerKey);
    }

    /** Returns the invocation that runs next, or null if the queue is empty. */
    @Nullable
    Invocation peekInvocation() {
        if (owner != null) {
            return owner;
        }
        return firstTimer != null
                        && (firstRecord == null
                                || firstRecord.followsTimer(Objects.requireNonNull(firstTimer.timerKey)))
                ? firstTimer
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
            Map.Entry<byte[], Invocation> next = laterTimers == null ? null : laterTimers.pollFirstEntry();
            firstTimer = next == null ? null : next.getValue();
        } else if (laterRecords == null) {
            firstRecord = null;
        } else {
            firstRecord = laterRecords.removeFirst();
            if (laterRecords.getSize() == 0) {
                laterRecords = null;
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
