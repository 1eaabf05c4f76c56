package io.keylane.engine.worker;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.engine.output.FakeDestination;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Shuffles the offsets of one partition by key and writes each to the destination. */
final class NumberJob implements Job {
    final FakeDestination destination = new FakeDestination();
    long failingNumber = -1;
    long readRecordCount;
    int openReaderCount;
    int partitionCount = 1;
    boolean isDiscoveryFailing;
    long startOffset;

    /** Null while their lookup fails. */
    List<PartitionBoundary> boundaries = List.of();

    List<PartitionOffset> openedPartitions;
    boolean isSinkDiscoveryFailing;

    /** That of the worker whose tasks started last. */
    ReaderAlignment alignment;

    private final List<Runnable> wakeUps = new ArrayList<>();
    private long endOffset;

    void appendRecords(int recordCount) {
        endOffset += recordCount;
        wakeUps.forEach(Runnable::run);
    }

    @Override
    public String getName() {
        return "numbers";
    }

    /** The first argument is the operator's name, which is part of the graph. */
    @Override
    public List<String> selectSharedArguments(List<String> arguments) {
        return arguments.stream().skip(1).toList();
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        graph.readFrom("input", new NumberSource())
                .keyBy(number -> number % 50, Serializers.LONG, Serializers.LONG)
                .process(arguments.isEmpty() ? "echo" : arguments.get(0), new EchoFunction())
                .writeTo(new NumberSink());
    }

    private final class NumberSink implements Sink<Long> {
        @Override
        public Destination getDestination() {
            return destination;
        }

        @Override
        public void open() {}

        @Override
        public Map<String, Integer> discoverPartitionCounts() {
            if (isSinkDiscoveryFailing) {
                throw new ConnectorException("Planned failure");
            }
            return Map.of();
        }

        @Override
        public void encodeRecord(Long number, ByteWriter writer) {
            writer.writeUtf8(number.toString());
        }
    }

    private final class EchoFunction implements KeyedFunction<Long, Long, Long> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Long> processRecord(Long key, Long number, StateReader reader) {
            return context -> {
                if (number == failingNumber) {
                    throw new IllegalStateException("Planned failure");
                }
                context.emit(number);
            };
        }
    }

    private final class NumberSource implements Source<Long> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            if (isDiscoveryFailing) {
                throw new ConnectorException("Planned failure");
            }
            return IntStream.range(0, partitionCount)
                    .mapToObj(partition -> new PartitionOffset(partition, "topic", startOffset))
                    .toList();
        }

        @Override
        public List<PartitionBoundary> discoverBoundaries(String identity, int count) {
            if (boundaries == null) {
                throw new ConnectorException("Planned failure");
            }
            return boundaries;
        }

        @Override
        public KeyMovement discoverKeyMovement() {
            return KeyMovement.ON_ADDITION;
        }

        @Override
        public void setAlignment(ReaderAlignment newAlignment) {
            alignment = newAlignment;
        }

        @Override
        public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            wakeUps.add(wakeUp);
            openedPartitions = partitions;
            openReaderCount++;
            return new SourceReader<>() {
                private long offset = partitions.get(0).offset();

                @Override
                public int pollRecords(SourceOutput<Long> output, int maxRecordCount) {
                    int recordCount = (int) Math.min(maxRecordCount, endOffset - offset);
                    for (int index = 0; index < recordCount; index++, offset++) {
                        output.emitRecord(0, offset, offset);
                    }
                    readRecordCount += recordCount;
                    return recordCount;
                }

                @Override
                public void close() {
                    openReaderCount--;
                }
            };
        }
    }
}
