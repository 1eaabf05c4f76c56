package io.keylane.coordinator.planning;

import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A partition that one key group makes as costly as a whole worker's share of the job. It gets a worker of its own. */
record HotPartition(Bundle bundle, int keyGroup) {
    /** With fewer workers, the others would get too much further load. */
    private static final int MIN_WORKER_COUNT = 4;

    /** One task reads, one runs the hot key group, and the others run the partition's other key groups. */
    private static final int MIN_TASK_COUNT = 2;

    /** Returns the partition with the most input if it qualifies, otherwise null. */
    static @Nullable HotPartition findPartition(List<Bundle> bundles, LoadProfile profile, int workerCount) {
        if (workerCount < MIN_WORKER_COUNT
                || bundles.size() < workerCount
                || profile.keyGroupLoads().length % bundles.size() != 0) {
            return null;
        }
        Bundle bundle = Collections.max(bundles, Comparator.comparingDouble(profile::computeReadLoad));
        double meanWorkerLoad =
                bundles.stream().mapToDouble(profile::computeLoad).sum() / workerCount;
        boolean isHot = profile.hasHotKeyGroup(bundle, bundles.size()) && profile.computeLoad(bundle) > meanWorkerLoad;
        return isHot ? new HotPartition(bundle, profile.findHeaviestKeyGroup(bundle)) : null;
    }

    AssignedWorker findReader(TaskLayout layout, WorkerPool pool) {
        return pool.findWorker(layout.partitionReaders()[bundle.partitions().get(0)]);
    }

    /** Returns whether the reader's worker has the hot key group, and no key group of another partition. */
    boolean isIsolated(TaskLayout layout, WorkerPool pool) {
        List<Integer> tasks = listTasks(findReader(layout, pool));
        int[] owners = layout.keyGroupOwners();
        return tasks.contains(owners[keyGroup])
                && IntStream.range(0, owners.length)
                        .filter(index -> tasks.contains(owners[index]))
                        .allMatch(bundle.keyGroups()::contains);
    }

    /** Returns a copy of {@code start} in which this partition is isolated, or null if a task would have no key group. */
    @Nullable
    TaskLayout isolatePartition(TaskLayout start, List<Bundle> bundles, WorkerPool pool, LoadProfile profile) {
        AssignedWorker worker = findReader(start, pool);
        List<Integer> tasks = new ArrayList<>(listTasks(worker));
        if (tasks.size() < MIN_TASK_COUNT) {
            return null;
        }
        TaskLayout layout = start.copyLayout();
        int[] owners = layout.keyGroupOwners();
        // The hot key group keeps its task, and so its cache and its flow limit.
        Collections.rotate(tasks, -Math.max(0, tasks.indexOf(owners[keyGroup])));
        bundle.partitions().forEach(index -> layout.partitionReaders()[index] = tasks.get(1));
        int count = 0;
        for (int index : bundle.keyGroups()) {
            int owner = owners[index];
            if (index == keyGroup) {
                owners[index] = tasks.get(0);
            } else if (tasks.contains(owner) || countColdKeyGroups(owners, owner) > 1) {
                // The reader is the last to get a further key group.
                owners[index] = tasks.get(tasks.size() - 1 - count++ % (tasks.size() - 1));
            }
        }
        var mover = new BundleMover(layout, pool, profile);
        List<AssignedWorker> others =
                pool.workers().stream().filter(other -> !other.equals(worker)).toList();
        for (Bundle other : bundles) {
            if (!other.equals(bundle)) {
                Bundle part = other.selectPart(layout, tasks::contains);
                mover.moveBundle(part, mover.selectWorker(part, others));
            }
        }
        return Arrays.stream(layout.keyGroupOwners()).distinct().count() == layout.taskCount() ? layout : null;
    }

    private long countColdKeyGroups(int[] owners, int task) {
        return IntStream.range(0, owners.length)
                .filter(index -> index != keyGroup && owners[index] == task)
                .count();
    }

    static List<Integer> listTasks(AssignedWorker worker) {
        return Arrays.stream(worker.tasks()).boxed().toList();
    }
}
