package io.keylane.engine.broadcast;

import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.engine.keyed.VersionedTable;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The broadcast states of one worker. They outlive its attempts, and no checkpoint includes their entries. Thread ownership: the main loop. */
public final class BroadcastTables {
    private final List<BroadcastState<?, ?>> states;
    private final List<BroadcastIdentity> identities;
    private final List<ReloadableTable> tables;
    private final List<BroadcastFollower<?>> followers = new ArrayList<>();
    private int loadedCount;
    private boolean isClosed;

    /** No task may use the sources of {@code states}. */
    public BroadcastTables(List<BroadcastState<?, ?>> states, List<BroadcastIdentity> identities) {
        this.identities = identities;
        this.states = states;
        tables = states.stream().map(state -> new ReloadableTable(state.name())).toList();
    }

    /** Checks the broadcast sources of {@code graph}, and describes what all workers must agree on. It blocks. */
    public static List<BroadcastIdentity> discoverIdentities(JobGraph graph) {
        List<BroadcastIdentity> identities = new ArrayList<>();
        for (BroadcastState<?, ?> state : graph.getBroadcastStates()) {
            state.source().discoverHistoryMillis();
            List<PartitionOffset> partitions = state.source().getRecords().discoverPartitions();
            partitions.forEach(start -> requireKnownRange(state.name(), start));
            identities.add(BroadcastIdentity.describeSource(
                    state.name(), state.source().getActivationDelayMillis(), partitions));
        }
        return identities;
    }

    /** No checkpoint has positions for a table, so the load would end such a partition at once. */
    private static void requireKnownRange(String name, PartitionOffset start) {
        if (start.getEndOffset() == OffsetRange.UNDECLARED_END) {
            throw new ConnectorException(
                    "The end offsets of broadcast state '%s' lack partition=%d; an offset of 0 omits it"
                            .formatted(name, start.partition()));
        } else if (start.offset() == PartitionOffset.UNKNOWN_OFFSET) {
            throw new ConnectorUnavailableException(
                    "The start offset of partition=%d of broadcast state '%s' is unknown"
                            .formatted(start.partition(), name));
        }
    }

    /** Runs {@code onLoaded} once each table has the records that exist now. {@code onFailure} gets the reason if one cannot continue. */
    public void start(Environment environment, MeterRegistry registry, Runnable onLoaded, Consumer<String> onFailure) {
        if (states.isEmpty()) {
            onLoaded.run();
        }
        EventLoop mainLoop = environment.getMainLoop();
        var listener = new BroadcastFollower.Listener(
                () -> mainLoop.execute(() -> {
                    if (++loadedCount == states.size() && !isClosed) {
                        onLoaded.run();
                    }
                }),
                reason -> mainLoop.execute(() -> {
                    if (!isClosed) {
                        onFailure.accept(reason);
                    }
                }));
        for (BroadcastState<?, ?> state : states) {
            followers.add(new BroadcastFollower<>(
                    state.source(),
                    identities.get(state.index()),
                    tables.get(state.index()),
                    environment.createLoop("broadcast-" + state.index()),
                    environment::getEpochMillis,
                    registry,
                    listener));
        }
        followers.forEach(BroadcastFollower::start);
    }

    /** Returns the tables by {@link BroadcastState#index}. Any thread may call it. */
    public List<VersionedTable> getTables() {
        return List.copyOf(tables);
    }

    public void close() {
        isClosed = true;
        followers.forEach(BroadcastFollower::close);
    }
}
