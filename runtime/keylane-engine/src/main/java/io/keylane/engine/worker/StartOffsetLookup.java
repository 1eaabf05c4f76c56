package io.keylane.engine.worker;

import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks for the start offsets that a worker has registered as unknown. Thread ownership: the main loop. */
final class StartOffsetLookup {
    private record PartitionKey(String source, int partition, String identity) {
        PartitionKey(SourcePosition position) {
            this(position.source(), position.partition(), position.identity());
        }
    }

    private final WorkerContext context;
    private final Supplier<EventLoop> getBlockingLoop;
    private Map<PartitionKey, SourcePosition> foundPositions = Map.of();
    private boolean isLookupDue = true;

    StartOffsetLookup(WorkerContext context, Supplier<EventLoop> getBlockingLoop) {
        this.context = context;
        this.getBlockingLoop = getBlockingLoop;
    }

    /** Starts a lookup if one is due. Returns {@code registration} with further known offsets, or null if there is none. */
    @Nullable
    WorkerRegistration pollOffsets(WorkerRegistration registration) {
        if (registration.startPositions().stream().noneMatch(SourcePosition::isOffsetUnknown)) {
            return null;
        }
        if (isLookupDue) {
            isLookupDue = false;
            getBlockingLoop.get().execute(this::lookUpOffsets);
        }
        List<SourcePosition> positions = registration.startPositions().stream()
                .map(position -> position.isOffsetUnknown()
                        ? foundPositions.getOrDefault(new PartitionKey(position), position)
                        : position)
                .toList();
        return positions.equals(registration.startPositions())
                ? null
                : registration.withPartitions(positions, registration.sinkPartitionCounts(), registration.boundaries());
    }

    /** Runs on the blocking loop. */
    private void lookUpOffsets() {
        List<SourcePosition> positions = new ArrayList<>();
        PartitionDiscovery.runLookup(() -> positions.addAll(
                PartitionDiscovery.discoverPartitions(context.job().discoveryGraph())));
        EventLoop mainLoop = context.environment().getMainLoop();
        mainLoop.execute(() -> {
            foundPositions = positions.stream().collect(Collectors.toMap(PartitionKey::new, position -> position));
            mainLoop.schedule(context.settings().discoveryIntervalNanos(), () -> isLookupDue = true);
        });
    }
}
