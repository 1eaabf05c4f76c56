package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.BatchConsumer;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.EndOffsetRequest;
import io.keylane.kafka.client.EndOffsetSampler;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A thread that fetches one topic for all readers in this process, and keeps its connections for the next attempt. A
 * request costs more than its records, so the tasks of a worker share their requests. A request can name a partition only
 * once, so readers of the same partition get different fetchers.
 *
 * <p>Thread ownership: any thread adds and removes readers, under the lock of {@code RUNNING}.
 */
final class Fetcher {
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    /** Each task builds its own job graph, so their sources share no object. */
    private static final List<Fetcher> RUNNING = new ArrayList<>();

    /** One incarnation of a topic, and how to reach it. */
    record Topic(ClientProperties properties, String name, String id) {
        /** @throws ConnectorException if {@code currentId} is not this topic's id */
        void checkId(String currentId) {
            if (!id.equals(currentId)) {
                throw new ConnectorException(
                        "Kafka topic '%s' was recreated: it has topicId=%s, but the job's offsets belong to topicId=%s"
                                .formatted(name, currentId, id));
            }
        }
    }

    private final Topic topic;
    private final Thread thread;
    private final Map<Integer, FetchQueue> queuesByPartition = new HashMap<>();
    private final Queue<Consumer<BatchConsumer>> pendingChanges = new ConcurrentLinkedQueue<>();
    private volatile @Nullable BatchConsumer activeConsumer;

    private Fetcher(Topic topic) {
        this.topic = topic;
        thread = new Thread(this::runFetcher, "kafka-fetcher-" + topic.name());
        thread.setDaemon(true);
    }

    /** Starts to fill {@code queue} from {@code partitions}, and returns the fetcher that does so. */
    static Fetcher addReader(Topic topic, List<PartitionOffset> partitions, FetchQueue queue) {
        synchronized (RUNNING) {
            Fetcher fetcher = RUNNING.stream()
                    .filter(running -> running.topic.equals(topic)
                            && partitions.stream()
                                    .noneMatch(start -> running.queuesByPartition.containsKey(start.partition())))
                    .findFirst()
                    .orElseGet(() -> startFetcher(topic));
            partitions.forEach(start -> fetcher.queuesByPartition.put(start.partition(), queue));
            fetcher.submitChange(consumer -> partitions.forEach(
                    start -> consumer.addPartition(start.partition(), start.offset(), start.generation() - 1, queue)));
            return fetcher;
        }
    }

    /** Passes the end offsets of the topic's first {@code partitionCount} partitions to {@code listener} until {@code queue} is removed. */
    void startSampling(FetchQueue queue, int partitionCount, EndOffsetSampler.Listener listener) {
        submitChange(consumer -> consumer.startSampling(queue, partitionCount, listener));
    }

    /** Fetches {@code partition} again from {@code offset}. {@code queue} may still receive responses that were fetched before. */
    void rewindPartition(FetchQueue queue, int partition, long offset, int leaderEpoch) {
        submitChange(consumer -> consumer.rewindPartition(partition, offset, leaderEpoch, queue));
    }

    void requestEndOffset(EndOffsetRequest request) {
        submitChange(consumer -> consumer.requestEndOffset(request));
    }

    void removeReader(FetchQueue queue) {
        synchronized (RUNNING) {
            queuesByPartition.values().removeIf(queue::equals);
            submitChange(consumer -> consumer.removeTarget(queue));
        }
    }

    void wakeUp() {
        BatchConsumer consumer = activeConsumer;
        if (consumer != null) {
            consumer.wakeUp();
        }
    }

    private static Fetcher startFetcher(Topic topic) {
        Fetcher fetcher = new Fetcher(topic);
        fetcher.thread.start();
        RUNNING.add(fetcher);
        return fetcher;
    }

    private void submitChange(Consumer<BatchConsumer> change) {
        pendingChanges.add(change);
        wakeUp();
    }

    private void runFetcher() {
        try {
            fetchRecords();
        } catch (RuntimeException exception) {
            failReaders(exception);
        } catch (Error exception) {
            failReaders(new IllegalStateException("The fetcher of topic '" + topic.name() + "' failed", exception));
        }
    }

    private void fetchRecords() {
        SharedClients clients = SharedClients.forProperties(topic.properties());
        try (BrokerClient client = clients.consumers.openClient()) {
            var consumer = new BatchConsumer(client, clients.consumerConfig, topic.name(), Uuid.fromString(topic.id()));
            activeConsumer = consumer;
            long activeMillis = BrokerClient.getMonotonicMillis();
            while (BrokerClient.getMonotonicMillis() - activeMillis < IDLE_TIMEOUT_MILLIS || !tryStopFetcher()) {
                for (var change = pendingChanges.poll(); change != null; change = pendingChanges.poll()) {
                    change.accept(consumer);
                }
                consumer.pollRecords();
                if (consumer.hasPartitions()) {
                    activeMillis = BrokerClient.getMonotonicMillis();
                    if (consumer.hasTopicMismatch()) {
                        checkTopicId(client);
                    }
                }
            }
        }
    }

    private boolean tryStopFetcher() {
        synchronized (RUNNING) {
            return queuesByPartition.isEmpty() && RUNNING.remove(this);
        }
    }

    private void failReaders(RuntimeException exception) {
        List<FetchQueue> queues;
        synchronized (RUNNING) {
            RUNNING.remove(this);
            queues = List.copyOf(queuesByPartition.values());
        }
        queues.forEach(queue -> queue.reportFailure(exception));
    }

    /** Asks again, since the metadata of one broker may be stale. */
    private void checkTopicId(BrokerClient client) {
        var admin = new ClusterAdmin(new RetryLoop(client, "find the input topic", Long.MAX_VALUE));
        topic.checkId(admin.describeTopic(
                        topic.name(), current -> current.id().toString().equals(topic.id()))
                .id()
                .toString());
    }
}
