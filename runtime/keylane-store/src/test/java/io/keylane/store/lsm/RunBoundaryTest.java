package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.scanShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardPosition;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.disk.Checksums;
import io.keylane.store.lsm.core.Manifest;
import io.keylane.store.testing.MemoryStateStore;
import io.keylane.store.testing.SimulatedStoreDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repairs of a shard that an erasure has left as two runs with one boundary, on each replica with other run ids. */
final class RunBoundaryTest {
    private static final int TTL_MILLIS = 1000;
    private static final int KEYS_PER_RUN = 200;
    private static final long PURGE_EPOCH = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryStateStore model = new MemoryStateStore();
    private final ManualReplica first = new ManualReplica(Role.INDEPENDENT, random);
    private final ManualReplica second = new ManualReplica(Role.INDEPENDENT, random);
    private final ManualReplica third = new ManualReplica(Role.INDEPENDENT, random);
    private long epoch;
    private long watermark;

    @BeforeEach
    void purgeTwoTimePartitions() {
        List<ManualReplica> replicas = List.of(first, second, third);
        while (epoch < PURGE_EPOCH) {
            Segment segment = new Segment();
            IntStream.range(0, epoch == 0 ? 0 : KEYS_PER_RUN)
                    .forEach(number -> segment.put(epoch + "-" + number, "v".repeat(50), watermark + TTL_MILLIS));
            watermark += TTL_MILLIS / 3;
            applyEpoch(segment, first, second, third);
            replicas.forEach(ManualReplica::flushShard);
        }
        replicas.forEach(ManualReplica::purgeShard);
        assertThat(first.flushShard()).extracting(run -> run.end().epoch()).containsExactly(PURGE_EPOCH, PURGE_EPOCH);
    }

    @AfterEach
    void closeStores() {
        List.of(first, second, third).forEach(ManualReplica::close);
    }

    private void applyEpoch(Segment segment, ManualReplica... replicas) {
        ShardPosition position = new ShardPosition(new CheckpointId(1, ++epoch), watermark);
        model.applySegment(0, position, segment.encode());
        for (ManualReplica replica : replicas) {
            replica.getStore().applySegment(0, position, segment.encode());
        }
    }

    private void verifyContent(ManualReplica replica) {
        assertThat(scanShard(replica.getStore(), 0)).containsExactlyInAnyOrderEntriesOf(scanShard(model, 0));
    }

    @Test
    void keepsLiveValuesThroughRepairsFromTwoPeers() {
        third.getStore().deleteShard(0);
        third.copyShard(first);
        applyEpoch(new Segment(), first, second);
        third.copyShard(first);
        applyEpoch(new Segment().put("new", "value"), first, second);
        third.copyShard(second);

        verifyContent(third);
    }

    @Test
    void copiesNothingOfIdleShard() {
        applyEpoch(new Segment(), first);
        first.flushShard();
        first.getStore().finishImports(List.of());
        first.restartStore(disk -> {});

        assertThat(third.copyShard(first)).isZero();
        verifyContent(third);
    }

    @Test
    void keepsNoRunWithChangeThatSourceHasUndoneWithinOneFlush() {
        applyEpoch(new Segment().put("transient", "value"), first, third);
        third.flushShard();
        applyEpoch(new Segment().delete("transient"), first);
        third.copyShard(first);

        verifyContent(third);
    }

    @Test
    void keepsNoRunOfUnverifiedCopyThatSourceLacks() {
        applyEpoch(new Segment().put("key", "correct"), first);
        second.getStore()
                .applySegment(
                        0,
                        model.getPosition(0),
                        new Segment().put("key", "wrong").encode());
        third.getStore().deleteShard(0);
        try (var snapshot = second.getStore().openSnapshot(0)) {
            var shardImport = StoreFixtures.openImport(third.getStore(), 0, snapshot);
            StoreFixtures.copyParts(snapshot, shardImport, Long.MAX_VALUE);
            shardImport.markUnverified();
            third.getStore().finishImports(List.of(shardImport));
        }
        third.copyShard(first);

        verifyContent(third);
    }

    @Test
    void losesNoValueAtFalseBoundaryOfVersion6() {
        applyEpoch(new Segment(), second, third);
        writeFalseBoundary(third);
        applyEpoch(new Segment().put("new", "value"), second);
        third.copyShard(second);

        verifyContent(third);
    }

    @Test
    void spreadsNoFalseBoundaryOfVersion6() {
        // As after a merge that has dropped the newer run together with the tombstones of its keys.
        third.getStore().deleteShard(0);
        Segment olderRun = new Segment();
        Segment removals = new Segment();
        for (int number = 0; number < KEYS_PER_RUN; number++) {
            olderRun.put("1-" + number, "v".repeat(50), TTL_MILLIS + TTL_MILLIS / 3);
            removals.delete("2-" + number);
        }
        third.getStore().applySegment(0, model.getPosition(0), olderRun.encode());
        third.flushShard();
        applyEpoch(removals.put("new", "value"), third);
        writeFalseBoundary(third);
        first.copyShard(third);

        verifyContent(first);
    }

    /** Restarts {@code replica} on a manifest of release 0.4.0 in which only the oldest run ends at the erasure. */
    private void writeFalseBoundary(ManualReplica replica) {
        replica.flushShard();
        replica.getStore().finishImports(List.of());
        replica.restartStore(disk -> disk.replaceManifest(encodeVersion6(disk)));
    }

    private byte[] encodeVersion6(SimulatedStoreDisk disk) {
        byte[] bytes = disk.readManifests().get(0);
        int magic = ByteBuffer.wrap(bytes).getInt();
        List<Manifest.RunEntry> runs = Manifest.decode(bytes).shards().get(0).runs();
        ByteWriter writer = new ByteWriter();
        writer.writeInt(magic);
        writer.writeInt(6);
        writer.writeLong(ReplicaStore.HASH_SEED);
        writer.writeVarLong(1);
        writer.writeVarLong(0);
        writer.writeInt(1);
        writer.writeVarLong(epoch);
        writer.writeLong(watermark);
        writer.writeByte(0);
        writer.writeVarLong(runs.size());
        for (Manifest.RunEntry run : runs) {
            writer.writeVarLong(run.reference().address());
            writer.writeVarLong(run.reference().directoryBytes());
            writer.writeInt(run.reference().salt());
            writer.writeVarLong(1);
            writer.writeVarLong(run.equals(runs.get(runs.size() - 1)) ? PURGE_EPOCH : epoch);
            writer.writeLong(run.reclaimedExpiry());
        }
        writer.writeVarLong(0);
        Checksums.appendChecksum(writer, 0, magic);
        return writer.toByteArray();
    }
}
