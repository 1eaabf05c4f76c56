package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/** Sums the deviations from the first group's mean. Unlike a sum of squares, that is accurate for large, similar values. */
abstract class Moments {
    long count;
    private double origin;
    private double offsetSum;
    private double squaredOffsetSum;

    /** Adds a group of values. {@code squaredDeviations} are those from its own mean; release 0.4.0 stored some for equal values. */
    final void mergeMoments(
            long groupCount, double groupSum, double groupMin, double groupMax, double squaredDeviations) {
        double mean = computeMean(groupCount, groupSum, groupMin, groupMax);
        origin = count == 0 ? mean : origin;
        double offset = mean - origin;
        offsetSum += offset * groupCount;
        squaredOffsetSum += (groupMin == groupMax ? 0 : squaredDeviations) + offset * offset * groupCount;
        count += groupCount;
    }

    /** Returns infinity if they exceed the range of double. */
    final double getSquaredDeviations() {
        return Double.isFinite(squaredOffsetSum)
                ? Math.max(0, squaredOffsetSum - offsetSum * divideByCount(offsetSum))
                : Double.POSITIVE_INFINITY;
    }

    /** The quotient of a rounded sum can lie outside the values' range. */
    static double computeMean(long valueCount, double sum, double min, double max) {
        if (min == max) {
            return min;
        }
        return Double.isFinite(sum) ? Math.max(min, Math.min(max, sum / valueCount)) : sum;
    }

    final double divideByCount(double total) {
        return count == 0 ? 0 : total / count;
    }

    static double readDouble(ByteReader reader) {
        return Double.longBitsToDouble(reader.readLong());
    }

    static void writeDouble(double value, ByteWriter writer) {
        writer.writeLong(Double.doubleToLongBits(value));
    }
}
