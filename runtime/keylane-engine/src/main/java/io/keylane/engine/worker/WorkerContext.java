package io.keylane.engine.worker;

import io.keylane.api.connector.Destination;
import io.keylane.engine.broadcast.BroadcastTables;
import io.keylane.engine.cache.RetainedCaches;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.protocol.runtime.Environment;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.List;
import java.util.stream.Stream;

/**
 * What all attempts of one worker share.
 *
 * @param destinations null for a job without sinks
 * @param taskLoops one per task thread
 * @param caches one per task slot. Slot i runs the worker's task i with graph i of {@code job}
 */
record WorkerContext(
        Environment environment,
        PreparedJob job,
        List<Destination> destinations,
        List<TimedLoop> taskLoops,

        EffectBudget effectBudget,
        ReplayMarks replayMarks,

        WorkerSettings settings,
        MeterRegistry registry,
        EpochTrace trace,
        BroadcastTables broadcasts,
        List<RetainedCaches> caches) {

    WorkerContext(
            Environment environment,
            PreparedJob job,
            List<Destination> destinations,
            List<TimedLoop> taskLoops,
            EffectBudget effectBudget,
            WorkerSettings settings,
            MeterRegistry registry,
            EpochTrace trace,
            BroadcastTables broadcasts) {
        this(
                environment,
                job,
                destinations,
                taskLoops,
                effectBudget,
                new ReplayMarks(),
                settings,
                registry,
                trace,
                broadcasts,
                Stream.generate(RetainedCaches::new).limit(job.graphs().size()).toList());
    }

    int getThreadIndex(int slotIndex) {
        return slotIndex % taskLoops.size();
    }

    boolean isWarmUp() {
        return environment instanceof WarmUpEnvironment;
    }

    /** Returns a context on the same task slots, whose messages, output and meters are separate. */
    WorkerContext createIsolatedContext(Environment newEnvironment, List<Destination> newDestinations) {
        return new WorkerContext(
                newEnvironment,
                job,
                newDestinations,
                taskLoops,
                effectBudget,
                settings,
                new CompositeMeterRegistry(),
                new EpochTrace(new CompositeMeterRegistry()),
                broadcasts);
    }
}
