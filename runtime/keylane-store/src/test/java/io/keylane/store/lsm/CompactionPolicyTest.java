package io.keylane.store.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.state.State;
import io.keylane.store.run.RunStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
    private static RunStatistics createRun(long dataBytes) {
        return new RunStatistics(dataBytes / 50, 0, dataBytes, 0, new long[] {State.NO_EXPIRY});
    }

    @Test
    void keepsRunCountAndWriteAmplificationLowWhileShardGrowsTo30Gigabytes() {
        long flushBytes = 30_000_000;
        List<RunStatistics> runs = new ArrayList<>();
        long writtenBytes = 0;
        for (int flush = 0; flush < 1000; flush++) {
            runs.add(0, createRun(flushBytes));
            writtenBytes += flushBytes;
            for (int count; (count = CompactionPolicy.chooseRunCount(runs, runs.size(), 0, 8, 16 << 10)) > 0; ) {
                long mergedBytes = CompactionPolicy.sumDataBytes(runs.subList(0, count));
                runs.subList(0, count).clear();
                runs.add(0, createRun(mergedBytes));
                writtenBytes += mergedBytes;
            }
            assertThat(runs).hasSizeLessThan(24);
        }
        assertThat(writtenBytes).isLessThan(9 * 500 * flushBytes);
    }

    @Test
    void mergesManyRunsWhoseSizesNeverMeetTheRatio() {
        List<RunStatistics> runs = IntStream.range(0, 34)
                .mapToObj(age -> createRun((1L << 20) << age))
                .toList();

        assertThat(CompactionPolicy.chooseRunCount(runs, 33, 0, 8, 16 << 10)).isEqualTo(16);
    }

    @Test
    void defersMergesOnlyWhileRunsAreFewAndHaveLittleGarbage() {
        RunStatistics liveRun = createRun(1 << 20);
        RunStatistics expiredRun = new RunStatistics(1000, 0, 1 << 20, 0, new long[] {0});
        RunStatistics overwritingRun = new RunStatistics(1000, 0, 1 << 20, 1 << 20, new long[] {State.NO_EXPIRY});

        assertThat(CompactionPolicy.canDeferMerge(Collections.nCopies(19, liveRun), 0))
                .isTrue();
        assertThat(CompactionPolicy.canDeferMerge(Collections.nCopies(20, liveRun), 0))
                .isFalse();
        assertThat(CompactionPolicy.canDeferMerge(Collections.nCopies(8, expiredRun), 0))
                .isFalse();
        assertThat(CompactionPolicy.canDeferMerge(Collections.nCopies(8, overwritingRun), 0))
                .isFalse();
    }

    @Test
    void neverExpiresEntriesWithoutExpiryAtFinalWatermark() {
        assertThat(CompactionPolicy.hasExcessGarbage(List.of(createRun(1 << 20)), Long.MAX_VALUE))
                .isFalse();
    }
}
