package io.keylane.coordinator.planning;

import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A partition with the key groups whose keyed input it holds and the matching partitions of other sources, or a part of those.
 *
 * @param partitions indexes into the attempt's partitions
 */
record Bundle(List<Integer> keyGroups, List<Integer> partitions) {
    static Bundle createEmpty() {
        return new Bundle(new ArrayList<>(), new ArrayList<>());
    }

    /** Returns one bundle per partition of the first source. */
    static List<Bundle> listBundles(int keyGroupCount, List<SourcePosition> positions) {
        List<Bundle> bundles = Stream.generate(Bundle::createEmpty)
                .limit(TaskAssigner.countFirstSourcePartitions(positions))
                .toList();
        for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
            bundles.get(keyGroup % bundles.size()).keyGroups().add(keyGroup);
        }
        // With one task per bundle, the even assignment names the bundle of each partition of each source.
        List<AssignedPartition> partitions = TaskAssigner.assignPartitions(positions, bundles.size());
        for (int index = 0; index < partitions.size(); index++) {
            bundles.get(partitions.get(index).task()).partitions().add(index);
        }
        return bundles;
    }

    /** Returns the part that the matching tasks of {@code layout} have. */
    Bundle selectPart(TaskLayout layout, IntPredicate matchesTask) {
        return new Bundle(
                keyGroups.stream()
                        .filter(keyGroup -> matchesTask.test(layout.keyGroupOwners()[keyGroup]))
                        .toList(),
                partitions.stream()
                        .filter(index -> matchesTask.test(layout.partitionReaders()[index]))
                        .toList());
    }
}
