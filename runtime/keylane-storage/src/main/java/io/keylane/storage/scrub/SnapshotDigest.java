package io.keylane.storage.scrub;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardSnapshot;
import java.util.zip.CRC32C;

/**
 * Verifies the stored checksums of a snapshot, and then computes a digest of its logical contents, in bounded steps.
 * The digest omits expired entries, because each replica deletes those at another time.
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

    SnapshotDigest(ShardSnapshot snapshot, long expiryLimit) {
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
        addPage(page.toByteArray());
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

    private void addPage(byte[] entries) {
        long watermark = Math.max(snapshot.getPosition().watermark(), expiryLimit);
        ByteReader reader = new ByteReader(entries);
        EntryCursor entry = new EntryCursor();
        while (reader.getRemainingBytes() > 0) {
            int offset = reader.getPosition();
            entry.readEntry(reader);
            if (entry.isLive(watermark)) {
                checksum.update(entries, offset, reader.getPosition() - offset);
                entryCount++;
                entryBytes += reader.getPosition() - offset;
            }
        }
        // The successor of the last key is that key with a zero byte appended.
        fromKey = new byte[entry.getKeyLength() + 1];
        System.arraycopy(entries, entry.getKeyOffset(), fromKey, 0, entry.getKeyLength());
    }
}
