package io.keylane.endtoend;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.files.JsonLinesSink;
import io.keylane.json.JsonFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes offsets to the directory of its first argument. While the file of its second argument exists, a restore fails directly
 * after it has marked the original job's streams.
 */
public final class FailingRestoreJob implements Job {
    static final String NAME = "failing-restore";
    static final String FAILURE_MESSAGE = "The fault file exists";

    record Result(long offset) {}

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Sink<Result> sink = JsonLinesSink.create(Path.of(arguments.get(0)), JsonFormat.forClass(Result.class));
        graph.readFrom("offsets", new OffsetSource(100))
                .map(Result::new)
                .writeTo(new FailingSink(sink, Path.of(arguments.get(1))));
    }

    private record FailingSink(Sink<Result> delegate, Path faultFile) implements Sink<Result> {
        @Override
        public Destination getDestination() {
            return new FailingDestination(delegate.getDestination(), faultFile);
        }

        @Override
        public void open() {
            delegate.open();
        }

        @Override
        public void encodeRecord(Result record, ByteWriter writer) {
            delegate.encodeRecord(record, writer);
        }
    }

    private record FailingDestination(Destination delegate, Path faultFile) implements Destination {
        @Override
        public StreamWriter openStream(String jobInstanceId, int streamIndex) {
            return delegate.openStream(jobInstanceId, streamIndex);
        }

        @Override
        public @Nullable StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
            return delegate.inspectStream(jobInstanceId, streamIndex);
        }

        @Override
        public void acceptExistingOutput(String jobInstanceId) {
            if (Files.exists(faultFile)) {
                throw new ConnectorException(FAILURE_MESSAGE);
            }
            delegate.acceptExistingOutput(jobInstanceId);
        }
    }
}
