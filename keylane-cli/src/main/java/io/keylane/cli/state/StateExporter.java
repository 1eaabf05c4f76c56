package io.keylane.cli.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.keylane.api.JobGraph;
import io.keylane.cli.admin.ClusterClient;
import io.keylane.cli.admin.ClusterUnavailableException;
import io.keylane.node.admin.AdminJson;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;

/** Reads the committed state of a running job. Each call pins the next checkpoint that completes. */
public final class StateExporter {
    /** Renders the fields of state values, not the results of their methods. */
    static final ObjectMapper MAPPER = AdminJson.MAPPER
            .copy()
            .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
            .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private static final int MAX_PIN_COUNT = 3;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(15);
    private static final int BUFFER_BYTES = 1 << 20;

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
        runPinned(output, StateQuery::writeAllEntries);
    }

    /** Writes one JSON object with the header's fields and the {@code entries} of one key. */
    public void exportKey(String operator, String keyText, OutputStream output) throws IOException {
        runPinned(output, query -> query.writeKeyEntries(operator, keyText));
    }

    /** A replica that restarts loses its pins. Output from two checkpoints is never mixed. */
    private void runPinned(OutputStream output, QueryAction action) throws IOException {
        for (int pinCount = 1; ; pinCount++) {
            var deferredOutput = new DeferredOutput(output);
            try (var pin = new CheckpointPin(client);
                    var source = new RemotePageSource(client.getAccess(), pin.getCheckpoint())) {
                JsonGenerator generator = MAPPER.createGenerator(deferredOutput);
                var scanner = new CheckpointScanner(pin.getCheckpoint(), source, PAGE_TIMEOUT);
                try {
                    action.runQuery(new StateQuery(scanner, graph, generator));
                    generator.flush();
                    return;
                } catch (ClusterUnavailableException exception) {
                    if (deferredOutput.hasPassedOutput()) {
                        throw new ClusterUnavailableException(exception.getMessage() + "; the output is incomplete");
                    }
                    if (pinCount == MAX_PIN_COUNT) {
                        throw exception;
                    }
                }
            }
        }
    }
}
