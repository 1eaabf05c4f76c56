package io.keylane.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.NodeLoad;
import io.keylane.storage.runtime.StorageMetrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
    private static final long MILLISECOND = 1_000_000;

    private final LoadMeter meter = new LoadMeter(new StorageMetrics(new SimpleMeterRegistry()), 0);
    private long nowNanos;
    private long deviceReadCount;

    /** Finishes 100 keys in each 10 ms, and returns the last load. */
    private NodeLoad runReads(int deviceReadsPerStep, int delayMillis, int durationMillis) {
        for (int step = 0; step < durationMillis / 10; step++) {
            nowNanos += 10 * MILLISECOND;
            deviceReadCount += deviceReadsPerStep;
            meter.startReads(100);
            meter.finishReads(100, delayMillis * MILLISECOND);
            meter.updateLoad(false, deviceReadCount, nowNanos);
        }
        return meter.getLoad();
    }

    @Test
    void queuesOnlyBehindEnoughKeysToKeepDeviceBusy() {
        assertThat(meter.startReads(255)).isFalse();
        assertThat(meter.startReads(1)).isFalse();
        assertThat(meter.startReads(1)).isTrue();
    }

    @Test
    void reportsDelayOnlyIfReadsUseDevice() {
        assertThat(runReads(1, 80, 200).queueDelayMillis()).isZero();
        assertThat(runReads(50, 80, 200).queueDelayMillis()).isEqualTo(80);
        assertThat(runReads(50, 0, 200).queueDelayMillis()).isZero();
    }

    @Test
    void isNotDegradedByMoreLoadOrLessLoadOrReadsOfStart() {
        deviceReadCount = 1_000_000;

        assertThat(runReads(100, 80, 5000).isDegraded()).isFalse();
        assertThat(runReads(60, 80, 5000).isDegraded()).isFalse();
        assertThat(runReads(10, 5, 5000).isDegraded()).isFalse();
    }

    @Test
    void isDegradedBelowHalfOfPeakRateWithIncreasingBackOff() {
        runReads(100, 5, 3000);

        assertThat(runReads(40, 80, 700).isDegraded()).isTrue();
        assertThat(runReads(0, 0, 9000).isDegraded()).isTrue();
        assertThat(runReads(0, 0, 1000).isDegraded()).isFalse();
        runReads(40, 80, 700);
        assertThat(runReads(0, 0, 18_000).isDegraded()).isTrue();
        assertThat(runReads(100, 5, 5000).isDegraded()).isFalse();
    }
}
