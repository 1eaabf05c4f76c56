package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.ControlMessage.EpochTimes;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EpochTraceTest {
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final EpochTrace trace = new EpochTrace(registry);

    @Test
    void givesNoTimeToSkippedPhase() {
        trace.addEpoch(2, 5, 1234, 40_000, new EpochTimes(7, 1_400, 0, 20_000, 30_000, 35_000, 60_000));

        assertThat(trace.formatCsv(0).lines())
                .containsExactly(
                        "sequence,attempt,lane,epoch,trigger_unix_ms,barrier_end_ms,alignment_end_ms,drain_end_ms,staging_end_ms,commit_end_ms,publication_end_ms",
                        "1,2,5,7,1234,1,1,20,30,35,60");
        assertThat(getTotalMillis("open")).isEqualTo(40);
        assertThat(getTotalMillis("alignment")).isZero();
        assertThat(getTotalMillis("drain")).isEqualTo(18.6);
    }

    @Test
    void keepsLatestEpochsAndIgnoresSequenceOfEarlierProcess() {
        int count = EpochTrace.MAX_ENTRY_COUNT + 10;
        for (int epoch = 1; epoch <= count; epoch++) {
            trace.addEpoch(1, 0, 0, 0, new EpochTimes(epoch, 0, 0, 0, 0, 0, 0));
        }

        assertThat(trace.listEntries(0).get(0).sequence()).isEqualTo(11);
        assertThat(trace.listEntries(count - 2)).hasSize(2);
        assertThat(trace.listEntries(count)).isEmpty();
        assertThat(trace.listEntries(count + 1)).hasSize(EpochTrace.MAX_ENTRY_COUNT);
    }

    private double getTotalMillis(String phase) {
        return registry.get(EpochTrace.PHASE_METER).tag("phase", phase).timer().totalTime(TimeUnit.MILLISECONDS);
    }
}
