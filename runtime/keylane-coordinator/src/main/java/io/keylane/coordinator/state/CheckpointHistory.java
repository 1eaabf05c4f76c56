package io.keylane.coordinator.state;

import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.StoredCheckpoint.Outcome;
import io.keylane.coordinator.state.StoredCheckpoint.SourceOffset;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.SourcePosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The most recent checkpoint outcomes of a job, in identifier order. An outcome never changes. */
public final class CheckpointHistory {
    static final int MAX_CHECKPOINT_COUNT = 4096;
    /** Bounds the snapshot size of a job with many partitions. */
    private static final int MAX_OFFSET_COUNT = 500_000;

    private final Deque<StoredCheckpoint> summaries = new ArrayDeque<>();
    private int offsetCount;

    IncidentHistory incidents = IncidentHistory.EMPTY;

    /** Returns the oldest {@code limit} outcomes after {@code after}, or the newest ones if it is null. */
    public List<StoredCheckpoint> listCheckpoints(@Nullable HistoryPosition after, int limit) {
        if (after == null) {
            return summaries.stream()
                    .skip(Math.max(0, summaries.size() - limit))
                    .toList();
        }
        return summaries.stream()
                .filter(summary -> summary.getPosition().isAfter(after))
                .limit(limit)
                .toList();
    }

    /** Returns the identifier of the last commit, whose lowest epoch is {@code completed}. That of a partial one follows all declined epochs. */
    public HistoryPosition findPosition(CheckpointId completed) {
        StoredCheckpoint last = findLastCompleted();
        return last != null
                        && last.isPartial()
                        && last.getPosition().checkpoint().coversCheckpoint(completed)
                ? last.getPosition()
                : new HistoryPosition(completed, 0);
    }

    public @Nullable StoredCheckpoint findLastCompleted() {
        return findCompleted(0);
    }

    /** Returns the completed checkpoint that {@code laterCount} completed ones follow. Only those of workers count. */
    public @Nullable StoredCheckpoint findCompleted(int laterCount) {
        int remainingCount = laterCount;
        for (Iterator<StoredCheckpoint> iterator = summaries.descendingIterator(); iterator.hasNext(); ) {
            StoredCheckpoint summary = iterator.next();
            if (summary.outcome() == Outcome.COMPLETED && !summary.isEdit() && remainingCount-- == 0) {
                return summary;
            }
        }
        return null;
    }

    void recordUpdate(Change.JobUpdate update, JobRecord previous, JobRecord updated) {
        incidents = incidents.applyChange(update, updated.attempt());
        // Open epochs survive a move, and the continuation's checkpoints take their numbers in the history.
        if (!(update instanceof Change.StartAttempt start && start.attempt().isContinuation())) {
            update.declined().forEach(this::addSummary);
        }
        CompleteCheckpoint completion = update.findCompletion();
        if (completion != null) {
            addSummary(summarizeCompletion(
                    completion,
                    updated,
                    previous.isPartial(completion.checkpoint()),
                    previous.mayHaveUnrecordedCommits()));
        } else if (update instanceof Change.CommitEdit commit) {
            recordEdit(updated, commit.epochMillis());
        }
    }

    /** Lists the last commit of {@code job}, which a command has made, because lookups and exports name it. */
    void recordEdit(JobRecord job, @Nullable Long epochMillis) {
        CheckpointId checkpoint = job.getCompleted();
        if (epochMillis != null && !checkpoint.equals(CheckpointId.INITIAL)) {
            addSummary(new StoredCheckpoint(
                    checkpoint.toString(),
                    checkpoint.attempt(),
                    checkpoint.epoch(),
                    Outcome.COMPLETED,
                    0,
                    epochMillis,
                    epochMillis,
                    listOffsets(job.recoveryPoint().positions()),
                    "",
                    job.recoveryPoint().epochOffset(),
                    false,
                    job.recoveryPoint().findLoggedVector() != null,
                    0,
                    true,
                    false));
        }
    }

    /** Replaces the outcomes from the first one of {@code backup} on. */
    void restoreOutcomes(@Nullable StoredHistory backup) {
        List<StoredCheckpoint> restored = backup == null ? List.of() : backup.unpackSummaries();
        while (!restored.isEmpty()
                && !summaries.isEmpty()
                && !restored.get(0).getPosition().isAfter(summaries.getLast().getPosition())) {
            offsetCount -= summaries.removeLast().sourceOffsets().size();
        }
        restored.forEach(this::addSummary);
    }

    void addSummary(StoredCheckpoint summary) {
        summaries.add(summary.withSourceOffsets(new PackedOffsets(PackedOffsets.packOffsets(summary.sourceOffsets()))));
        offsetCount += summary.sourceOffsets().size();
        // The steps of a long replay must not displace the checkpoint that the status shows.
        StoredCheckpoint kept = findLastCompleted();
        for (Iterator<StoredCheckpoint> iterator = summaries.iterator();
                iterator.hasNext() && (summaries.size() > MAX_CHECKPOINT_COUNT || offsetCount > MAX_OFFSET_COUNT); ) {
            StoredCheckpoint oldest = iterator.next();
            if (kept == null || !oldest.getPosition().equals(kept.getPosition())) {
                iterator.remove();
                offsetCount -= oldest.sourceOffsets().size();
            }
        }
    }

    private static List<SourceOffset> listOffsets(List<SourcePosition> positions) {
        return positions.stream()
                .map(position -> new SourceOffset(position.source(), position.partition(), position.offset()))
                .toList();
    }

    private static StoredCheckpoint summarizeCompletion(
            CompleteCheckpoint completion, JobRecord job, boolean isPartial, boolean isCommittedByLanes) {
        RecoveryPoint point = job.recoveryPoint();
        long epochOffset = point.epochOffset();
        var checkpoint = new CheckpointId(completion.checkpoint().attempt(), job.decidedEpoch());
        return new StoredCheckpoint(
                new HistoryPosition(checkpoint, isPartial ? checkpoint.epoch() + epochOffset : 0).toString(),
                checkpoint.attempt(),
                checkpoint.epoch(),
                completion.isReplayStep() ? Outcome.REPLAYED : Outcome.COMPLETED,
                completion.durationMillis(),
                completion.triggerEpochMillis(),
                completion.completionEpochMillis(),
                listOffsets(completion.positions()),
                "",
                epochOffset,
                isPartial,
                point.findLoggedVector() != null,
                job.attempt().getContinuedAttempt(),
                false,
                isCommittedByLanes);
    }
}
