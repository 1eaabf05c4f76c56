package io.keylane.storage.scrub;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.DiskUsage;
import io.keylane.storage.runtime.StorageSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ScrubPacerTest {
    @ParameterizedTest(name = "usedBytes={0}")
    @CsvSource({"1000000, 1", "12500, 4", "100, 32"})
    void readsFirstPassAtFullRateAndSpreadsLaterOnesOverInterval(long usedBytes, long expectedSeconds) {
        var pacer = new ScrubPacer(
                new StorageSettings.Scrub(SECONDS.toNanos(100), 1000), () -> new DiskUsage(usedBytes, 0));

        assertThat(pacer.computeDelayNanos(2 * usedBytes)).isEqualTo(2 * usedBytes * 1_000_000);
        assertThat(pacer.computeDelayNanos(1000)).isEqualTo(SECONDS.toNanos(expectedSeconds));
    }
}
