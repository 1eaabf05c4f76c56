package io.keylane.engine.keyed;

import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The reads of one task whose time a table has not reached. Thread ownership: the task's loop. */
public final class BroadcastWaits {
    /** A waiting read delays the checkpoint, so this is well below the default of {@code checkpoint.timeout}. */
    private static final long MAX_LEAD_MILLIS = 2000;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record Wait(long timeMillis, Runnable onComplete) {}

    private final List<VersionedTable> tables;
    private final EventLoop loop;
    private final LongSupplier wallClockMillis;

    /** By {@link BroadcastState#index}. */
    private final List<PriorityQueue<Wait>> queues;

    private boolean isPollScheduled;

    public BroadcastWaits(List<VersionedTable> tables, EventLoop loop, LongSupplier wallClockMillis) {
        this.tables = tables;
        this.loop = loop;
        this.wallClockMillis = wallClockMillis;
        queues = tables.stream()
                .map(table -> new PriorityQueue<>(Comparator.comparingLong(Wait::timeMillis)))
                .toList();
    }

    public VersionedTable getTable(BroadcastState<?, ?> state) {
        VersionedTable table = state.index() < tables.size() ? tables.get(state.index()) : null;
        if (table == null || !table.getName().equals(state.name())) {
            throw new IllegalArgumentException(
                    "The broadcast state '%s' is not a result of this job's JobGraph.broadcast"
                            .formatted(state.name()));
        }
        return table;
    }

    /** Returns why a read of {@code state} cannot wait for {@code timeMillis}, or null if it can. */
    public @Nullable BroadcastReadException findRefusal(BroadcastState<?, ?> state, long timeMillis) {
        long nowMillis = wallClockMillis.getAsLong();
        return timeMillis <= nowMillis + MAX_LEAD_MILLIS
                ? null
                : new BroadcastReadException(
                        "Cannot read broadcast state '%s' at timeMillis=%d, which is over %d ms ahead of the worker's clock of %d"
                                .formatted(state.name(), timeMillis, MAX_LEAD_MILLIS, nowMillis));
    }

    /** Runs {@code onComplete} in a later action of the loop, once the table is complete at {@code timeMillis}. */
    public void addWait(BroadcastState<?, ?> state, long timeMillis, Runnable onComplete) {
        queues.get(state.index()).add(new Wait(timeMillis, onComplete));
        schedulePoll();
    }

    public void close() {
        queues.forEach(PriorityQueue::clear);
    }

    private void schedulePoll() {
        if (!isPollScheduled) {
            isPollScheduled = true;
            loop.schedule(POLL_INTERVAL_NANOS, this::completeWaits);
        }
    }

    private void completeWaits() {
        isPollScheduled = false;
        for (int index = 0; index < queues.size(); index++) {
            PriorityQueue<Wait> queue = queues.get(index);
            while (!queue.isEmpty()
                    && tables.get(index).isCompleteAt(queue.element().timeMillis())) {
                queue.remove().onComplete().run();
            }
            if (!queue.isEmpty()) {
                schedulePoll();
            }
        }
    }
}
