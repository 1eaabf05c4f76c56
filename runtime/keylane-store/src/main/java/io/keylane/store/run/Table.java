package io.keylane.store.run;

import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.Extent;
import io.keylane.store.key.KeyHasher;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One extent of a run: blocks, then their {@link SparseIndex} with a checksum. The index is paged in and out. */
final class Table extends Extent {
    final int dataBytes;

    private final int salt;

    /** Written under the monitor of the {@link IndexCache}, as are the list links. */
    volatile byte @Nullable [] cachedIndex;

    @Nullable
    Table older;

    @Nullable
    Table newer;

    /** A hint for eviction, so races are harmless. */
    boolean isReferenced;

    Table(long address, int dataBytes, int indexBytes, int salt) {
        super(address, dataBytes + indexBytes);
        this.dataBytes = dataBytes;
        this.salt = salt;
    }

    static int computeSalt(int runSalt, int tableIndex) {
        return runSalt + (tableIndex + 1) * 0x9e3779b9;
    }

    /** Returns the checksum salt of the block or index that starts at {@code offset}. */
    int getSalt(int offset) {
        return salt + offset;
    }

    /** Returns the index if it is in memory, and marks it as used. */
    byte @Nullable [] getCachedIndex() {
        if (!isReferenced) {
            isReferenced = true;
        }
        return cachedIndex;
    }

    /** Includes the checksum. */
    int getIndexBytes() {
        return byteCount - dataBytes;
    }

    /** Extends the content hash of a table by a block, without its checksum, which depends on the run's salt. */
    static long hashBlock(long previousHash, byte[] bytes, int start, int end) {
        return new KeyHasher(previousHash).hashKey(bytes, start, end - start);
    }

    /** Verifies the index, all blocks and their hash, and returns the index. Earlier formats have no {@code expectedHash}. */
    byte[] verifyContents(byte[] contents, OptionalLong expectedHash) {
        byte[] index = extractIndex(contents);
        long hash = 0;
        for (int block = 0; block < SparseIndex.getPartCount(index); block++) {
            int start = SparseIndex.getPartOffset(index, block);
            int end = SparseIndex.getPartOffset(index, block + 1);
            verifyRange(contents, start, end);
            hash = hashBlock(hash, contents, start, end - Checksums.BYTES);
        }
        if (expectedHash.isPresent() && expectedHash.getAsLong() != hash) {
            throw StoreException.createCorruption(
                    "wrong content hash at address=%d, length=%d".formatted(address, dataBytes));
        }
        return index;
    }

    /** Returns the verified index in {@code contents}. */
    byte[] extractIndex(byte[] contents) {
        verifyRange(contents, dataBytes, byteCount);
        return Arrays.copyOfRange(contents, dataBytes, byteCount - Checksums.BYTES);
    }

    private void verifyRange(byte[] contents, int start, int end) {
        Checksums.verifyChecksum(contents, start, end - start, getSalt(start), address + start);
    }
}
