package io.keylane.store.lsm.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.state.State;
import io.keylane.store.lsm.compaction.CompactionPolicy.Choice;
import io.keylane.store.lsm.compaction.CompactionPolicy.Purpose;
import io.keylane.store.run.LargeValues;
import io.keylane.store.run.RunStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionPolicyTest {
    private static final long FLUSH_BYTES = 30_000_000;
    private static final CompactionPolicy POLICY = new CompactionPolicy(2, 16 << 10);

    private final List<RunStatistics> runs = new ArrayList<>();

    private static RunStatistics createRun(long dataBytes, long overwrittenBytes, long expiry) {
        return new RunStatistics(
                dataBytes / 50,
                0,
                dataBytes,
                overwrittenBytes,
                new long[] {expiry},
                RunStatistics.UNKNOWN_WATERMARK,
                0,
                LargeValues.NONE);
    }

    /** Returns the run of the flushes after {@code start} through {@code end}. A flush takes one unit of time. */
    private static RunStatistics createRunOfFlushes(long start, long end, long ttl) {
        long[] expiries = LongStream.range(0, 17)
                .map(index -> ttl == State.NO_EXPIRY ? ttl : ttl + start + 1 + (end - start) * (2 * index + 1) / 34)
                .toArray();
        long dataBytes = (end - start) * FLUSH_BYTES;
        return new RunStatistics(dataBytes / 50, 0, dataBytes, 0, expiries, start, end, LargeValues.NONE);
    }

    /** Returns the bytes that the flush and its merges write. */
    private long flushAndMerge(CompactionPolicy policy, long time, long ttl) {
        runs.add(0, createRunOfFlushes(time - 1, time, ttl));
        long writtenBytes = FLUSH_BYTES;
        for (List<Choice> choices = policy.listChoices(runs, time);
                !choices.isEmpty();
                choices = policy.listChoices(runs, time)) {
            List<RunStatistics> inputs =
                    runs.subList(choices.get(0).start(), choices.get(0).end());
            long start = Math.max(time - ttl, inputs.get(inputs.size() - 1).startWatermark());
            long end = inputs.get(0).endWatermark();
            inputs.clear();
            if (start < end) {
                inputs.add(createRunOfFlushes(start, end, ttl));
                writtenBytes += inputs.get(0).dataBytes();
            }
        }
        return writtenBytes;
    }

    @Test
    void keepsRunCountAndWriteAmplificationLowWhileShardGrowsTo30Gigabytes() {
        long writtenBytes = 0;
        for (int time = 1; time <= 1000; time++) {
            writtenBytes += flushAndMerge(POLICY, time, State.NO_EXPIRY);
            assertThat(runs).hasSizeLessThan(24);
        }
        assertThat(writtenBytes).isLessThan(9 * 500 * FLUSH_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 12})
    void holdsFewExpiredBytesAndNeverRewritesWholeShardUnderSteadyExpiry(int shardId) {
        long ttl = 1000;
        long writtenBytes = 0;
        for (long time = 1; time <= 5 * ttl; time++) {
            long stepBytes = flushAndMerge(new CompactionPolicy(shardId, 16 << 10), time, ttl);
            writtenBytes += stepBytes;
            assertThat(stepBytes).isLessThan(ttl * FLUSH_BYTES / 3);
            assertThat(CompactionPolicy.sumDataBytes(runs)).isLessThan(ttl * FLUSH_BYTES * 5 / 4);
            assertThat(runs).hasSizeLessThan(CompactionPolicy.MAX_RUN_COUNT / 2);
        }
        assertThat(writtenBytes).isLessThan(5 * ttl * FLUSH_BYTES * 9 / 2);
    }

    @Test
    void mergesManyRunsWhoseSizesNeverMeetTheRatio() {
        IntStream.range(0, 38).forEach(age -> runs.add(createRun((1L << 20) << age, 0, State.NO_EXPIRY)));

        assertThat(POLICY.listChoices(runs, 0)).containsExactly(new Choice(0, 19, Purpose.RUN_COUNT));
    }

    @Test
    void defersMergesOnlyWhileRunsAreFewAndHaveLittleGarbage() {
        assertThat(canDeferMerge(19, createRun(1 << 20, 0, State.NO_EXPIRY))).isTrue();
        assertThat(canDeferMerge(20, createRun(1 << 20, 0, State.NO_EXPIRY))).isFalse();
        assertThat(canDeferMerge(8, createRun(1 << 20, 0, 0))).isFalse();
        assertThat(canDeferMerge(8, createRun(1 << 20, 1 << 20, State.NO_EXPIRY)))
                .isFalse();
    }

    private static boolean canDeferMerge(int runCount, RunStatistics run) {
        return CompactionPolicy.canDeferMerge(
                POLICY.listChoices(Collections.nCopies(runCount, run), 0).get(0), runCount);
    }

    @Test
    void neverExpiresEntriesWithoutExpiryAtFinalWatermark() {
        assertThat(POLICY.listChoices(List.of(createRunOfFlushes(0, 1, State.NO_EXPIRY)), Long.MAX_VALUE))
                .isEmpty();
    }
}
