package io.keylane.coordinator.planning;

import io.keylane.protocol.SourcePosition;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The most recent load profiles of a job. A layout counts as better only if it would have been better in each of them.
 *
 * @param positions the partitions that the profiles describe; their offsets do not matter
 * @param minGain the fraction by which a better layout lowers the load of the busiest task
 */
public record LoadHistory(List<SourcePosition> positions, List<LoadProfile> profiles, double minGain) {
    public static final LoadHistory EMPTY = new LoadHistory(List.of(), List.of(), 0);

    /** Returns the even layout, unless one that follows the load is better. */
    public TaskLayout planLayout(int keyGroupCount, List<SourcePosition> newPositions, int taskCount) {
        TaskLayout even = TaskLayout.createEven(keyGroupCount, newPositions, taskCount);
        if (profiles.isEmpty() || !hasSamePartitions(newPositions)) {
            return even;
        }
        TaskLayout balanced = LoadBalancer.balanceLayout(even, positions, LoadProfile.computeMedian(profiles));
        return isBetter(balanced, even) ? balanced : even;
    }

    /** Each load is positive, so that key groups without records are spread evenly too. */
    double[] estimateKeyGroupLoads(int keyGroupCount) {
        double[] rates = profiles.isEmpty()
                ? new double[keyGroupCount]
                : LoadProfile.computeMedian(profiles).keyGroupLoads();
        return Arrays.stream(rates).map(rate -> rate + 1).toArray();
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
