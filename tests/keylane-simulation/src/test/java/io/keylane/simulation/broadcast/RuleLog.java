package io.keylane.simulation.broadcast;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A topic of rules with append times and compaction, and its model. Each worker has a connection with faults of its own. */
final class RuleLog {
    static final long ACTIVATION_DELAY_MILLIS = 750;
    static final String INVALID_VALUE = "invalid";

    record Entry(
            int partition, String key, @Nullable String value, long appendMillis, int keyVariant, boolean isUntimed) {}

    /** The offset of the broker's clock. */
    long skewMillis;

    String identity = "rules";
    long replicaId;
    long tombstoneMillis = BroadcastSource.UNLIMITED_HISTORY;

    /** Counts records that only the leader has. */
    int unreplicatedCount;

    private final SimulatedCluster simulation;
    private final long historyMillis;
    private final List<List<@Nullable Entry>> partitions = new ArrayList<>();
    private final List<Entry> allEntries = new ArrayList<>();

    RuleLog(SimulatedCluster simulation, long historyMillis) {
        this.simulation = simulation;
        this.historyMillis = historyMillis;
        addPartition();
    }

    long getClockMillis() {
        return SimulatedNode.START_EPOCH_MILLIS + simulation.getNanos() / 1_000_000;
    }

    void addPartition() {
        partitions.add(new ArrayList<>());
    }

    void appendRule(String key, @Nullable String value) {
        int partition = Math.floorMod(key.hashCode(), partitions.size());
        appendEntry(new Entry(partition, key, value, getClockMillis() + skewMillis, 0, false));
    }

    void appendEntry(Entry entry) {
        partitions.get(entry.partition()).add(entry);
        allEntries.add(entry);
    }

    /** Acts like a cleaner with any settings. */
    void removeEntries(int partition, int... offsets) {
        for (int offset : offsets) {
            partitions.get(partition).set(offset, null);
        }
    }

    /** Removes each record that a record older than the history has replaced. */
    void compactPartitions() {
        for (List<@Nullable Entry> partition : partitions) {
            Map<String, Integer> offsetsByKey = new HashMap<>();
            for (int offset = 0; offset < partition.size(); offset++) {
                Entry entry = partition.get(offset);
                if (entry != null && getClockMillis() + skewMillis - entry.appendMillis() > historyMillis) {
                    Integer replaced = offsetsByKey.put(entry.key(), offset);
                    if (replaced != null) {
                        partition.set(replaced, null);
                    }
                }
            }
        }
    }

    /** Replays all records that were ever appended. */
    SortedMap<String, String> replayRules(long timeMillis) {
        SortedMap<String, String> rules = new TreeMap<>();
        allEntries.stream()
                .filter(entry -> entry.appendMillis() + ACTIVATION_DELAY_MILLIS <= timeMillis)
                .filter(entry -> !INVALID_VALUE.equals(entry.value()))
                .sorted(Comparator.comparingLong(Entry::appendMillis).thenComparingInt(Entry::partition))
                .forEach(entry -> rules.compute(entry.key(), (key, former) -> entry.value()));
        return rules;
    }

    /** The view of one worker. */
    final class Connection implements BroadcastSource<Entry, String, String>, Source<Entry> {
        /** Until this time, no record arrives. End offsets still do. */
        long stallEndMillis;

        boolean failsNextPoll;
        private ReaderAlignment alignment = ReaderAlignment.UNORDERED;

        @Override
        public Source<Entry> getRecords() {
            return this;
        }

        @Override
        public BroadcastUpdate<String, String> decodeUpdate(Entry entry) {
            boolean isInvalid = INVALID_VALUE.equals(entry.value());
            return new BroadcastUpdate<>(
                    entry.key(),
                    isInvalid ? null : entry.value(),
                    entry.appendMillis(),
                    isInvalid ? new InvalidRecordException("invalid") : null,
                    entry.keyVariant(),
                    entry.isUntimed());
        }

        @Override
        public long getActivationDelayMillis() {
            return ACTIVATION_DELAY_MILLIS;
        }

        @Override
        public long discoverHistoryMillis() {
            return historyMillis;
        }

        @Override
        public long discoverTombstoneMillis() {
            return tombstoneMillis;
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return IntStream.range(0, partitions.size())
                    .mapToObj(partition -> new PartitionOffset(partition, identity, 0))
                    .toList();
        }

        @Override
        public void setAlignment(ReaderAlignment newAlignment) {
            alignment = newAlignment;
        }

        @Override
        public SourceReader<Entry> openReader(List<PartitionOffset> startOffsets, Runnable wakeUp) {
            return new Reader(startOffsets.stream()
                    .mapToInt(start -> (int) start.offset())
                    .toArray());
        }

        private final class Reader implements SourceReader<Entry> {
            private final int[] offsets;
            private final int[] readOffsets;
            private int partition;

            Reader(int[] offsets) {
                this.offsets = offsets;
                readOffsets = offsets.clone();
            }

            /** Emits a few records of one partition, so that workers read the partitions in different orders. */
            @Override
            public int pollRecords(SourceOutput<Entry> output, int maxRecordCount) {
                if (failsNextPoll) {
                    failsNextPoll = false;
                    throw new IllegalStateException("The connection was reset");
                }
                int recordCount = 0;
                for (int step = 0;
                        step < offsets.length && recordCount == 0 && getClockMillis() >= stallEndMillis;
                        step++) {
                    partition = (partition + 1) % offsets.length;
                    while (recordCount < 3
                            && offsets[partition] < partitions.get(partition).size()) {
                        int offset = offsets[partition]++;
                        Entry entry = partitions.get(partition).get(offset);
                        if (entry != null) {
                            output.reportReplica(partition, replicaId);
                            if (offset > readOffsets[partition]) {
                                output.reportRemovedRecords(partition, entry.appendMillis());
                            }
                            readOffsets[partition] = offset + 1;
                            output.emitRecord(partition, offset, entry);
                            recordCount++;
                        }
                    }
                }
                return recordCount;
            }

            @Override
            public LongSupplier requestEndOffset(int requestedPartition) {
                if (partitions.size() > offsets.length) {
                    alignment.reportAddedPartitions();
                    return () -> Long.MAX_VALUE;
                }
                long endOffset = partitions.get(requestedPartition).size() + (long) unreplicatedCount;
                return () -> endOffset;
            }

            @Override
            public void close() {}
        }
    }
}
