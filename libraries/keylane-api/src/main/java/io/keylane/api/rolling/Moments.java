package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/** A count and a sum of squared deviations from the mean. Unlike a sum of squares, that is accurate for large, similar values. */
abstract class Moments {
    long count;
    double squaredDeviations;

    /** Adds another group of values by the formula of Chan, Golub and LeVeque. {@code sum} is that of this group. */
    final void mergeMoments(double sum, long otherCount, double otherSum, double otherSquaredDeviations) {
        if (count > 0) {
            double scaledDifference = otherSum * count - sum * otherCount;
            squaredDeviations +=
                    scaledDifference * scaledDifference / ((double) count * otherCount * (count + otherCount));
        }
        squaredDeviations += otherSquaredDeviations;
        count += otherCount;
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
