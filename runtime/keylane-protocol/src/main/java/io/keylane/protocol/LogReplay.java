package io.keylane.protocol;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The replay of the exchange log of an unaligned checkpoint. It may take several epochs and attempts.
 *
 * @param attempt that of the unaligned checkpoint
 * @param positions for each log shard of {@code vector}, in order, the number of its records after the cursors that are applied, or
 *     {@link #END_POSITION}
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record LogReplay(int attempt, EpochVector vector, long[] positions) {
    public static final long END_POSITION = Long.MAX_VALUE;

    public static LogReplay createInitial(int attempt, EpochVector vector) {
        return new LogReplay(
                attempt,
                vector,
                new long
                        [vector.logShards().stream()
                                .mapToInt(shards -> shards.length)
                                .sum()]);
    }

    /** Returns the highest position of each log. */
    public static long[] mergePositions(long[] first, long[] second) {
        return IntStream.range(0, first.length)
                .mapToLong(index -> Math.max(first[index], second[index]))
                .toArray();
    }

    public LogReplay withPositions(long[] newPositions) {
        return new LogReplay(attempt, vector, newPositions);
    }

    public boolean isFinished() {
        return Arrays.stream(positions).allMatch(position -> position == END_POSITION);
    }
}
