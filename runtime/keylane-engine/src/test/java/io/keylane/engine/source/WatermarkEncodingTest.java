package io.keylane.engine.source;

import static io.keylane.engine.source.WatermarkEncoding.WITHOUT_EVENT_TIME;
import static io.keylane.engine.source.WatermarkEncoding.combineWatermarks;
import static io.keylane.engine.source.WatermarkEncoding.decodeWatermark;
import static io.keylane.engine.source.WatermarkEncoding.encodeEnded;
import static io.keylane.engine.source.WatermarkEncoding.encodeIdle;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Timer;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatermarkEncodingTest {
    @Test
    void keepsWatermarkOfEndedPartitionUntilAllHaveEnded() {
        assertThat(decodeWatermark(combineWatermarks(encodeEnded(7), WITHOUT_EVENT_TIME)))
                .isEqualTo(7);
        assertThat(decodeWatermark(combineWatermarks(encodeEnded(7), encodeIdle(9))))
                .isEqualTo(9);
        assertThat(decodeWatermark(combineWatermarks(encodeEnded(7), 3))).isEqualTo(3);
        assertThat(decodeWatermark(combineWatermarks(encodeEnded(7), encodeEnded(3))))
                .isEqualTo(Timer.END_OF_INPUT_MILLIS);
    }

    @Test
    void combinesInAnyGrouping() {
        List<Long> values = List.of(
                Long.MIN_VALUE,
                5L,
                encodeIdle(Long.MIN_VALUE),
                encodeIdle(4),
                WITHOUT_EVENT_TIME,
                encodeEnded(Long.MIN_VALUE),
                encodeEnded(-3),
                encodeEnded(6),
                Long.MAX_VALUE);
        for (long first : values) {
            assertThat(combineWatermarks(first, Long.MAX_VALUE)).isEqualTo(first);
            for (long second : values) {
                values.forEach(third -> assertThat(combineWatermarks(combineWatermarks(first, second), third))
                        .isEqualTo(combineWatermarks(first, combineWatermarks(second, third))));
            }
        }
    }
}
