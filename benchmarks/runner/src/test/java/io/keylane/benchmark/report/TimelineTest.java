package io.keylane.benchmark.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final Timeline TIMELINE = Timeline.parseCsv(List.of(
            "epoch_ms,event_count,other_cards_p50_ms,other_cards_p99_ms,hot_card_p99_ms",
            "0,10,50,100,",
            "1000,10,50,100,",
            "2000,0,,,",
            "3000,20,900,1500,",
            "4000,10,50,100,300",
            "5000,10,50,100,",
            "6000,10,50,100,",
            "7000,10,50,100,",
            "8000,10,50,400,"));

    @Test
    void recoversAtFirstOfThreeSecondsWithinTarget() {
        assertEquals(4, TIMELINE.computeRecoverySeconds(1));
        assertEquals(0, TIMELINE.computeRecoverySeconds(5));
    }

    @Test
    void interpolatesEventCountWithinSecond() {
        assertEquals(30, TIMELINE.countEventsUntil(3500));
    }
}
