package io.keylane.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored output of an attempt whose takeover is still due. The next attempt was a command's replay, which a destination has
 * refused. The components are those of the assignment that it got.
 */
public record DeferredOutput(
        CheckpointId parent,
        @Nullable EpochVector parentVector,
        List<int[]> outboxShards,
        List<StreamPosition> streams,
        int firstAttempt) {
    /** Returns the last committed epoch of one stream that may have output, or 0. */
    public long getLastOutputEpoch(int streamIndex) {
        if (streams.isEmpty()) {
            return streamIndex < outboxShards.size() ? parent.epoch() : 0;
        }
        return streamIndex >= streams.size()
                ? 0
                : Math.min(
                        streams.get(streamIndex).lastOutputEpoch(),
                        parentVector == null ? parent.epoch() : parentVector.getWorkerEpoch(streamIndex));
    }

    public int countStreams() {
        return streams.isEmpty() ? outboxShards.size() : streams.size();
    }
}
