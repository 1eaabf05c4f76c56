package io.keylane.chaos.check;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.CheckpointSummary.Outcome;
import io.keylane.coordinator.admin.CheckpointSummary.SourceOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Every checkpoint outcome that a coordinator has reported. A reported outcome must never change or disappear, and the
 * offsets of completed checkpoints must never decrease. Thread-safe.
 */
public final class CheckpointLedger {
    static final String PAYMENTS = "payments";

    /** The most outcomes that a {@link History} returns. */
    public static final int PAGE_SIZE = 4096;

    /** Each poll repeats this many known outcomes, which reveals a coordinator log that has lost its end. */
    private static final int OVERLAP_COUNT = 200;

    private static final Comparator<CheckpointSummary> IDENTIFIER_ORDER =
            Comparator.comparingInt(CheckpointSummary::attempt).thenComparingLong(CheckpointSummary::epoch);

    /** Returns the outcomes after an identifier, in identifier order. */
    public interface History {
        List<CheckpointSummary> listAfter(String identifier);
    }

    private final Violations violations;
    private final List<CheckpointSummary> outcomes = new ArrayList<>();
    private final List<CheckpointSummary> completed = new ArrayList<>();

    /** When the last poll began that has covered all visible output. */
    private long completePollEpochMillis;

    private final Map<String, Long> earliestOutputMillisByIdentifier = new HashMap<>();

    public CheckpointLedger(Violations violations) {
        this.violations = violations;
    }

    /** A deposed leader may return a prefix of the known outcomes. Only one thread at a time may poll. */
    public void pollHistory(History history) {
        long startEpochMillis = System.currentTimeMillis();
        int startIndex;
        String after;
        synchronized (this) {
            startIndex = Math.max(0, outcomes.size() - OVERLAP_COUNT);
            after = startIndex == 0 ? "0-0" : outcomes.get(startIndex - 1).identifier();
        }
        addOutcomes(startIndex, history.listAfter(after), startEpochMillis);
    }

    public synchronized List<CheckpointSummary> getCompleted() {
        return List.copyOf(completed);
    }

    /**
     * Returns the time before which no output of a completed checkpoint may be visible. Lanes publish before the record, but a listing covers
     * all output that was visible when it began.
     */
    public synchronized long getEarliestOutputMillis(CheckpointSummary checkpoint) {
        return checkpoint.isCommittedByLanes()
                ? earliestOutputMillisByIdentifier.getOrDefault(checkpoint.identifier(), 0L)
                : checkpoint.completionEpochMillis();
    }

    public synchronized int getDeclinedCount() {
        return (int) outcomes.stream()
                .filter(summary -> summary.outcome() == Outcome.DECLINED)
                .count();
    }

    /** Checks that no checkpoint was triggered and completed within an interval in which shards had no quorum. */
    public synchronized void checkQuorumLoss(long startEpochMillis, long endEpochMillis) {
        completed.stream()
                .filter(checkpoint -> checkpoint.triggerEpochMillis() > startEpochMillis
                        && checkpoint.completionEpochMillis() < endEpochMillis)
                .forEach(checkpoint -> violations.addViolation(
                        Promise.P5,
                        "checkpoint %s completed while two of three replicas were down"
                                .formatted(checkpoint.identifier())));
    }

    /** Checks that the checkpoint of an export is a completed one with the same offsets. */
    public synchronized void checkExport(ExportHeader header) {
        boolean isListed = completed.stream()
                .anyMatch(checkpoint -> checkpoint.identifier().equals(header.checkpoint())
                        && header.sourceOffsets().stream()
                                .allMatch(position -> position.offset()
                                        == getOffset(checkpoint, position.source(), position.partition())));
        if (!isListed) {
            violations.addViolation(
                    Promise.P2,
                    "the exported checkpoint %s is not a completed one with the same offsets"
                            .formatted(header.checkpoint()));
        }
    }

    /** Returns the first offset of {@code partition} that {@code checkpoint} does not cover. */
    static long getOffset(CheckpointSummary checkpoint, String source, int partition) {
        for (SourceOffset offset : checkpoint.sourceOffsets()) {
            if (offset.source().equals(source) && offset.partition() == partition) {
                return offset.offset();
            }
        }
        return 0;
    }

    private synchronized void addOutcomes(int startIndex, List<CheckpointSummary> reported, long startEpochMillis) {
        int index = startIndex;
        for (CheckpointSummary outcome : reported) {
            if (index < outcomes.size() && !outcomes.get(index).equals(outcome)) {
                violations.addViolation(
                        Promise.P2, "the history had %s, and now has %s".formatted(outcomes.get(index), outcome));
                // Continues with the new history, so that one loss is reported once.
                outcomes.subList(index, outcomes.size()).clear();
            }
            if (index++ == outcomes.size()) {
                earliestOutputMillisByIdentifier.put(outcome.identifier(), completePollEpochMillis);
                appendOutcome(outcome);
            }
        }
        // A full page may omit later outcomes, and so may a deposed leader that knows of no lane commits.
        if (!reported.isEmpty()
                && reported.size() < PAGE_SIZE
                && index == outcomes.size()
                && reported.get(reported.size() - 1).isCommittedByLanes()) {
            completePollEpochMillis = startEpochMillis;
        }
    }

    private void appendOutcome(CheckpointSummary outcome) {
        outcomes.add(outcome);
        if (outcome.outcome() != Outcome.COMPLETED) {
            return;
        }
        if (!completed.isEmpty()) {
            CheckpointSummary previous = completed.get(completed.size() - 1);
            if (IDENTIFIER_ORDER.compare(outcome, previous) <= 0
                    || previous.sourceOffsets().stream()
                            .anyMatch(offset ->
                                    getOffset(outcome, offset.source(), offset.partition()) < offset.offset())) {
                violations.addViolation(
                        Promise.P2, "checkpoint %s is behind its predecessor %s".formatted(outcome, previous));
            }
        }
        completed.add(outcome);
    }
}
