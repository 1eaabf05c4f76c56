package io.keylane.endtoend;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.json.JsonFormat;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Each kind of its code throws with {@link #MARKER} if a file of that name is in the directory that is its argument. An
 * empty file causes one exception, and is deleted.
 */
public final class ThrowingJob implements Job {
    static final String MARKER = "4111111111111111";

    /** Its setter throws within {@link JsonFormat}. */
    public static final class Card {
        @SuppressWarnings("DoNotCallSuggester") // Jackson calls it.
        public void setNumber(String number) {
            throw new IllegalArgumentException(number);
        }
    }

    @Override
    public String getName() {
        return "throwing";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Faults faults = new Faults(Path.of(arguments.get(0)));
        graph.readFrom("numbers", new OneRecordSource(faults))
                .map(faults::parseCard)
                .keyBy(number -> faults.checkStep("key", number), Serializers.LONG, Serializers.LONG)
                .process("caller", new Caller(faults))
                .writeTo(new ProgressSink(faults));
    }

    private record Faults(Path directory) {
        boolean consumeFault(String step) {
            File file = directory.resolve(step).toFile();
            return file.length() > 0 || file.delete();
        }

        <T> T checkStep(String step, T result) {
            if (consumeFault(step)) {
                throw new IllegalStateException("card=" + MARKER, new IOException("card=" + MARKER));
            }
            return result;
        }

        long parseCard(long number) {
            if (consumeFault("setter")) {
                JsonFormat.forClass(Card.class)
                        .fromBytes("{\"number\":\"%s\"}".formatted(MARKER).getBytes(StandardCharsets.UTF_8));
            }
            return number;
        }
    }

    private record Caller(Faults faults) implements KeyedFunction<Long, Long, Long> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        /** Deletes the file {@code unclosed} beside the directory, later than a process needs to exit. */
        @Override
        public void close() throws IOException, InterruptedException {
            Path file = faults.directory().resolveSibling("unclosed");
            if (Files.exists(file)) {
                Thread.sleep(1000);
                Files.delete(file);
            }
        }

        @Override
        public Callback<Long> processRecord(Long key, Long number, StateReader reader) {
            var call = new AsyncCall<Long, Long>(
                    "call",
                    request -> CompletableFuture.completedFuture(faults.checkStep("call", request)),
                    Duration.ofMinutes(1),
                    1);
            return context -> {
                CallFuture<Long> response = context.callAsync(call, number);
                context.continueWith(next -> next.emit(response.get()));
            };
        }
    }

    /** Ends once no fault is left, so that the periodic calls have their turn. */
    private record OneRecordSource(Faults faults) implements Source<Long> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, "numbers", 0));
        }

        @Override
        public void commitOffsets(String jobName, List<PartitionOffset> offsets) {
            faults.checkStep("commit-offsets", offsets);
        }

        @Override
        public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return new SourceReader<>() {
                private boolean hasRecord = partitions.stream().anyMatch(partition -> partition.offset() == 0);

                @Override
                public int pollRecords(SourceOutput<Long> output, int maxRecordCount) {
                    if (faults.checkStep("poll", hasRecord)) {
                        hasRecord = false;
                        output.emitRecord(0, 0, 1L);
                    }
                    File[] remaining = faults.directory().toFile().listFiles();
                    if (remaining != null && remaining.length == 0 && !partitions.isEmpty()) {
                        output.endPartition(0);
                    }
                    wakeUp.run();
                    return 0;
                }

                @Override
                public void close() {
                    faults.checkStep("close-reader", this);
                }
            };
        }
    }

    /** Publishes only its progress. */
    private record ProgressSink(Faults faults) implements Sink<Long>, Destination {
        @Override
        public Destination getDestination() {
            return this;
        }

        @Override
        public void open() {}

        @Override
        public void encodeRecord(Long number, ByteWriter writer) {
            writer.writeLong(faults.checkStep("encoder", number));
        }

        @Override
        public Map<String, Integer> discoverPartitionCounts() {
            // The call at the start has no fault to throw, since that would end the process.
            return Files.exists(faults.directory().resolveSibling("progress-0"))
                            && Files.notExists(faults.directory().resolve("publish"))
                    ? faults.checkStep("discover", Map.of())
                    : Map.of();
        }

        @Override
        public StreamWriter openStream(String jobInstanceId, int streamIndex) {
            Path file = faults.directory().resolveSibling("progress-" + streamIndex);
            return new StreamWriter() {
                @Override
                public byte @Nullable [] readProgress() {
                    try {
                        return Files.exists(file) ? Files.readAllBytes(file) : null;
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                }

                @Override
                public void publishRecords(EncodedRecords records, byte[] progress) {
                    records.forEachRecord(record -> {
                        if (faults.consumeFault("error")) {
                            throw new AssertionError(MARKER);
                        }
                        faults.checkStep("publish", record);
                    });
                    try {
                        Files.write(file, progress);
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                }

                @Override
                public void close() {
                    faults.checkStep("close-writer", this);
                }
            };
        }
    }
}
