package io.keylane.sketches;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.keylane.api.rolling.RollingAggregate;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A partial is a number of hash tokens and those, or {@link #SKETCH_TAG} and the registers of an UltraLogLog. */
record DistinctCountAggregate<T>(Function<? super T, @Nullable String> selector) implements RollingAggregate<T, Long> {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final EstimateCache ESTIMATES = new EstimateCache();
    private static final int PRECISION = 8;
    private static final int MAX_TOKEN_COUNT = 64;
    private static final int SKETCH_TAG = -1;

    @Override
    public String getFormat() {
        return "distinct-count";
    }

    @Override
    public void writePartial(T record, ByteWriter writer) {
        String item = selector.apply(record);
        writer.writeByte(item == null ? 0 : 1);
        if (item != null) {
            writer.writeInt(UltraLogLog.computeToken(HASHER.hashCharsToLong(item)));
        }
    }

    @Override
    public Accumulator<Long> createAccumulator() {
        return new DistinctCounter();
    }

    private static final class DistinctCounter implements Accumulator<Long> {
        private final int[] tokens = new int[MAX_TOKEN_COUNT];

        /** A hash table with linear probing. A slot has 1 plus an index of {@code tokens}, or 0. */
        private final byte[] slots = new byte[2 * MAX_TOKEN_COUNT];

        private int tokenCount;
        private @Nullable UltraLogLog sketch;

        @Override
        public void mergePartial(ByteReader reader) {
            int count = reader.readByte();
            if (count == SKETCH_TAG) {
                mergeSketch(UltraLogLog.wrap(reader.readBytes(1 << PRECISION)));
            } else {
                for (int index = 0; index < count; index++) {
                    addToken(reader.readInt());
                }
            }
        }

        private void addToken(int token) {
            if (sketch != null) {
                sketch.addToken(token);
                return;
            }
            int slot = token >>> 25;
            for (; slots[slot] != 0; slot = (slot + 1) % slots.length) {
                if (tokens[slots[slot] - 1] == token) {
                    return;
                }
            }
            if (tokenCount == MAX_TOKEN_COUNT) {
                mergeSketch(UltraLogLog.create(PRECISION).addToken(token));
            } else {
                tokens[tokenCount++] = token;
                slots[slot] = (byte) tokenCount;
            }
        }

        private void mergeSketch(UltraLogLog other) {
            sketch = sketch == null ? other : sketch.add(other);
            while (tokenCount > 0) {
                sketch.addToken(tokens[--tokenCount]);
            }
        }

        @Override
        public void writePartial(ByteWriter writer) {
            writer.writeByte(sketch == null ? tokenCount : SKETCH_TAG);
            if (sketch != null) {
                writer.writeBytes(sketch.getState());
            }
            for (int index = 0; index < tokenCount; index++) {
                writer.writeInt(tokens[index]);
            }
        }

        @Override
        public Long getResult() {
            return sketch == null
                    ? tokenCount
                    : Math.max(MAX_TOKEN_COUNT + 1, Math.round(ESTIMATES.computeEstimate(sketch)));
        }
    }
}
