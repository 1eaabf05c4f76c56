package io.keylane.examples.fraud;

import io.keylane.examples.fraud.payment.Payment;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSource;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The arguments of the job. */
@Command(name = "fraud")
public final class FraudOptions {
    @Option(names = "--bootstrap-servers", required = true, paramLabel = "HOST:PORT")
    String bootstrapServers = "";

    @Option(names = "--topic-prefix", paramLabel = "TEXT")
    String topicPrefix = "";

    @Option(names = "--max-out-of-orderness-ms", paramLabel = "MILLIS")
    long maxOutOfOrdernessMillis = 2_000;

    @Option(names = "--hold-timeout-ms", paramLabel = "MILLIS")
    long holdTimeoutMillis = 604_800_000;

    @Option(names = "--window-ms", paramLabel = "MILLIS")
    long windowMillis = 60_000;

    @Option(names = "--retention-ms", paramLabel = "MILLIS")
    long retentionMillis = 10_368_000_000L;

    @Option(names = "--kafka-property", paramLabel = "NAME=VALUE")
    Map<String, String> kafkaProperties = new HashMap<>();

    @Option(names = "--kafka-properties-file", paramLabel = "FILE")
    @Nullable
    Path kafkaPropertiesFile;

    @Option(names = "--former-partition-counts", paramLabel = "none|N,...")
    @Nullable
    String formerPartitionCounts;

    @Option(names = "--allow-unsafe-topics")
    boolean allowsUnsafeTopics;

    public static FraudOptions parseArguments(List<String> arguments) {
        FraudOptions options = new FraudOptions();
        CommandLine commandLine = new CommandLine(options).setExpandAtFiles(false);
        try {
            commandLine.parseArgs(arguments.toArray(String[]::new));
        } catch (CommandLine.ParameterException exception) {
            String synopsis = commandLine.getHelp().synopsis(0).strip().replaceAll("\\s+", " ");
            throw new IllegalArgumentException(exception.getMessage() + ". Usage: " + synopsis, exception);
        }
        checkRange("--max-out-of-orderness-ms", options.maxOutOfOrdernessMillis, 0, Long.MAX_VALUE);
        // The upper limit keeps event_time + hold-timeout-ms from overflowing.
        checkRange("--hold-timeout-ms", options.holdTimeoutMillis, 1, Long.MAX_VALUE - Payment.MAX_EVENT_TIME);
        checkRange("--window-ms", options.windowMillis, 1, Long.MAX_VALUE);
        checkRange("--retention-ms", options.retentionMillis, 1, Long.MAX_VALUE);
        return options;
    }

    /** Returns the values that determine results, which excludes addresses and credentials. */
    List<String> listSharedValues() {
        return Stream.of(topicPrefix, maxOutOfOrdernessMillis, holdTimeoutMillis, windowMillis, retentionMillis)
                .map(String::valueOf)
                .toList();
    }

    public String getTopicPrefix() {
        return topicPrefix;
    }

    public KafkaCluster createKafkaCluster() {
        KafkaCluster.Builder builder = KafkaCluster.builder(bootstrapServers)
                .setProgressTopic(topicPrefix + "fraud-progress")
                .setAllowsUnsafeTopics(allowsUnsafeTopics);
        if (kafkaPropertiesFile != null) {
            builder.loadProperties(kafkaPropertiesFile);
        }
        return builder.setProperties(kafkaProperties).build();
    }

    KafkaSource createPaymentSource(KafkaCluster kafka) {
        KafkaSource.Builder builder = KafkaSource.builder(kafka, topicPrefix + "payments");
        if (formerPartitionCounts != null) {
            builder.setFormerPartitionCounts(parseCounts(formerPartitionCounts));
        }
        return builder.build();
    }

    private static int[] parseCounts(String text) {
        try {
            return text.equals("none")
                    ? new int[0]
                    : Stream.of(text.split(",", -1))
                            .map(String::strip)
                            .mapToInt(Integer::parseInt)
                            .toArray();
        } catch (NumberFormatException exception) {
            throw new IllegalArgumentException(
                    "--former-partition-counts=%s must be 'none' or comma-separated numbers".formatted(text),
                    exception);
        }
    }

    private static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException("%s=%d must be from %d to %d".formatted(name, value, minimum, maximum));
        }
    }
}
