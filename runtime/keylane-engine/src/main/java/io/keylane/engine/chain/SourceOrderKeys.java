package io.keylane.engine.chain;

import io.keylane.api.serialization.ByteWriter;

/**
 * Writes origins: paths of numbers whose bytes sort like the paths.
 *
 * <pre>
 * source record:  source, partition, offset; or source, 0, index in the attempt, if one task merges its partitions
 * output:         origin of its input, index in its task's outbox
 * timer's output: as an output of the next record of its key in the epoch, or else: LAST_SOURCE, fragment, task, index
 * </pre>
 *
 * The order of origins is that of a synchronous execution, in which each record passes through the whole graph before
 * the next. The outputs of one key keep their order.
 */
final class SourceOrderKeys {
    /** Sorts after all sources. */
    static final int LAST_SOURCE = Integer.MAX_VALUE;

    private SourceOrderKeys() {}

    /** Writes 1 plus the number of significant bytes, or 0 for a negative {@code number}, and then those bytes. */
    static void writeNumber(ByteWriter writer, long number) {
        int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(number) + 7) / Byte.SIZE;
        writer.writeByte(number < 0 ? 0 : byteCount + 1);
        for (int index = byteCount - 1; index >= 0; index--) {
            writer.writeByte((int) (number >>> (index * Byte.SIZE)));
        }
    }

    static void writePath(ByteWriter writer, long first, long second, long third) {
        writeNumber(writer, first);
        writeNumber(writer, second);
        writeNumber(writer, third);
    }
}
