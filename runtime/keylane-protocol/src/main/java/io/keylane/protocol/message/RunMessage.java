package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import java.util.List;

/**
 * Messages with which the replicas of a shard share the work of flushes and merges. They agree on the checkpoint at
 * which a memtable ends; one replica sorts it into a run, and the others copy that. A shard here is its number in the
 * store, which includes the job. A lost message costs only CPU time, because each replica can write its own runs.
 */
public sealed interface RunMessage extends Message {
    /**
     * Asks replicas to end their memtables of {@code shards} after {@code sealEpoch}, unless they have ended one after
     * {@code decisionEpoch}.
     */
    record SealNotice(long[] shards, long decisionEpoch, long sealEpoch) implements RunMessage {}

    /**
     * Asks for a run that starts and ends at two of {@code boundaries}, and replaces a memtable or several runs.
     *
     * @param boundaries the checkpoints that delimit the requester's runs, newest first
     * @param hasMemtable whether the first two boundaries delimit a memtable
     * @param runId with a positive {@code partIndex}, the run whose copy continues at that part
     */
    record RunQuery(long shard, List<CheckpointId> boundaries, boolean hasMemtable, int runId, int partIndex) {}

    /** Runs can be shared only between stores with the same {@code hashSeed} and {@code formatVersion}. */
    record RunRequest(long requestId, long hashSeed, int formatVersion, List<RunQuery> queries) implements RunMessage {}

    enum Availability {
        AVAILABLE,
        /** A flush or merge that may yield such a run is queued or running, or the response is full. */
        PENDING,
        UNAVAILABLE
    }

    /**
     * The answer to one query. Unless the run is available, the fields after {@code availability} are empty.
     *
     * @param start the run holds the changes after this checkpoint, through {@code end}
     * @param parts consecutive parts of the run as they are stored, with their checksums; the first is its directory
     */
    record RunPage(
            Availability availability,
            CheckpointId start,
            CheckpointId end,
            int runId,
            int directoryBytes,
            List<byte[]> parts) {
        public static RunPage createEmpty(Availability availability) {
            return new RunPage(availability, CheckpointId.INITIAL, CheckpointId.INITIAL, 0, 0, List.of());
        }
    }

    /** Has one page for each query, in order. */
    record RunResponse(long requestId, List<RunPage> pages) implements RunMessage {
        @Override
        public boolean isBulk() {
            return true;
        }
    }
}
