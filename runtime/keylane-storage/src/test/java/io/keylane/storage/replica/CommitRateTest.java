package io.keylane.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitRateTest {
    @ParameterizedTest
    @CsvSource({"7, 0", "8 7, 1", "40 30 20 10, 30", "715 199, 1", "715 714 199, 2", "720 718 716 714 199, 8"})
    void ignoresStepThatSpansAnOutage(String epochs, long expectedCount) {
        long[] sampledEpochs =
                Arrays.stream(epochs.split(" ")).mapToLong(Long::parseLong).toArray();

        assertThat(CommitSamples.estimateEpochCount(sampledEpochs)).isEqualTo(expectedCount);
    }
}
