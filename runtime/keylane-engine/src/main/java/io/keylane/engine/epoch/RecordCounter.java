package io.keylane.engine.epoch;

import io.keylane.api.function.RecordOutcome;
import io.keylane.protocol.RecordCount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Counts the records with a {@link RecordOutcome} by epoch, so that a checkpoint counts each of them exactly once.
 *
 * <p>Thread ownership: the task's loop, except for {@link #getTotal}.
 */
public final class RecordCounter {
    private record Key(RecordOutcome outcome, String operator) {}

    private final LongSupplier wallClockMillis;
    private final Map<Long, Map<Key, RecordCount>> countsByEpoch = new HashMap<>();
    private volatile List<RecordCount> totals = List.of();

    public RecordCounter(LongSupplier wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
    }

    public void countRecord(Epoch epoch, RecordOutcome outcome, String operator, int partition, long offset) {
        countsByEpoch
                .computeIfAbsent(epoch.getNumber(), unused -> new HashMap<>())
                .merge(
                        new Key(outcome, operator),
                        new RecordCount(outcome, operator, 1, partition, offset, wallClockMillis.getAsLong()),
                        RecordCount::addCount);
    }

    /** Returns the totals of the attempt through the drained {@code epoch}. Must be called for each epoch in order. */
    public List<RecordCount> finishEpoch(Epoch epoch) {
        Map<Key, RecordCount> counts = countsByEpoch.remove(epoch.getNumber());
        if (counts != null) {
            totals = RecordCount.addCounts(totals, List.copyOf(counts.values()));
        }
        return totals;
    }

    public long getTotal(RecordOutcome outcome) {
        return totals.stream()
                .filter(count -> count.outcome() == outcome)
                .mapToLong(RecordCount::count)
                .sum();
    }
}
