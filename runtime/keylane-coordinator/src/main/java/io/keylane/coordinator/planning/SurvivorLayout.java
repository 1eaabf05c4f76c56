package io.keylane.coordinator.planning;

import io.keylane.coordinator.state.Attempt;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The layout after a failure. Each surviving task keeps its key groups and partitions, and with them its cache. The work
 * of the other tasks goes to the least loaded survivors: a whole {@link Bundle} to one worker if that has the capacity, and otherwise by key group.
 */
final class SurvivorLayout {
    /** Admits a third partition on a worker with two. */
    private static final double MAX_LOAD_RATIO = 1.5;

    private SurvivorLayout() {}

    /**
     * Returns null unless each worker of {@code pool} had as many tasks in {@code previous}.
     *
     * @param positions the partitions of {@code previous}
     */
    static @Nullable TaskLayout planLayout(
            Attempt previous, WorkerPool pool, List<SourcePosition> positions, LoadProfile profile) {
        List<AssignedWorker> workers = pool.workers();
        int[] newTasks = mapTasks(previous, workers);
        if (newTasks == null) {
            return null;
        }
        TaskLayout old = TaskLayout.fromAttempt(previous);
        int[] owners =
                Arrays.stream(old.keyGroupOwners()).map(task -> newTasks[task]).toArray();
        int[] readers = Arrays.stream(old.partitionReaders())
                .map(task -> newTasks[task])
                .toArray();
        var layout = new TaskLayout(pool.countTasks(), owners, readers);
        moveWholeBundles(layout, pool, positions, profile);
        int[] orphans = Arrays.stream(TaskAssigner.sortKeyGroups(owners.length, positions))
                .filter(keyGroup -> owners[keyGroup] < 0)
                .toArray();
        // Consecutive key groups have the same partition, so sorted tasks keep each partition on few workers.
        int[] adopters = selectAdopters(workers, owners, orphans, profile.keyGroupLoads());
        Arrays.sort(adopters);
        for (int index = 0; index < orphans.length; index++) {
            owners[orphans[index]] = adopters[index];
        }
        for (int index = 0; index < readers.length; index++) {
            if (readers[index] == TaskLayout.NO_TASK) {
                readers[index] = owners[findMiddleKeyGroup(old, positions, old.partitionReaders()[index])];
            }
        }
        return layout;
    }

    private static void moveWholeBundles(
            TaskLayout layout, WorkerPool pool, List<SourcePosition> positions, LoadProfile profile) {
        List<Bundle> bundles = Bundle.listBundles(layout.keyGroupOwners().length, positions);
        if (layout.keyGroupOwners().length % bundles.size() != 0) {
            return;
        }
        var mover = new BundleMover(layout, pool, profile);
        double meanTaskLoad = bundles.stream().mapToDouble(profile::computeLoad).sum() / layout.taskCount();
        for (Bundle bundle : bundles) {
            Bundle part = bundle.selectPart(layout, task -> task == TaskLayout.NO_TASK);
            if (part.keyGroups().equals(bundle.keyGroups())) {
                AssignedWorker worker = mover.selectWorker(part, pool.workers());
                double maxLoad = MAX_LOAD_RATIO * meanTaskLoad * worker.tasks().length;
                // No layout divides the load of a hot key group.
                if (mover.computeLoad(worker) + profile.computeLoad(part) <= maxLoad
                        || profile.hasHotKeyGroup(part, bundles.size())) {
                    mover.moveBundle(part, worker);
                }
            }
        }
    }

    /** Returns the new index of each previous task, or -1. A restarted worker counts as its predecessor. */
    private static int @Nullable [] mapTasks(Attempt previous, List<AssignedWorker> workers) {
        Map<String, int[]> oldTasksByWorker = previous.listWorkersWithoutGuests().stream()
                .collect(Collectors.toMap(worker -> worker.endpoint().name(), AssignedWorker::tasks));
        int[] newTasks = new int[previous.getTaskCount()];
        Arrays.fill(newTasks, TaskLayout.NO_TASK);
        for (AssignedWorker worker : workers) {
            int[] oldTasks = oldTasksByWorker.get(worker.endpoint().name());
            if (oldTasks == null || oldTasks.length != worker.tasks().length) {
                return null;
            }
            for (int slot = 0; slot < oldTasks.length; slot++) {
                newTasks[oldTasks[slot]] = worker.tasks()[slot];
            }
        }
        return newTasks;
    }

    /** Returns one task per orphan. Among equally loaded tasks, the workers take turns. */
    private static int[] selectAdopters(
            List<AssignedWorker> workers, int[] owners, int[] orphans, double[] keyGroupLoads) {
        int[] slots = workers.stream()
                .flatMapToInt(worker -> IntStream.range(0, worker.tasks().length))
                .toArray();
        double[] taskLoads = new double[slots.length];
        IntStream.range(0, owners.length)
                .filter(keyGroup -> owners[keyGroup] >= 0)
                .forEach(keyGroup -> taskLoads[owners[keyGroup]] += keyGroupLoads[keyGroup]);
        double orphanLoad = Arrays.stream(orphans)
                .mapToDouble(keyGroup -> keyGroupLoads[keyGroup])
                .average()
                .orElse(0);
        PriorityQueue<Integer> tasks = new PriorityQueue<>(Comparator.<Integer>comparingDouble(task -> taskLoads[task])
                .thenComparingInt(task -> slots[task])
                .thenComparingInt(task -> task));
        IntStream.range(0, slots.length).forEach(tasks::add);
        int[] adopters = new int[orphans.length];
        for (int index = 0; index < adopters.length; index++) {
            adopters[index] = tasks.remove();
            taskLoads[adopters[index]] += orphanLoad;
            tasks.add(adopters[index]);
        }
        return adopters;
    }

    private static int findMiddleKeyGroup(TaskLayout old, List<SourcePosition> positions, int task) {
        int[] keyGroups = Arrays.stream(TaskAssigner.sortKeyGroups(old.keyGroupOwners().length, positions))
                .filter(keyGroup -> old.keyGroupOwners()[keyGroup] == task)
                .toArray();
        return keyGroups[keyGroups.length / 2];
    }
}
