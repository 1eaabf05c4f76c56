package io.keylane.engine.keyed;

import io.keylane.api.connector.ConnectorException;
import io.keylane.protocol.SkippedRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The source record from which a record derives. */
public record RecordLocation(String source, int partition, long offset) {
    /** The location of a timer and of its output. */
    public static final RecordLocation NONE = new RecordLocation("", -1, -1);

    /** Returns one number for a source and a partition, which a record carries. With one source, it is the partition. */
    public static int encodePartition(int sourceIndex, int sourceCount, int partition) {
        // A chunk holds the result plus 1.
        int maxPartition = Integer.MAX_VALUE / sourceCount - 1;
        if (partition < 0 || partition > maxPartition) {
            throw new ConnectorException("A source has partition=%d, but a partition number must be between 0 and %d"
                    .formatted(partition, maxPartition));
        }
        return partition * sourceCount + sourceIndex;
    }

    public static Set<RecordLocation> collectLocations(List<SkippedRecord> records) {
        return records.stream()
                .map(record -> new RecordLocation(record.source(), record.partition(), record.offset()))
                .collect(Collectors.toSet());
    }

    /** The result is stored. It names the source, whose index may change in an upgrade. */
    String formatLocation() {
        return partition < 0 ? "" : partition + ":" + offset + ":" + source;
    }

    public static RecordLocation parseLocation(String text) {
        if (text.isEmpty()) {
            return NONE;
        }
        String[] parts = text.split(":", 3);
        return new RecordLocation(parts[2], Integer.parseInt(parts[0]), Long.parseLong(parts[1]));
    }

    /** {@code encodedPartition} is from {@link #encodePartition}, or negative for {@link #NONE}. */
    public static RecordLocation decodeLocation(List<String> sourceNames, int encodedPartition, long offset) {
        return encodedPartition < 0
                ? NONE
                : new RecordLocation(
                        sourceNames.get(encodedPartition % sourceNames.size()),
                        encodedPartition / sourceNames.size(),
                        offset);
    }
}
