package io.keylane.engine.source;

import io.keylane.engine.keyed.OperatorException;
import io.keylane.protocol.Failure;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why one task has stopped reading a source of a backfill for the rest of the attempt. Its position stays, so the backfill remains
 * unfinished, and the live input continues.
 *
 * <p>Thread ownership: the task's loop, except for {@link #findCause}.
 */
public final class BackfillSuspension {
    private final List<SourcePosition> discoveredPositions;
    private volatile @Nullable Failure cause;

    /** {@code discoveredPositions} are the partitions as this worker found them at its start. */
    public BackfillSuspension(List<SourcePosition> discoveredPositions) {
        this.discoveredPositions = discoveredPositions;
    }

    public @Nullable Failure findCause() {
        return cause;
    }

    /** Returns whether {@code exception} of a poll would stop the job and has left no effect, and then records it. */
    boolean suspendAfterFailure(String source, RuntimeException exception, boolean isRejection) {
        Failure failure = OperatorException.describeFailure(exception);
        if (!failure.isFatal() || (exception instanceof OperatorException && !isRejection)) {
            return false;
        }
        cause = isRejection ? failure : new Failure(true, failure.message(), source, -1, -1);
        return true;
    }

    /** Returns whether a reader at {@code start} may reach one of {@code skippedRecords} whose offset is unknown, and then records that. */
    boolean suspendIfSkipIsUnlocated(SourcePosition start, List<SkippedRecord> skippedRecords) {
        long endOffset = skippedRecords.stream()
                .filter(skipped -> skipped.isInPartition(start))
                .flatMap(skipped -> Stream.ofNullable(skipped.endOffset()))
                .reduce(0L, Math::max);
        if (start.hasEnded() || start.offset() >= endOffset) {
            return false;
        }
        String message =
                ("partition=%d is at offset=%d, and may reach a skipped record that the restore on a mirror could not locate."
                                + " The state needs a new name, and a start offset of at least %d in that partition")
                        .formatted(start.partition(), start.offset(), endOffset);
        cause = new Failure(true, message, start.source(), -1, -1);
        return true;
    }

    /** Returns whether the stored offsets of {@code source} belong to other input, and then records that. */
    boolean suspendIfReplaced(String source, List<AssignedPartition> partitions) {
        Map<Integer, String> identities = discoveredPositions.stream()
                .filter(position -> position.source().equals(source))
                .collect(Collectors.toMap(SourcePosition::partition, SourcePosition::identity));
        for (AssignedPartition assigned : partitions) {
            SourcePosition stored = assigned.position();
            String identity = stored.source().equals(source) ? identities.get(stored.partition()) : null;
            if (identity != null && !stored.matchesIdentity(identity)) {
                String message =
                        "partition=%d has identity='%s', but the checkpointed offset=%d belongs to identity='%s'"
                                .formatted(stored.partition(), identity, stored.offset(), stored.identity());
                cause = new Failure(true, message, source, -1, -1);
                return true;
            }
        }
        return false;
    }
}
