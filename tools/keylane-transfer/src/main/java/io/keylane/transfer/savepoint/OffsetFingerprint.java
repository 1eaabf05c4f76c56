package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.graph.Operation;
import io.keylane.node.StartupException;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The result of {@link Source#computeFingerprint} for a savepoint's offset in one partition. */
public record OffsetFingerprint(String source, int partition, String value) {
    /** Partitions that are read at once. */
    static final int THREAD_COUNT = 8;

    /** Omits the sources that have no fingerprints, unless all lack them. */
    static List<OffsetFingerprint> computeFingerprints(JobGraph graph, List<SourcePosition> positions)
            throws IOException {
        Queue<OffsetFingerprint> fingerprints = new ConcurrentLinkedQueue<>();
        List<Futures.Task> tasks = new ArrayList<>();
        for (SourcePosition position : positions) {
            findSource(graph, position)
                    .ifPresent(source -> tasks.add(() -> source.computeFingerprint(new PartitionOffset(
                                    position.partition(),
                                    position.identity(),
                                    position.offset(),
                                    position.generation()))
                            .ifPresent(value -> fingerprints.add(
                                    new OffsetFingerprint(position.source(), position.partition(), value)))));
        }
        try {
            Futures.runTasks(tasks, THREAD_COUNT);
        } catch (ConnectorException exception) {
            throw new StartupException("--portable cannot read the job's input: " + exception.getMessage(), exception);
        }
        if (fingerprints.isEmpty()) {
            throw new StartupException(
                    "--portable needs a source that implements computeFingerprint, as that of Kafka does. A source that wraps it must forward the call");
        }
        return List.copyOf(fingerprints);
    }

    static Optional<Source<?>> findSource(JobGraph graph, SourcePosition position) {
        for (Operation.Read<?> read : graph.getOperations(Operation.Read.class)) {
            if (read.name().equals(position.source())) {
                return Optional.of(read.source());
            }
        }
        return Optional.empty();
    }
}
