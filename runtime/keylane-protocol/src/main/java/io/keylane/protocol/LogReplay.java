package io.keylane.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replay of the exchange log of an unaligned checkpoint. It may take several epochs and attempts. Its first pass omits the
 * {@code failedRecords} and the later records of their keys, and a second pass applies those once the first is committed.
 *
 * @param attempt that of the unaligned checkpoint
 * @param positions for each flow, and within it each log shard of {@code vector}, the number of its records after the cursors that the first
 *     pass has passed, or {@link #END_POSITION}. Each source is a flow. A replay that release 0.4.0 began has one for all.
 * @param failedRecords set only in an assignment
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record LogReplay(
        int attempt,
        EpochVector vector,
        long[] positions,
        List<DeferredKey> deferredKeys,
        List<FailedRecord> failedRecords) {
    public static final long END_POSITION = Long.MAX_VALUE;

    /** In one log, the records with {@code keyHash} are unapplied from {@code position} on. */
    public record DeferredKey(int logIndex, int keyHash, long position) {}

    /** A source record that has failed an attempt. */
    public record FailedRecord(String source, int partition, long offset) {}

    public static LogReplay createInitial(int attempt, EpochVector vector) {
        int flowCount = Math.max(1, vector.sourceNames().size());
        return new LogReplay(attempt, vector, new long[flowCount * countLogShards(vector)], List.of(), List.of());
    }

    private static int countLogShards(EpochVector vector) {
        return vector.logShards().stream().mapToInt(shards -> shards.length).sum();
    }

    public int countFlows() {
        return positions.length / countLogShards(vector);
    }

    /** Returns the flows whose logged records are all applied, while those of another flow are not. */
    public int[] listFinishedFlows() {
        int shardCount = countLogShards(vector);
        return isFirstPassFinished() || !deferredKeys.isEmpty()
                ? new int[0]
                : IntStream.range(0, countFlows())
                        .filter(flow -> Arrays.stream(positions, flow * shardCount, (flow + 1) * shardCount)
                                .allMatch(position -> position == END_POSITION))
                        .toArray();
    }

    /** Returns the highest position of each log. */
    public static long[] mergePositions(long[] first, long[] second) {
        return IntStream.range(0, first.length)
                .mapToLong(index -> Math.max(first[index], second[index]))
                .toArray();
    }

    public LogReplay withProgress(long[] newPositions, List<DeferredKey> newDeferredKeys) {
        return new LogReplay(attempt, vector, newPositions, newDeferredKeys, failedRecords);
    }

    public LogReplay withFailedRecords(List<FailedRecord> records) {
        return new LogReplay(attempt, vector, positions, deferredKeys, records);
    }

    public boolean isFirstPassFinished() {
        return Arrays.stream(positions).allMatch(position -> position == END_POSITION);
    }

    public boolean isFinished() {
        return isFirstPassFinished() && deferredKeys.isEmpty();
    }

    public boolean hasSameLog(@Nullable LogReplay other) {
        return other != null && describeLog().equals(other.describeLog());
    }

    /** Returns a value that changes with the set of unapplied records. */
    public String computeVersion() {
        String description = describeLog() + Arrays.toString(positions) + deferredKeys;
        return UUID.nameUUIDFromBytes(description.getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    private String describeLog() {
        return attempt
                + vector.workers().stream()
                        .map(worker -> worker.epoch() + Arrays.toString(worker.cursorLags()))
                        .toList()
                        .toString();
    }
}
