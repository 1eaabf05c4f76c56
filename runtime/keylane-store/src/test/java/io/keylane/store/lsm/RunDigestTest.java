package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.store.DigestScopes;
import io.keylane.store.PageDigest;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.testing.SimulatedStoreDisk;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunDigestTest {
    private static final int KEY_COUNT = 3000;

    private final ReplicaStore first = openReplica();
    private final ReplicaStore second = openReplica();
    private long epoch;
    private long readBytes;

    private static ReplicaStore openReplica() {
        return ReplicaStore.open(new SimulatedStoreDisk(), 512 << 20, ReplicaStore.HASH_SEED, Role.INDEPENDENT);
    }

    @AfterEach
    void closeStores() {
        first.close();
        second.close();
    }

    private void addRun(Segment segment, ReplicaStore... flushingReplicas) {
        applySegments(segment, segment);
        Arrays.stream(flushingReplicas).forEach(replica -> StoreFixtures.flushShard(replica.store(), 0));
    }

    private void applySegments(Segment firstSegment, Segment secondSegment) {
        first.store().applySegment(0, createPosition(++epoch), firstSegment.encode());
        second.store().applySegment(0, createPosition(epoch), secondSegment.encode());
    }

    private static Segment createLargeSegment(String value) {
        Segment segment = new Segment();
        IntStream.range(0, KEY_COUNT).forEach(number -> segment.put("key-" + number, value.repeat(100)));
        return segment;
    }

    private void addRandomRuns(SplittableRandom random) {
        for (int count = 0; count < 4; count++) {
            Segment segment = new Segment();
            random.ints(40, 0, 100).distinct().forEach(number -> {
                String key = "key-" + number * KEY_COUNT / 50;
                if (random.nextBoolean()) {
                    segment.delete(key);
                } else {
                    segment.put(key, "new", epoch + random.nextInt(2, 10));
                }
            });
            addRun(segment, random.nextBoolean() ? first : second);
        }
    }

    /** Returns for each scope whether the digests are equal. */
    private List<Boolean> compareSnapshots(CheckpointId knownCheckpoint) {
        try (ShardSnapshot left = first.store().openSnapshot(0);
                ShardSnapshot right = second.store().openSnapshot(0)) {
            return DigestScopes.listScopes(knownCheckpoint, List.of(left.listRuns(), right.listRuns())).stream()
                    .map(scope -> computeDigest(left, scope, 100) == computeDigest(right, scope, 1 << 20))
                    .toList();
        }
    }

    private long computeDigest(ShardSnapshot snapshot, DigestScope scope, int pageBytes) {
        long checksumSum = 0;
        byte[] fromKey = new byte[0];
        do {
            PageDigest page = snapshot.digestEntries(scope, Long.MIN_VALUE, fromKey, pageBytes);
            if (page.checksumSum() % 2 == 0) {
                // The next page must then start from its key.
                snapshot.digestEntries(DigestScope.ALL_RUNS, Long.MIN_VALUE, new byte[0], 1);
            }
            checksumSum += page.checksumSum();
            readBytes += scope.readsSkippedRuns() ? 0 : page.byteCount();
            fromKey = page.nextKey();
        } while (fromKey.length > 0);
        return checksumSum;
    }

    @Test
    void readsNothingOfEqualRunsThatEachReplicaHasWritten() {
        addRun(createLargeSegment("a"), first, second);

        assertThat(compareSnapshots(CheckpointId.INITIAL)).containsExactly(true, true, true);
        assertThat(readBytes).isZero();
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void confirmsEqualEntriesInDifferentRunsWithoutReadingAllRuns(long seed) {
        addRun(createLargeSegment("a"), first, second);
        addRandomRuns(new SplittableRandom(seed));

        assertThat(compareSnapshots(CheckpointId.INITIAL)).hasSize(3).endsWith(true, true);
        assertThat(readBytes).isLessThan(10_000);
    }

    @Test
    void skipsDifferentRunsThroughKnownCheckpoint() {
        addRun(createLargeSegment("a").put("other", "value"), first);
        addRun(createLargeSegment("b"), first, second);
        addRandomRuns(new SplittableRandom(1));

        assertThat(compareSnapshots(createPosition(1).checkpoint())).containsExactly(true);
        assertThat(compareSnapshots(createPosition(2).checkpoint())).hasSize(3).endsWith(true, true);
        assertThat(readBytes).isLessThan(10_000);
    }

    static List<Segment> listWrongChanges() {
        return List.of(
                new Segment().put("key-7", "wrong"),
                new Segment().put("added", "wrong"),
                new Segment().delete("key-7"),
                new Segment().delete("key-999"),
                new Segment().put("key-7", "expired", 3));
    }

    @ParameterizedTest
    @MethodSource("listWrongChanges")
    void findsWrongChangeInEachScope(Segment wrongChange) {
        addRun(createLargeSegment("a"), first, second);
        applySegments(wrongChange, new Segment());
        addRandomRuns(new SplittableRandom(1));

        assertThat(compareSnapshots(CheckpointId.INITIAL)).containsExactly(false, false, false);
        assertThat(compareSnapshots(createPosition(1).checkpoint())).containsExactly(false, false, false);
    }

    @Test
    void distinguishesEqualRunsInAnotherOrder() {
        applySegments(createLargeSegment("a"), createLargeSegment("b"));
        addRun(new Segment(), first, second);
        applySegments(createLargeSegment("b"), createLargeSegment("a"));

        assertThat(compareSnapshots(CheckpointId.INITIAL)).containsExactly(false, false, false);
    }

    @Test
    void distinguishesEntryBeforeSharedRunFromOneAfterIt() {
        applySegments(new Segment().put("key-1", "moved").put("other", "value"), new Segment().put("other", "value"));
        addRun(new Segment(), first, second);
        addRun(createLargeSegment("a"), first, second);
        applySegments(new Segment(), new Segment().put("key-1", "moved"));

        assertThat(compareSnapshots(CheckpointId.INITIAL)).containsExactly(false, false, false);
    }
}
