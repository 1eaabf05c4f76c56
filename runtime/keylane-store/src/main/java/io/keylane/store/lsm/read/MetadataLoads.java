package io.keylane.store.lsm.read;

import io.keylane.store.BackgroundTask;
import io.keylane.store.lsm.core.ReadEpochs;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.ShardView;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.MetadataLoader;
import io.keylane.store.run.Run;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The runs that lack planned metadata. Several tasks load them, so that a start uses the device's bandwidth. At most one
 * task at a time changes the metadata of a run. The {@code StoreLock} guards the collections.
 */
public final class MetadataLoads {

    /** A step holds a read epoch, and delays the metadata of new runs. */
    private static final long STEP_DATA_BYTES = 256 << 20;

    private static final int STEP_RUN_COUNT = 64;

    record Load(Shard shard, Run run) {
        /** Returns whether the run stays allocated during the current read epoch. A deleted shard keeps its last view. */
        boolean isCurrent() {
            return !shard.isDeleted && Arrays.asList(shard.view.runs()).contains(run);
        }
    }

    private final StoreContext context;
    private final ArrayDeque<Load> queue = new ArrayDeque<>();
    private final Set<Run> claimedRuns = new HashSet<>();

    private int busyTaskCount;

    public MetadataLoads(StoreContext context) {
        this.context = context;
    }

    /** {@code loads} are the most useful first. */
    void replaceQueue(List<Load> loads) {
        try (var unused = context.lock().acquire()) {
            queue.clear();
            queue.addAll(loads);
        }
    }

    void addUrgentLoad(Load load) {
        try (var unused = context.lock().acquire()) {
            queue.addFirst(load);
        }
    }

    /** Passes the runs of {@code loads} to {@code action}, but leaves those of other tasks to the next plan. */
    void changeMetadata(List<Load> loads, Consumer<List<Run>> action) {
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            List<Load> claimedLoads;
            try (var unused = context.lock().acquire()) {
                claimedLoads = loads.stream()
                        .filter(load -> load.isCurrent() && claimedRuns.add(load.run))
                        .toList();
            }
            List<Load> intactLoads = claimedLoads.stream()
                    .filter(load -> !MetadataLoader.hasUnreadableMetadata(load.run))
                    .toList();
            action.accept(claimedLoads.stream().map(Load::run).toList());
            intactLoads.stream()
                    .filter(load -> MetadataLoader.hasUnreadableMetadata(load.run))
                    .forEach(load -> context.suspectedShards().add(load.shard.id));
            try (var unused = context.lock().acquire()) {
                claimedLoads.forEach(load -> claimedRuns.remove(load.run));
            }
            claimedLoads.stream()
                    .filter(load -> !load.run.isCompact())
                    .map(Load::shard)
                    .distinct()
                    .forEach(this::refreshView);
        } finally {
            context.readEpochs().endRead(epoch);
        }
    }

    /** A view refers to the Bloom filters that were in memory when it was created. */
    private void refreshView(Shard shard) {
        try (var unused = context.lock().acquire()) {
            shard.view = new ShardView(shard.view.memtables(), shard.view.runs());
        }
    }

    /** A task waits until {@code taskIndex} others are busy, so that one load wakes one thread. */
    public BackgroundTask createTask(int taskIndex) {
        MetadataLoader loader =
                new MetadataLoader(context.file(), context.runs().getFilters(), context.pages());
        return new BackgroundTask() {
            @Override
            public long getDueNanos() {
                return queue.isEmpty() || busyTaskCount < taskIndex ? NEVER : NOW;
            }

            @Override
            public void runStep() {
                changeMetadata(takeLoads(), loader::loadRuns);
                try (var unused = context.lock().acquire()) {
                    busyTaskCount--;
                }
            }
        };
    }

    private List<Load> takeLoads() {
        List<Load> loads = new ArrayList<>();
        try (var unused = context.lock().acquire()) {
            busyTaskCount++;
            for (long dataBytes = 0;
                    !queue.isEmpty() && dataBytes < STEP_DATA_BYTES && loads.size() < STEP_RUN_COUNT; ) {
                dataBytes += queue.getFirst().run.getStatistics().dataBytes();
                loads.add(queue.removeFirst());
            }
        }
        return loads;
    }
}
