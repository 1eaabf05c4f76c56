package io.keylane.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.Limits;
import io.keylane.testsupport.KnownIssue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlowControllerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long RECORD_BYTES = PendingBytes.TYPICAL_RECORD_BYTES;

    private final DrainBudget drainBudget = new DrainBudget(70 * MILLISECOND, 0);
    private final FlowController flow = new FlowController(
            10 << 20, 16 << 20, drainBudget, FlowController.computeInitialBytes(16, Long.MAX_VALUE), 0);
    private long nowNanos;
    private boolean isHotKey;

    @Test
    void followsRoundTimePerRecord() {
        runRounds(1000, 10 * MILLISECOND, 1000, 0);
        assertThat(flow.getLimitRecordCount()).as("70 ms at 10 us per record").isBetween(6_990L, 7_010L);

        runRounds(1000, 10 * MILLISECOND, 10, 0);
        assertThat(flow.getLimitRecordCount()).as("70 ms at 1 ms per record").isBetween(68L, 72L);
    }

    @KnownIssue("stress-11: each worker may send one record to each task before any is measured.")
    @Test
    void failsToFitFirstLargeRecordsOfManyWorkersInSmallHeap() {
        long heapBytes = 384 << 20;
        var budget = new EffectBudget(heapBytes / 6, 2, heapBytes);

        int workerCount = 32;
        long grantBytes =
                FlowController.computeInitialBytes(workerCount, budget.getMaxInitialRecordCount()) / workerCount;

        // Each sender with credit emits at least one record, and all of them may have the same receiver.
        long recordCount = Stream.generate(() ->
                        new OutputCredits(1, 2 * workerCount, grantBytes, 1 << 20, task -> 0, (index, byteCount) -> {}))
                .limit(workerCount)
                .filter(OutputCredits::adjustCredits)
                .count();

        assertThatThrownBy(
                        () -> assertThat(recordCount * Limits.MAX_VALUE_BYTES).isLessThan(heapBytes))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void triplesLimitOfHotKey() {
        isHotKey = true;

        runRounds(1000, 10 * MILLISECOND, 100, 0);

        assertThat(flow.getLimitRecordCount()).as("210 ms at 100 us per record").isBetween(2090L, 2110L);
    }

    @Test
    void growsOnlyForUnblockedRecordsWhileEpochIsOverdue() {
        drainBudget.recordTrigger(0);
        drainBudget.recordAlignment(0);
        nowNanos = 2000 * MILLISECOND;

        isHotKey = true;
        runRounds(10, 0, 10, 0);
        assertThat(flow.getLimitRecordCount()).isBetween(32L, 33L);

        isHotKey = false;
        runRounds(10, 0, 10, 0);
        assertThat(flow.getLimitRecordCount()).isBetween(132L, 133L);
    }

    @Test
    void admitsOneRecordOfIdleFlowUntilThatHasFinished() {
        for (int epoch = 0; epoch < 200; epoch++) {
            flow.finishEpoch(false);
        }
        flow.updateLimit(0, Long.MAX_VALUE);
        assertThat(flow.getLimitRecordCount()).isEqualTo(1);

        runRounds(1, 0, 1, 0);
        assertThat(flow.getLimitRecordCount()).isEqualTo(32);
    }

    @Test
    void keepsInitialLimitWhileNoRecordFinishes() {
        runRounds(1000, 10 * MILLISECOND, 0, 0);

        assertThat(flow.getLimitRecordCount()).isEqualTo(32);
    }

    @Test
    void recoversFromSlowRoundsWhileMostlyIdle() {
        runRounds(1000, 10 * MILLISECOND, 10, 0);
        runRounds(200, MILLISECOND / 5, 60, 0);

        assertThat(flow.getLimitRecordCount()).isGreaterThan(10_000);
    }

    @Test
    void shrinksOnlyInEpochsThatDoNotUseTheLimit() {
        runRounds(10, 0, 1000, 0);
        long limitBytes = flow.getLimitBytes();
        for (int epoch = 0; epoch < 200; epoch++) {
            flow.updateLimit(limitBytes, Long.MAX_VALUE);
            flow.finishEpoch(false);
        }
        assertThat(flow.getLimitBytes()).isEqualTo(limitBytes);

        for (int epoch = 0; epoch < 200; epoch++) {
            flow.updateLimit(0, Long.MAX_VALUE);
            flow.finishEpoch(false);
        }
        assertThat(flow.getLimitRecordCount()).isLessThan(100);
    }

    @Test
    void admitsOneEpochOfLargeWritesAndRecoversAfterThem() {
        runRounds(100, 0, 1000, 100_000);
        runRounds(1, 0, 1, 12 << 20);
        assertThat(flow.getLimitRecordCount()).isLessThanOrEqualTo(2);

        for (int roundTrip = 0; roundTrip < 20; roundTrip++) {
            runRounds(1, 0, flow.getLimitRecordCount(), 100 * flow.getLimitRecordCount());
        }
        assertThat(flow.getLimitRecordCount()).isGreaterThan(10_000);
    }

    private void runRounds(int roundCount, long durationNanos, long recordCount, long effectBytes) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += 10 * MILLISECOND;
            flow.recordRound(
                    new FlowController.Round(
                            durationNanos,
                            recordCount,
                            recordCount * RECORD_BYTES,
                            effectBytes,
                            recordCount * RECORD_BYTES,
                            isHotKey ? recordCount : 0),
                    nowNanos);
            flow.updateLimit(0, Long.MAX_VALUE);
        }
    }
}
