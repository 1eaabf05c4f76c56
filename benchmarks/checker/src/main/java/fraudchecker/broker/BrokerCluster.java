package fraudchecker.broker;

import fraudchecker.util.Hashing;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A replicated Kafka cluster. A broker's id is its position in {@code addresses}; the first three are controllers too. */
record BrokerCluster(List<String> addresses) {
    private static final int REPLICA_COUNT = 3;

    BrokerCluster {
        if (addresses.size() < REPLICA_COUNT
                || !addresses.stream().allMatch(address -> address.matches(".+:\\d{1,5}"))) {
            throw new IllegalArgumentException(
                    "--brokers %s must list at least %d addresses as HOST:PORT".formatted(addresses, REPLICA_COUNT));
        }
    }

    /** Replaces the properties of a single broker with those of the member at {@code advertisedAddress}. */
    void configureMember(Properties properties, String advertisedAddress, String bindHost, @Nullable String rack) {
        int index = addresses.indexOf(advertisedAddress);
        if (index < 0) {
            throw new IllegalArgumentException(
                    "--brokers %s lacks this broker's address %s".formatted(addresses, advertisedAddress));
        }
        boolean isController = index < REPLICA_COUNT;
        String listeners = "PLAINTEXT://" + bindHost + ":" + getPort(index);
        properties.put("node.id", Integer.toString(index + 1));
        properties.put("process.roles", isController ? "broker,controller" : "broker");
        properties.put(
                "listeners",
                isController ? listeners + ",CONTROLLER://" + bindHost + ":" + (getPort(index) + 1) : listeners);
        properties.put(
                "controller.quorum.voters",
                IntStream.range(0, REPLICA_COUNT)
                        .mapToObj(voter -> (voter + 1) + "@" + getHost(voter) + ":" + (getPort(voter) + 1))
                        .collect(Collectors.joining(",")));
        configureReplication(properties, addresses.size());
        if (rack != null) {
            properties.put("broker.rack", rack);
        }
    }

    static void configureReplication(Properties properties, int brokerCount) {
        for (String prefix : List.of("default", "offsets.topic", "transaction.state.log")) {
            properties.put(prefix + ".replication.factor", Integer.toString(REPLICA_COUNT));
        }
        properties.put("min.insync.replicas", "2");
        properties.put("transaction.state.log.min.isr", "2");
        properties.put("transaction.state.log.num.partitions", Integer.toString(4 * brokerCount));
        properties.put("replica.socket.receive.buffer.bytes", "-1");
        properties.put("log.retention.check.interval.ms", "10000");
        // A transaction marker for a broker that hangs is sent to the new leader only after this time.
        properties.put("request.timeout.ms", "1500");
        // A follower that asks a new leader too early waits this long, and the partition accepts nothing meanwhile.
        properties.put("replica.fetch.backoff.ms", "100");
    }

    /** Each member derives the same id, so that none has to be distributed. */
    Uuid computeClusterId() {
        String text = String.join(",", addresses);
        return new Uuid(Hashing.addString(1, text) >>> 1, Hashing.addString(2, text));
    }

    private String getHost(int index) {
        return addresses.get(index).replaceFirst(":\\d+$", "");
    }

    private int getPort(int index) {
        return Integer.parseInt(addresses.get(index).replaceFirst(".*:", ""));
    }
}
