package io.keylane.store;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import java.util.List;

/** An immutable view of one shard. Any thread may use it, one at a time. */
public interface ShardSnapshot extends AutoCloseable {
    ShardPosition getPosition();

    /**
     * Appends the first present entries of {@code range} in key order, and returns whether the range has no more.
     * It appends at least one entry if there is one that {@code range} admits.
     */
    boolean scanEntries(ScanRange range, ByteWriter entries);

    /**
     * Reads about {@code maxBytes} of the snapshot's stored bytes from the device, after those of the previous call, and
     * verifies their checksums. Damage throws a {@link StoreException} that reports corruption.
     *
     * @return the bytes that it has read, which is 0 once all are verified
     */
    long verifyChecksums(long maxBytes);

    /**
     * Returns the digest of about {@code maxBytes} of the entries from {@code fromKey} on, without those that are expired
     * at {@code expiryLimit}. The first page starts at the empty key. A call that continues the previous one repeats no read.
     */
    PageDigest digestEntries(DigestScope scope, long expiryLimit, byte[] fromKey, int maxBytes);

    /** Returns the runs, oldest first. */
    List<RunSummary> listRuns();

    /** Returns the parts of the run that {@code query} names, until they have {@code maxBytes}. */
    RunPage readRun(RunQuery query, long maxBytes);

    @Override
    void close();
}
