package io.keylane.storage.scrub;

import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.store.PageDigest;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;

/**
 * Verifies the stored checksums of a snapshot, and then computes a digest of its logical contents, in bounded steps.
 * The digest omits the entries that are expired at {@code expiryLimit}, in which correct replicas may differ.
 *
 * <p>Thread ownership: one thread at a time.
 */
final class SnapshotDigest {
    private final ShardSnapshot snapshot;
    private final DigestScope scope;
    private final long expiryLimit;
    private long checksumSum;
    private byte[] fromKey = new byte[0];
    private boolean isVerified;
    private boolean isComplete;

    /** Without {@code verifiesChecksums}, only the checksums of what the digest reads are verified. */
    SnapshotDigest(ShardSnapshot snapshot, DigestScope scope, long expiryLimit, boolean verifiesChecksums) {
        this.isVerified = !verifiesChecksums;
        this.scope = scope;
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
        PageDigest page = snapshot.digestEntries(scope, expiryLimit, fromKey, maxBytes);
        checksumSum += page.checksumSum();
        fromKey = page.nextKey();
        isComplete = fromKey.length == 0;
        return page.byteCount();
    }

    /** Returns the digest, or an empty string before the last step. */
    String getDigest() {
        ShardPosition position = snapshot.getPosition();
        return isComplete
                ? "checkpoint=%s watermark=%s checksumSum=%016x"
                        .formatted(position.checkpoint(), position.watermark(), checksumSum)
                : "";
    }
}
