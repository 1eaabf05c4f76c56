package io.keylane.api.rolling;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.function.ToDoubleFunction;

/** A partial has the count; from one value on, the sum; and from two on, the other fields. */
record DoubleStatisticsAggregate<T>(ToDoubleFunction<? super T> selector)
        implements RollingAggregate<T, DoubleStatistics> {
    @Override
    public String getFormat() {
        return "double-statistics";
    }

    @Override
    public void writePartial(T record, ByteWriter writer) {
        double value = selector.applyAsDouble(record);
        if (!Double.isFinite(value)) {
            // It would make the key's features NaN for a whole window.
            throw new InvalidRecordException("A value of addDoubleStatistics must be finite, but is " + value);
        }
        writer.writeVarLong(1);
        Moments.writeDouble(value, writer);
    }

    @Override
    public Accumulator<DoubleStatistics> createAccumulator() {
        return new DoubleMoments();
    }

    private static final class DoubleMoments extends Moments implements Accumulator<DoubleStatistics> {
        private double sum;
        private double min;
        private double max;

        @Override
        public void mergePartial(ByteReader reader) {
            long otherCount = reader.readVarLong();
            if (otherCount > 0) {
                double otherSum = readDouble(reader);
                double otherMin = otherCount == 1 ? otherSum : readDouble(reader);
                double otherMax = otherCount == 1 ? otherSum : readDouble(reader);
                min = count == 0 ? otherMin : Math.min(min, otherMin);
                max = count == 0 ? otherMax : Math.max(max, otherMax);
                mergeMoments(otherCount, otherSum, otherMin, otherMax, otherCount == 1 ? 0 : readDouble(reader));
                sum += otherSum;
            }
        }

        @Override
        public void writePartial(ByteWriter writer) {
            writer.writeVarLong(count);
            if (count > 0) {
                writeDouble(sum, writer);
            }
            if (count > 1) {
                writeDouble(min, writer);
                writeDouble(max, writer);
                writeDouble(getSquaredDeviations(), writer);
            }
        }

        @Override
        public DoubleStatistics getResult() {
            return new DoubleStatistics(
                    count, sum, min, max, computeMean(count, sum, min, max), divideByCount(getSquaredDeviations()));
        }
    }
}
