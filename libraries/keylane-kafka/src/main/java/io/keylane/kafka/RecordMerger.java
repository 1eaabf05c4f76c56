package io.keylane.kafka;

import io.keylane.kafka.BacklogIndex.Pass;
import io.keylane.kafka.BacklogIndex.ScanRequest;
import io.keylane.kafka.MergeWindow.Entry;
import io.keylane.kafka.client.RecordCursor;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Merges all partitions of a topic into the order in which their records were written.
 *
 * <p>It rests on consecutive samples of the end offsets. If A was acknowledged before B was sent, and sample N covers B, then sample
 * N + 1 covers A. Therefore:
 *
 * <ul>
 *   <li>B waits until all records up to sample N + 1 are known, however long that takes. The {@link BacklogIndex} knows those beyond a
 *       full window.
 *   <li>B waits for the records of its Kafka key that samples, or else timestamps, show to be earlier. So the timestamps of other keys
 *       matter only if these dependencies form a cycle with the offsets.
 *   <li>Among the other records, samples and then timestamps select the next.
 * </ul>
 *
 * <p>It does no network I/O and has no clock. Not thread-safe.
 */
final class RecordMerger implements AutoCloseable {
    /** A timestamp that is this much later than the clock at its sample is wrong. */
    private static final long MAX_CLOCK_SKEW_MILLIS = 5000;

    /** A leader's failover, with the producer's retries, delays a record by less than this. */
    private static final long MAX_FAILOVER_MILLIS = 20_000;

    /** The default {@code delivery.timeout.ms}: a correct timestamp is at most this much earlier than those before it in its partition. */
    private static final long MAX_APPEND_DELAY_MILLIS = 120_000;

    private record Sample(long[] endOffsets, long epochMillis) {}

    /** The next record of some key in {@code partition}. */
    private record KeyRecord(int partition, long sampleIndex, long timestamp) {}

    /** {@code head} waits for {@code predecessor}. */
    private record Dependency(Entry head, KeyRecord predecessor) {
        long getLeadMillis() {
            return head.record().timestamp() - predecessor.timestamp;
        }
    }

    private final BacklogIndex backlog;
    private final MergeWindow[] windows;
    private final List<Integer> formerCounts;
    private long capacityBytes;
    private long maxLargeRecordBytes;

    /** The end offsets by partition, from {@code firstSampleIndex} on. They never decrease. */
    private final List<Sample> samples = new ArrayList<>();

    /** The entries of all windows, by key and partition. */
    private final Map<ByteBuffer, List<ArrayDeque<Entry>>> entriesByKey = new HashMap<>();

    private long firstSampleIndex;

    /** No record beyond this sample precedes one of its key in another partition. */
    private long maxScannedSampleIndex = Long.MAX_VALUE;

    private @Nullable ScanRequest scanRequest;

    /** The size of the records in all windows that exceed a window's share and are not stubs. */
    private long largeRecordBytes;

    /**
     * The windows share {@code capacityBytes}, which each may exceed by one record. The backlog index takes the same size again, and files in {@code indexDirectory}. Records that
     * exceed a window's share become a {@link RecordStub} beyond {@code maxLargeRecordBytes} in all.
     *
     * @param formerCounts the topic's former partition counts, ascending; 1 stands for unknown ones
     */
    RecordMerger(
            long[] startOffsets,
            List<Integer> formerCounts,
            long capacityBytes,
            long maxLargeRecordBytes,
            Path indexDirectory) {
        this.formerCounts = List.copyOf(formerCounts);
        this.maxLargeRecordBytes = maxLargeRecordBytes;
        this.capacityBytes = capacityBytes;
        windows = Arrays.stream(startOffsets)
                .mapToObj(offset -> new MergeWindow(offset, capacityBytes / startOffsets.length))
                .toArray(MergeWindow[]::new);
        backlog = new BacklogIndex(windows.length, this::getNextOffset, capacityBytes, indexDirectory);
    }

    /** The parameters are those of the constructor. Records that the windows already have stay. */
    void setCapacity(long newCapacityBytes, long newMaxLargeRecordBytes) {
        capacityBytes = newCapacityBytes;
        maxLargeRecordBytes = newMaxLargeRecordBytes;
        backlog.setCapacityBytes(capacityBytes);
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

    /** Declares that the sample covers all records that were written with a former partition count. */
    void setFinalSample(long sampleIndex) {
        maxScannedSampleIndex = sampleIndex + 1;
    }

    BacklogIndex getBacklogIndex() {
        return backlog;
    }

    /** Returns the scan for which the last poll has returned null, if any. */
    @Nullable
    ScanRequest getScanRequest() {
        return scanRequest;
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

    /** Returns the timestamp of the next record of {@code partition}, or {@link Long#MIN_VALUE} if its window is empty. */
    long getHeadTimestamp(int partition) {
        return isEmpty(partition) ? Long.MIN_VALUE : getHead(partition).record().timestamp();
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
                getSample(window.sampleIndex).epochMillis,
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
                && getSample(window.sampleIndex).endOffsets[partition] <= nextOffset) {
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

    /** Returns the next record or its {@link RecordStub}, or null if that needs further records, samples or a scan. */
    @Nullable
    ConsumerRecord<byte[], byte[]> pollRecord() {
        scanRequest = null;
        Entry next = findNextEntry();
        return next == null ? null : removeHead(next);
    }

    @Override
    public void close() {
        backlog.close();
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
        Entry head = getEarliestHead(Long.MAX_VALUE);
        if (head.sampleIndex() > oldestSampleIndex + 1) {
            head = getEarliestHead(oldestSampleIndex);
        }
        List<Dependency> path = new ArrayList<>();
        while (head.sampleIndex() + 1 < incompleteSampleIndex && checkBacklogIndex(head)) {
            KeyRecord predecessor = findPredecessor(head);
            if (predecessor == null) {
                return head;
            }
            path.add(new Dependency(head, predecessor));
            for (int index = 0; index < path.size(); index++) {
                if (path.get(index).head.record().partition() == predecessor.partition) {
                    return breakCycle(path.subList(index, path.size()));
                }
            }
            head = getHead(predecessor.partition);
        }
        return null;
    }

    /** Returns whether the windows and the index have each record that may precede {@code head}. Otherwise it may set {@code scanRequest}. */
    private boolean checkBacklogIndex(Entry head) {
        if (head.key() == null) {
            return true;
        }
        long lastSampleIndex = Math.min(head.sampleIndex() + 1, maxScannedSampleIndex);
        if (lastSampleIndex >= getNextSampleIndex()) {
            return false;
        }
        return checkScan(Pass.TIMESTAMPS, head, lastSampleIndex) && checkScan(Pass.KEYS, head, lastSampleIndex);
    }

    private boolean checkScan(Pass pass, Entry head, long lastSampleIndex) {
        long[] endOffsets = null;
        for (int partition = 0; partition < windows.length; partition++) {
            if (partition == head.record().partition() || windows[partition].sampleIndex > lastSampleIndex) {
                continue;
            }
            long endOffset = getSample(lastSampleIndex).endOffsets[partition];
            if (pass == Pass.KEYS) {
                endOffset = Math.min(
                        endOffset,
                        backlog.findEndOffset(partition, head.record().timestamp()));
                long earlierSampleIndex = Math.min(head.sampleIndex() - 2, lastSampleIndex);
                if (windows[partition].sampleIndex <= earlierSampleIndex) {
                    endOffset = Math.max(endOffset, getSample(earlierSampleIndex).endOffsets[partition]);
                }
            }
            if (backlog.getScannedOffset(pass, partition) < endOffset) {
                endOffsets = endOffsets == null ? new long[windows.length] : endOffsets;
                endOffsets[partition] = endOffset;
            }
        }
        scanRequest = endOffsets == null ? null : backlog.createRequest(pass, endOffsets);
        return scanRequest == null;
    }

    private long getLargeRecordBytes(ConsumerRecord<byte[], byte[]> record) {
        long byteCount = RecordCursor.estimateBytes(record);
        return record instanceof RecordStub || byteCount <= capacityBytes / windows.length ? 0 : byteCount;
    }

    private long getNextSampleIndex() {
        return firstSampleIndex + samples.size();
    }

    private Sample getSample(long sampleIndex) {
        return samples.get((int) (sampleIndex - firstSampleIndex));
    }

    /** Returns the first sample that covers an offset beyond the window, or else the next sample. */
    private long findSampleIndex(int partition, long offset) {
        long lowIndex = windows[partition].sampleIndex;
        long highIndex = getNextSampleIndex();
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex) / 2;
            if (getSample(middleIndex).endOffsets[partition] > offset) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }

    /** Among equal timestamps the lowest partition wins, since added partitions have the highest numbers. */
    private Entry getEarliestHead(long maxSampleIndex) {
        Entry earliest = null;
        for (MergeWindow window : windows) {
            Entry head = window.peekEntry();
            if (head != null
                    && head.sampleIndex() <= maxSampleIndex
                    && (earliest == null
                            || head.record().timestamp() < earliest.record().timestamp())) {
                earliest = head;
            }
        }
        return Objects.requireNonNull(earliest);
    }

    /**
     * A key of {@code cycle} has records that were in flight together, or a wrong timestamp. With correct clocks, no record was
     * acknowledged before the earliest head was sent: all records before it in its partition would be earlier too.
     */
    private Entry breakCycle(List<Dependency> cycle) {
        long maxSampleIndex = cycle.stream()
                        .mapToLong(dependency -> dependency.head.sampleIndex())
                        .min()
                        .orElseThrow()
                + 1;
        return cycle.stream()
                .filter(this::isMisdated)
                .max(Comparator.comparingLong(Dependency::getLeadMillis))
                .or(() -> cycle.stream()
                        .filter(dependency -> dependency.head.sampleIndex() <= maxSampleIndex)
                        .min(Comparator.comparingLong(
                                dependency -> dependency.head.record().timestamp())))
                .orElseThrow()
                .head;
    }

    /** Returns whether a wrong timestamp of the head is a likelier cause of its cycle than an outage that has delayed the records behind it. */
    private boolean isMisdated(Dependency dependency) {
        Entry head = dependency.head;
        ConsumerRecord<byte[], byte[]> record = head.record();
        boolean mayFollowMove = head.sampleIndex() > 0 || isInMovedPartition(record);
        boolean isFuture = record.timestamp() > head.sampleEpochMillis() + MAX_CLOCK_SKEW_MILLIS;
        return dependency.getLeadMillis()
                > (mayFollowMove && !isFuture ? MAX_APPEND_DELAY_MILLIS : MAX_FAILOVER_MILLIS);
    }

    private boolean isInMovedPartition(ConsumerRecord<byte[], byte[]> record) {
        IntPredicate isDefaultPartition =
                count -> KeyPlacement.isDefaultPartition(record.key(), record.partition(), count);
        return formerCounts.get(0) > 1
                && (record.partition() >= formerCounts.get(0)
                        || (isDefaultPartition.test(windows.length)
                                && formerCounts.stream().noneMatch(isDefaultPartition::test)));
    }

    private Entry getHead(int partition) {
        return Objects.requireNonNull(windows[partition].peekEntry());
    }

    /** Returns a record of the same key that precedes {@code head}, from the other partition with the earliest head, or null. */
    private @Nullable KeyRecord findPredecessor(Entry head) {
        if (head.key() == null) {
            return null;
        }
        Map<Integer, KeyRecord> recordsByPartition = new HashMap<>();
        for (KeyIndex.Location next : backlog.findNextRecords(head.record().key())) {
            recordsByPartition.put(
                    next.partition(),
                    new KeyRecord(
                            next.partition(), findSampleIndex(next.partition(), next.offset()), next.timestamp()));
        }
        for (ArrayDeque<Entry> queue : Objects.requireNonNull(entriesByKey.get(head.key()))) {
            Entry next = queue.getFirst();
            int partition = next.record().partition();
            recordsByPartition.put(
                    partition,
                    new KeyRecord(partition, next.sampleIndex(), next.record().timestamp()));
        }
        recordsByPartition.remove(head.record().partition());
        return recordsByPartition.values().stream()
                .filter(other -> isEarlier(other, head))
                .min(Comparator.comparingLong(
                        other -> getHead(other.partition).record().timestamp()))
                .orElse(null);
    }

    /** Compares two records of one key. Without other evidence, a producer has moved the key to its present partition. */
    private boolean isEarlier(KeyRecord first, Entry second) {
        ConsumerRecord<byte[], byte[]> record = second.record();
        if (Math.abs(first.sampleIndex - second.sampleIndex()) > 1) {
            return first.sampleIndex < second.sampleIndex();
        }
        if (first.timestamp != record.timestamp()) {
            return first.timestamp < record.timestamp();
        }
        boolean isSecondMoved = KeyPlacement.isDefaultPartition(record.key(), record.partition(), windows.length);
        return KeyPlacement.isDefaultPartition(record.key(), first.partition, windows.length) == isSecondMoved
                ? first.partition < record.partition()
                : isSecondMoved;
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
