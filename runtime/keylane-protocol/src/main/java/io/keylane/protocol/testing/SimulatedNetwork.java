package io.keylane.protocol.testing;

import io.keylane.protocol.message.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Carries messages between simulated nodes. It starts with {@link NetworkConditions#RELIABLE} and no partition. */
public final class SimulatedNetwork {
    /** Observes, replaces or drops each message when it is sent. */
    public interface Interceptor {
        /** Returns the message to send, or null to drop it. */
        @Nullable
        Message interceptMessage(String senderName, String receiverName, Message message);
    }

    private record Link(String senderName, String receiverName) {}

    private record Connection(Link link, boolean isBulk) {}

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final List<Interceptor> interceptors = new ArrayList<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<String> isolatedNames = new HashSet<>();
    private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
    private NetworkConditions conditions = NetworkConditions.RELIABLE;
    private boolean requiresEndpoints;

    SimulatedNetwork(SimulatedCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** Drops messages to a node whose endpoint the sender has not registered and that has sent it nothing. */
    public void requireEndpoints() {
        requiresEndpoints = true;
    }

    /** Adds an interceptor, which runs after the earlier ones. */
    public void addInterceptor(Interceptor interceptor) {
        interceptors.add(interceptor);
    }

    public void removeInterceptor(Interceptor interceptor) {
        interceptors.remove(interceptor);
    }

    /** Drops what {@code senderNames} send to {@code receiverNames}, including the messages in flight. */
    public void partitionOneWay(Collection<String> senderNames, Collection<String> receiverNames) {
        for (String senderName : senderNames) {
            receiverNames.forEach(receiverName -> blockedLinks.add(new Link(senderName, receiverName)));
        }
    }

    public void partition(Collection<String> firstNames, Collection<String> secondNames) {
        partitionOneWay(firstNames, secondNames);
        partitionOneWay(secondNames, firstNames);
    }

    /** Drops all messages between {@code name} and other nodes. */
    public void isolateNode(String name) {
        isolatedNames.add(name);
    }

    public void healPartitions() {
        blockedLinks.clear();
        isolatedNames.clear();
    }

    /** Returns whether no partition drops what {@code senderName} sends to {@code receiverName}. */
    public boolean isReachable(String senderName, String receiverName) {
        return senderName.equals(receiverName)
                || !(isolatedNames.contains(senderName)
                        || isolatedNames.contains(receiverName)
                        || blockedLinks.contains(new Link(senderName, receiverName)));
    }

    /** Delivers a message now, without interceptors and random faults; for example one that a test held back. */
    public void deliverMessage(String senderName, String receiverName, Message message) {
        if (!isReachable(senderName, receiverName)) {
            return;
        }
        SimulatedNode receiver = cluster.findRunningNode(receiverName);
        if (receiver != null) {
            receiver.receiveMessage(senderName, message);
        } else if (cluster.refusesConnections(receiverName)) {
            sendDisconnectHint(receiverName, senderName);
        }
    }

    void sendMessage(SimulatedNode sender, String receiverName, Message original) {
        if (requiresEndpoints && !sender.canAddress(receiverName)) {
            return;
        }
        Message message = original;
        for (int index = 0; index < interceptors.size() && message != null; index++) {
            message = interceptors.get(index).interceptMessage(sender.getName(), receiverName, message);
        }
        if (message != null && random.nextDouble() >= conditions.lossProbability()) {
            scheduleDelivery(new Link(sender.getName(), receiverName), message);
        }
    }

    void sendDisconnectHint(String endedName, String receiverName) {
        cluster.schedule(drawDelayNanos(), () -> {
            SimulatedNode receiver = cluster.findRunningNode(receiverName);
            if (receiver != null && isReachable(endedName, receiverName)) {
                receiver.callHandler(handler -> handler.handleDisconnect(endedName));
            }
        });
    }

    private void scheduleDelivery(Link link, Message message) {
        if (!isReachable(link.senderName(), link.receiverName())) {
            return;
        }
        Runnable delivery = () -> deliverMessage(link.senderName(), link.receiverName(), message);
        long nowNanos = cluster.getNanos();
        long arrivalNanos =
                lastArrivalNanos.merge(new Connection(link, message.isBulk()), nowNanos + drawDelayNanos(), Math::max);
        long delayNanos = arrivalNanos - nowNanos;
        boolean isReordered = random.nextDouble() < conditions.reorderProbability();
        cluster.schedule(isReordered ? delayNanos + drawReorderDelayNanos() : delayNanos, delivery);
        if (random.nextDouble() < conditions.duplicateProbability()) {
            cluster.schedule(delayNanos + drawReorderDelayNanos(), delivery);
        }
    }

    private long drawDelayNanos() {
        return random.nextLong(conditions.minDelayNanos(), conditions.maxDelayNanos() + 1);
    }

    private long drawReorderDelayNanos() {
        return random.nextLong(conditions.maxReorderDelayNanos() + 1);
    }
}
