package io.keylane.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScoreLatenciesTest {
    private static final ScoreLatencies.Schedule ONE_EVENT_PER_MILLISECOND = new ScoreLatencies.Schedule() {
        @Override
        public long getScheduledIndex(long epochMillis) {
            return epochMillis;
        }

        @Override
        public long getScheduledEpochMillis(long eventIndex) {
            return eventIndex;
        }
    };

    @Test
    void attributesStallToEventsThatWereSentDuringIt() {
        var latencies =
                new ScoreLatencies(ONE_EVENT_PER_MILLISECOND, index -> true, index -> index < 500 ? 500 : index + 20);

        assertThat(latencies.computeP99Millis(0, 999)).isEqualTo(491);
        assertThat(latencies.computeP99Millis(500, 999)).isEqualTo(20);
    }

    @Test
    void ignoresEventsWithoutScore() {
        var latencies = new ScoreLatencies(
                ONE_EVENT_PER_MILLISECOND, index -> index % 2 == 0, index -> index + (index % 2 == 0 ? 20 : 9000));

        assertThat(latencies.computeP99Millis(0, 999)).isEqualTo(20);
    }
}
