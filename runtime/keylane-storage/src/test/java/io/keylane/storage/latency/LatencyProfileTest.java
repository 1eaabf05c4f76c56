package io.keylane.storage.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LatencyProfileTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            none                               |     0 |       0 |      0
            fixed:50ms                         | 50000 |   50000 |  50000
            fixed:0.5ms                        |   500 |     500 |    500
            uniform:2ms-10ms                   |  2000 |   10000 |   6000
            remote                             |  2000 |   60000 |   6588
            25%=fixed:1s, none                 |     0 | 1000000 | 250000
            50%=fixed:100us,50%=fixed:300us    |   100 |     300 |    200
            """)
    void drawsFromSpecifiedDistribution(String spec, long minMicros, long maxMicros, double meanMicros) {
        LatencyProfile profile = LatencyProfile.parse(spec);
        SplittableRandom random = new SplittableRandom(1);

        LongSummaryStatistics delays = LongStream.generate(() -> profile.drawDelayNanos(random))
                .limit(2_000_000)
                .summaryStatistics();

        assertThat(delays.getMin()).isGreaterThanOrEqualTo(minMicros * 1000);
        assertThat(delays.getMax()).isLessThanOrEqualTo(maxMicros * 1000);
        assertThat(delays.getAverage()).isCloseTo(meanMicros * 1000, withinPercentage(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "fixed:50",
                "fixed:-1ms",
                "fixed:601s",
                "uniform:10ms-2ms",
                "none,none",
                "40%=none",
                "101%=fixed:1ms,none"
            })
    void namesInvalidSpec(String spec) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LatencyProfile.parse(spec))
                .withMessageContaining("spec='" + spec + "'");
    }
}
