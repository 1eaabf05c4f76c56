package io.keylane.kafka.client;

import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * A thread that keeps the metadata and the reachability of one cluster current for all clients of this process. It starts
 * on demand and ends when it is no longer used. Any thread may call this class, and no method blocks.
 */
public final class ClusterMonitor {
    private static final long ROUND_INTERVAL_MILLIS = 500;
    private static final long URGENT_ROUND_INTERVAL_MILLIS = 50;
    private static final int MAX_UNUSED_ROUND_COUNT = 40;

    private final ClientConfig config;
    private final BootstrapServers bootstrapServers;
    private final Queue<LeaderHint> leaderHints = new ConcurrentLinkedQueue<>();
    private final ClusterContext context = new ClusterContext();
    private final Set<String> topics = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private final AtomicInteger unusedRoundCount = new AtomicInteger();
    private volatile ClusterView view = ClusterView.EMPTY;
    private volatile BrokerLatency latency = BrokerLatency.ZERO;
    private volatile String outage = "";
    private volatile @Nullable RuntimeException failure;
    private volatile boolean isUpdateRequested;
    private volatile Runnable wakeThread = () -> {};

    public ClusterMonitor(ClientConfig config) {
        bootstrapServers = new BootstrapServers(config.values);
        this.config = config;
    }

    /** Adds {@code topic} to later views. */
    public void watchTopic(String topic) {
        if (topics.add(topic)) {
            requestUpdate();
        }
    }

    /** @throws KafkaException while the client's security settings are invalid, or no broker accepts them */
    public ClusterView getView() {
        startThread();
        RuntimeException cause = failure;
        if (cause != null) {
            throw new KafkaException(cause.getMessage(), cause);
        }
        return view;
    }

    /** Returns the last view. Unlike {@link #getView}, it never throws, and does not keep the thread running. */
    public ClusterView peekView() {
        return view;
    }

    /** Returns which part of the cluster this process cannot reach, or an empty string. */
    public String describeOutage() {
        startThread();
        return outage;
    }

    /** Returns the id of the only cluster that this process accepts, or null until it has reached one. */
    public @Nullable String findClusterId() {
        return context.findClusterId();
    }

    ClusterContext getContext() {
        return context;
    }

    BrokerLatency getLatency() {
        return latency;
    }

    void addLeaderHint(LeaderHint hint) {
        leaderHints.add(hint);
        wakeThread.run();
    }

    void requestUpdate() {
        if (!isUpdateRequested) {
            isUpdateRequested = true;
            wakeThread.run();
        }
    }

    private void startThread() {
        unusedRoundCount.set(0);
        if (!isRunning.getAndSet(true)) {
            Thread thread = new Thread(this::runMonitor, "kafka-metadata");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void runMonitor() {
        try {
            while (unusedRoundCount.incrementAndGet() < MAX_UNUSED_ROUND_COUNT) {
                try (var connections = new BrokerConnections(config, context, false)) {
                    wakeThread = connections::wakeUp;
                    runRounds(connections);
                } catch (RuntimeException exception) {
                    failure = exception;
                    outage = MetadataPoller.describeOutage(bootstrapServers.formatAddresses()) + ": "
                            + exception.getMessage();
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ROUND_INTERVAL_MILLIS));
                }
            }
        } finally {
            view = ClusterView.EMPTY;
            failure = null;
            outage = "";
            isRunning.set(false);
        }
    }

    private void runRounds(BrokerConnections connections) {
        var poller = new MetadataPoller(connections, context, bootstrapServers);
        long roundMillis = BrokerClient.getMonotonicMillis() - ROUND_INTERVAL_MILLIS;
        while (unusedRoundCount.get() < MAX_UNUSED_ROUND_COUNT) {
            long nowMillis = BrokerClient.getMonotonicMillis();
            long delayMillis = roundMillis
                    - nowMillis
                    + (isUpdateRequested ? URGENT_ROUND_INTERVAL_MILLIS : ROUND_INTERVAL_MILLIS);
            if (delayMillis <= 0) {
                isUpdateRequested = false;
                roundMillis = nowMillis;
                unusedRoundCount.incrementAndGet();
                poller.startRound(List.copyOf(topics));
            }
            connections.pollConnections(Math.max(0, delayMillis));
            // A pause of this process is not an outage of the brokers.
            poller.advanceClock(Math.min(BrokerClient.getMonotonicMillis() - nowMillis, ROUND_INTERVAL_MILLIS));
            boolean hasChanged = poller.collectResponses();
            for (LeaderHint hint = leaderHints.poll(); hint != null; hint = leaderHints.poll()) {
                poller.addLeaderHint(hint);
                hasChanged = true;
            }
            failure = poller.findAuthenticationFailure();
            if (hasChanged || failure != null || delayMillis <= 0) {
                latency = poller.getLatency();
                view = poller.createView();
                outage = poller.findOutage(view);
            }
        }
    }
}
