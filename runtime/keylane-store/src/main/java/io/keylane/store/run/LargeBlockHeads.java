package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.store.LargeCells;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import io.keylane.store.key.Keys;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The heads of blocks that consist of one large entry: the entry up to the start of its value. With them, a cursor or lookup passes
 * such an entry without holding its value in memory. Thread-safe.
 */
final class LargeBlockHeads {
    static final int MIN_BLOCK_BYTES = 128 << 10;

    /** Enough for a cell's header and expiry time. */
    private static final int CELL_PREFIX_BYTES = 24;

    private static final int MAX_CACHED_BYTES = 1 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    private record BlockId(Table table, int start) {}

    private final DataFile file;
    private final Map<BlockId, byte[]> heads = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedBytes;

    LargeBlockHeads(DataFile file) {
        this.file = file;
    }

    /** Returns the verified head of the table's block {@code [start, end)}, or no bytes if its keys make it large. */
    byte[] getHead(Table table, int start, int end) {
        BlockId id = new BlockId(table, start);
        byte[] head;
        synchronized (this) {
            head = heads.get(id);
        }
        if (head == null) {
            head = readHead(table, start, end);
            addHead(id, head);
        }
        return head;
    }

    private synchronized void addHead(BlockId id, byte[] head) {
        cachedBytes += heads.put(id, head) == null ? ENTRY_OVERHEAD_BYTES + head.length : 0;
        for (var iterator = heads.values().iterator(); cachedBytes > MAX_CACHED_BYTES; iterator.remove()) {
            cachedBytes -= ENTRY_OVERHEAD_BYTES + iterator.next().length;
        }
    }

    /** The checksum covers the whole block, which this reads in pieces. */
    private byte[] readHead(Table table, int start, int end) {
        int contentEnd = end - Checksums.BYTES;
        CRC32C checksum = new CRC32C();
        byte[] firstPiece = new byte[Math.min(MIN_BLOCK_BYTES, contentEnd - start)];
        file.readBytes(table, start, firstPiece, firstPiece.length);
        checksum.update(firstPiece);
        byte[] piece = new byte[MIN_BLOCK_BYTES];
        for (int offset = start + firstPiece.length; offset < contentEnd; offset += piece.length) {
            int length = Math.min(piece.length, contentEnd - offset);
            file.readBytes(table, offset, piece, length);
            checksum.update(piece, 0, length);
        }
        file.readBytes(table, contentEnd, piece, Checksums.BYTES);
        Checksums.verifyStoredChecksum(checksum, piece, table.getSalt(start), table.address + start, end - start);

        ByteReader reader = new ByteReader(firstPiece);
        reader.readVarInt();
        int keyLength = reader.readVarInt();
        int cellLength = reader.readVarInt();
        int cellOffset = reader.getPosition() + keyLength;
        boolean hasHead = LargeCells.isLarge(cellLength)
                && cellOffset + cellLength == contentEnd - start
                && cellOffset + CELL_PREFIX_BYTES <= firstPiece.length;
        return hasHead ? Arrays.copyOf(firstPiece, cellOffset + CELL_PREFIX_BYTES) : Keys.EMPTY;
    }
}
