package io.keylane.protocol;

import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionOffset;
import java.util.List;
import java.util.stream.Stream;

/** A source of one version of a job, with the ranges of those partitions that declare one. */
public record DeclaredSource(String name, List<PartitionRange> ranges) {
    public record PartitionRange(int partition, OffsetRange range) {}

    public static DeclaredSource describeSource(String name, List<PartitionOffset> partitions) {
        return new DeclaredSource(
                name,
                partitions.stream()
                        .flatMap(found -> Stream.ofNullable(found.range())
                                .map(range -> new PartitionRange(found.partition(), range)))
                        .toList());
    }
}
