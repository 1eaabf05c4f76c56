package io.keylane.engine.routing;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Routes the records of a stored chunk to the tasks of another attempt. {@link ChunkRecordEncoder} has their format. */
public final class ChunkSplitter {
    private static final class TaskRecords {
        final ByteWriter writer = new ByteWriter();
        int recordCount;
    }

    private final int[] keyGroupOwners;
    private final List<String> sourceNames;
    private final Set<RecordLocation> skippedLocations;

    public ChunkSplitter(int[] keyGroupOwners, List<String> sourceNames, List<SkippedRecord> skippedRecords) {
        this.keyGroupOwners = keyGroupOwners;
        this.sourceNames = sourceNames;
        skippedLocations = skippedRecords.stream()
                .map(record -> new RecordLocation(record.source(), record.partition(), record.offset()))
                .collect(Collectors.toSet());
    }

    /** Returns one chunk per owner, without the skipped records. Each keeps the order of {@code records}. */
    public List<RecordChunk> splitRecords(byte[] records, long epoch, int flowIndex) {
        Map<Integer, TaskRecords> recordsByTask = new TreeMap<>();
        for (ByteReader reader = new ByteReader(records); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            reader.readVarInt();
            int keyLength = reader.readVarInt();
            int keyHash = KeyGroups.hashKey(records, reader.skipBytes(keyLength), keyLength);
            var location =
                    RecordLocation.decodeLocation(sourceNames, reader.readVarInt() - 1, reader.readVarLong() - 1);
            reader.skipBytes(reader.readVarInt());
            if (!skippedLocations.contains(location)) {
                TaskRecords target = recordsByTask.computeIfAbsent(
                        keyGroupOwners[keyHash % keyGroupOwners.length], unused -> new TaskRecords());
                target.writer.writeBytes(records, start, reader.getPosition() - start);
                target.recordCount++;
            }
        }
        return recordsByTask.entrySet().stream()
                .map(entry -> new RecordChunk(
                        entry.getKey(),
                        epoch,
                        entry.getValue().writer.toByteArray(),
                        entry.getValue().recordCount,
                        flowIndex))
                .toList();
    }
}
