package io.keylane.store.lsm.read;

import io.keylane.store.BackgroundTask;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.ShardView;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.MetadataLoader;
import io.keylane.store.run.Run;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The runs that lack planned metadata. Several tasks load them, so that a start uses the device's bandwidth. At most one
 * task at a time changes the metadata of a run. The {@code StoreLock} guards the fields.
 *
 * <p>A load takes the pages that other runs have given up, which are free only when all current reads have ended. So it is no
 * such read itself, and is repeated until they have.
 */
public final class MetadataLoads {

    /** A step delays the metadata of new runs. */
    private static final long STEP_DATA_BYTES = 256 << 20;

    private static final int STEP_RUN_COUNT = 64;

    private static final long RETRY_DELAY_NANOS = Duration.ofMillis(5).toNanos();

    /** @param isPartial whether it is for the first planes, which all runs get before any gets more */
    record Load(Shard shard, Run run, boolean isPartial) {
        /** A deleted shard keeps its last view. */
        boolean isCurrent() {
            return !shard.isDeleted && Arrays.asList(shard.view.runs()).contains(run);
        }
    }

    private final StoreContext context;
    private final ArrayDeque<Load> queue = new ArrayDeque<>();
    private final Set<Run> claimedRuns = new HashSet<>();

    private int busyTaskCount;
    private long retryNanos = BackgroundTask.NOW;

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

    /** The caller holds the lock. */
    boolean isIdle() {
        return queue.isEmpty() && busyTaskCount == 0;
    }

    void addUrgentLoad(Load load) {
        try (var unused = context.lock().acquire()) {
            queue.addFirst(load);
        }
    }

    /** Passes the runs of {@code loads} to {@code action}, but leaves those of other tasks to the next plan. */
    void changeMetadata(List<Load> loads, Consumer<List<Run>> action) {
        List<Load> claimedLoads;
        try (var unused = context.lock().acquire()) {
            claimedLoads = loads.stream()
                    .filter(load -> load.isCurrent() && claimedRuns.add(load.run))
                    .toList();
            claimedLoads.forEach(load -> load.run.addReference());
        }
        List<Run> runs = claimedLoads.stream().map(Load::run).toList();
        try {
            List<Load> intactLoads = claimedLoads.stream()
                    .filter(load -> !MetadataLoader.hasUnreadableMetadata(load.run))
                    .toList();
            action.accept(runs);
            intactLoads.stream()
                    .filter(load -> MetadataLoader.hasUnreadableMetadata(load.run))
                    .forEach(load -> context.suspectedShards().add(load.shard.id));
            try (var unused = context.lock().acquire()) {
                runs.forEach(claimedRuns::remove);
            }
            claimedLoads.stream()
                    .filter(load -> !load.run.isCompact())
                    .map(Load::shard)
                    .distinct()
                    .forEach(this::refreshView);
        } finally {
            context.runs().releaseRuns(runs);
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
                return queue.isEmpty() || busyTaskCount < taskIndex ? NEVER : retryNanos;
            }

            @Override
            public void runStep() {
                List<Load> loads = takeLoads();
                boolean isPartial = loads.stream().anyMatch(Load::isPartial);
                boolean hadRetiredPages = context.pages().hasRetiredPages();
                changeMetadata(loads, isPartial ? loader::loadFirstPlanes : loader::loadRuns);
                finishLoads(loads, isPartial, hadRetiredPages || context.pages().hasRetiredPages());
            }
        };
    }

    private void finishLoads(List<Load> loads, boolean isPartial, boolean expectsFreePages) {
        List<Load> openLoads = loads.stream()
                .filter(load -> (isPartial || expectsFreePages) && MetadataLoader.needsLoad(load.run))
                .toList();
        try (var unused = context.lock().acquire()) {
            busyTaskCount--;
            openLoads.stream()
                    .filter(Load::isCurrent)
                    .forEach(load -> queue.addLast(new Load(load.shard, load.run, false)));
            if (!isPartial && !openLoads.isEmpty()) {
                retryNanos = context.runtime().getNanos() + RETRY_DELAY_NANOS;
            }
        }
    }

    private List<Load> takeLoads() {
        List<Load> loads = new ArrayList<>();
        try (var unused = context.lock().acquire()) {
            busyTaskCount++;
            for (long dataBytes = 0;
                    !queue.isEmpty()
                            && dataBytes < STEP_DATA_BYTES
                            && loads.size() < STEP_RUN_COUNT
                            && (loads.isEmpty() || loads.get(0).isPartial == queue.getFirst().isPartial); ) {
                dataBytes += queue.getFirst().run.getStatistics().dataBytes();
                loads.add(queue.removeFirst());
            }
        }
        return loads;
    }
}
