package io.keylane.api.connector;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Reads groups of partitions in turn, each to its end and with a reader of its own. No partition becomes idle. */
final class SequenceReader<T> implements SourceReader<T> {
    private record OpenGroup<T>(SourceReader<T> reader, Set<Integer> partitions) {}

    private final ArrayDeque<List<PartitionOffset>> laterGroups;
    private final Function<List<PartitionOffset>, SourceReader<T>> openReader;
    private final Runnable wakeUp;
    private final Set<Integer> unendedPartitions = new HashSet<>();

    /** Those of the partitions outside {@code group}. */
    private final Map<Integer, Integer> generations = new HashMap<>();

    /** Any thread may ask for an end offset. */
    private volatile OpenGroup<T> group;

    SequenceReader(
            List<List<PartitionOffset>> groups,
            Function<List<PartitionOffset>, SourceReader<T>> openReader,
            Runnable wakeUp) {
        laterGroups = new ArrayDeque<>(groups);
        this.openReader = openReader;
        this.wakeUp = wakeUp;
        groups.forEach(starts -> starts.forEach(start -> generations.put(start.partition(), start.generation())));
        group = openNextGroup();
    }

    private OpenGroup<T> openNextGroup() {
        List<PartitionOffset> starts = laterGroups.removeFirst();
        starts.forEach(start -> unendedPartitions.add(start.partition()));
        return new OpenGroup<>(openReader.apply(starts), Set.copyOf(unendedPartitions));
    }

    @Override
    public int pollRecords(SourceOutput<T> output, int maxRecordCount) {
        OpenGroup<T> current = group;
        int recordCount = current.reader.pollRecords(
                new RenumberedOutput<>(output, 0, unendedPartitions::remove), maxRecordCount);
        if (unendedPartitions.isEmpty() && !laterGroups.isEmpty()) {
            current.partitions.forEach(
                    partition -> generations.put(partition, current.reader.getGeneration(partition)));
            group = openNextGroup();
            current.reader.close();
            wakeUp.run();
        }
        return recordCount;
    }

    @Override
    public long getEndOffset(int partition) {
        OpenGroup<T> current = group;
        return current.partitions.contains(partition) ? current.reader.getEndOffset(partition) : -1;
    }

    @Override
    public boolean hasUnreadInput(int partition) {
        return true;
    }

    @Override
    public int getGeneration(int partition) {
        OpenGroup<T> current = group;
        return current.partitions.contains(partition)
                ? current.reader.getGeneration(partition)
                : generations.getOrDefault(partition, 0);
    }

    @Override
    public void close() {
        group.reader.close();
    }
}
