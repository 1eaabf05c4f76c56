package io.keylane.benchmarks.state;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import java.util.List;

/** The numbers below {@code recordCount}, in one partition. */
record NumberSource(long recordCount) implements Source<Long> {
    @Override
    public List<PartitionOffset> discoverPartitions() {
        return List.of(new PartitionOffset(0, "numbers", 0));
    }

    @Override
    public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        return new SourceReader<>() {
            private long offset =
                    partitions.isEmpty() ? recordCount : partitions.get(0).offset();

            @Override
            public int pollRecords(SourceOutput<Long> output, int maxRecordCount) {
                int count = (int) Math.min(maxRecordCount, recordCount - offset);
                for (int index = 0; index < count; index++, offset++) {
                    output.emitRecord(0, offset, offset);
                }
                if (offset == recordCount) {
                    output.endPartition(0);
                }
                return count;
            }

            @Override
            public void close() {}
        };
    }
}
