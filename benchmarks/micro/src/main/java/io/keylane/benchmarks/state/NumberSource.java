package io.keylane.benchmarks.state;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import java.util.List;

/** The numbers from 0 on, in one partition without an end. */
record NumberSource() implements Source<Long> {
    @Override
    public List<PartitionOffset> discoverPartitions() {
        return List.of(new PartitionOffset(0, "numbers", 0));
    }

    @Override
    public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        return new SourceReader<>() {
            private long offset = partitions.get(0).offset();

            @Override
            public int pollRecords(SourceOutput<Long> output, int maxRecordCount) {

                for (int index = 0; index < maxRecordCount; index++, offset++) {
                    output.emitRecord(0, offset, offset);
                }
                return maxRecordCount;
            }

            @Override
            public void close() {}
        };
    }
}
