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
 * of the other tasks goes to the least loaded survivors.
 */
final class SurvivorLayout {
    private SurvivorLayout() {}

    /**
     * Returns null unless each of {@code workers} had as many tasks in {@code previous}.
     *
     * @param positions the partitions of {@code previous}
     */
    static @Nullable TaskLayout planLayout(
            Attempt previous, List<AssignedWorker> workers, List<SourcePosition> positions, double[] keyGroupLoads) {
        int[] newTasks = mapTasks(previous, workers);
        if (newTasks == null) {
            return null;
        }
        TaskLayout old = TaskLayout.fromAttempt(previous);
        int[] owners =
                Arrays.stream(old.keyGroupOwners()).map(task -> newTasks[task]).toArray();
        int[] orphans = Arrays.stream(TaskAssigner.sortKeyGroups(owners.length, positions))
                .filter(keyGroup -> owners[keyGroup] < 0)
                .toArray();
        // Consecutive key groups have the same partition, so sorted tasks keep each partition on few workers.
        int[] adopters = selectAdopters(workers, owners, orphans, keyGroupLoads);
        Arrays.sort(adopters);
        for (int index = 0; index < orphans.length; index++) {
            owners[orphans[index]] = adopters[index];
        }
        int[] readers = Arrays.stream(old.partitionReaders())
                .map(task -> newTasks[task] >= 0 ? newTasks[task] : owners[findMiddleKeyGroup(old, orphans, task)])
                .toArray();
        return new TaskLayout(
                workers.stream().mapToInt(worker -> worker.tasks().length).sum(), owners, readers);
    }

    /** Returns the new index of each previous task, or -1. A restarted worker counts as its predecessor. */
    private static int @Nullable [] mapTasks(Attempt previous, List<AssignedWorker> workers) {
        Map<String, int[]> oldTasksByWorker = previous.workers().stream()
                .collect(Collectors.toMap(worker -> worker.endpoint().name(), AssignedWorker::tasks));
        int[] newTasks = new int[previous.getTaskCount()];
        Arrays.fill(newTasks, -1);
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

    private static int findMiddleKeyGroup(TaskLayout old, int[] orphans, int task) {
        int[] keyGroups = Arrays.stream(orphans)
                .filter(keyGroup -> old.keyGroupOwners()[keyGroup] == task)
                .toArray();
        return keyGroups[keyGroups.length / 2];
    }
}
