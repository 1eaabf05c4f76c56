package io.keylane.coordinator.planning;

import io.keylane.protocol.SourcePosition;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The most recent load profiles of a job. A layout counts as better only if it would have been better in each of them.
 *
 * @param positions the partitions that the profiles describe; their offsets do not matter
 * @param minGain the fraction by which a better layout lowers the load of the busiest task
 */
public record LoadHistory(List<SourcePosition> positions, List<LoadProfile> profiles, double minGain) {
    public static final LoadHistory EMPTY = new LoadHistory(List.of(), List.of(), 0);

    /** Returns the even layout, unless a partition is hot or a layout that follows the load is better. */
    public TaskLayout planLayout(int keyGroupCount, List<SourcePosition> newPositions, WorkerPool pool) {
        TaskLayout even = TaskLayout.createEven(keyGroupCount, newPositions, pool.countTasks());
        if (profiles.isEmpty() || !hasSamePartitions(newPositions)) {
            return even;
        }
        LoadProfile median = LoadProfile.computeMedian(profiles);
        HotPartition hot = findHotPartition(keyGroupCount, pool);
        if (hot != null) {
            TaskLayout isolated = hot.isolatePartition(
                    even,
                    Bundle.listBundles(keyGroupCount, positions),
                    pool,
                    estimateProfile(keyGroupCount, positions));
            if (isolated != null) {
                return LoadBalancer.balanceLayout(
                        isolated, positions, median, pool, HotPartition.listTasks(hot.findReader(isolated, pool)));
            }
        }
        TaskLayout balanced = LoadBalancer.balanceLayout(even, positions, median, pool, List.of());
        return isBetter(balanced, even) ? balanced : even;
    }

    /** Returns the name of the worker that reads a hot partition, if only {@code candidate} isolates that partition; otherwise null. */
    public @Nullable String findRelievedReader(TaskLayout candidate, TaskLayout current, WorkerPool pool) {
        HotPartition hot = findHotPartition(current.keyGroupOwners().length, pool);
        return hot != null && hot.isIsolated(candidate, pool) && !hot.isIsolated(current, pool)
                ? hot.findReader(current, pool).endpoint().name()
                : null;
    }

    /** Each load is positive, so that key groups and partitions without records are spread evenly too. */
    LoadProfile estimateProfile(int keyGroupCount, List<SourcePosition> newPositions) {
        LoadProfile median = profiles.isEmpty() || !hasSamePartitions(newPositions)
                ? new LoadProfile(new double[keyGroupCount], new double[newPositions.size()])
                : LoadProfile.computeMedian(profiles);
        return LoadProfile.fromMeasurements(
                Arrays.stream(median.keyGroupLoads()).map(load -> load + 1).toArray(),
                Arrays.stream(median.partitionLoads())
                        .mapToLong(load -> (long) load + 1)
                        .toArray());
    }

    private @Nullable HotPartition findHotPartition(int keyGroupCount, WorkerPool pool) {
        return HotPartition.findPartition(
                Bundle.listBundles(keyGroupCount, positions),
                LoadProfile.computeMedian(profiles),
                pool.workers().size());
    }

    public boolean isBetter(TaskLayout candidate, TaskLayout current) {
        List<LoadProfile> loaded = profiles.stream()
                .filter(profile -> profile.computeMaxLoad(current) > 0)
                .toList();
        return !loaded.isEmpty()
                && loaded.stream()
                        .allMatch(profile ->
                                profile.computeMaxLoad(candidate) < (1 - minGain) * profile.computeMaxLoad(current));
    }

    public boolean hasSamePartitions(List<SourcePosition> others) {
        return others.size() == positions.size()
                && IntStream.range(0, others.size())
                        .allMatch(index -> others.get(index)
                                        .source()
                                        .equals(positions.get(index).source())
                                && others.get(index).partition()
                                        == positions.get(index).partition());
    }
}
