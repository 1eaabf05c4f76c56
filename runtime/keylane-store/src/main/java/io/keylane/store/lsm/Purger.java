package io.keylane.store.lsm;

import io.keylane.store.run.Run;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Removes erased entries from the data file, on a thread of its own. The {@link StoreLock} guards the queue. */
final class Purger {
    /** Runs are freed outside the lock, so that wait polls. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private record Request(BooleanSupplier action, CompletableFuture<Boolean> result) {}

    private final StoreContext context;
    private final StoreLock lock;
    private final Compactor compactor;
    private final Committer committer;
    private final Consumer<List<Shard>> flusher;
    private final RunMerger merger;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    /** {@code flusher} is called with the lock, and returns when the shards' memtables are in runs. */
    Purger(StoreContext context, Compactor compactor, Committer committer, Consumer<List<Shard>> flusher) {
        this.context = context;
        this.lock = context.lock();
        this.compactor = compactor;
        this.committer = committer;
        this.flusher = flusher;
        this.merger = new RunMerger(context, "keylane.store.compacted.bytes");
    }

    /** The result is false if a shard is damaged, and so still has its old runs. */
    CompletableFuture<Boolean> purgeShards(List<Long> shardIds) {
        return addRequest(() -> {
            List<Shard> shards = shardIds.stream()
                    .map(context.shards()::findShard)
                    .filter(Objects::nonNull)
                    .toList();
            for (Shard shard : shards) {
                try (var unused = lock.acquire()) {
                    flusher.accept(shard.isDeleted ? List.of() : List.of(shard));
                }
                compactor.mergeAllRuns(shard, merger);
                // A copy that began before the merge has extents with erased entries.
                lock.waitUntil(() -> shard.openCopyCount == 0);
            }
            waitUntilObsoleteRunsAreFree();
            return shards.stream().allMatch(shard -> shard.corruption == null);
        });
    }

    CompletableFuture<Boolean> overwriteFreeSpace() {
        return addRequest(() -> {
            waitUntilObsoleteRunsAreFree();
            context.file().overwriteFreeSpace(lock::checkRunning);
            return true;
        });
    }

    void runNextRequest() {
        Request request;
        try (var unused = lock.acquire()) {
            lock.waitUntil(() -> !requests.isEmpty());
            request = requests.removeFirst();
        }
        request.result().complete(request.action().getAsBoolean());
    }

    private CompletableFuture<Boolean> addRequest(BooleanSupplier action) {
        Request request = new Request(action, new CompletableFuture<>());
        try (var unused = lock.acquire()) {
            requests.addLast(request);
        }
        return request.result();
    }

    /** The manifest, snapshots and reads may still refer to runs that no shard has. */
    private void waitUntilObsoleteRunsAreFree() {
        Set<Run> runs = context.runs().copyAllocatedRuns();
        try (var unused = lock.acquire()) {
            committer.waitForCommit();
            while (!runs.isEmpty()) {
                context.shards().listShards().forEach(shard -> Arrays.stream(shard.view.runs())
                        .forEach(runs::remove));
                runs.retainAll(context.runs().copyAllocatedRuns());
                lock.waitUntil(runs::isEmpty, POLL_NANOS);
            }
        }
    }
}
