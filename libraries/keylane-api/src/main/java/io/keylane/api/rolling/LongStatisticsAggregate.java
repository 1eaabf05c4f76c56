package io.keylane.api.rolling;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.function.ToLongFunction;

/** A partial has the count; from one value on, the minimum; and from two on, the other fields. */
record LongStatisticsAggregate<T>(ToLongFunction<? super T> selector) implements RollingAggregate<T, LongStatistics> {
    @Override
    public String getFormat() {
        return "long-statistics";
    }

    @Override
    public void writePartial(T record, ByteWriter writer) {
        writer.writeVarLong(1);
        writer.writeSignedVarLong(selector.applyAsLong(record));
    }

    @Override
    public Accumulator<LongStatistics> createAccumulator() {
        return new LongMoments();
    }

    private static final class LongMoments extends Moments implements Accumulator<LongStatistics> {
        private long min = Long.MAX_VALUE;
        private long max = Long.MIN_VALUE;
        private long sum;

        /** The exact sum is {@code sum} plus this multiple of 2^64. A partial may overflow although no window does. */
        private long overflowCount;

        @Override
        public void mergePartial(ByteReader reader) {
            long otherCount = reader.readVarLong();
            if (otherCount == 0) {
                return;
            }
            long otherMin = reader.readSignedVarLong();
            min = Math.min(min, otherMin);
            if (otherCount == 1) {
                mergeGroup(1, otherMin, otherMin, otherMin, 0, 0);
            } else {
                mergeGroup(
                        otherCount,
                        otherMin,
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong(),
                        readDouble(reader));
            }
        }

        private void mergeGroup(
                long otherCount,
                long otherMin,
                long otherMax,
                long otherSum,
                long otherOverflowCount,
                double otherSquaredDeviations) {
            mergeMoments(
                    otherCount,
                    otherSum + otherOverflowCount * 0x1p64,
                    (double) otherMin,
                    (double) otherMax,
                    otherSquaredDeviations);
            max = Math.max(max, otherMax);
            long newSum = sum + otherSum;
            boolean hasOverflowed = ((sum ^ newSum) & (otherSum ^ newSum)) < 0;
            overflowCount += otherOverflowCount + (hasOverflowed ? Long.signum(otherSum) : 0);
            sum = newSum;
        }

        @Override
        public void writePartial(ByteWriter writer) {
            writer.writeVarLong(count);
            if (count > 0) {
                writer.writeSignedVarLong(min);
            }
            if (count > 1) {
                writer.writeSignedVarLong(max);
                writer.writeSignedVarLong(sum);
                writer.writeSignedVarLong(overflowCount);
                writeDouble(getSquaredDeviations(), writer);
            }
        }

        @Override
        public LongStatistics getResult() {
            if (overflowCount != 0) {
                throw new InvalidRecordException(
                        "The sum of a rolling window exceeds 64 bits. Use addDoubleStatistics for such values");
            }
            return new LongStatistics(
                    count,
                    sum,
                    count == 0 ? 0 : min,
                    count == 0 ? 0 : max,
                    count == 0 ? 0 : computeMean(count, (double) sum, (double) min, (double) max),
                    divideByCount(getSquaredDeviations()));
        }
    }
}
