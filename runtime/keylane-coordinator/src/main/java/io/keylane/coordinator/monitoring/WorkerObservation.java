package io.keylane.coordinator.monitoring;

import io.keylane.protocol.Failure;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one live worker has last reported about itself.
 *
 * @param isMember whether this process has tasks in the current attempt
 * @param processor null unless the worker has tasks
 * @param exclusion why it gets no tasks, as the continuation of a sentence that starts with its name; otherwise empty
 */
public record WorkerObservation(
        String name,
        boolean isMember,
        String connectorOutage,
        List<String> unreachableNodes,
        @Nullable ProcessorSample processor,
        String exclusion,
        @Nullable Failure backfillFailure) {}
