package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.core.StoreLock;
import io.keylane.store.lsm.write.WriteBuffer;
import io.keylane.store.run.Run;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Removes erased entries from the data file. The {@link StoreLock} guards the queue and {@code retryNanos}. */
final class Purger implements BackgroundTask {
    /** Runs are freed outside the lock, so an unfinished step polls. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final StoreContext context;
    private final StoreLock lock;
    private final WriteBuffer writeBuffer;
    private final Compactor compactor;
    private final Committer committer;

    /** Each step is repeated until it returns true. */
    private final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>();

    private long retryNanos;

    Purger(StoreContext context, WriteBuffer writeBuffer, Compactor compactor, Committer committer) {
        this.context = context;
        this.lock = context.lock();
        this.writeBuffer = writeBuffer;
        this.compactor = compactor;
        this.committer = committer;
    }

    /** The result is false if a shard is damaged, and so still has its old runs. */
    CompletableFuture<Boolean> purgeShards(List<Long> shardIds) {
        try (var unused = lock.acquire()) {
            List<Shard> shards = shardIds.stream()
                    .map(context.shards()::findShard)
                    .filter(Objects::nonNull)
                    .toList();
            for (Shard shard : shards) {
                addWaitingStep(() -> startFlush(shard));
                addWaitingStep(() -> startFullMerge(shard));
                // A copy that began before the merge has extents with erased entries.
                addWaitingStep(() -> () -> shard.openCopyCount == 0);
            }
            return addFinalSteps(() -> shards.stream().allMatch(shard -> shard.corruption == null));
        }
    }

    /** The result is false while free space is withheld for a damaged shard. */
    CompletableFuture<Boolean> overwriteFreeSpace() {
        try (var unused = lock.acquire()) {
            return addFinalSteps(() -> {
                if (context.file().hasWithheldSpace()) {
                    return false;
                }
                context.file().overwriteFreeSpace(lock::checkRunning);
                return true;
            });
        }
    }

    private CompletableFuture<Boolean> addFinalSteps(BooleanSupplier action) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        addWaitingStep(committer::startCommit);
        addWaitingStep(this::watchObsoleteRuns);
        steps.add(() -> {
            result.complete(action.getAsBoolean());
            return true;
        });
        return result;
    }

    /** {@code start} returns the condition that ends the step. Both run under the lock. */
    private void addWaitingStep(Supplier<BooleanSupplier> start) {
        steps.add(new BooleanSupplier() {
            private @Nullable BooleanSupplier condition;

            @Override
            public boolean getAsBoolean() {
                try (var unused = lock.acquire()) {
                    condition = condition == null ? start.get() : condition;
                    return condition.getAsBoolean();
                }
            }
        });
    }

    private BooleanSupplier startFlush(Shard shard) {
        return shard.isDeleted ? () -> true : writeBuffer.startFlush(shard);
    }

    private BooleanSupplier startFullMerge(Shard shard) {
        // The request itself counts as the merge of a shard without runs.
        long requiredCount = compactor.getPurgeCount(shard) + 1;
        compactor.requestFullMerge(shard);
        return () -> shard.isDeleted || shard.corruption != null || compactor.getPurgeCount(shard) >= requiredCount;
    }

    /** The manifest, snapshots and reads may still refer to runs that no shard has. */
    private BooleanSupplier watchObsoleteRuns() {
        Set<Run> runs = context.runs().copyAllocatedRuns();
        return () -> {
            context.shards().listShards().forEach(shard -> Arrays.stream(shard.view.runs())
                    .forEach(runs::remove));
            runs.retainAll(context.runs().copyAllocatedRuns());
            return runs.isEmpty();
        };
    }

    @Override
    public long getDueNanos() {
        return steps.isEmpty() ? NEVER : retryNanos;
    }

    @Override
    public void runStep() {
        BooleanSupplier step;
        try (var unused = lock.acquire()) {
            step = steps.getFirst();
        }
        boolean isFinished = step.getAsBoolean();
        try (var unused = lock.acquire()) {
            if (isFinished) {
                steps.removeFirst();
            } else {
                retryNanos = context.runtime().getNanos() + POLL_NANOS;
            }
        }
    }
}
