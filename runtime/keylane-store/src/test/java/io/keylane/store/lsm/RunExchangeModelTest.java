package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.copyParts;
import static io.keylane.store.StoreFixtures.copyShard;
import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.finishImport;
import static io.keylane.store.StoreFixtures.importEntries;
import static io.keylane.store.StoreFixtures.openImport;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.toBytes;
import static io.keylane.store.StoreFixtures.waitUntil;
import static io.keylane.store.lsm.ReplicaStore.HASH_SEED;
import static io.keylane.store.lsm.ReplicaStore.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.SealNotice;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.key.Keys;
import io.keylane.store.testing.MemoryStateStore;
import io.keylane.store.testing.SimulatedStoreDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs three replicas that share runs, with lost and late messages, power losses and imports, against a model. */
class RunExchangeModelTest {
    private static final int EPOCH_COUNT = 300;

    private record Exchange(RunRequest request, List<RunPage> pages) {}

    private final MemoryStateStore model = new MemoryStateStore();
    private final List<byte[][]> segmentsByEpoch = new ArrayList<>();
    private final ReplicaStore[] replicas = new ReplicaStore[3];
    private final Exchange[] openExchanges = new Exchange[replicas.length];
    private SplittableRandom random;
    private RandomEntries entries;
    private int producerIndex;
    private long copiedBytes;
    private boolean injectsPurges;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("store.seeds", 4));
    }

    @AfterEach
    void closeStores() {
        List.of(replicas).forEach(ReplicaStore::close);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void agreesWithModelAndFreesAllSpace(long seed) {
        compareWithModel(seed);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void agreesWithModelDuringPurges(long seed) {
        injectsPurges = true;
        compareWithModel(seed);
    }

    private void compareWithModel(long seed) {
        random = new SplittableRandom(seed);
        entries = new RandomEntries(random);
        for (int index = 0; index < replicas.length; index++) {
            openReplica(index, new SimulatedStoreDisk());
        }
        for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
            applyEpoch(epoch);
            announceSeals(epoch);
            for (int index = 0; index < replicas.length; index++) {
                exchangeRuns(index);
                checkReads(replicas[index].store(), random.nextInt(SHARD_COUNT));
            }
            injectFault(random.nextInt(replicas.length), random.nextInt(SHARD_COUNT), epoch);
        }
        for (ReplicaStore replica : replicas) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                assertThat(scanShard(replica.store(), shard)).isEqualTo(scanShard(model, shard));
                replica.getExchange().abandonCopies(shard);
                replica.store().deleteShard(shard);
            }
            waitUntil(() -> replica.getMeter("disk.used.bytes") == 0);
            assertThat(replica.getMeter("metadata.bytes") + replica.getMeter("memtable.bytes"))
                    .isZero();
            copiedBytes += replica.getMeter("copied.bytes");
        }
        assertThat(copiedBytes).isPositive();
    }

    private void openReplica(int index, SimulatedStoreDisk disk) {
        replicas[index] = ReplicaStore.open(disk, (1 << 20) << random.nextInt(5), HASH_SEED, getRole(index));
        openExchanges[index] = null;
    }

    private Role getRole(int index) {
        return index == producerIndex ? Role.PRODUCER : Role.CONSUMER;
    }

    private void applyEpoch(int epoch) {
        byte[][] segments = new byte[SHARD_COUNT][];
        segmentsByEpoch.add(segments);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            segments[shard] = entries.drawSegment(epoch);
            model.applySegment(shard, createPosition(epoch), segments[shard]);
        }
        List.of(replicas).forEach(replica -> catchUp(replica.store()));
    }

    private void catchUp(StateStore store) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            for (int epoch = (int) store.getPosition(shard).checkpoint().epoch();
                    epoch < segmentsByEpoch.size();
                    epoch++) {
                store.applySegment(
                        shard, createPosition(epoch + 1), segmentsByEpoch.get(epoch)[shard]);
            }
        }
    }

    private void announceSeals(int epoch) {
        for (ReplicaStore sender : replicas) {
            long[] shards = random.nextInt(8) == 0
                    ? new long[] {random.nextInt(SHARD_COUNT)}
                    : sender.getExchange().takeDueShards();
            SealNotice notice = new SealNotice(shards, epoch, epoch + random.nextInt(3));
            for (ReplicaStore receiver : replicas) {
                if (random.nextInt(20) != 0) {
                    receiver.getExchange().scheduleSeals(notice);
                }
            }
        }
    }

    /** A response may arrive several epochs after it was read, or never. */
    private void exchangeRuns(int index) {
        ReplicaStore replica = replicas[index];
        while (random.nextInt(6) != 0) {
            Exchange exchange = openExchanges[index];
            if (exchange != null && random.nextInt(30) != 0) {
                replica.acceptPages(exchange.request(), exchange.pages());
            }
            RunRequest request = replica.createRequest();
            openExchanges[index] = new Exchange(
                    request, replicas[producerIndex].getExchange().answerRequest(request, 1 << random.nextInt(20)));
        }
    }

    private void checkReads(StateStore store, int shard) {
        for (int count = 0; count < 40; count++) {
            String key = entries.drawKey();
            assertThat(readValue(store, shard, key)).isEqualTo(readValue(model, shard, key));
        }
        if (random.nextInt(20) == 0) {
            assertThat(scanShard(store, shard)).isEqualTo(scanShard(model, shard));
        }
    }

    /** The snapshot ends a run of its source, and the import may have several. */
    private void importShard(StateStore store, long shard, int epoch) {
        replicas[random.nextInt(replicas.length)].store().openSnapshot(shard).close();
        store.deleteShard(shard);
        byte[] splitKey = toBytes(entries.drawKey() + "a");
        importRange(store, shard, Keys.EMPTY, splitKey);
        if (random.nextBoolean()) {
            store.requestFlush();
        }
        importRange(store, shard, splitKey, Keys.EMPTY);
        finishImport(store, Map.of(shard, createPosition(epoch)));
    }

    private void importRange(StateStore store, long shard, byte[] fromKey, byte[] toKey) {
        ByteWriter page = new ByteWriter();
        model.scanEntries(shard, new ScanRange(fromKey, toKey, Integer.MAX_VALUE, Integer.MAX_VALUE), page);
        importEntries(store, shard, page.toByteArray());
    }

    private void injectFault(int index, long shard, int epoch) {
        ReplicaStore replica = replicas[index];
        switch (random.nextInt(100)) {
            case 0 -> {
                SimulatedStoreDisk disk = replica.disk().copyAfterPowerLoss(random);
                copiedBytes += replica.getMeter("copied.bytes");
                replica.close();
                openReplica(index, disk);
                if (random.nextBoolean()) {
                    copyShard(replicas[(index + 1) % replicas.length].store(), shard, replicas[index].store(), shard);
                }
            }
            case 1 -> importShard(replica.store(), shard, epoch);
            case 2 -> {
                producerIndex = index;
                for (int role = 0; role < replicas.length * SHARD_COUNT; role++) {
                    replicas[role / SHARD_COUNT].getExchange().setRole(role % SHARD_COUNT, getRole(role / SHARD_COUNT));
                }
            }
            case 3 -> replica.store().openSnapshot(shard).close();
            case 4 -> replica.getExchange().abandonCopies(shard);
            // Waits for a commit, so that a later power loss keeps copied runs.
            case 5, 6 -> replica.store().deleteShards(List.of());
            case 7 -> replica.getExchange().expireWaits(0);
            case 8, 9, 10 -> copyShard(replicas[(index + 1) % replicas.length].store(), shard, replica.store(), shard);
            case 11, 12 -> {
                try (ShardSnapshot snapshot = replicas[producerIndex].store().openSnapshot(shard)) {
                    copyParts(snapshot, openImport(replica.store(), shard, snapshot), random.nextInt(1 << 16));
                }
            }
            case 13, 14 -> {
                if (injectsPurges) {
                    var unused = replica.store().purgeShards(List.of(shard));
                }
            }
            default -> {}
        }
    }
}
