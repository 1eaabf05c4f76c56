package io.keylane.coordinator.planning;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The work of a job in one period, in keyed records per second. It does not depend on the assignment.
 *
 * @param partitionLoads the cost of reading each partition, in the order of the attempt's partitions
 */
public record LoadProfile(double[] keyGroupLoads, double[] partitionLoads) {
    /** Reading and routing cost about half as much as the keyed operators (journal/rescaling.md). */
    private static final double SOURCE_COST_RATIO = 0.5;

    /** A partition with this multiple of the mean is hot. */
    private static final double HOT_PARTITION_RATIO = 2;

    /** Only the proportions of {@code offsetDeltas} count, because a source may have any unit of offsets. */
    public static LoadProfile fromMeasurements(double[] recordRates, long[] offsetDeltas) {
        double scale = SOURCE_COST_RATIO
                * Arrays.stream(recordRates).sum()
                / Math.max(1, Arrays.stream(offsetDeltas).sum());
        return new LoadProfile(
                recordRates,
                Arrays.stream(offsetDeltas).mapToDouble(delta -> delta * scale).toArray());
    }

    /** Returns the lower median of each load, in which a key that was hot in a minority of the periods is absent. */
    static LoadProfile computeMedian(List<LoadProfile> profiles) {
        return new LoadProfile(
                computeMedian(profiles, LoadProfile::keyGroupLoads),
                computeMedian(profiles, LoadProfile::partitionLoads));
    }

    public int findBusiestTask(TaskLayout layout) {
        double[] loads = computeTaskLoads(layout);
        return IntStream.range(0, loads.length)
                .boxed()
                .max(Comparator.comparingDouble(task -> loads[task]))
                .orElseThrow();
    }

    int findHeaviestKeyGroup(Bundle bundle) {
        return Collections.max(bundle.keyGroups(), Comparator.comparingDouble(keyGroup -> keyGroupLoads[keyGroup]));
    }

    boolean isPartitionHot(Bundle bundle, int bundleCount) {
        return computeReadLoad(bundle)
                > HOT_PARTITION_RATIO * Arrays.stream(partitionLoads).sum() / bundleCount;
    }

    /** Returns whether the partition is hot, and one key group has most of its keyed load. */
    boolean hasHotKeyGroup(Bundle bundle, int bundleCount) {
        return isPartitionHot(bundle, bundleCount)
                && 2 * keyGroupLoads[findHeaviestKeyGroup(bundle)] > computeLoad(bundle) - computeReadLoad(bundle);
    }

    double computeLoad(Bundle bundle) {
        return bundle.keyGroups().stream()
                        .mapToDouble(keyGroup -> keyGroupLoads[keyGroup])
                        .sum()
                + computeReadLoad(bundle);
    }

    double computeReadLoad(Bundle bundle) {
        return bundle.partitions().stream()
                .mapToDouble(index -> partitionLoads[index])
                .sum();
    }

    double computeMaxLoad(TaskLayout layout) {
        return Arrays.stream(computeTaskLoads(layout)).max().orElseThrow();
    }

    double[] computeTaskLoads(TaskLayout layout) {
        double[] loads = new double[layout.taskCount()];
        for (int keyGroup = 0; keyGroup < keyGroupLoads.length; keyGroup++) {
            if (layout.keyGroupOwners()[keyGroup] != TaskLayout.NO_TASK) {
                loads[layout.keyGroupOwners()[keyGroup]] += keyGroupLoads[keyGroup];
            }
        }
        for (int index = 0; index < partitionLoads.length; index++) {
            if (layout.partitionReaders()[index] != TaskLayout.NO_TASK) {
                loads[layout.partitionReaders()[index]] += partitionLoads[index];
            }
        }
        return loads;
    }

    private static double[] computeMedian(List<LoadProfile> profiles, Function<LoadProfile, double[]> selector) {
        return IntStream.range(0, selector.apply(profiles.get(0)).length)
                .mapToDouble(index -> profiles.stream()
                        .mapToDouble(profile -> selector.apply(profile)[index])
                        .sorted()
                        .toArray()[(profiles.size() - 1) / 2])
                .toArray();
    }
}
