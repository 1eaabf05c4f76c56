package fraudchecker.kafka;

import picocli.CommandLine.Option;

public final class TopicOptions {
    @Option(names = "--bootstrap-servers", required = true, description = "Kafka brokers.")
    String bootstrapServers;

    @Option(names = "--topic-prefix", defaultValue = "", description = "Prepended to each topic name.")
    String topicPrefix;

    public Topics getTopics() {
        return new Topics(bootstrapServers, topicPrefix);
    }
}
