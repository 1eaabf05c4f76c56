package io.keylane.protocol.testing;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.LongUnaryOperator;

/** A FIFO queue of actions. Each runs after a random delay, during which other loops run. */
final class SimulatedLoop implements EventLoop {
    private static final long BATCH_INTERVAL_NANOS = 1_000_000;

    private static final class DelayedAction implements ScheduledAction {
        private boolean isCancelled;

        @Override
        public void cancel() {
            isCancelled = true;
        }
    }

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final String name;
    private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
    private boolean isWakeUpScheduled;
    private boolean isShutDown;

    /** The cluster's time at which the last action that consumed CPU time ends. */
    private long busyUntilNanos;

    SimulatedLoop(SimulatedCluster cluster, SimulatedNode node, String name) {
        this.name = name;
        this.cluster = cluster;
        this.node = node;
    }

    @Override
    public long getNanos() {
        return node.getNanos() + Math.max(getBusyNanos(), cluster.getEffectDelayNanos());
    }

    @Override
    public void execute(Runnable action) {
        long delayNanos = cluster.isRunning(this) ? 0 : cluster.getEffectDelayNanos();
        if (delayNanos > 0) {
            cluster.schedule(delayNanos, () -> execute(action));
        } else if (!isShutDown && !node.isCrashed()) {
            actions.add(action);
            scheduleWakeUp();
        }
    }

    @Override
    public void executeInBatch(Runnable action) {
        schedule(Math.floorMod(-getNanos(), BATCH_INTERVAL_NANOS), action);
    }

    @Override
    public ScheduledAction schedule(long delayNanos, Runnable action) {
        DelayedAction delayed = new DelayedAction();
        cluster.schedule(Math.max(delayNanos, delayNanos + cluster.getEffectDelayNanos()), () -> {
            if (!delayed.isCancelled) {
                execute(() -> {
                    if (!delayed.isCancelled && !isShutDown) {
                        action.run();
                    }
                });
            }
        });
        return delayed;
    }

    @Override
    public void shutDown() {
        isShutDown = true;
    }

    void scheduleWakeUp() {
        if (!isWakeUpScheduled && !actions.isEmpty()) {
            isWakeUpScheduled = true;
            cluster.schedule(
                    getBusyNanos() + cluster.drawActionDelayNanos() + node.drawLoopDelayNanos(name),
                    this::runNextAction);
        }
    }

    void extendAction(LongUnaryOperator computeEndNanos) {
        busyUntilNanos = computeEndNanos.applyAsLong(cluster.getNanos() + getBusyNanos());
    }

    String getName() {
        return name;
    }

    long getBusyNanos() {
        return Math.max(0, busyUntilNanos - cluster.getNanos());
    }

    private void runNextAction() {
        isWakeUpScheduled = false;
        if (node.isCrashed()) {
            actions.clear();
        } else if (getBusyNanos() > 0) {
            scheduleWakeUp();
        } else if (!node.isPaused()) {
            cluster.setRunningLoop(this);
            node.runAction(actions.remove());
            cluster.setRunningLoop(null);
            scheduleWakeUp();
        }
    }
}
