package io.keylane.kafka.client;

import io.keylane.kafka.client.PartitionProbe.Result;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether the partition after the last known one exists, without blocking. A broker that has lost its controller knows no new
 * partition. So the check needs either a {@link ControllerProbe}, or the answers of all brokers that are not fenced. It begins with the
 * former, unless that has recently failed, and adds the other after a delay.
 */
final class PartitionCountCheck {
    /** Failed calls are also repeated at this interval. */
    private static final long HEDGE_DELAY_MILLIS = 50;

    private static final long SLOW_CHECK_MILLIS = 20;

    /** After this many consecutive slow checks, another broker forwards the next. Its first one includes the connection's setup. */
    private static final int MAX_SLOW_CHECK_COUNT = 4;

    private static final long FAILURE_BACKOFF_MILLIS = 1000;
    private static final long REFUSAL_BACKOFF_MILLIS = 600_000;

    /** This many answers suffice after the delay, if the controller refuses its report. */
    private static final int FALLBACK_RESPONSE_COUNT = 2;

    /** What the checks of one topic share. */
    static final class History {
        /** Probes would otherwise accumulate at a slow broker. */
        private final Map<Integer, PartitionProbe> lastProbesByBrokerId = new HashMap<>();

        private final Map<Integer, ControllerProbe> lastControllerProbesByBrokerId = new HashMap<>();
        private @Nullable Node forwardingBroker;
        private int slowCheckCount;
        private long absentOffset = -1;
        private long backoffEndMillis = Long.MIN_VALUE;

        private boolean canForward(Node node) {
            ControllerProbe lastProbe = lastControllerProbesByBrokerId.get(node.id());
            return lastProbe == null || !lastProbe.isBlocking();
        }

        /** Returns the broker of the last check if it is usable, otherwise a random one, or null. */
        private @Nullable Node selectForwardingBroker(List<Node> brokers) {
            Node former = forwardingBroker;
            if (former == null
                    || slowCheckCount >= MAX_SLOW_CHECK_COUNT
                    || !brokers.contains(former)
                    || !canForward(former)) {
                List<Node> candidates =
                        brokers.stream().filter(this::canForward).toList();
                forwardingBroker = candidates.isEmpty()
                        ? null
                        : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
                slowCheckCount = 0;
            }
            return forwardingBroker;
        }
    }

    private final BrokerClient client;
    private final TopicPartition partition;
    private final History history;
    private final long startMillis;
    private final Map<Integer, PartitionProbe> probesByBrokerId = new HashMap<>();
    private final Map<Node, ControllerProbe> controllerProbes = new HashMap<>();

    /** The brokers that lack the partition, in the order of their answers. */
    private final Set<Integer> answeredIds = new LinkedHashSet<>();

    private final long hedgeMillis;
    private long nextProbeMillis;
    private long nextControllerMillis;
    private boolean isControllerRefusing;
    private boolean hasControllerAnswer;
    private boolean isPartitionFound;

    PartitionCountCheck(BrokerClient client, TopicPartition partition, History history, long nowMillis) {
        this.client = client;
        this.partition = partition;
        this.history = history;
        startMillis = nowMillis;
        ClusterView view = client.getView();
        List<Node> brokers = view.responsiveBrokers();
        hedgeMillis = nowMillis + (brokers.size() < view.brokers().size() ? 0 : HEDGE_DELAY_MILLIS);
        nextProbeMillis = nowMillis;
        nextControllerMillis = hedgeMillis;
        Node forwardingBroker = brokers.size() > 1 && nowMillis >= history.backoffEndMillis
                ? history.selectForwardingBroker(brokers)
                : null;
        if (forwardingBroker != null) {
            startControllerProbe(forwardingBroker, nowMillis);
            nextProbeMillis = nextControllerMillis;
        }
    }

    /** Starts calls and reads responses. Returns whether the result is final. */
    boolean pollCompletion(long nowMillis) {
        probesByBrokerId.entrySet().removeIf(entry -> tryReadProbe(entry.getKey(), entry.getValue()));
        controllerProbes.entrySet().removeIf(entry -> tryReadController(entry.getKey(), entry.getValue(), nowMillis));
        ClusterView view = client.getView();
        if (isPartitionFound || hasControllerAnswer || hasEnoughAnswers(view, nowMillis)) {
            if (!hasControllerAnswer && startMillis >= history.backoffEndMillis) {
                history.slowCheckCount++;
                history.backoffEndMillis =
                        nowMillis + (isControllerRefusing ? REFUSAL_BACKOFF_MILLIS : FAILURE_BACKOFF_MILLIS);
            }
            return true;
        }
        if (nowMillis >= nextProbeMillis) {
            nextProbeMillis = nowMillis + HEDGE_DELAY_MILLIS;
            view.responsiveBrokers().stream()
                    .filter(node -> !answeredIds.contains(node.id()))
                    .forEach(this::startProbe);
        }
        if (nowMillis >= nextControllerMillis && !isControllerRefusing) {
            answeredIds.stream()
                    .map(view.brokers()::get)
                    .filter(node -> node != null && !controllerProbes.containsKey(node) && history.canForward(node))
                    .findFirst()
                    .ifPresent(node -> startControllerProbe(node, nowMillis));
        }
        return false;
    }

    /** Returns the time until {@link #pollCompletion} must be called again without a response. */
    long getDelayMillis(long nowMillis) {
        return controllerProbes.values().stream().anyMatch(ControllerProbe::isWaitingForRetry)
                ? ControllerProbe.RETRY_MILLIS
                : Math.max(1, nextProbeMillis - nowMillis);
    }

    boolean isPartitionFound() {
        return isPartitionFound;
    }

    private void startProbe(Node node) {
        PartitionProbe lastProbe = history.lastProbesByBrokerId.get(node.id());
        if (lastProbe == null || lastProbe.isDone()) {
            var probe = new PartitionProbe(client, BrokerClient.toSecondConnection(node), partition);
            probesByBrokerId.put(node.id(), probe);
            history.lastProbesByBrokerId.put(node.id(), probe);
        }
    }

    private void startControllerProbe(Node node, long nowMillis) {
        nextControllerMillis = nowMillis + HEDGE_DELAY_MILLIS;
        var probe = new ControllerProbe(client, node, partition, history.absentOffset);
        controllerProbes.put(node, probe);
        history.lastControllerProbesByBrokerId.put(node.id(), probe);
    }

    private boolean hasEnoughAnswers(ClusterView view, long nowMillis) {
        int fallbackCount =
                Math.min(FALLBACK_RESPONSE_COUNT, view.responsiveBrokers().size());
        return !answeredIds.isEmpty()
                && (answeredIds.containsAll(view.brokers().keySet())
                        || (isControllerRefusing && nowMillis >= hedgeMillis && answeredIds.size() >= fallbackCount));
    }

    private boolean tryReadProbe(int brokerId, PartitionProbe probe) {
        Result result = probe.getResult();
        if (result == Result.ABSENT) {
            answeredIds.add(brokerId);
        }
        isPartitionFound |= result == Result.FOUND;
        return result != Result.PENDING;
    }

    private boolean tryReadController(Node node, ControllerProbe probe, long nowMillis) {
        Result result = probe.pollResult(nowMillis);
        if (result == Result.ABSENT) {
            hasControllerAnswer = true;
            history.absentOffset = Math.max(history.absentOffset, probe.getAbsentOffset());
            boolean isSlow = node.equals(history.forwardingBroker) && nowMillis - startMillis >= SLOW_CHECK_MILLIS;
            history.slowCheckCount = isSlow ? history.slowCheckCount + 1 : 0;
            history.forwardingBroker = node;
            history.backoffEndMillis = Long.MIN_VALUE;
        } else if (result == Result.FAILED) {
            isControllerRefusing |= probe.isRefused();
            if (answeredIds.isEmpty()) {
                nextProbeMillis = nowMillis;
            }
        }
        isPartitionFound |= result == Result.FOUND;
        return result != Result.PENDING;
    }
}
