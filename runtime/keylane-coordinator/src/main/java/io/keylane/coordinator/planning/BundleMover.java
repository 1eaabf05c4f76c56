package io.keylane.coordinator.planning;

import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Moves bundles to one worker each, so that their keyed input crosses no network. It modifies the given layout. */
final class BundleMover {
    private final TaskLayout layout;
    private final WorkerPool pool;
    private final LoadProfile profile;
    private final double[] taskLoads;

    BundleMover(TaskLayout layout, WorkerPool pool, LoadProfile profile) {
        this.layout = layout;
        this.pool = pool;
        this.profile = profile;
        taskLoads = profile.computeTaskLoads(layout);
    }

    double computeLoad(AssignedWorker worker) {
        return Arrays.stream(worker.tasks())
                .mapToDouble(task -> taskLoads[task])
                .sum();
    }

    /** Returns the candidate that would be the least utilized with {@code bundle}. */
    AssignedWorker selectWorker(Bundle bundle, List<AssignedWorker> candidates) {
        double load = profile.computeLoad(bundle);
        return Collections.min(
                candidates,
                Comparator.comparingDouble(
                        worker -> (computeLoad(worker) + load) / (worker.tasks().length * pool.getSpeed(worker))));
    }

    /** Gives the partitions and then the key groups, the heaviest first, to the worker's task with the least load. */
    void moveBundle(Bundle bundle, AssignedWorker worker) {
        bundle.partitions().forEach(index -> releaseWork(layout.partitionReaders(), profile.partitionLoads(), index));
        bundle.keyGroups().forEach(index -> releaseWork(layout.keyGroupOwners(), profile.keyGroupLoads(), index));
        bundle.partitions()
                .forEach(index -> assignWork(layout.partitionReaders(), profile.partitionLoads(), index, worker));
        bundle.keyGroups().stream()
                .sorted(Comparator.comparingDouble(keyGroup -> -profile.keyGroupLoads()[keyGroup]))
                .forEach(index -> assignWork(layout.keyGroupOwners(), profile.keyGroupLoads(), index, worker));
    }

    private void releaseWork(int[] tasks, double[] loads, int index) {
        if (tasks[index] != TaskLayout.NO_TASK) {
            taskLoads[tasks[index]] -= loads[index];
        }
    }

    private void assignWork(int[] tasks, double[] loads, int index, AssignedWorker worker) {
        tasks[index] = Arrays.stream(worker.tasks())
                .boxed()
                .min(Comparator.comparingDouble(task -> taskLoads[task]))
                .orElseThrow();
        taskLoads[tasks[index]] += loads[index];
    }
}
