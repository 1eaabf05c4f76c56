package io.keylane.store;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import java.util.List;

/** The copy of another replica's snapshot. Any thread may use it, one at a time. Methods may block on the disk. */
public interface ShardImport {
    long getShard();

    /** Returns the checkpoint through which the import keeps the shard's own runs, which may be the initial one. */
    CheckpointId getBaseCheckpoint();

    /** Returns whether no run is missing, or the import was discarded. */
    boolean isComplete();

    /** Returns the stored part of the runs that the import copies, from 0 to 1. */
    double getCopiedFraction();

    /** Returns the size of the runs that have yet to be copied. */
    default long getMissingBytes() {
        return 0;
    }

    /**
     * Returns a query for each missing run. After a restart, the first calls instead verify a bounded
     * number of the parts on the disk, and return no query. Neither do those during the rewrite of a restore.
     */
    List<RunQuery> createQueries();

    /**
     * Stores an available {@code page}, unless {@code query} does not name the first missing part. A wrong checksum
     * throws a corruption.
     */
    void acceptPage(RunQuery query, RunPage page);

    /** Makes the shard {@link StateStore#isUnverified} in the commit that finishes this import. */
    void markUnverified();
}
