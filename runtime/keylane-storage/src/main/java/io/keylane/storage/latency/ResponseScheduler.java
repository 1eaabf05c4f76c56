package io.keylane.storage.latency;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A timing wheel that delays responses. A delay counts from the arrival of the request and is rounded up to a tick.
 * The timer runs only while actions are pending.
 *
 * <p>Thread ownership: the main loop.
 */
public final class ResponseScheduler {
    /** The due tick of an action whose delay has passed. */
    private static final long OVERDUE_TICK = 0;

    private static final int SLOT_COUNT = 256;

    private record TimedAction(long dueTick, Runnable action) {}

    private final EventLoop loop;
    private final RandomGenerator random;
    private final long tickNanos;
    private final long originNanos;
    private final List<ArrayDeque<TimedAction>> slots = new ArrayList<>();
    private final ArrayDeque<Runnable> dueActions = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tickActions = new ArrayDeque<>();
    private LatencyProfile profile;
    private long expiredTick;
    private int timedActionCount;
    private boolean isTimerScheduled;

    public ResponseScheduler(EventLoop loop, RandomGenerator random, long tickNanos, LatencyProfile profile) {
        this.loop = loop;
        this.random = random;
        this.tickNanos = tickNanos;
        this.profile = profile;
        this.originNanos = loop.getNanos();
        for (int index = 0; index < SLOT_COUNT; index++) {
            slots.add(new ArrayDeque<>());
        }
    }

    /** Affects later draws only. */
    public void setProfile(LatencyProfile profile) {
        this.profile = profile;
    }

    public boolean isInjectingLatency() {
        return !profile.isZero();
    }

    /** Draws a delay and returns the first tick at or after its end. All overdue draws have the same tick. */
    public long drawDueTick(long arrivalNanos, long nowNanos) {
        long dueNanos = arrivalNanos + profile.drawDelayNanos(random);
        return dueNanos - nowNanos <= 0 ? OVERDUE_TICK : (dueNanos - originNanos + tickNanos - 1) / tickNanos;
    }

    /** Draws a delay and runs {@code action} after it, or at once if it has passed. */
    public void runAfterDelay(long arrivalNanos, Runnable action) {
        addAction(drawDueTick(arrivalNanos, loop.getNanos()), action);
        runDueActions();
    }

    /** Adds an action for a tick from {@link #drawDueTick}. An overdue one waits for {@link #runDueActions}. */
    public void addAction(long dueTick, Runnable action) {
        if (dueTick <= expiredTick) {
            dueActions.add(action);
            return;
        }
        getSlot(dueTick).add(new TimedAction(dueTick, action));
        timedActionCount++;
        scheduleTimer();
    }

    public void runDueActions() {
        for (Runnable action = dueActions.poll(); action != null; action = dueActions.poll()) {
            action.run();
        }
    }

    /** Runs {@code action} at the next tick, before the actions that are due then. */
    public void runOnNextTick(Runnable action) {
        tickActions.add(action);
        scheduleTimer();
    }

    private ArrayDeque<TimedAction> getSlot(long tick) {
        return slots.get((int) (tick % SLOT_COUNT));
    }

    private void scheduleTimer() {
        if (!isTimerScheduled) {
            isTimerScheduled = true;
            loop.schedule(tickNanos - (loop.getNanos() - originNanos) % tickNanos, this::handleTick);
        }
    }

    private void handleTick() {
        for (int count = tickActions.size(); count > 0; count--) {
            tickActions.remove().run();
        }
        long currentTick = (loop.getNanos() - originNanos) / tickNanos;
        for (long tick = Math.max(expiredTick, currentTick - SLOT_COUNT) + 1; tick <= currentTick; tick++) {
            expireSlot(getSlot(tick), currentTick);
        }
        expiredTick = currentTick;
        runDueActions();
        isTimerScheduled = false;
        if (timedActionCount > 0 || !tickActions.isEmpty()) {
            scheduleTimer();
        }
    }

    private void expireSlot(ArrayDeque<TimedAction> slot, long currentTick) {
        for (int count = slot.size(); count > 0; count--) {
            TimedAction timedAction = slot.remove();
            if (timedAction.dueTick <= currentTick) {
                timedActionCount--;
                dueActions.add(timedAction.action);
            } else {
                slot.add(timedAction);
            }
        }
    }
}
