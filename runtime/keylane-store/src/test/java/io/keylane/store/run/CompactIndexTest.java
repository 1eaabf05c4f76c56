package io.keylane.store.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.memory.PagePool;
import io.keylane.store.memory.PagedBytes;
import java.util.Arrays;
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
            ByteWriter records = new ByteWriter();
            CompactIndex.writeRecords(sparse, records);
            CompactIndex compact = new CompactIndex(
                    new PagedBytes(pool).tryAppendBytes(records.getArray(), 0, records.getSize()),
                    new int[] {0, records.getSize()});

            for (int query = 0; query < 500; query++) {
                byte[] key = drawKey(random.nextInt(10));
                int block = SparseIndex.findPart(sparse, key, 0, key.length);
                long expectedRange = ((long) SparseIndex.getPartOffset(sparse, block) << 32)
                        | SparseIndex.getPartOffset(sparse, block + 1);
                assertThat(compact.findBlock(0, dataBytes, key, 0, key.length, new BlockReader()))
                        .isEqualTo(expectedRange);
            }
        }
    }
}
