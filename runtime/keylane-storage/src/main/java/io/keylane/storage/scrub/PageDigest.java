package io.keylane.storage.scrub;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardSnapshot;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * The digest of one page of a snapshot's live entries. Those of all pages add up to the same sum wherever pages end.
 *
 * @param nextKey empty after the last page
 */
public record PageDigest(long checksumSum, byte[] nextKey, int byteCount) {
    /** Throws {@code StoreException} for damage. */
    public static PageDigest computeDigest(ShardSnapshot snapshot, long expiryLimit, byte[] fromKey, int maxBytes) {
        ByteWriter page = new ByteWriter();
        boolean isLast = snapshot.scanEntries(new ScanRange(fromKey, new byte[0], Integer.MAX_VALUE, maxBytes), page);
        byte[] entries = page.toByteArray();
        CRC32C checksum = new CRC32C();
        AtomicLong checksumSum = new AtomicLong();
        byte[] nextKey = SnapshotDigest.visitLiveEntries(
                entries, Math.max(snapshot.getPosition().watermark(), expiryLimit), (offset, length) -> {
                    checksum.reset();
                    checksum.update(entries, offset, length);
                    checksumSum.addAndGet(checksum.getValue());
                });
        return new PageDigest(checksumSum.get(), isLast ? new byte[0] : nextKey, entries.length);
    }
}
