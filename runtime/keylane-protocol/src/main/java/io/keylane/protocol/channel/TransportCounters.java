package io.keylane.protocol.channel;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The totals of all channels of one process. Any thread may read them.
 *
 * @param sentBytes the first transmissions of messages
 * @param replayedBytes further transmissions, after a change of connection
 * @param droppedMessageCount the unacknowledged messages of sessions that were reset
 */
public record TransportCounters(
        LongAdder sentMessageCount,
        LongAdder sentBytes,
        LongAdder replayedBytes,
        LongAdder droppedMessageCount,
        LongAdder receivedMessageCount,
        AtomicLong backlogBytes,
        MessageKindCounters kinds) {
    TransportCounters() {
        this(
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new AtomicLong(),
                new MessageKindCounters());
    }
}
