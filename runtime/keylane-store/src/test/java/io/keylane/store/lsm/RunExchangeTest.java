package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.scanSnapshot;
import static io.keylane.store.StoreFixtures.waitUntil;
import static io.keylane.store.lsm.ReplicaStore.HASH_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.SealNotice;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.testing.SimulatedStoreDisk;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunExchangeTest {
    private static final long CACHE_BYTES = 512 << 20;

    private final ReplicaStore producer =
            ReplicaStore.open(new SimulatedStoreDisk(), CACHE_BYTES, HASH_SEED, Role.PRODUCER);
    private ReplicaStore consumer = ReplicaStore.open(new SimulatedStoreDisk(), CACHE_BYTES, HASH_SEED, Role.CONSUMER);
    private long epoch;
    private int appliedKeyCount;

    @AfterEach
    void closeStores() {
        producer.close();
        consumer.close();
    }

    /** Applies {@code keyCount} new keys to both stores, and waits until they have flushed them. */
    private void applyAndSeal(int keyCount) {
        Segment segment = new Segment();
        for (int number = 0; number < keyCount; number++) {
            segment.put("key-" + number + "-" + epoch, "value");
        }
        for (ReplicaStore replica : List.of(producer, consumer)) {
            replica.store().applySegment(0, createPosition(epoch + 1), segment.encode());
            // A shard that is read merges at the size ratio.
            for (int number = 0; number < keyCount / 4; number++) {
                assertThat(readValue(replica.store(), 0, "absent")).isNull();
            }
            replica.getExchange().scheduleSeals(new SealNotice(new long[] {0}, epoch + 1, epoch + 2));
            replica.store().applySegment(0, createPosition(epoch + 2), new byte[0]);
        }
        epoch += 2;
        appliedKeyCount += keyCount;
        waitUntil(() -> producer.getMeter("memtable.bytes") + consumer.getMeter("memtable.bytes") == 0);
    }

    /** Writes the key {@code changed} to both stores, and {@code key} only to the producer. A null {@code value} deletes it. */
    private void applyDivergentSegment(String key, String value) {
        epoch++;
        for (ReplicaStore replica : List.of(producer, consumer)) {
            replica.store()
                    .applySegment(
                            0,
                            createPosition(epoch),
                            new Segment().put("changed", "value").encode());
        }
        Segment planted = value == null ? new Segment().delete(key) : new Segment().put(key, value);
        producer.store().applySegment(0, createPosition(epoch), planted.encode());
    }

    /** Adds runs of {@code keyCount} keys until the consumer waits for a merged run, and the producer has written it. */
    private void prepareMerge(int keyCount) {
        long compactedBytes = producer.getMeter("compacted.bytes");
        while (consumer.getExchange().listWaitingShards().length == 0) {
            applyAndSeal(keyCount);
        }
        waitUntil(() -> producer.getMeter("compacted.bytes") > compactedBytes && producer.getMeter("runs") <= 2);
    }

    private void copyMergedRuns(int pageBytes) {
        // A paced merge, or one that is being compared, has no query.
        waitUntil(() -> consumer.fetchRuns(producer, pageBytes)
                && consumer.getExchange().listWaitingShards().length == 0);
    }

    private void restartConsumerAfterPowerLoss() {
        consumer.close();
        consumer = ReplicaStore.open(
                consumer.disk().copyAfterPowerLoss(new SplittableRandom(1)), CACHE_BYTES, HASH_SEED, Role.CONSUMER);
    }

    private void assertConsumerMergesItself() {
        waitUntil(() -> consumer.getMeter("compacted.bytes") > 0);
        assertThat(consumer.getMeter("copied.bytes")).isZero();
    }

    @Test
    void copiesMergesAboveLargeRunAndKeepsThemAfterPowerLoss() {
        for (int round = 0; round < 15; round++) {
            applyAndSeal(round == 0 ? 40_000 : 2000);
            copyMergedRuns(1);
        }
        waitUntil(() -> consumer.store().getDurablePosition(0).equals(createPosition(epoch)));
        assertThat(consumer.getMeter("compacted.bytes")).isZero();
        assertThat(consumer.getMeter("copied.bytes")).isPositive().isEqualTo(producer.getMeter("compacted.bytes"));
        assertThat(readValue(consumer.store(), 0, "key-39999-0")).isEqualTo("value");

        restartConsumerAfterPowerLoss();
        applyAndSeal(2000);
        copyMergedRuns(1);
        assertThat(consumer.getMeter("compacted.bytes")).isZero();
        assertThat(scanShard(consumer.store(), 0)).hasSize(70_000).isEqualTo(scanShard(producer.store(), 0));
    }

    @Test
    void copiesMergesAndKeepsThemAfterPowerLoss() {
        prepareMerge(6000);
        copyMergedRuns(1);
        waitUntil(() -> consumer.getMeter("runs") == 1);
        assertThat(consumer.getMeter("compacted.bytes")).isZero();
        assertThat(consumer.getMeter("copied.bytes")).isEqualTo(producer.getMeter("compacted.bytes"));
        assertThat(readValue(consumer.store(), 0, "key-5999-0")).isEqualTo("value");

        restartConsumerAfterPowerLoss();
        assertThat(consumer.getMeter("runs")).isOne();
        prepareMerge(100);
        copyMergedRuns(1);
        assertThat(consumer.getMeter("compacted.bytes")).isZero();
        assertThat(consumer.getMeter("copied.bytes")).isPositive();
        assertThat(scanShard(consumer.store(), 0)).hasSize(appliedKeyCount).isEqualTo(scanShard(producer.store(), 0));
    }

    /** The first run is too large for the merges, so a tombstone for its key {@code key-0-0} stays. */
    @ParameterizedTest(name = "producer: {0}={1}")
    @CsvSource({"planted,value,false", "changed,other,false", "changed,,false", "key-0-0,,false", "absent,,true"})
    void copiesMergeOfOtherInputsOnlyIfItsEntriesAreEqual(String key, String value, boolean isEqual) {
        applyAndSeal(40_000);
        applyDivergentSegment(key, value);
        List.of(producer, consumer).forEach(replica -> StoreFixtures.flushShard(replica.store(), 0));
        String expectedValue = readValue(consumer.store(), 0, key);

        for (int round = 0; round < 15; round++) {
            applyAndSeal(100);
            copyMergedRuns(Integer.MAX_VALUE);
        }

        waitUntil(() -> producer.getMeter("compacted.bytes") > 0);
        assertThat(consumer.getMeter("divergent.copies") == 0).isEqualTo(isEqual);
        assertThat(readValue(consumer.store(), 0, key)).isEqualTo(expectedValue);
        waitUntil(() -> (consumer.getMeter("compacted.bytes") == 0) == isEqual);
    }

    @ParameterizedTest(name = "producer: {0}={1}")
    @CsvSource({"planted,value", "changed,other", "changed,"})
    void keepsOwnFlushThatDiffersAndRefusesItsMerge(String key, String value) {
        applyDivergentSegment(key, value);
        applyAndSeal(100);
        assertThat(consumer.createRequest().queries()).isEmpty();
        assertThat(scanShard(consumer.store(), 0)).hasSize(101).containsEntry("changed", "value");

        prepareMerge(100);
        Map<String, String> expectedValues = scanShard(consumer.store(), 0);
        copyMergedRuns(Integer.MAX_VALUE);

        waitUntil(() -> consumer.getMeter("compacted.bytes") > 0);
        assertThat(scanShard(consumer.store(), 0)).isEqualTo(expectedValues);
        assertThat(consumer.getMeter("divergent.copies")).isOne();
    }

    @Test
    void refusesRunsOfProducerThatHasReclaimedEntriesBeyondItsOwnWatermark() {
        byte[] entries = new Segment().put("expiring", "value", 100).encode();
        epoch = 1;
        producer.store().applySegment(0, createPosition(epoch), entries);
        consumer.store().applySegment(0, createPosition(epoch), entries);
        prepareMerge(100);
        producer.store()
                .applySegment(
                        0,
                        createPosition(100),
                        new Segment()
                                .put("later", "value")
                                .put("expiring", "value", 100)
                                .encode());
        StoreFixtures.flushShard(producer.store(), 0);
        consumer.fetchRuns(producer, Integer.MAX_VALUE);

        assertConsumerMergesItself();
        assertThat(readValue(consumer.store(), 0, "expiring")).isEqualTo("value");
    }

    /** The parts are the directory, two tables and a filter. */
    @ParameterizedTest(name = "partIndex={0}")
    @ValueSource(ints = {0, 1, 2, 3})
    void refusesDamagedPart(int partIndex) {
        prepareMerge(5000);
        RunRequest request = consumer.createRequest();
        List<RunPage> pages = producer.getExchange().answerRequest(request, Integer.MAX_VALUE);
        assertThat(pages.get(0).parts()).hasSize(4);
        byte[] part = pages.get(0).parts().get(partIndex);
        part[part.length / 2] ^= 1;
        consumer.acceptPages(request, pages);

        assertConsumerMergesItself();
        assertThat(scanShard(consumer.store(), 0)).isEqualTo(scanShard(producer.store(), 0));
        waitUntil(() -> consumer.getMeter("disk.used.bytes") == producer.getMeter("disk.used.bytes"));
    }

    @Test
    void refusesQueriesOfStoreWithAnotherHashSeed() {
        consumer.close();
        consumer = ReplicaStore.open(new SimulatedStoreDisk(), CACHE_BYTES, HASH_SEED + 1, Role.CONSUMER);
        prepareMerge(100);
        assertThat(producer.getExchange().answerRequest(consumer.createRequest(), 1))
                .extracting(RunPage::availability)
                .containsExactly(Availability.UNAVAILABLE);
    }

    @Test
    void mergesItselfWhenProducerNeverAnswers() {
        prepareMerge(100);
        consumer.getExchange().abandonCopies(0);
        assertConsumerMergesItself();
        assertThat(scanShard(consumer.store(), 0)).isEqualTo(scanShard(producer.store(), 0));
    }

    @ParameterizedTest(name = "isPurged={0}")
    @ValueSource(booleans = {false, true})
    void keepsLaterDeletionWhenCopyArrivesAfterLocalFlush(boolean isPurged) {
        prepareMerge(100);
        RunRequest request = consumer.createRequest();
        List<RunPage> pages = producer.getExchange().answerRequest(request, Integer.MAX_VALUE);
        consumer.store()
                .applySegment(
                        0,
                        createPosition(++epoch),
                        new Segment().delete("key-0-0").encode());
        try (ShardSnapshot snapshot = consumer.store().openSnapshot(0)) {
            assertThat(scanSnapshot(snapshot)).hasSize(appliedKeyCount - 1);
        }
        if (isPurged) {
            assertThat(consumer.store().purgeShards(List.of(0L)).join()).isTrue();
        }
        consumer.acceptPages(request, pages);
        copyMergedRuns(1);
        assertThat(scanShard(consumer.store(), 0)).hasSize(appliedKeyCount - 1);
        assertThat(consumer.getMeter("copied.bytes") == 0).isEqualTo(isPurged);
    }

    @Test
    void endsPurgeOfShardWithoutRuns() {
        consumer.store().applySegment(0, createPosition(1), new byte[0]);
        CompletableFuture<Boolean> purge = consumer.store().purgeShards(List.of(0L));
        waitUntil(purge::isDone);
        assertThat(purge.join()).isTrue();
    }

    @Test
    void endsPurgeOnlyAfterCopyInProgress() {
        prepareMerge(100);
        consumer.fetchRuns(producer, 1);
        CompletableFuture<Boolean> purge = consumer.store().purgeShards(List.of(0L));
        waitUntil(() -> consumer.getMeter("compacted.bytes") > 0 && consumer.getMeter("runs") == 1);
        assertThat(purge).isNotDone();
        copyMergedRuns(1);
        assertThat(purge.join()).isTrue();
    }
}
