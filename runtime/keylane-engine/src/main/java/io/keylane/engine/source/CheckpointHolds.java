package io.keylane.engine.source;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Withholds a task's drained epochs from staging until its readers have confirmed their records; see {@link
 * io.keylane.api.connector.SourceOutput#holdCheckpoint}.
 *
 * <p>Thread ownership: the task's loop, except for {@link #handleWakeUp}.
 */
public final class CheckpointHolds {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Hold(long epoch, BooleanSupplier isConfirmed) {}

    private record DrainedEpoch(long epoch, Runnable acknowledge) {}

    private final EventLoop loop;
    private final Runnable scheduleRound;
    private final ArrayDeque<Hold> holds = new ArrayDeque<>();
    private final ArrayDeque<DrainedEpoch> drainedEpochs = new ArrayDeque<>();
    private volatile boolean isWaiting;
    private boolean isRetryScheduled;

    /** The round that {@code scheduleRound} requests must call {@link #releaseEpochs}. */
    public CheckpointHolds(EventLoop loop, Runnable scheduleRound) {
        this.loop = loop;
        this.scheduleRound = scheduleRound;
    }

    void addHold(long epoch, BooleanSupplier isConfirmed) {
        holds.addLast(new Hold(epoch, isConfirmed));
    }

    /** Asks the readers about the epochs through {@code epoch}, so that their confirmations overlap with the drain. */
    void pollHolds(long epoch) {
        holds.removeIf(hold -> hold.epoch <= epoch && hold.isConfirmed.getAsBoolean());
    }

    /** Runs {@code acknowledge} once {@code epoch} is confirmed, and in the order of the calls. */
    public void addDrainedEpoch(long epoch, Runnable acknowledge) {
        drainedEpochs.addLast(new DrainedEpoch(epoch, acknowledge));
        releaseEpochs();
    }

    public void releaseEpochs() {
        if (drainedEpochs.isEmpty()) {
            return;
        }
        // It is set first, so that no wake-up after the poll is lost.
        isWaiting = true;
        pollHolds(drainedEpochs.getLast().epoch);
        while (!drainedEpochs.isEmpty()
                && (holds.isEmpty() || holds.getFirst().epoch > drainedEpochs.getFirst().epoch)) {
            drainedEpochs.removeFirst().acknowledge.run();
        }
        isWaiting = !drainedEpochs.isEmpty();
        if (isWaiting && !isRetryScheduled) {
            isRetryScheduled = true;
            loop.schedule(RETRY_NANOS, () -> {
                isRetryScheduled = false;
                scheduleRound.run();
            });
        }
    }

    /** Any thread may call it. */
    void handleWakeUp() {
        if (isWaiting) {
            loop.execute(scheduleRound);
        }
    }
}
