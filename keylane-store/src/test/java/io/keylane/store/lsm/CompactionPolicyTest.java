package io.keylane.store.lsm;

import java.util.ArrayList;
import java.util.stream.IntStream;
import java.util.List;
import io.keylane.store.run.RunStatistics;
import io.keylane.api.state.State;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
class CompactionPolicyTest {
    private static RunStatistics createRun(long dataBytes) {
        return new RunStatistics(dataBytes / 50, 0, dataBytes, new long[] {State.NO_EXPIRY});
    }

    @Test
    void keepsRunCountAndWriteAmplificationLowWhileShardGrowsTo30Gigabytes() {
        long flushBytes = 30_000_000;
        List<RunStatistics> runs = new ArrayList<>();
        long writtenBytes = 0;
        for (int flush = 0; flush < 1000; flush++) {
            runs.add(0, createRun(flushBytes));
            writtenBytes += flushBytes;
            for (int count; (count = CompactionPolicy.chooseRunCount(runs, runs.size(), 0)) > 0; ) {
                long mergedBytes = CompactionPolicy.sumDataBytes(runs.subList(0, count));
                runs.subList(0, count).clear();
                runs.add(0, createRun(mergedBytes));
                writtenBytes += mergedBytes;
            }
            assertThat(runs).hasSizeLessThan(18);
        }
        assertThat(writtenBytes).isLessThan(6 * 1000 * flushBytes);
    }

    @Test
    void mergesManyRunsWhoseSizesNeverMeetTheRatio() {
        List<RunStatistics> runs = IntStream.range(0, 30).mapToObj(age -> createRun((1L << 20) << age)).toList();

        assertThat(CompactionPolicy.chooseRunCount(runs, 29, 0)).isEqualTo(14);
    }

    @Test
    void neverExpiresEntriesWithoutExpiryAtFinalWatermark() {
        assertThat(CompactionPolicy.hasExcessGarbage(List.of(createRun(1 << 20)), Long.MAX_VALUE)).isFalse();
    }
}
