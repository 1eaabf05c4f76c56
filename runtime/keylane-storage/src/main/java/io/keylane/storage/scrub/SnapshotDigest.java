package io.keylane.storage.scrub;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardSnapshot;
import java.util.zip.CRC32C;

/**
 * Verifies the stored checksums of a snapshot, and then computes a digest of its logical contents, in bounded steps.
 * The digest omits the entries that are expired at {@code expiryLimit}, in which correct replicas may differ.
 *
 * <p>Thread ownership: one thread at a time.
 */
final class SnapshotDigest {
    private static final byte[] UNBOUNDED_KEY = new byte[0];

    private final ShardSnapshot snapshot;
    private final long expiryLimit;
    private final CRC32C checksum = new CRC32C();
    private long entryCount;
    private long entryBytes;
    private byte[] fromKey = UNBOUNDED_KEY;
    private boolean isVerified;
    private boolean isComplete;

    interface EntryVisitor {
        void visitEntry(int offset, int length);
    }

    /** Without {@code verifiesChecksums}, only the checksums of what the scan reads are verified. */
    SnapshotDigest(ShardSnapshot snapshot, long expiryLimit, boolean verifiesChecksums) {
        this.isVerified = !verifiesChecksums;
        this.expiryLimit = expiryLimit;
        this.snapshot = snapshot;
    }

    /** Reads about {@code maxBytes} and returns the number read. Throws {@code StoreException} for damage. */
    long runStep(int maxBytes) {
        if (!isVerified) {
            long verifiedBytes = snapshot.verifyChecksums(maxBytes);
            if (verifiedBytes > 0) {
                return verifiedBytes;
            }
            isVerified = true;
        }
        ByteWriter page = new ByteWriter();
        isComplete = snapshot.scanEntries(new ScanRange(fromKey, UNBOUNDED_KEY, Integer.MAX_VALUE, maxBytes), page);
        byte[] entries = page.toByteArray();
        fromKey = visitLiveEntries(
                entries, Math.max(snapshot.getPosition().watermark(), expiryLimit), (offset, length) -> {
                    checksum.update(entries, offset, length);
                    entryCount++;
                    entryBytes += length;
                });
        return page.getSize();
    }

    /** Returns the digest, or an empty string before the last step. */
    String getDigest() {
        return isComplete
                ? "checkpoint=%s watermark=%s entryCount=%s entryBytes=%s crc32c=%08x"
                        .formatted(
                                snapshot.getPosition().checkpoint(),
                                snapshot.getPosition().watermark(),
                                entryCount,
                                entryBytes,
                                checksum.getValue())
                : "";
    }

    /** Passes on the offset and length of each entry that is live at {@code watermark}, and returns the next page's key. */
    static byte[] visitLiveEntries(byte[] entries, long watermark, EntryVisitor visitor) {
        ByteReader reader = new ByteReader(entries);
        EntryCursor entry = new EntryCursor();
        while (reader.getRemainingBytes() > 0) {
            int offset = reader.getPosition();
            entry.readEntry(reader);
            if (entry.isLive(watermark)) {
                visitor.visitEntry(offset, reader.getPosition() - offset);
            }
        }
        // The successor of the last key is that key with a zero byte appended.
        byte[] nextKey = new byte[entry.getKeyLength() + 1];
        System.arraycopy(entries, entry.getKeyOffset(), nextKey, 0, entry.getKeyLength());
        return nextKey;
    }
}
