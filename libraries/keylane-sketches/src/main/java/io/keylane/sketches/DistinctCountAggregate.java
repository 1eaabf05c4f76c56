package io.keylane.sketches;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.keylane.api.rolling.RollingAggregate;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A partial is {@link #SKETCH_TAG} minus a number of fingerprints and those, or {@code SKETCH_TAG} and the registers of an UltraLogLog.
 * A fingerprint is the sketch's hash token, followed by further bits of the hash. Release 0.4.0 stored a number of tokens and only those.
 */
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
        writer.writeByte(encodeCount(item == null ? 0 : 1));
        if (item != null) {
            long hash = HASHER.hashCharsToLong(item);
            writer.writeLong(createFingerprint(UltraLogLog.computeToken(hash), (int) hash | 1));
        }
    }

    @Override
    public Accumulator<Long> createAccumulator() {
        return new DistinctCounter();
    }

    private static int encodeCount(int fingerprintCount) {
        return fingerprintCount == 0 ? 0 : SKETCH_TAG - fingerprintCount;
    }

    /** {@code checkBits} of 0 stand for unknown ones. */
    private static long createFingerprint(int token, int checkBits) {
        return (long) token << Integer.SIZE | Integer.toUnsignedLong(checkBits);
    }

    private static int getToken(long fingerprint) {
        return (int) (fingerprint >>> Integer.SIZE);
    }

    private static final class DistinctCounter implements Accumulator<Long> {
        private final long[] fingerprints = new long[MAX_TOKEN_COUNT];

        /** A hash table with linear probing. A slot has 1 plus an index of {@code fingerprints}, or 0. */
        private final byte[] slots = new byte[2 * MAX_TOKEN_COUNT];

        private int tokenCount;
        private @Nullable UltraLogLog sketch;

        @Override
        public void mergePartial(ByteReader reader) {
            int count = reader.readByte();
            if (count == SKETCH_TAG) {
                mergeSketch(UltraLogLog.wrap(reader.readBytes(1 << PRECISION)));
            }
            for (int index = 0; index < SKETCH_TAG - count; index++) {
                addFingerprint(reader.readLong());
            }
            for (int index = 0; index < count; index++) {
                addFingerprint(createFingerprint(reader.readInt(), 0));
            }
        }

        private void addFingerprint(long fingerprint) {
            int token = getToken(fingerprint);
            if (sketch != null) {
                sketch.addToken(token);
                return;
            }
            int slot = token >>> 25;
            for (; slots[slot] != 0; slot = (slot + 1) % slots.length) {
                long stored = fingerprints[slots[slot] - 1];
                if (stored == fingerprint || (getToken(stored) == token && (int) fingerprint == 0)) {
                    return;
                } else if (stored == createFingerprint(token, 0)) {
                    fingerprints[slots[slot] - 1] = fingerprint;
                    return;
                }
            }
            if (tokenCount == MAX_TOKEN_COUNT) {
                mergeSketch(UltraLogLog.create(PRECISION).addToken(token));
            } else {
                fingerprints[tokenCount++] = fingerprint;
                slots[slot] = (byte) tokenCount;
            }
        }

        private void mergeSketch(UltraLogLog other) {
            sketch = sketch == null ? other : sketch.add(other);
            while (tokenCount > 0) {
                sketch.addToken(getToken(fingerprints[--tokenCount]));
            }
        }

        @Override
        public void writePartial(ByteWriter writer) {
            writer.writeByte(sketch == null ? encodeCount(tokenCount) : SKETCH_TAG);
            if (sketch != null) {
                writer.writeBytes(sketch.getState());
            }
            for (int index = 0; index < tokenCount; index++) {
                writer.writeLong(fingerprints[index]);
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
