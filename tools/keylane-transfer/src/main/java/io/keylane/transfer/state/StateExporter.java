package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.StartupException;
import io.keylane.protocol.PinnedCheckpoint;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;

/** Prints committed state as JSON. Each call pins a checkpoint. */
public final class StateExporter {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(5);

    private interface QueryAction {
        void runQuery(StateQuery query) throws IOException;
    }

    /** Holds output until it is full, so that a query can start again while nothing has been passed on. */
    private static final class DeferredOutput extends BufferedOutputStream {
        private long writtenBytes;

        DeferredOutput(OutputStream output) {
            super(output, BUFFER_BYTES);
        }

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
            writtenBytes += length;
            super.write(bytes, offset, length);
        }

        synchronized boolean hasPassedOutput() {
            return writtenBytes > count;
        }
    }

    private final ClusterClient client;
    private final JobGraph graph;

    public StateExporter(ClusterClient client, JobGraph graph) {
        this.client = client;
        this.graph = graph;
    }

    /** Writes JSON Lines: a header with the source offsets, then each value, map entry and timer in any order. */
    public void exportState(OutputStream output) throws IOException {
        runPinned(output, false, query -> query.writeAllEntries(this::findPendingOutput));
    }

    /** Writes one JSON object with the header's fields and the {@code entries} of one key. */
    public void exportKey(String operator, String keyText, OutputStream output) throws IOException {
        runPinned(
                output,
                true,
                query -> query.writeKeyEntries(operator, keyText, new ExchangeLogQuery(client, query.getCheckpoint())));
    }

    /** Returns {@link ExportHeader#pendingOutputEpochs}, after a running job has had time to publish. */
    private List<Long> findPendingOutput(PinnedCheckpoint pin) {
        long epoch = pin.checkpoint().epoch();
        Polling.waitUntil(PUBLICATION_TIMEOUT, () -> {
            StatusResponse status = client.getStatus();
            return status.publishedEpoch() >= epoch
                    || status.workers().stream().noneMatch(StatusResponse.WorkerStatus::isPossiblyAlive);
        });
        OutputResponse output = client.describeOutput();
        if (!output.instanceId().equals(pin.jobInstanceId())) {
            throw new ClusterUnavailableException("The job has been replaced");
        }
        return output.publishedEpoch() >= epoch
                ? List.of()
                : output.pendingEpochs().stream()
                        .map(pending -> Math.min(pending, epoch))
                        .toList();
    }

    /** Output from two checkpoints is never mixed. */
    private void runPinned(OutputStream output, boolean acceptsBlockedReplay, QueryAction action) throws IOException {
        PinnedScan.runScan(client, acceptsBlockedReplay, scanner -> {
            var deferredOutput = new DeferredOutput(output);
            JsonGenerator generator = ValueJson.MAPPER.createGenerator(deferredOutput);
            try {
                action.runQuery(new StateQuery(scanner, graph, generator));
            } catch (ClusterUnavailableException exception) {
                throw deferredOutput.hasPassedOutput()
                        ? new StartupException(exception.getMessage() + "; the output is incomplete", exception)
                        : exception;
            }
            generator.flush();
            return scanner.getCheckpoint();
        });
    }
}
