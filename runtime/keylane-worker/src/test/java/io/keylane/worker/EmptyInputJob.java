package io.keylane.worker;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import java.util.List;
import java.util.Locale;

/** A job whose only argument names its topic. Only the topic {@code input} exists, and no {@code --library}. */
public final class EmptyInputJob implements Job {
    @Override
    public String getName() {
        return "empty-input";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        if (arguments.contains("--library")) {
            throw new UnsatisfiedLinkError("Cannot load " + String.join(" ", arguments));
        }
        if (arguments.contains("--mode")) {
            var unused = Thread.State.valueOf(arguments.get(1).toUpperCase(Locale.ROOT));
        }
        if (arguments.size() != 1) {
            throw new IllegalArgumentException("Expected one argument, the topic");
        }
        graph.readFrom("source", createSource(arguments.get(0)));
    }

    static Source<String> createSource(String topic) {
        return new Source<>() {
            @Override
            public List<PartitionOffset> discoverPartitions() {
                if (!topic.equals("input")) {
                    throw new ConnectorException("Topic '%s' does not exist".formatted(topic));
                }
                return List.of(new PartitionOffset(0, "topic-id", 42));
            }

            @Override
            public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
                throw new AssertionError("No test assigns a partition");
            }
        };
    }
}
