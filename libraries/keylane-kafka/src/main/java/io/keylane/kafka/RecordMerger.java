package io.keylane.kafka;

import io.keylane.kafka.MergeWindow.Entry;
import io.keylane.kafka.MergeWindow.Trust;
import io.keylane.kafka.client.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Merges all partitions of a topic into the order in which their records were written.
 *
 * <p>It rests on consecutive samples of the end offsets. If A was acknowledged before B was sent, and sample N covers B, then sample
 * N + 1 covers A. Therefore:
 *
 * <ul>
 *   <li>B waits until each partition's window is full or reaches sample N + 1, however long that takes.
 *   <li>B precedes the records that sample N + 1 does not cover, whatever their timestamps.
 *   <li>Timestamps order the rest. Those of one Kafka key override those of other records, as far as the windows reach.
 *   <li>A full window that lies far ahead may begin with misdated records, so it is extended before other records pass it.
 * </ul>
 *
 * <p>It does no I/O and has no clock. Not thread-safe.
 */
final class RecordMerger {
    /** One extension takes at most this fraction of the capacity, which leaves some for windows that need one later. */
    private static final int EXTENSION_DIVISOR = 4;

    /** A timestamp that is this much later than the clock at its sample is wrong. */
    private static final long MAX_CLOCK_SKEW_MILLIS = 5000;

    /** A leader's failover, with the producer's retries, delays a record by less than this. */
    private static final long MAX_FAILOVER_MILLIS = 20_000;

    /** Without an outage, a record waits less than this in its producer. */
    private static final long MAX_BATCHING_MILLIS = 1000;

    private record Sample(long[] endOffsets, long epochMillis) {}

    private final MergeWindow[] windows;
    private final List<Integer> formerCounts;
    private long capacityBytes;
    private long maxLargeRecordBytes;

    /** The end offsets by partition, from {@code firstSampleIndex} on. They never decrease. */
    private final List<Sample> samples = new ArrayList<>();

    /** The entries of all windows, by key and partition. */
    private final Map<ByteBuffer, List<ArrayDeque<Entry>>> entriesByKey = new HashMap<>();

    private long firstSampleIndex;

    /** Whether each key of the backlog so far is in the partition of a default partitioner, for a former count or the present one. */
    private boolean hasOnlyDefaultPartitioners = true;

    /** The size of the records in all windows that exceed a window's share and are not stubs. */
    private long largeRecordBytes;

    /**
     * The windows share {@code capacityBytes}, which each may exceed by one record. Their extensions share the same size again. Records that
     * exceed a window's share become a {@link RecordStub} beyond {@code maxLargeRecordBytes} in all.
     *
     * @param formerCounts the topic's former partition counts, ascending; 1 stands for unknown ones
     */
    RecordMerger(long[] startOffsets, List<Integer> formerCounts, long capacityBytes, long maxLargeRecordBytes) {
        this.formerCounts = List.copyOf(formerCounts);
        this.maxLargeRecordBytes = maxLargeRecordBytes;
        this.capacityBytes = capacityBytes;
        windows = Arrays.stream(startOffsets)
                .mapToObj(offset -> new MergeWindow(offset, capacityBytes / startOffsets.length))
                .toArray(MergeWindow[]::new);
    }

    /** The parameters are those of the constructor. Records that the windows already have stay. */
    void setCapacity(long newCapacityBytes, long newMaxLargeRecordBytes) {
        capacityBytes = newCapacityBytes;
        maxLargeRecordBytes = newMaxLargeRecordBytes;
        for (MergeWindow window : windows) {
            window.setCapacityBytes(capacityBytes / windows.length);
        }
    }

    /** Returns the sample's index. {@code epochMillis} is the wall clock at its end. */
    long addSample(long[] endOffsets, long epochMillis) {
        long neededIndex = Long.MAX_VALUE;
        for (int partition = 0; partition < windows.length; partition++) {
            // A new leader drops records that were not replicated.
            for (int index = samples.size() - 1;
                    index >= 0 && samples.get(index).endOffsets[partition] > endOffsets[partition];
                    index--) {
                samples.get(index).endOffsets[partition] = endOffsets[partition];
            }
            neededIndex = Math.min(neededIndex, windows[partition].sampleIndex);
        }
        samples.subList(0, (int) (neededIndex - firstSampleIndex)).clear();
        firstSampleIndex = neededIndex;
        samples.add(new Sample(endOffsets, epochMillis));
        for (int partition = 0; partition < windows.length; partition++) {
            advanceOffset(partition, windows[partition].nextOffset);
        }
        return getNextSampleIndex() - 1;
    }

    int getRetainedSampleCount() {
        return samples.size();
    }

    /** Returns the number of samples whose records the slowest window has yet to add. */
    long countPendingSamples() {
        return getNextSampleIndex()
                - Arrays.stream(windows)
                        .mapToLong(window -> window.sampleIndex)
                        .min()
                        .orElseThrow();
    }

    /** Returns the offset below which all records of {@code partition} were added. */
    long getNextOffset(int partition) {
        return windows[partition].nextOffset;
    }

    /** Returns whether a sample covers the next offset of {@code partition}. */
    boolean isNextOffsetSampled(int partition) {
        return windows[partition].sampleIndex < getNextSampleIndex();
    }

    boolean isFull(int partition) {
        return windows[partition].isFull();
    }

    boolean isEmpty(int partition) {
        return windows[partition].peekEntry() == null;
    }

    /** Returns false if no sample covers {@code record} yet. It must be the next record of its partition. */
    boolean tryAddRecord(ConsumerRecord<byte[], byte[]> record) {
        advanceOffset(record.partition(), record.offset());
        MergeWindow window = windows[record.partition()];
        if (window.sampleIndex == getNextSampleIndex()) {
            return false;
        }
        boolean needsStub = getLargeRecordBytes(record) > Math.max(0, maxLargeRecordBytes - largeRecordBytes);
        ConsumerRecord<byte[], byte[]> retained = needsStub ? new RecordStub(record) : record;
        largeRecordBytes += getLargeRecordBytes(retained);
        var entry = new Entry(
                retained,
                record.key() == null ? null : ByteBuffer.wrap(record.key()),
                window.sampleIndex,
                assessTimestamp(record, window.sampleIndex),
                getLargeRecordBytes(retained));
        window.addEntry(entry);
        if (entry.key() != null) {
            getKeyQueue(entry.key(), record.partition()).addLast(entry);
        }
        advanceOffset(record.partition(), record.offset() + 1);
        return true;
    }

    /** Declares that all records of {@code partition} below {@code nextOffset} were added. */
    void advanceOffset(int partition, long nextOffset) {
        MergeWindow window = windows[partition];
        window.nextOffset = Math.max(window.nextOffset, nextOffset);
        while (window.sampleIndex < getNextSampleIndex()
                && samples.get((int) (window.sampleIndex - firstSampleIndex)).endOffsets[partition] <= nextOffset) {
            window.sampleIndex++;
        }
    }

    /** Returns whether all records that the sample covers were polled. */
    boolean hasPassedSample(long sampleIndex) {
        for (MergeWindow window : windows) {
            Entry head = window.peekEntry();
            if ((head == null ? window.sampleIndex : head.sampleIndex()) <= sampleIndex) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns the next record or its {@link RecordStub}, or null if that needs further records or samples.
     *
     * @param fillWindow adds the available records of a partition whose window was extended
     */
    @Nullable
    ConsumerRecord<byte[], byte[]> pollRecord(IntConsumer fillWindow) {
        Entry next = findNextEntry();
        while (next != null && extendWindows(next, fillWindow)) {
            next = findNextEntry();
        }
        return next == null ? null : removeHead(next);
    }

    private @Nullable Entry findNextEntry() {
        long oldestSampleIndex = Long.MAX_VALUE;
        long incompleteSampleIndex = Long.MAX_VALUE;
        for (MergeWindow window : windows) {
            Entry head = window.peekEntry();
            oldestSampleIndex = Math.min(oldestSampleIndex, head == null ? Long.MAX_VALUE : head.sampleIndex());
            incompleteSampleIndex =
                    Math.min(incompleteSampleIndex, window.isFull() ? Long.MAX_VALUE : window.sampleIndex);
        }
        if (oldestSampleIndex == Long.MAX_VALUE) {
            return null;
        }
        Entry next = getEarliestHead(Long.MAX_VALUE);
        if (next.sampleIndex() > oldestSampleIndex + 1) {
            next = getEarliestHead(oldestSampleIndex);
        }
        next = getUnblockedHead(next);
        return next.sampleIndex() + 1 < incompleteSampleIndex ? next : null;
    }

    /** Extends the full windows that are later than most records in the window of {@code next}. Returns whether there was any. */
    private boolean extendWindows(Entry next, IntConsumer fillWindow) {
        long horizonTimestamp = windows[next.record().partition()].getMedianTimestamp();
        int laterCount = 0;
        long freeBytes = capacityBytes;
        for (MergeWindow window : windows) {
            laterCount += needsExtension(window, horizonTimestamp) ? 1 : 0;
            freeBytes -= window.getExcessBytes();
        }
        long addedBytes = Math.min(capacityBytes / EXTENSION_DIVISOR, freeBytes / Math.max(1, laterCount));
        boolean hasExtendedWindow = false;
        for (int partition = 0; laterCount > 0 && addedBytes > 0 && partition < windows.length; partition++) {
            MergeWindow window = windows[partition];
            long extensionBytes = Math.min(window.getExcessBytes() + addedBytes, capacityBytes / EXTENSION_DIVISOR);
            if (needsExtension(window, horizonTimestamp) && extensionBytes > window.getExcessBytes()) {
                window.setExtensionBytes(extensionBytes);
                fillWindow.accept(partition);
                hasExtendedWindow = true;
            }
        }
        return hasExtendedWindow;
    }

    private boolean needsExtension(MergeWindow window, long horizonTimestamp) {
        return !window.isExtended()
                && window.isFull()
                && window.getOrderTimestamp(hasOnlyDefaultPartitioners) > horizonTimestamp;
    }

    /** In a backlog, only a record that may follow its key's move is trusted: an early poll of any other reverses nothing. */
    private Trust assessTimestamp(ConsumerRecord<byte[], byte[]> record, long sampleIndex) {
        byte[] key = record.key();
        if (key == null) {
            return Trust.NONE;
        }
        Trust trust = Trust.ALWAYS;
        int partition = record.partition();
        if (sampleIndex == 0 && (formerCounts.get(0) == 1 || partition < formerCounts.get(0))) {
            boolean isFormer =
                    formerCounts.stream().anyMatch(count -> KeyPlacement.isDefaultPartition(key, partition, count));
            hasOnlyDefaultPartitioners &= isFormer || isInPresentPartition(record);
            trust = isFormer ? Trust.NONE : Trust.IF_DEFAULT_PARTITIONER;
        }
        long sampleMillis = samples.get((int) (sampleIndex - firstSampleIndex)).epochMillis;
        return record.timestamp() > sampleMillis + MAX_CLOCK_SKEW_MILLIS ? Trust.NONE : trust;
    }

    private long getLargeRecordBytes(ConsumerRecord<byte[], byte[]> record) {
        long byteCount = RecordCursor.estimateBytes(record);
        return record instanceof RecordStub || byteCount <= capacityBytes / windows.length ? 0 : byteCount;
    }

    private long getNextSampleIndex() {
        return firstSampleIndex + samples.size();
    }

    /** Among equal timestamps the lowest partition wins, since added partitions have the highest numbers. */
    private Entry getEarliestHead(long maxSampleIndex) {
        Entry earliest = null;
        long earliestTimestamp = Long.MAX_VALUE;
        for (MergeWindow window : windows) {
            Entry head = window.peekEntry();
            if (head != null
                    && head.sampleIndex() <= maxSampleIndex
                    && (earliest == null || window.getOrderTimestamp(hasOnlyDefaultPartitioners) < earliestTimestamp)) {
                earliest = head;
                earliestTimestamp = window.getOrderTimestamp(hasOnlyDefaultPartitioners);
            }
        }
        return Objects.requireNonNull(earliest);
    }

    /**
     * Follows the partitions that have an earlier record of a head's key, up to a head without one. Records that were in flight together
     * may have been appended against their timestamps, so where that path is in doubt, its earliest head is next: with correct clocks, no
     * record of its key was acknowledged before it.
     */
    private Entry getUnblockedHead(Entry candidate) {
        Entry predecessor = findPredecessor(candidate);
        if (predecessor == null) {
            return candidate;
        }
        List<Entry> path = new ArrayList<>(List.of(candidate));
        while (true) {
            Entry head = getHead(predecessor);
            int cycleIndex = path.indexOf(head);
            if (cycleIndex >= 0) {
                return breakCycle(path.subList(cycleIndex, path.size()));
            }
            path.add(head);
            Entry delayed = predecessor;
            predecessor = findPredecessor(head);
            if (predecessor == null) {
                return mayHaveHiddenPredecessor(head, delayed) ? selectEarliest(path) : head;
            }
        }
    }

    /** {@code delayed} is behind {@code head}, and another partition has a later record of its key. Beyond batching, that shows a misdated head,
     * unless the key would have moved back to a former partition: then producers with both counts write it concurrently. */
    private boolean mayHaveHiddenPredecessor(Entry head, Entry delayed) {
        int formerCount = formerCounts.get(formerCounts.size() - 1);
        boolean isBackwardMove = formerCount == 1
                ? isInPresentPartition(delayed.record())
                : delayed.record().partition() >= formerCount;
        return (isBackwardMove
                        || head.record().timestamp() - MAX_BATCHING_MILLIS
                                <= delayed.record().timestamp())
                && head.isTrusted(hasOnlyDefaultPartitioners, delayed.record().timestamp())
                && IntStream.range(0, windows.length)
                        .anyMatch(partition -> partition != head.record().partition()
                                && windows[partition].mayHideEarlierRecord(
                                        head.record().timestamp()));
    }

    /** Some timestamp of {@code cycle} contradicts the offsets. A large difference to an untrusted head's predecessor shows which. */
    private Entry breakCycle(List<Entry> cycle) {
        ToLongFunction<Entry> getPredecessorTimestamp =
                head -> Objects.requireNonNull(findPredecessor(head)).record().timestamp();
        ToLongFunction<Entry> getLeadMillis =
                head -> head.record().timestamp() - getPredecessorTimestamp.applyAsLong(head);
        return cycle.stream()
                .filter(head -> getLeadMillis.applyAsLong(head) > MAX_FAILOVER_MILLIS
                        && !head.isTrusted(hasOnlyDefaultPartitioners, getPredecessorTimestamp.applyAsLong(head)))
                .max(Comparator.comparingLong(getLeadMillis))
                .orElseGet(() -> selectEarliest(cycle));
    }

    /** Samples override timestamps. */
    private static Entry selectEarliest(List<Entry> heads) {
        long maxSampleIndex = heads.stream().mapToLong(Entry::sampleIndex).min().orElseThrow() + 1;
        return heads.stream()
                .filter(head -> head.sampleIndex() <= maxSampleIndex)
                .min(Comparator.comparingLong(head -> head.record().timestamp()))
                .orElseThrow();
    }

    private Entry getHead(Entry entry) {
        return Objects.requireNonNull(windows[entry.record().partition()].peekEntry());
    }

    /** Returns a record of the same key that precedes {@code head}, from the other partition with the earliest head, or null. */
    private @Nullable Entry findPredecessor(Entry head) {
        Entry predecessor = null;
        if (head.key() != null) {
            for (ArrayDeque<Entry> queue : Objects.requireNonNull(entriesByKey.get(head.key()))) {
                Entry other = queue.getFirst();
                if (other.record().partition() != head.record().partition()
                        && isEarlier(other, head)
                        && (predecessor == null
                                || getHead(other).record().timestamp()
                                        < getHead(predecessor).record().timestamp())) {
                    predecessor = other;
                }
            }
        }
        return predecessor;
    }

    /** Compares two records of one key. Without other evidence, a producer has moved the key to its present partition. */
    private boolean isEarlier(Entry first, Entry second) {
        if (Math.abs(first.sampleIndex() - second.sampleIndex()) > 1) {
            return first.sampleIndex() < second.sampleIndex();
        }
        if (first.record().timestamp() != second.record().timestamp()) {
            return first.record().timestamp() < second.record().timestamp();
        }
        boolean isSecondMoved = isInPresentPartition(second.record());
        return isInPresentPartition(first.record()) == isSecondMoved
                ? first.record().partition() < second.record().partition()
                : isSecondMoved;
    }

    private boolean isInPresentPartition(ConsumerRecord<byte[], byte[]> record) {
        return KeyPlacement.isDefaultPartition(record.key(), record.partition(), windows.length);
    }

    private ConsumerRecord<byte[], byte[]> removeHead(Entry head) {
        int partition = head.record().partition();
        windows[partition].removeEntry();
        largeRecordBytes -= head.largeRecordBytes();
        if (head.key() != null) {
            ArrayDeque<Entry> queue = getKeyQueue(head.key(), partition);
            queue.removeFirst();
            List<ArrayDeque<Entry>> queues = Objects.requireNonNull(entriesByKey.remove(head.key()));
            queues.removeIf(ArrayDeque::isEmpty);
            if (!queues.isEmpty()) {
                // The job may change the bytes of a polled record, so the map must not refer to them.
                entriesByKey.put(Objects.requireNonNull(queues.get(0).getFirst().key()), queues);
            }
        }
        return head.record();
    }

    private ArrayDeque<Entry> getKeyQueue(ByteBuffer key, int partition) {
        List<ArrayDeque<Entry>> queues = entriesByKey.computeIfAbsent(key, unused -> new ArrayList<>(1));
        for (ArrayDeque<Entry> queue : queues) {
            if (queue.getFirst().record().partition() == partition) {
                return queue;
            }
        }
        ArrayDeque<Entry> queue = new ArrayDeque<>(1);
        queues.add(queue);
        return queue;
    }
}
