package io.keylane.store.lsm;

import io.keylane.store.run.BlockReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.ReadBatch;
import io.keylane.store.run.Run;
/** Looks up the keys of a batch. Each reading thread has its own. */
final class BatchReader {
    private final BlockReader blocks = new BlockReader();

    /** The caller is in a read epoch. */
    void readCells(StoreContext context, ReadBatch batch, ByteWriter cells) {
        byte[] keys = batch.keyBytes();
        for (int index = 0; index < batch.keyCount(); index++) {
            Shard shard = context.shards().findShard(batch.shards()[index]);
            int offset = batch.keyOffsets()[index];
            int length = batch.keyLengths()[index];
            if (shard != null) {
                shard.checkIntact();
            }
            if (shard == null || !readCell(shard.view, context.hasher().hashKey(keys, offset, length), keys, offset, length, cells)) {
                Entries.writeAbsentCell(cells);
            }
        }
    }

    private boolean readCell(ShardView view, long hash, byte[] keys, int offset, int length, ByteWriter cells) {
        for (Memtable memtable : view.memtables()) {
            if (memtable.readCell(hash, keys, offset, length, cells)) {
                return true;
            }
        }
        for (Run run : view.runs()) {
            if (run.getMissingFilterBits(hash) == 0 && run.readCell(keys, offset, length, blocks, cells)) {
                return true;
            }
        }
        return false;
    }
}
