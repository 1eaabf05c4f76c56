package io.keylane.store.lsm;

import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A replica of shard 0 on a {@link ManualRuntime}, with sizes at which a few entries take the paths of large shards. */
final class ManualReplica implements AutoCloseable {
    private static final StoreSizes SIZES =
            new StoreSizes(64, 4000, 1000, 1 << 20, 1, 1 << 20, 12, 1, 16, 2, 1_000_000);

    private final Role role;
    private final SplittableRandom random;
    private ManualRuntime runtime;
    private ReplicaStore replica;

    ManualReplica(Role role, SplittableRandom random) {
        this.role = role;
        this.random = random;
        openStore(new SimulatedStoreDisk());
    }

    private void openStore(SimulatedStoreDisk disk) {
        var meters = new SimpleMeterRegistry();
        runtime = new ManualRuntime(random.nextLong());
        var memory = new StoreMemory(8 << 20, 1 << 20);
        replica = new ReplicaStore(
                LsmStateStore.open(disk, memory, ReplicaStore.HASH_SEED, SIZES, runtime, meters), disk, meters);
        replica.getExchange().setRole(0, role);
    }

    LsmStateStore getStore() {
        return replica.store();
    }

    /** Cuts the power, and lets {@code diskEditor} change the disk before the start. */
    void restartStore(Consumer<SimulatedStoreDisk> diskEditor) {
        SimulatedStoreDisk disk = replica.disk().copyAfterPowerLoss(random);
        replica.close();
        diskEditor.accept(disk);
        openStore(disk);
    }

    void runSteps(int stepCount) {
        AtomicInteger remainingCount = new AtomicInteger(stepCount);
        runtime.runUntil(() -> remainingCount.getAndDecrement() == 0);
    }

    /** Returns the runs after the flush, oldest first. */
    List<RunSummary> flushShard() {
        try (ShardSnapshot snapshot = getStore().openSnapshot(0)) {
            return snapshot.listRuns();
        }
    }

    void purgeShard() {
        CompletableFuture<Boolean> purge = getStore().purgeShards(List.of(0L));
        runtime.runUntil(purge::isDone);
    }

    void fetchRuns(ManualReplica producer) {
        replica.fetchRuns(producer.replica, 1 << 20);
    }

    /** Repairs the shard from {@code source}, and returns the copied bytes. */
    long copyShard(ManualReplica source) {
        return StoreFixtures.copyShard(source.getStore(), 0, getStore(), 0);
    }

    @Override
    public void close() {
        replica.close();
    }
}
