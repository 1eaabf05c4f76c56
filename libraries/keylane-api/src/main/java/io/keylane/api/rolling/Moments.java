package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/** Sums the deviations from the first group's mean. Unlike a sum of squares, that is accurate for large, similar values. */
abstract class Moments {
    long count;
    private double origin;
    private double offsetSum;
    private double squaredOffsetSum;

    /** Adds a group of values. {@code squaredDeviations} are those from its own mean. */
    final void mergeMoments(long groupCount, double groupSum, double squaredDeviations) {
        double mean = groupCount == 1 ? groupSum : groupSum / groupCount;
        origin = count == 0 ? mean : origin;
        double offset = mean - origin;
        offsetSum += offset * groupCount;
        squaredOffsetSum += squaredDeviations + offset * offset * groupCount;
        count += groupCount;
    }

    final double getSquaredDeviations() {
        return Math.max(0, squaredOffsetSum - divideByCount(offsetSum * offsetSum));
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
