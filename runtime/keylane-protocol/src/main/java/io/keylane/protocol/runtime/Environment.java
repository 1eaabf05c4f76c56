package io.keylane.protocol.runtime;

import io.keylane.protocol.NodeEndpoint;
import java.util.random.RandomGenerator;

/** Everything nondeterministic that the state machines of one node use. */
public interface Environment {
    NodeEndpoint getEndpoint();

    /** Returns the loop on which the transport delivers messages. Its actions must not block. */
    EventLoop getMainLoop();

    /** Returns a new loop with its own thread. Its actions may block or compute for a long time. */
    EventLoop createLoop(String name);

    Transport getTransport();

    /** Returns a new generator, for one thread. */
    RandomGenerator createRandom();

    /** Returns the wall-clock time, for display and processing-time timers. It may jump. */
    long getEpochMillis();

    default ProcessorMeter createProcessorMeter() {
        return ProcessorMeter.UNLIMITED;
    }
}
