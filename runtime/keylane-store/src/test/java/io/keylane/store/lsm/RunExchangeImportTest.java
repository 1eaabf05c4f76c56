package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.finishImport;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.importEntries;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.waitUntil;
import static io.keylane.store.lsm.ReplicaStore.HASH_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.RunMessage.SealNotice;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardImport;
import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.lsm.compaction.CompactionPolicy;
import io.keylane.store.testing.SimulatedStoreDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of runs beside the import and deletion of shards. */
class RunExchangeImportTest {
    private static final long CACHE_BYTES = 512 << 20;

    /** This many small runs of shard 0 are merged, without the large run before them. */
    private static final int MERGED_RUN_COUNT = CompactionPolicy.getSizeRatio(0);

    private static final String LAST_KEY = "last";

    private final ReplicaStore producer =
            ReplicaStore.open(new SimulatedStoreDisk(), CACHE_BYTES, HASH_SEED, Role.PRODUCER);
    private final ReplicaStore consumer =
            ReplicaStore.open(new SimulatedStoreDisk(), CACHE_BYTES, HASH_SEED, Role.CONSUMER);
    private long epoch = 1;

    @AfterEach
    void closeStores() {
        producer.close();
        consumer.close();
    }

    private static Segment createLargeSegment() {
        Segment segment = new Segment();
        IntStream.range(0, 40_000).forEach(number -> segment.put("key-" + number, "value"));
        return segment;
    }

    /** The source gets one run. The importer gets two for the same checkpoint, and {@code LAST_KEY} in the newer. */
    private void importTwoRuns(ReplicaStore source, ReplicaStore importer) {
        source.store()
                .applySegment(
                        0,
                        createPosition(epoch),
                        createLargeSegment().put(LAST_KEY, "value").encode());
        flushShard(source.store(), 0);
        importEntries(importer.store(), 0, createLargeSegment().encode());
        importer.store().requestFlush();
        importEntries(importer.store(), 0, new Segment().put(LAST_KEY, "value").encode());
        finishImport(importer.store(), Map.of(0L, createPosition(epoch)));
    }

    /** Both stores flush {@code segment}. */
    private void applyAndSeal(Segment segment) {
        epoch++;
        for (ReplicaStore replica : List.of(producer, consumer)) {
            // A shard that is read merges at the size ratio.
            assertThat(readValue(replica.store(), 0, "absent")).isNull();
            replica.getExchange().scheduleSeals(new SealNotice(new long[] {0}, epoch - 1, epoch));
            replica.store().applySegment(0, createPosition(epoch), segment.encode());
        }
        waitUntil(() -> producer.getMeter("memtable.bytes") + consumer.getMeter("memtable.bytes") == 0);
    }

    private void copyRuns() {
        waitUntil(() -> consumer.fetchRuns(producer, Integer.MAX_VALUE));
    }

    private void addSmallRuns(int runCount) {
        for (int index = 0; index < runCount; index++) {
            applyAndSeal(new Segment().put("new-" + epoch, "value"));
            copyRuns();
        }
    }

    private static void waitForMerge(ReplicaStore replica) {
        waitUntil(() -> replica.getMeter("compacted.bytes") > 0 && replica.getMeter("runs") <= 3);
    }

    @Test
    void keepsKeyDeletedAfterProducerMergesPartOfItsImport() {
        importTwoRuns(consumer, producer);
        applyAndSeal(new Segment().delete(LAST_KEY));
        copyRuns();
        addSmallRuns(MERGED_RUN_COUNT - 2);
        waitForMerge(producer);

        addSmallRuns(1);

        assertThat(readValue(consumer.store(), 0, LAST_KEY)).isNull();
    }

    @Test
    void keepsImportedKeyAfterConsumerMergesPartOfItsImport() {
        importTwoRuns(producer, consumer);
        addSmallRuns(MERGED_RUN_COUNT - 1);
        waitForMerge(consumer);
        applyAndSeal(new Segment().put("new", "value"));
        waitForMerge(producer);

        copyRuns();

        assertThat(readValue(consumer.store(), 0, LAST_KEY)).isEqualTo("value");
    }

    @Test
    void keepsImportedKeyAfterEmptyFlushExtendsImport() {
        importTwoRuns(producer, consumer);
        // The producer's next run starts at the import's checkpoint, and the consumer's last one ends after it.
        epoch++;
        for (ReplicaStore replica : List.of(producer, consumer)) {
            replica.store().applySegment(0, createPosition(epoch), new byte[0]);
        }
        flushShard(consumer.store(), 0);
        applyAndSeal(new Segment().put("new", "value"));

        copyRuns();

        assertThat(readValue(consumer.store(), 0, LAST_KEY)).isEqualTo("value");
    }

    /** Only the blocked caller could apply the announced epoch. */
    @ParameterizedTest(name = "isDeletion={0}")
    @ValueSource(booleans = {false, true})
    void doesNotWaitForSealThatIsAnnouncedDuringFlush(boolean isDeletion) {
        byte[] entries = new Segment().put("key", "value").encode();
        List<ShardImport> imports = new ArrayList<>();
        for (long shard = 0; shard < 2; shard++) {
            consumer.store().applySegment(shard, createPosition(1), entries);
            imports.add(consumer.store().openImport(shard, createPosition(2), List.of()));
        }
        Consumer<StateStore> operation =
                isDeletion ? store -> store.deleteShards(List.of(0L, 1L)) : store -> store.finishImports(imports);
        Thread caller = new Thread(() -> operation.accept(consumer.store()));

        // The disk's monitor blocks the first flush.
        synchronized (consumer.disk()) {
            caller.start();
            waitUntil(() -> caller.getState() == Thread.State.TIMED_WAITING);
            consumer.getExchange().scheduleSeals(new SealNotice(new long[] {0, 1}, 10, 12));
        }

        waitUntil(() -> !caller.isAlive());
        assertThat(consumer.store().listShards()).hasSize(isDeletion ? 0 : 2);
    }
}
