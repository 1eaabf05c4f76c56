package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.scanSnapshot;
import static io.keylane.store.StoreFixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreException;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.ShardTable;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bit that changes in a memtable reaches neither the disk nor a snapshot, from which other replicas would copy it. */
class MemtableCorruptionTest {
    private final SimulatedStoreDisk disk = new SimulatedStoreDisk();
    private final ManualRuntime runtime = new ManualRuntime();

    /** The entries are in a full chunk, in an array of their own, and in the last chunk. */
    @ParameterizedTest(name = "key={0}, isKeyChanged={1}")
    @CsvSource({"key0,false", "key0,true", "large,false", "last,false", "last,true"})
    void stopsBeforeStoringOrServingSnapshotOfChangedEntry(String key, boolean isKeyChanged)
            throws ReflectiveOperationException {
        try (LsmStateStore store = openStore()) {
            store.applySegment(
                    0, createPosition(1), new Segment().put("flushed", "value").encode());
            store.requestFlush();
            runtime.runFor(Duration.ofSeconds(2));
            Segment segment = new Segment();
            IntStream.range(0, 5000).forEach(index -> segment.put("key" + index, "value"));
            segment.put("large", "x".repeat(100_000)).put("last", "value");
            store.applySegment(0, createPosition(2), segment.encode());

            flipBit(store, key, isKeyChanged);

            try (ShardSnapshot snapshot = store.openSnapshot(0)) {
                assertThatExceptionOfType(StoreException.class)
                        .isThrownBy(() -> scanSnapshot(snapshot))
                        .withMessageContaining("A memtable of shard=0 has a wrong checksum")
                        .matches(exception -> !exception.isCorruption());
            }
        }

        try (LsmStateStore store = openStore()) {
            assertThat(store.getPosition(0)).isEqualTo(createPosition(1));
            assertThat(store.isDamaged(0)).isFalse();
            assertThat(scanShard(store, 0)).isEqualTo(Map.of("flushed", "value"));
        }
    }

    private LsmStateStore openStore() {
        return LsmStateStore.open(
                disk,
                new StoreMemory(64 << 20, 0),
                ReplicaStore.HASH_SEED,
                StoreSizes.DEFAULT,
                runtime,
                new SimpleMeterRegistry());
    }

    /** Changes the last byte of the entry's key or cell. */
    private static void flipBit(LsmStateStore store, String key, boolean isKeyChanged)
            throws ReflectiveOperationException {
        Field shardsField = LsmStateStore.class.getDeclaredField("shards");
        shardsField.setAccessible(true);
        Shard shard = ((ShardTable) shardsField.get(store)).findShard(0);
        SortedCursor cursor = shard.view.memtables()[0].openCursor(toBytes(key), Keys.EMPTY);
        assertThat(cursor.advance()).isTrue();
        if (isKeyChanged) {
            cursor.getKeyArray()[cursor.getKeyOffset() + cursor.getKeyLength() - 1] ^= 1;
        } else {
            cursor.getCellArray()[cursor.getCellOffset() + cursor.getCellLength() - 1] ^= 1;
        }
    }
}
