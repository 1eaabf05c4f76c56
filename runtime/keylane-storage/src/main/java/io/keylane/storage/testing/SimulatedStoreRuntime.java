package io.keylane.storage.testing;

import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.store.BackgroundTask;
import io.keylane.store.StoreRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs each background task of a store on a simulated loop of its own. A caller cannot block in the simulation, so a
 * wait runs steps of random tasks at once, and moves the store's clock forward if none is due.
 */
public final class SimulatedStoreRuntime implements StoreRuntime, StoreRuntime.Scheduler {
    public static final String LOOP_NAME = "storage-background";

    private static final int MAX_WAIT_STEP_COUNT = 100_000;

    private final class ScheduledTask {
        final BackgroundTask task;
        final EventLoop loop = node.createLoop(LOOP_NAME);
        long wakeUpNanos = BackgroundTask.NEVER;

        ScheduledTask(BackgroundTask task) {
            this.task = task;
        }

        void scheduleStep() {
            long dueNanos = task.getDueNanos();
            if (dueNanos < wakeUpNanos) {
                wakeUpNanos = dueNanos;
                loop.schedule(dueNanos - getNanos(), () -> runStep(dueNanos));
            }
        }

        private void runStep(long dueNanos) {
            if (dueNanos == wakeUpNanos) {
                if (task.getDueNanos() <= getNanos()) {
                    task.runStep();
                }
                wakeUpNanos = BackgroundTask.NEVER;
                handleChange();
            }
        }
    }

    private final SimulatedNode node;
    private final RandomGenerator random;
    private final List<ScheduledTask> tasks = new ArrayList<>();
    private long originNanos;

    public SimulatedStoreRuntime(SimulatedNode node) {
        this.node = node;
        random = node.createRandom();
        originNanos = node.getMainLoop().getNanos();
    }

    @Override
    public long getNanos() {
        return node.getMainLoop().getNanos() - originNanos;
    }

    @Override
    public int drawRandomInt() {
        return random.nextInt();
    }

    @Override
    public Optional<StoreRuntime.Scheduler> getScheduler() {
        return Optional.of(this);
    }

    @Override
    public void addTask(BackgroundTask task) {
        tasks.add(new ScheduledTask(task));
        handleChange();
    }

    @Override
    public void handleChange() {
        tasks.forEach(ScheduledTask::scheduleStep);
    }

    @Override
    public void runUntil(BooleanSupplier condition) {
        for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
            long dueNanos = tasks.stream()
                    .mapToLong(scheduled -> scheduled.task.getDueNanos())
                    .min()
                    .orElseThrow();
            if (dueNanos == BackgroundTask.NEVER || stepCount == MAX_WAIT_STEP_COUNT) {
                throw new AssertionError("A call to the store still waits after stepCount=" + stepCount);
            }
            originNanos -= Math.max(0, dueNanos - getNanos());
            List<ScheduledTask> dueTasks = tasks.stream()
                    .filter(scheduled -> scheduled.task.getDueNanos() <= getNanos())
                    .toList();
            dueTasks.get(random.nextInt(dueTasks.size())).task.runStep();
        }
        handleChange();
    }
}
