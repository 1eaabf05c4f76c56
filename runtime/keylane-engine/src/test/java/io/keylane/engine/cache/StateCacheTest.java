package io.keylane.engine.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateCacheTest {
    @Test
    void stagesOnlyTheLastVersionOfEachEpoch() {
        var cache = new StateCache(1 << 20, 0);
        var first = new DirtyEntries(1);
        var second = new DirtyEntries(2);
        cache.openEpoch(2);
        writeValue(cache, first, "a", "short");
        writeValue(cache, first, "a", "a value that no longer fits");
        writeValue(cache, first, "a", "last");
        writeValue(cache, second, "a", "next");

        assertThat(copyEntries(cache, first)).containsExactly("a=last");
        assertThat(copyEntries(cache, second)).containsExactly("a=next");
        assertThat(findValue(cache, "a")).isEqualTo("next");
    }

    @ParameterizedTest
    @CsvSource({"32768,1", "0,68719476736"})
    void refusesShardOrEpochThatItsEntryCannotHold(int shard, long epoch) {
        var cache = new StateCache(1 << 20, 0);
        byte[] entry = {1, 'a', 0};

        assertThatThrownBy(() -> cache.writeEntry(new DirtyEntries(epoch), shard, 0, entry, 0, entry.length))
                .hasMessageContainingAll("shard=" + shard, "epoch=" + epoch);
    }

    @Test
    void keepsOnlyCommittedEntriesOfOwnedShardsForNextAttempt() {
        var cache = new StateCache(1 << 20, 0);
        cache.openEpoch(2);
        writeValue(cache, new DirtyEntries(1), "committed", "1");
        writeValue(cache, new DirtyEntries(1), "overwritten", "1");
        writeValue(cache, new DirtyEntries(2), "overwritten", "2");

        cache.rollBack(1, shard -> 1);
        assertThat(findValue(cache, "committed")).isEqualTo("1");
        assertThat(findValue(cache, "overwritten")).isNull();

        cache.rollBack(1, shard -> Long.MIN_VALUE);
        assertThat(findValue(cache, "committed")).isNull();
    }

    @Test
    void keepsWriteUntilTheNewestEpochHasCompleted() {
        var cache = new StateCache(1, 0);
        cache.openEpoch(2);
        writeValue(cache, new DirtyEntries(1), "a", "value");

        cache.completeCheckpoint(1);
        assertThat(cache.evictPages(0)).isFalse();
        assertThat(findValue(cache, "a")).isEqualTo("value");

        cache.completeCheckpoint(2);
        assertThat(cache.evictPages(0)).isTrue();
        assertThat(findValue(cache, "a")).isNull();
        assertThat(cache.getEvictedEpoch()).isEqualTo(2);
    }

    @ParameterizedTest(name = "budgetBytes={0}")
    @ValueSource(ints = {2_000, 50_000, 4_000_000})
    void returnsLastWriteOrCoversItByTheEvictedEpoch(int budgetBytes) {
        var random = new Random(budgetBytes);
        var cache = new StateCache(budgetBytes, 0);
        Map<String, String> values = new HashMap<>();
        Map<String, Long> writeEpochs = new HashMap<>();
        for (long epoch = 1; epoch <= 300; epoch++) {
            cache.openEpoch(epoch);
            var dirty = new DirtyEntries(epoch);
            for (int step = 0; step < 300; step++) {
                String key = "key-" + random.nextInt(1 + random.nextInt(20_000));
                if (random.nextBoolean()) {
                    values.put(key, epoch + "x".repeat(random.nextInt(200) == 0 ? 70_000 : random.nextInt(80)));
                    writeEpochs.put(key, epoch);
                    writeValue(cache, dirty, key, values.get(key));
                } else if (cache.pinEntry(hashKey(key), key.getBytes(UTF_8))) {
                    cache.evictPages(0);
                    assertThat(findValue(cache, key)).isEqualTo(values.get(key));
                } else {
                    assertThat(writeEpochs.getOrDefault(key, 0L)).isLessThanOrEqualTo(cache.getEvictedEpoch());
                }
            }
            cache.completeCheckpoint(epoch - 1);
        }
        cache.completeCheckpoint(300);
        assertThat(cache.evictPages(0)).isTrue();
        assertThat(cache.getByteCount()).isLessThanOrEqualTo(budgetBytes);
    }

    @Test
    void forgetsEvictedEntriesWhenPageIdsWrap() {
        var cache = new StateCache(8_000, 0);
        int pageIdCount = 1 << 16;
        // Each entry has a page of its own.
        for (int epoch = 1; epoch <= 2 * pageIdCount; epoch++) {
            String key = "key-" + epoch % pageIdCount;
            cache.openEpoch(epoch);
            assertThat(findValue(cache, key)).isNull();
            writeValue(cache, new DirtyEntries(epoch), key, "x".repeat(100));
            cache.completeCheckpoint(epoch);
            assertThat(cache.evictPages(0)).isTrue();
            assertThat(findValue(cache, "key-" + Math.max(1, epoch - 20) % pageIdCount))
                    .isNotNull();
        }
    }

    @Test
    void distinguishesManyKeysWithOneHash() {
        var cache = new StateCache(1 << 20, 0);
        var dirty = new DirtyEntries(1);
        for (int index = 0; index < 600; index++) {
            writeValue(cache, dirty, "colliding-" + index, "" + index);
        }
        for (int index = 0; index < 600; index++) {
            assertThat(findValue(cache, "colliding-" + index)).isEqualTo("" + index);
        }
        assertThat(findValue(cache, "colliding-absent")).isNull();
    }

    @Test
    void distinguishesKeysWithOneHashThatDifferInAnyByte() {
        var cache = new StateCache(1 << 20, 0);
        for (int length = 1; length < 150; length++) {
            String key = "colliding-" + "a".repeat(length);
            writeValue(cache, new DirtyEntries(1), key, "" + length);
            assertThat(findValue(cache, key)).isEqualTo("" + length);
            for (int index = 0; index < key.length(); index++) {
                byte[] otherKey = key.getBytes(UTF_8);
                otherKey[index]++;
                assertThat(cache.pinEntry(hashKey(key), otherKey)).isFalse();
            }
        }
    }

    @Test
    void keepsStateThatIsReadWhileAnotherIsOnlyWritten() {
        var random = new Random(1);
        var cache = new StateCache(400_000, 0);
        int missCount = 0;
        for (int epoch = 1; epoch <= 2_000; epoch++) {
            cache.openEpoch(epoch);
            var dirty = new DirtyEntries(epoch);
            for (int step = 0; step < 20; step++) {
                // Between two reads of a key, the other state writes the whole budget on average.
                String key = "read-" + random.nextInt(2_000);
                if (!cache.pinEntry(hashKey(key), key.getBytes(UTF_8))) {
                    missCount += epoch > 1_000 ? 1 : 0;
                    writeValue(cache, dirty, key, "value");
                }
                writeValue(cache, dirty, "written-" + epoch + "-" + step, "x".repeat(200));
            }
            cache.completeCheckpoint(epoch);
            assertThat(cache.evictPages(0)).isTrue();
        }
        assertThat(missCount).as("misses of 20,000 reads").isLessThan(1_000);
    }

    private static int hashKey(String key) {
        if (key.startsWith("colliding-")) {
            return 1;
        }
        return StateCache.hashKey(key.getBytes(UTF_8), 0, key.length());
    }

    private static void writeValue(StateCache cache, DirtyEntries dirty, String key, String value) {
        var writer = new ByteWriter();
        Entries.writeKey(writer, key.getBytes(UTF_8), 0, key.length());
        Entries.writeCell(writer, value.getBytes(UTF_8), 0, value.length(), State.NO_EXPIRY);
        // Mixes both kinds of writes.
        if (value.length() % 2 == 0) {
            cache.writeEntry(dirty, 0, hashKey(key), writer.getArray(), 0, writer.getSize());
        } else {
            cache.queueWrite(dirty, 0, hashKey(key), writer.getArray(), 0, writer.getSize());
        }
    }

    private static String findValue(StateCache cache, String key) {
        var reader = new ByteReader(new byte[0]);
        if (!cache.findCell(hashKey(key), key.getBytes(UTF_8), reader)) {
            return null;
        }
        var cell = new EntryCursor();
        cell.readCell(reader);
        return new String(reader.getArray(), cell.getValueOffset(), cell.getValueLength(), UTF_8);
    }

    private static List<String> copyEntries(StateCache cache, DirtyEntries dirty) {
        var writer = new ByteWriter();
        cache.forEachDirtyEntry(dirty, (shard, array, offset, length) -> writer.writeBytes(array, offset, length));
        byte[] bytes = writer.toByteArray();
        List<String> entries = new ArrayList<>();
        var entry = new EntryCursor();
        for (var reader = new ByteReader(bytes); reader.getRemainingBytes() > 0; ) {
            entry.readEntry(reader);
            entries.add(new String(bytes, entry.getKeyOffset(), entry.getKeyLength(), UTF_8) + "="
                    + new String(bytes, entry.getValueOffset(), entry.getValueLength(), UTF_8));
        }
        return entries;
    }
}
