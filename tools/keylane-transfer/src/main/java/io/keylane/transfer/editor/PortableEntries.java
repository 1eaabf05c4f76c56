package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Converts the pages of one shard's range, in order, to entries that any job instance can load. It drops expired
 * entries, which replicas reclaim at different times. It also numbers the elements of each list from 0: their stored
 * positions contain epochs, and those of a restored job start again at 1.
 */
public final class PortableEntries {
    private final List<StateSchema> schemas;

    /** By state id. */
    private final long[] expiryWatermarks;

    private final BitSet listStateIds = new BitSet();
    private byte[] listPrefix = {};
    private long listLength;

    public PortableEntries(PinnedCheckpoint checkpoint, int shard) {
        schemas = checkpoint.catalog().schemas();
        expiryWatermarks = schemas.stream()
                .mapToLong(schema -> checkpoint.getExpiryWatermark(schema.operator(), shard))
                .toArray();
        for (int stateId = 0; stateId < schemas.size(); stateId++) {
            listStateIds.set(stateId, schemas.get(stateId).kind() == StateSchema.Kind.LIST);
        }
    }

    public byte[] convertPage(byte[] page) {
        ByteWriter writer = new ByteWriter(page.length);
        ByteReader keyReader = new ByteReader(page);
        EntryCursor entry = new EntryCursor();
        for (ByteReader reader = new ByteReader(page); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            entry.readEntry(reader);
            int stateId = StorageKeys.readStateId(keyReader.reset(page, entry.getKeyOffset(), entry.getKeyLength()));
            if (stateId >= 0
                    && stateId < expiryWatermarks.length
                    && !schemas.get(stateId).resolveTtlHistory().isLive(entry, expiryWatermarks[stateId])) {
                continue;
            }
            if (stateId >= 0 && listStateIds.get(stateId)) {
                int prefixEnd = entry.getCellOffset() - Long.BYTES;
                if (!Arrays.equals(listPrefix, 0, listPrefix.length, page, start, prefixEnd)) {
                    listPrefix = Arrays.copyOfRange(page, start, prefixEnd);
                    listLength = 0;
                }
                writer.writeBytes(listPrefix);
                writer.writeLong(listLength++);
                start = entry.getCellOffset();
            }
            writer.writeBytes(page, start, reader.getPosition() - start);
        }
        return writer.toByteArray();
    }
}
