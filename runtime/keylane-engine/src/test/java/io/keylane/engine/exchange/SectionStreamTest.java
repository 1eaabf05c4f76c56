package io.keylane.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The watermark of an element identifies it. */
final class SectionStreamTest {
    private final List<Long> pushed = new ArrayList<>();
    private final List<Long> received = new ArrayList<>();
    private final SectionStream stream = new SectionStream(
            0, element -> pushed.add(element.watermark()), element -> received.add(element.watermark()));

    @Test
    void pushesUncommittedEpochsOnceTheyAreAligned() {
        stream.sendElement(createElement(1, 10, true));
        stream.sendElement(createElement(2, 20, true));
        stream.sendElement(createElement(3, 30, false));
        stream.releaseElements(1);
        assertThat(pushed).isEmpty();

        stream.pushThrough(3);
        stream.sendElement(createElement(3, 31, true));
        stream.sendElement(createElement(4, 40, true));

        assertThat(pushed).containsExactly(20L, 30L, 31L);
    }

    @Test
    void holdsFramesUntilEarlierSectionsHaveArrived() {
        stream.receiveFrame(createElement(2, 20, false));
        stream.receiveFrame(createElement(2, 21, true));
        assertThat(received).isEmpty();
        assertThat(stream.needsSection(2)).isFalse();

        stream.receiveSection(createElement(1, 10, true));

        assertThat(received).containsExactly(10L, 20L, 21L);
    }

    @Test
    void takesEachEpochFromOnePath() {
        stream.receiveSection(createElement(1, 10, true));
        stream.receiveFrame(createElement(1, 11, true));
        stream.receiveFrame(createElement(2, 20, false));

        assertThat(stream.needsSection(2)).isFalse();
        stream.receiveFrame(createElement(2, 21, true));
        assertThat(stream.needsSection(3)).isTrue();
        assertThat(received).containsExactly(10L, 20L, 21L);
    }

    private static StreamElement createElement(long epoch, long id, boolean closesEpoch) {
        return new StreamElement(epoch, List.of(), id, closesEpoch, new long[0], 0, null, 0);
    }
}
