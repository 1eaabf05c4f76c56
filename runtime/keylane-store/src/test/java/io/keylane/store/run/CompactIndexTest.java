package io.keylane.store.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.memory.PagePool;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class CompactIndexTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** Few byte values make keys that share long prefixes, or are prefixes of each other. */
    private byte[] drawKey(int prefixLength) {
        byte[] key = new byte[prefixLength + random.nextInt(12)];
        for (int index = prefixLength; index < key.length; index++) {
            key[index] = (byte) -random.nextInt(2);
        }
        return key;
    }

    @Test
    void findsSameBlockAsSparseIndex() {
        PagePool pool = new PagePool(1 << 20, 256, Runnable::run);
        for (int round = 0; round < 100; round++) {
            TreeSet<byte[]> separators = new TreeSet<>(Arrays::compareUnsigned);
            while (separators.size() <= round) {
                separators.add(drawKey(round % 10));
            }
            SparseIndex.Builder builder = new SparseIndex.Builder();
            int dataBytes = 0;
            for (byte[] separator : separators) {
                builder.addPart(separator, 0, separator.length, dataBytes);
                dataBytes += random.nextInt(1, 20_000);
            }
            byte[] sparse = builder.buildIndex(dataBytes);
            CompactIndex compact = new CompactIndex();
            SparseIndex.Builder singleBlock = new SparseIndex.Builder();
            singleBlock.addPart(new byte[0], 0, 0, 0);
            byte[] other = singleBlock.buildIndex(1);
            assertThat(compact.tryAddPart(Collections.nCopies(CompactIndex.TABLES_PER_PART, other), pool))
                    .isTrue();
            assertThat(compact.tryAddPart(List.of(sparse, other, sparse), pool)).isTrue();

            for (int query = 0; query < 500; query++) {
                byte[] key = drawKey(random.nextInt(10));
                int block = SparseIndex.findPart(sparse, key, 0, key.length);
                long expectedRange = ((long) SparseIndex.getPartOffset(sparse, block) << 32)
                        | SparseIndex.getPartOffset(sparse, block + 1);
                assertThat(compact.findBlock(
                                CompactIndex.TABLES_PER_PART + 2, dataBytes, key, 0, key.length, new BlockReader()))
                        .isEqualTo(expectedRange);
            }
        }
    }
}
