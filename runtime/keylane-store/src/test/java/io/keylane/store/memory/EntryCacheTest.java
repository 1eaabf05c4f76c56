package io.keylane.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.StoreFixtures;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.SortedCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
    private static final int POOL_BYTES = 256 << 10;
    private static final KeyHasher HASHER = new KeyHasher(1);

    private static final class SingleEntry extends SortedCursor {
        SingleEntry(byte[] key, byte[] cell) {
            keyArray = key;
            keyLength = key.length;
            cellArray = cell;
            cellLength = cell.length;
        }

        @Override
        public boolean advance() {
            return false;
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final PagePool pool = new PagePool(POOL_BYTES, 1024, Runnable::run);
    private final EntryCache cache = new EntryCache(pool, HASHER);

    private void limitSize(long maxBytes) {
        while (!cache.tryLimitSize(maxBytes)) {
            assertThat(cache.getUsedBytes()).isGreaterThan(maxBytes);
        }
    }

    /** Returns whether the key was cached, and adds it otherwise. */
    private boolean readKey(int owner, byte[] key, byte[] expectedCell) {
        long hash = HASHER.hashKey(key, 0, key.length);
        ByteWriter cells = new ByteWriter();
        if (cache.readCell(owner, hash, key, 0, key.length, cells)) {
            assertThat(cells.toByteArray()).isEqualTo(expectedCell);
            return true;
        }
        cache.addCell(owner, hash, key, 0, key.length, expectedCell, 0, expectedCell.length);
        return false;
    }

    private byte[] drawCell() {
        byte[] cell = new byte[random.nextInt(1, random.nextInt(20) == 0 ? 1200 : 4)];
        random.nextBytes(cell);
        return cell;
    }

    @Test
    void returnsOnlyNewestCellOfOwnerWhileItIsResized() {
        Map<Integer, byte[]> cells = new HashMap<>();
        int hitCount = 0;
        for (int step = 0; step < 200_000; step++) {
            if (step % 2000 == 0) {
                limitSize(random.nextInt(64 << 10));
            }
            int number = random.nextInt(2000);
            int owner = 1 + number % 2;
            byte[] key = StoreFixtures.toBytes(("k" + number / 2).repeat(number < 40 ? 100 : 1));
            if (random.nextInt(4) == 0) {
                cells.put(number, drawCell());
                cache.updateCell(owner, HASHER.hashKey(key, 0, key.length), new SingleEntry(key, cells.get(number)));
            } else if (readKey(owner, key, cells.computeIfAbsent(number, unused -> drawCell()))) {
                hitCount++;
            }
        }
        limitSize(0);

        assertThat(hitCount).isGreaterThan(15_000);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void keepsFrequentKeysAmongKeysThatAreReadOnceAndFollowsTheirChange() {
        limitSize(POOL_BYTES);
        for (String prefix : List.of("a", "b", "c", "d")) {
            int hitCount = 0;
            for (int step = 0; step < 40_000; step++) {
                boolean isHit = readKey(1, StoreFixtures.toBytes(prefix + random.nextInt(2000)), new byte[20]);
                hitCount += isHit && step >= 30_000 ? 1 : 0;
                random.longs(3).forEach(number -> readKey(1, StoreFixtures.toBytes("" + number), new byte[20]));
            }
            assertThat(hitCount).as(prefix).isGreaterThan(9500);
        }
    }
}
