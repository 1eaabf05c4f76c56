package io.keylane.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputGapsTest {
    @ParameterizedTest(name = "from {0} to {1} at {2}")
    @CsvSource({
        "0, 1000, 1000, 700",
        "400, 500, 1000, 700",
        "900, 1000, 1000, 250",
        "900, 1000, 5000, 250",
        "900, 2000, 5000, 4000"
    })
    void findsLongestGapOfAnySinglePartition(long start, long end, long now, long expectedGapMillis) {
        OutputGaps gaps = new OutputGaps(2);
        List.of(0L, 250L, 500L, 750L, 1000L).forEach(time -> gaps.addArrival(0, time));
        List.of(0L, 100L, 800L, 1000L).forEach(time -> gaps.addArrival(1, time));

        assertThat(gaps.findLongestGapMillis(start, end, now)).isEqualTo(expectedGapMillis);
    }
}
