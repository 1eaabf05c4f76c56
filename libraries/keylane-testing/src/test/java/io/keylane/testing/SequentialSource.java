package io.keylane.testing;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.testing.TestJob.Event;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Numbers its partitions against their order, as the file source may. */
final class SequentialSource implements Source<Event> {
    private final TreeMap<Integer, List<Event>> eventsByPartition = new TreeMap<>();

    private final LongSupplier pauseTimeMillis;

    /** The reader stops before the record with {@code pauseTimeMillis}. */
    SequentialSource(long[][] timesMillis, LongSupplier pauseTimeMillis) {
        this.pauseTimeMillis = pauseTimeMillis;
        for (int index = 0; index < timesMillis.length; index++) {
            eventsByPartition.put(
                    timesMillis.length - 1 - index,
                    LongStream.of(timesMillis[index])
                            .mapToObj(time -> new Event("key", time))
                            .toList());
        }
    }

    @Override
    public boolean isSequential() {
        return true;
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        return eventsByPartition.keySet().stream()
                .map(partition -> new PartitionOffset(partition, "input", 0))
                .toList();
    }

    @Override
    public SourceReader<Event> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        TreeMap<Integer, Integer> offsets = new TreeMap<>(Comparator.reverseOrder());
        partitions.forEach(start -> offsets.put(start.partition(), (int) start.offset()));
        return new SourceReader<>() {
            private boolean hasPreviewed;

            @Override
            public int pollRecords(SourceOutput<Event> output, int maxRecordCount) {
                if (!hasPreviewed) {
                    hasPreviewed = true;
                    offsets.forEach((partition, offset) -> previewPartition(partition, offset, output));
                }
                while (!offsets.isEmpty()) {
                    int partition = offsets.firstKey();
                    int offset = offsets.get(partition);
                    List<Event> events = eventsByPartition.get(partition);
                    if (offset == events.size()) {
                        offsets.remove(partition);
                        output.endPartition(partition);
                    } else if (events.get(offset).timeMillis() == pauseTimeMillis.getAsLong()) {
                        break;
                    } else {
                        offsets.put(partition, offset + 1);
                        output.emitRecord(partition, offset, events.get(offset));
                        return 1;
                    }
                }
                return 0;
            }

            @Override
            public void close() {}
        };
    }

    private void previewPartition(int partition, int offset, SourceOutput<Event> output) {
        List<Event> events = eventsByPartition.get(partition);
        if (IntStream.range(offset, events.size())
                .allMatch(index -> output.previewRecord(partition, index, events.get(index)))) {
            output.endPreview(partition);
        }
    }
}
