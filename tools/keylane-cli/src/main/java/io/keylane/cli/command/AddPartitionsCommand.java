package io.keylane.cli.command;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.PartitionAddition;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add-partitions",
        description =
                "Adds partitions to a Kafka topic whose producers are paused, so that jobs keep each key's order and read in parallel.")
public final class AddPartitionsCommand implements Callable<Integer> {
    @Option(
            names = "--bootstrap-servers",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The topic's cluster.")
    String bootstrapServers = "";

    @Option(
            names = "--kafka-properties-file",
            paramLabel = "FILE",
            description = "Client properties, such as credentials.")
    @Nullable
    Path propertiesFile;

    @Option(
            names = "--prompt",
            description =
                    "Connects first, and then asks you to pause the producers. Without it, they must already be paused.")
    boolean isPrompting;

    @Parameters(index = "0", paramLabel = "TOPIC", description = "An input topic.")
    String topic = "";

    @Parameters(index = "1", paramLabel = "COUNT", description = "The new total of partitions.")
    int partitionCount;

    @Override
    public Integer call() {
        try (var addition = new PartitionAddition(createCluster(), topic, partitionCount)) {
            PartitionBoundary boundary = addition.addPartitions(isPrompting ? this::promptForPause : () -> {});
            System.out.printf(
                    "Topic '%s' has grown from %d to %d partitions. Resume the producers with the new count.%n",
                    topic, boundary.getFormerPartitionCount(), boundary.newPartitionCount());
        } catch (ConnectorException | KafkaException | IllegalArgumentException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
        return 0;
    }

    private KafkaCluster createCluster() {
        KafkaCluster.Builder builder = KafkaCluster.builder(bootstrapServers);
        return (propertiesFile == null ? builder : builder.loadProperties(propertiesFile)).build();
    }

    private void promptForPause() {
        System.out.printf("Pause and flush all producers of topic '%s', then press Enter.%n", topic);
        try {
            if (System.in.read() < 0) {
                throw new StartupException("Standard input ended before the confirmation. No partition was added");
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
