package io.keylane.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input before a commit's offsets that is only in the exchange log, and so missing in the stored state.
 *
 * @param isReplayStarted whether a step of {@code replay} is committed, so that the cursors no longer describe the state
 * @param cursorOffsets one element per cursor that precedes its sender's committed epoch, unless the leader has missed that epoch
 */
public record LoggedInput(LogReplay replay, boolean isReplayStarted, List<CursorOffsets> cursorOffsets) {
    /** A state has the effects of the partition's records before {@code offset}, and of no other. */
    public record AppliedOffset(String source, int partition, long offset) {}

    /** The offsets of one sender at the end of {@code epoch}, for the partitions in which it has committed a higher one. */
    public record CursorOffsets(int senderIndex, long epoch, List<AppliedOffset> offsets) {}

    /** Returns whether the committed steps of the replay have applied all logged records of the key. */
    public boolean isKeyReplayed(int keyHash) {
        return replay.isFirstPassFinished()
                && replay.deferredKeys().stream().noneMatch(key -> key.keyHash() == keyHash);
    }

    /** Returns the partitions in which the state of one worker ends before the commit's offset, or null if they are unknown. */
    public @Nullable List<AppliedOffset> findAppliedOffsets(int receiverIndex) {
        List<AppliedOffset> offsets = new ArrayList<>();
        EpochVector vector = replay.vector();
        WorkerEpoch receiver = vector.workers().get(receiverIndex);
        int missingCount = 0;
        for (int senderIndex = 0; senderIndex < vector.workers().size(); senderIndex++) {
            missingCount += receiver.getCursor(senderIndex) < vector.getWorkerEpoch(senderIndex) ? 1 : 0;
        }
        for (CursorOffsets cursor : cursorOffsets) {
            if (cursor.epoch() == receiver.getCursor(cursor.senderIndex())) {
                offsets.addAll(cursor.offsets());
                missingCount--;
            }
        }
        return missingCount == 0 ? List.copyOf(offsets) : null;
    }
}
