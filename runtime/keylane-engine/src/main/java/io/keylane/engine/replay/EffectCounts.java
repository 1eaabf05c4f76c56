package io.keylane.engine.replay;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/**
 * Counts the effects of each source record of one task and epoch: the records that it sends to keyed operators, and directly to sinks. A
 * skip removes all effects of a logged record only if the log has that many unapplied ones.
 *
 * <pre>
 * repeated: encoded partition, first offset, last offset minus first offset, effect count (variable-width numbers)
 * </pre>
 *
 * Each range has the consecutive records with one count. Records with one effect are in none. The counts of a lane are those of its tasks, concatenated.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class EffectCounts {
    private final ByteWriter writer = new ByteWriter(0);

    private int recordPartition;
    private long recordOffset;
    private long recordEffectCount;

    private int rangePartition;
    private long rangeFirstOffset;
    private long rangeLastOffset;
    private long rangeEffectCount;

    /** The effects of one record are consecutive, and the offsets of a partition increase. */
    public void addEffect(int encodedPartition, long offset) {
        if (encodedPartition != recordPartition || offset != recordOffset) {
            finishRecord();
            recordPartition = encodedPartition;
            recordOffset = offset;
        }
        recordEffectCount++;
    }

    /** Returns the encoded counts, and starts the next epoch. */
    public byte[] takeCounts() {
        finishRecord();
        finishRange();
        byte[] counts = writer.toByteArray();
        writer.truncate(0);
        return counts;
    }

    /** {@code counts} must be those of an epoch in which the record has an effect. */
    static long findCount(byte[] counts, int encodedPartition, long offset) {
        for (ByteReader reader = new ByteReader(counts); reader.getRemainingBytes() > 0; ) {
            int partition = reader.readVarInt();
            long firstOffset = reader.readVarLong();
            long lastOffset = firstOffset + reader.readVarLong();
            long effectCount = reader.readVarLong();
            if (partition == encodedPartition && firstOffset <= offset && offset <= lastOffset) {
                return effectCount;
            }
        }
        return 1;
    }

    private void finishRecord() {
        if (recordEffectCount == 0) {
            return;
        }
        if (recordPartition != rangePartition || recordEffectCount != rangeEffectCount) {
            finishRange();
            rangePartition = recordPartition;
            rangeFirstOffset = recordOffset;
            rangeEffectCount = recordEffectCount;
        }
        rangeLastOffset = recordOffset;
        recordEffectCount = 0;
    }

    private void finishRange() {
        if (rangeEffectCount > 1) {
            writer.writeVarLong(rangePartition);
            writer.writeVarLong(rangeFirstOffset);
            writer.writeVarLong(rangeLastOffset - rangeFirstOffset);
            writer.writeVarLong(rangeEffectCount);
        }
        rangeEffectCount = 0;
    }
}
