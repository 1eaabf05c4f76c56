package io.keylane.coordinator.planning;

import io.keylane.protocol.SourcePosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves work from the busiest tasks of a layout to the least busy ones.
 *
 * <p>The unit of work is a {@link Bundle}, as far as one task has
 * it. Moving a bundle adds no shuffle. A bundle is split only on the busiest task or around a hot key group, which
 * then keeps the partition only if that is hot too. At last, that partition moves to a task of its own: reading it costs
 * more than the shuffle, and one thread limits the hot key.
 *
 * <p>A record that changes its worker needs a second commit. So a part of a bundle stays on its worker, unless only
 * another worker can relieve the job's busiest task.
 *
 * <p>Invariants: each move lowers the higher load of its two tasks, and each task keeps a key group.
 */
final class LoadBalancer {
    /** A task within this factor of the mean load gives nothing away. */
    private static final double TOLERATED_LOAD_RATIO = 1.1;

    /** Above this multiple of the mean load, a task does not read the partition of its own hot key group. */
    private static final double SEPARATE_READER_LOAD_RATIO = 2;

    /** Takes {@code part} out of {@code bundle}. */
    private record Move(Bundle bundle, Bundle part) {}

    private final LoadProfile profile;
    private final TaskLayout layout;
    private final double[] taskLoads;
    private final double meanTaskLoad;
    private final WorkerPool pool;
    private final List<Bundle> wholeBundles;
    private final List<List<Bundle>> bundlesByTask = new ArrayList<>();

    private LoadBalancer(TaskLayout start, List<SourcePosition> positions, LoadProfile profile, WorkerPool pool) {
        this.profile = profile;
        this.pool = pool;
        layout = start.copyLayout();
        taskLoads = profile.computeTaskLoads(layout);
        meanTaskLoad = Arrays.stream(taskLoads).average().orElseThrow();

        List<Map<Integer, Bundle>> bundles = Stream.<Map<Integer, Bundle>>generate(TreeMap::new)
                .limit(layout.taskCount())
                .toList();
        wholeBundles = Bundle.listBundles(layout.keyGroupOwners().length, positions);
        for (int bundleIndex = 0; bundleIndex < wholeBundles.size(); bundleIndex++) {
            for (int keyGroup : wholeBundles.get(bundleIndex).keyGroups()) {
                bundles.get(layout.keyGroupOwners()[keyGroup])
                        .computeIfAbsent(bundleIndex, unused -> Bundle.createEmpty())
                        .keyGroups()
                        .add(keyGroup);
            }
            for (int index : wholeBundles.get(bundleIndex).partitions()) {
                bundles.get(layout.partitionReaders()[index])
                        .computeIfAbsent(bundleIndex, unused -> Bundle.createEmpty())
                        .partitions()
                        .add(index);
            }
        }
        bundles.forEach(taskBundles -> bundlesByTask.add(new ArrayList<>(taskBundles.values())));
    }

    /** The work of {@code fixedTasks} does not change. */
    static TaskLayout balanceLayout(
            TaskLayout start,
            List<SourcePosition> positions,
            LoadProfile profile,
            WorkerPool pool,
            List<Integer> fixedTasks) {
        return new LoadBalancer(start, positions, profile, pool).moveWork(fixedTasks);
    }

    private TaskLayout moveWork(List<Integer> fixedTasks) {
        Comparator<Integer> byLoad = Comparator.comparingDouble(task -> taskLoads[task]);
        List<Integer> openTasks =
                IntStream.range(0, taskLoads.length).boxed().collect(Collectors.toCollection(ArrayList::new));
        openTasks.removeAll(fixedTasks);
        int maxStepCount = taskLoads.length + layout.keyGroupOwners().length + layout.partitionReaders().length;
        for (int step = 0; step < maxStepCount && !openTasks.isEmpty(); step++) {
            Integer source = Collections.max(openTasks, byLoad);
            if (taskLoads[source] <= TOLERATED_LOAD_RATIO * meanTaskLoad) {
                break;
            }
            int target = Collections.min(openTasks, byLoad);
            int localTarget = HotPartition.listTasks(pool.findWorker(source)).stream()
                    .filter(openTasks::contains)
                    .min(byLoad)
                    .orElseThrow();
            boolean isBusiest = openTasks.size() + fixedTasks.size() == taskLoads.length;
            boolean isMoved = applyMove(findWholeBundleMove(source, target), source, target)
                    || applyMove(findMove(source, localTarget, isBusiest), source, localTarget)
                    || (Arrays.stream(taskLoads).allMatch(load -> load <= taskLoads[source])
                            && applyMove(findMove(source, target, isBusiest), source, target));
            if (!isMoved) {
                openTasks.remove(source);
            }
        }
        return layout;
    }

    private @Nullable Move findWholeBundleMove(int source, int target) {
        return selectMove(
                bundlesByTask.get(source).stream()
                        .filter(wholeBundles::contains)
                        .map(bundle -> new Move(bundle, bundle)),
                source,
                target);
    }

    /** Returns the best move of the first kind that helps, in the order of the shuffle that they add; or null. */
    private @Nullable Move findMove(int source, int target, boolean isBusiest) {
        List<Bundle> bundles = bundlesByTask.get(source);
        List<Bundle> splittable = bundles.stream()
                .filter(bundle -> !bundle.keyGroups().isEmpty())
                .filter(bundle ->
                        isBusiest || profile.keyGroupLoads()[profile.findHeaviestKeyGroup(bundle)] > meanTaskLoad)
                .toList();
        Move move = selectMove(bundles.stream().map(bundle -> new Move(bundle, bundle)), source, target);
        if (move == null) {
            move = selectMove(splittable.stream().map(this::splitOffColdPart), source, target);
        }
        if (move == null) {
            move = selectMove(splittable.stream().flatMap(LoadBalancer::splitOffKeyGroups), source, target);
        }
        return move != null || taskLoads[source] < SEPARATE_READER_LOAD_RATIO * meanTaskLoad
                ? move
                : selectMove(
                        splittable.stream().map(bundle -> new Move(bundle, new Bundle(List.of(), bundle.partitions()))),
                        source,
                        target);
    }

    private @Nullable Move selectMove(Stream<Move> moves, int source, int target) {
        int keyGroupCount = bundlesByTask.get(source).stream()
                .mapToInt(bundle -> bundle.keyGroups().size())
                .sum();
        ToDoubleFunction<Move> higherLoad = move -> {
            double load = profile.computeLoad(move.part());
            return Math.max(taskLoads[source] - load, taskLoads[target] + load);
        };
        return moves.filter(move -> move.part().keyGroups().size() < keyGroupCount)
                .filter(move -> higherLoad.applyAsDouble(move) < taskLoads[source])
                .min(Comparator.comparingDouble(higherLoad))
                .orElse(null);
    }

    private Move splitOffColdPart(Bundle bundle) {
        int heaviest = profile.findHeaviestKeyGroup(bundle);
        boolean isPartitionHot = profile.isPartitionHot(bundle, wholeBundles.size());
        return new Move(
                bundle,
                new Bundle(
                        bundle.keyGroups().stream()
                                .filter(keyGroup -> keyGroup != heaviest)
                                .toList(),
                        isPartitionHot ? List.of() : bundle.partitions()));
    }

    private static Stream<Move> splitOffKeyGroups(Bundle bundle) {
        return bundle.keyGroups().size() < 2
                ? Stream.empty()
                : bundle.keyGroups().stream()
                        .map(keyGroup -> new Move(bundle, new Bundle(List.of(keyGroup), List.of())));
    }

    /** Returns false if {@code move} is null. */
    private boolean applyMove(@Nullable Move move, int source, int target) {
        if (move == null) {
            return false;
        }
        Bundle part = new Bundle(
                new ArrayList<>(move.part().keyGroups()),
                new ArrayList<>(move.part().partitions()));
        move.bundle().keyGroups().removeAll(part.keyGroups());
        move.bundle().partitions().removeAll(part.partitions());
        bundlesByTask.get(target).add(part);
        part.keyGroups().forEach(keyGroup -> layout.keyGroupOwners()[keyGroup] = target);
        part.partitions().forEach(index -> layout.partitionReaders()[index] = target);
        taskLoads[source] -= profile.computeLoad(part);
        taskLoads[target] += profile.computeLoad(part);
        return true;
    }
}
