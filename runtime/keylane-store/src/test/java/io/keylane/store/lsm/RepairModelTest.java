package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.scanShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardPosition;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.testing.MemoryStateStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs three replicas of one shard in virtual time, through repeated outages, erasures that restarts interrupt, and
 * flushes without entries. Each repaired replica's whole content is compared with a model.
 */
final class RepairModelTest {
    private static final int EPOCH_COUNT = 400;
    private static final int TTL_MILLIS = 60;

    private record Epoch(ShardPosition position, byte[] entries) {}

    private final MemoryStateStore model = new MemoryStateStore();
    private final List<Epoch> epochs = new ArrayList<>();
    private final List<ManualReplica> replicas = new ArrayList<>();
    private final Set<ManualReplica> absentReplicas = new LinkedHashSet<>();
    private SplittableRandom random;
    private long watermark;
    private int keyCount;
    private int repairCount;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("store.repair.seeds", 40));
    }

    @AfterEach
    void closeStores() {
        replicas.forEach(ManualReplica::close);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void repairsEachReplicaToContentOfModel(long seed) {
        random = new SplittableRandom(seed);
        replicas.add(new ManualReplica(Role.PRODUCER, random));
        replicas.add(new ManualReplica(random.nextBoolean() ? Role.CONSUMER : Role.INDEPENDENT, random));
        replicas.add(new ManualReplica(Role.INDEPENDENT, random));
        boolean isIdle = false;
        while (epochs.size() < EPOCH_COUNT) {
            isIdle ^= random.nextInt(isIdle ? 10 : 4) == 0;
            applyEpoch(isIdle ? new byte[0] : drawEntries());
            injectEvent();
            for (ManualReplica replica : listPresentReplicas()) {
                replica.runSteps(random.nextInt(40));
                replica.fetchRuns(replicas.get(0));
            }
        }
        List.copyOf(absentReplicas).forEach(this::repairReplica);
        replicas.forEach(this::verifyContent);
        assertThat(repairCount).isPositive();
    }

    /** New keys have a TTL, so that an erasure leaves several time partitions. Some segments only remove keys. */
    private byte[] drawEntries() {
        Segment segment = new Segment();
        boolean addsKeys = random.nextInt(3) != 0;
        watermark += addsKeys ? random.nextInt(8) : 0;
        for (int count = addsKeys ? 1 + random.nextInt(12) : 0; count > 0; count--) {
            String key = "key-" + keyCount++;
            if (random.nextInt(10) == 0) {
                segment.put(key, "permanent");
            } else {
                segment.put(key, "value-" + epochs.size(), watermark + TTL_MILLIS);
            }
        }
        for (int count = random.nextInt(addsKeys ? 3 : 30); count > 0; count--) {
            segment.delete("key-" + (keyCount - random.nextInt(80)));
        }
        return segment.encode();
    }

    private void applyEpoch(byte[] entries) {
        Epoch epoch = new Epoch(new ShardPosition(new CheckpointId(1, epochs.size() + 1L), watermark), entries);
        epochs.add(epoch);
        model.applySegment(0, epoch.position(), entries);
        listPresentReplicas().forEach(this::replayLog);
    }

    private void replayLog(ManualReplica replica) {
        int appliedCount = (int) replica.getStore().getPosition(0).checkpoint().epoch();
        epochs.subList(appliedCount, epochs.size())
                .forEach(epoch -> replica.getStore().applySegment(0, epoch.position(), epoch.entries()));
    }

    private List<ManualReplica> listPresentReplicas() {
        return replicas.stream()
                .filter(replica -> !absentReplicas.contains(replica))
                .toList();
    }

    private void injectEvent() {
        ManualReplica replica = replicas.get(random.nextInt(replicas.size()));
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4 -> listPresentReplicas().forEach(ManualReplica::flushShard);
            case 5, 6 -> replica.flushShard();
            case 7 ->
                listPresentReplicas().forEach(present -> {
                    var unused = present.getStore().purgeShards(List.of(0L));
                });
            case 8, 9 -> {
                replica.restartStore(disk -> {});
                if (!absentReplicas.contains(replica)) {
                    replayLog(replica);
                }
            }
            case 10, 11, 12, 13, 14 -> {
                if (listPresentReplicas().size() > 1) {
                    absentReplicas.add(replica);
                }
            }
            default -> {
                if (absentReplicas.contains(replica)) {
                    repairReplica(replica);
                }
            }
        }
    }

    private void repairReplica(ManualReplica replica) {
        List<ManualReplica> sources = listPresentReplicas();
        replica.copyShard(sources.get(random.nextInt(sources.size())));
        absentReplicas.remove(replica);
        repairCount++;
        verifyContent(replica);
    }

    private void verifyContent(ManualReplica replica) {
        assertThat(scanShard(replica.getStore(), 0))
                .as("epoch=%d", epochs.size())
                .isEqualTo(scanShard(model, 0));
        assertThat(replica.flushShard()).extracting(RunSummary::end).isSorted();
    }
}
