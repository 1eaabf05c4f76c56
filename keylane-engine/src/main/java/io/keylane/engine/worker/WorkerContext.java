package io.keylane.engine.worker;

import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/**
 * What all attempts of one worker share.
 *
 * @param taskLoops one per task slot; slot i runs the worker's task i with graph i of {@code job}
 */
record WorkerContext(
        Environment environment,
        PreparedJob job,
        List<EventLoop> taskLoops,
        WorkerSettings settings,
        MeterRegistry registry) {}
