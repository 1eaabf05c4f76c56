package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What compaction needs to know about a run. {@code expirySamples} holds evenly spaced quantiles of the expiry times
 * of its bytes. {@code overwrittenBytes} estimates the older values that the run's values replace, and includes {@link LargeValues#removedBytes}.
 * Its entries were written between {@code startWatermark}, which may be {@link #UNKNOWN_WATERMARK}, and {@code endWatermark}.
 */
public record RunStatistics(
        long entryCount,
        long tombstoneCount,
        long dataBytes,
        long overwrittenBytes,
        long[] expirySamples,
        long startWatermark,
        long endWatermark,
        LargeValues largeValues) {
    public static final long UNKNOWN_WATERMARK = Long.MIN_VALUE;

    private static final int QUANTILE_COUNT = 17;

    /** Returns {@code State.NO_EXPIRY} unless most bytes expire. */
    public long getMedianExpiry() {
        return expirySamples[expirySamples.length / 2];
    }

    /** Estimates the bytes of the entries that are expired at {@code watermark}. */
    public long estimateExpiredBytes(long watermark) {
        int expiredCount = 0;
        while (expiredCount < expirySamples.length
                && expirySamples[expiredCount] <= Math.min(watermark, State.NO_EXPIRY - 1)) {
            expiredCount++;
        }
        return dataBytes * expiredCount / expirySamples.length;
    }

    RunStatistics withLargeValues(LargeValues values) {
        return new RunStatistics(
                entryCount,
                tombstoneCount,
                dataBytes,
                overwrittenBytes,
                expirySamples,
                startWatermark,
                endWatermark,
                values);
    }

    /** Omits {@code largeValues}, which end the {@link RunDirectory}. */
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(entryCount);
        writer.writeVarLong(tombstoneCount);
        writer.writeVarLong(dataBytes);
        writer.writeVarLong(overwrittenBytes);
        writer.writeVarLong(expirySamples.length);
        Arrays.stream(expirySamples).forEach(writer::writeLong);
        writer.writeLong(startWatermark);
        writer.writeLong(endWatermark);
    }

    static RunStatistics readFrom(ByteReader reader, boolean isVersion3) {
        return new RunStatistics(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                LongStream.range(0, reader.readVarInt())
                        .map(index -> reader.readLong())
                        .toArray(),
                isVersion3 ? UNKNOWN_WATERMARK : reader.readLong(),
                isVersion3 ? UNKNOWN_WATERMARK : reader.readLong(),
                LargeValues.NONE);
    }

    static final class Builder {
        private final long[] samples = new long[256];
        private int sampleCount;
        private long strideBytes = 1;
        private long entryCount;
        private long tombstoneCount;
        private long dataBytes;
        private long overwrittenBytes;
        private long largeEntryCount;
        private long largeBytes;
        private long removedBytes;

        void addRemovedBytes(long byteCount) {
            removedBytes += byteCount;
            overwrittenBytes += byteCount;
        }

        void addOverwrittenBytes(long byteCount) {
            overwrittenBytes += byteCount;
        }

        void addEntry(int entryBytes, long expiry, boolean isTombstone) {
            entryCount++;
            tombstoneCount += isTombstone ? 1 : 0;
            dataBytes += entryBytes;
            if (!isTombstone && entryBytes >= KeySample.SMALL_CELL_BYTES) {
                largeEntryCount++;
                largeBytes += entryBytes;
            }
            // Sample i describes byte (i + 1) * strideBytes.
            while ((sampleCount + 1) * strideBytes <= dataBytes) {
                samples[sampleCount++] = expiry;
                if (sampleCount == samples.length) {
                    sampleCount /= 2;
                    strideBytes *= 2;
                    for (int index = 0; index < sampleCount; index++) {
                        samples[index] = samples[2 * index + 1];
                    }
                }
            }
        }

        RunStatistics build(long startWatermark, long endWatermark) {
            Arrays.sort(samples, 0, sampleCount);
            long[] quantiles = new long[QUANTILE_COUNT];
            Arrays.setAll(quantiles, index -> samples[(2 * index + 1) * sampleCount / (2 * QUANTILE_COUNT)]);
            return new RunStatistics(
                    entryCount,
                    tombstoneCount,
                    dataBytes,
                    overwrittenBytes,
                    quantiles,
                    startWatermark,
                    endWatermark,
                    new LargeValues(largeEntryCount, largeBytes, removedBytes));
        }
    }
}
