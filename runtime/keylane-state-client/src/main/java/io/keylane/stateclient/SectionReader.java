package io.keylane.stateclient;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Section;
import io.keylane.protocol.message.StorageMessage.SectionPosition;
import io.keylane.protocol.message.StorageMessage.SectionRequest;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Polls storage for the sections that the other lanes have committed for one lane. The senders whose first shards have the same replicas share one
 * hedged request. The replica sets take turns at a fixed rate, so the requests of a lane do not grow with the cluster.
 *
 * <p>Thread ownership: the context's loop.
 */
public final class SectionReader {
    /** One replica set is polled per tick. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A replica set is polled once per epoch, within the range of the automatic checkpoint interval. */
    private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The lane for which the sections are read. */
    public interface Receiver {
        /** Returns the sender's last epoch that has arrived whole. */
        long getReceivedEpoch(int senderIndex);

        /** Returns a checkpoint that the sender is known to have committed. */
        CheckpointId getKnownCommit(int senderIndex);

        /** Returns whether a barrier waits for the sender's next section. It is then polled at each tick. */
        boolean isAwaited(int senderIndex);

        /** Returns whether remote records produce output. Each replica set is then polled at the shortest interval, and none waits for its turn. */
        boolean hasRemoteOutput();

        /** Receives an intact section. It may repeat an earlier one. */
        void receiveSection(int senderIndex, long epoch, byte[] section);
    }

    private static final class ReplicaSet {
        final List<Integer> senderIndexes;
        long pollNanos;
        boolean isPolling;

        ReplicaSet(List<Integer> senderIndexes, long pollNanos) {
            this.senderIndexes = senderIndexes;
            this.pollNanos = pollNanos;
        }
    }

    private final ClientContext context;
    private final int receiverIndex;
    private final int[] firstShards;
    private final Map<Integer, Integer> sendersByShard = new HashMap<>();
    private final Receiver receiver;
    private final ReplicaSelector selector;
    private final RequestTable<ReplicaSet> table;
    private final BitSet excludedSenders = new BitSet();
    private Placement placement;
    private long pollIntervalNanos = MIN_POLL_INTERVAL_NANOS;
    private List<ReplicaSet> replicaSets = List.of();
    private EventLoop.@Nullable ScheduledAction timer;

    /** {@code firstShards} has that of each lane. The endpoints of {@code placement} must be registered before {@link #start}. */
    public SectionReader(
            ClientContext context, Placement placement, int receiverIndex, int[] firstShards, Receiver receiver) {
        this.context = context;
        this.receiverIndex = receiverIndex;
        this.firstShards = firstShards;
        this.receiver = receiver;
        IntStream.range(0, firstShards.length).forEach(index -> sendersByShard.put(firstShards[index], index));
        selector = new ReplicaSelector(context, placement);
        // The requests of an earlier placement may still be open.
        table = new RequestTable<>(context, selector, 4 * firstShards.length, this::sendRequest);
        this.placement = placement;
        excludedSenders.set(receiverIndex);
        groupSenders();
    }

    public void start() {
        timer = context.loop().schedule(TICK_NANOS, this::handleTick);
    }

    /** Receives a section response for the context's client, and ignores other messages. */
    public void handleResponse(StorageMessage message) {
        if (timer == null || !(message instanceof SectionResponse response)) {
            return;
        }
        boolean isComplete = response.status() == StorageMessage.Status.OK;
        for (Section section : response.sections()) {
            Integer senderIndex = sendersByShard.get(section.shard());
            if (senderIndex != null
                    && LaneSections.isIntact(section.bytes(), section.epoch(), senderIndex, receiverIndex)) {
                receiver.receiveSection(senderIndex, section.epoch(), section.bytes());
            } else {
                isComplete = false;
            }
        }
        long nowNanos = context.loop().getNanos();
        if (isComplete) {
            ReplicaSet replicaSet = table.completeRequest(response.requestId(), nowNanos);
            if (replicaSet != null) {
                replicaSet.isPolling = false;
                if (response.hasMoreSections()) {
                    pollReplicaSet(replicaSet, nowNanos);
                }
            }
        } else {
            table.handleRefusal(response.requestId(), nowNanos);
        }
        table.flushRequests(nowNanos);
    }

    /** Lets the replicas serve the local lane's sections through {@code commit} at once. */
    public void announceCommit(CheckpointId commit) {
        int shard = firstShards[receiverIndex];
        var notice = new StorageMessage.CommitNotice(context.client(), shard, commit);
        for (int replicaIndex = 0; replicaIndex < Placement.REPLICA_COUNT; replicaIndex++) {
            context.transport()
                    .sendMessage(
                            selector.getNode(selector.getReplicaNodeId(shard, replicaIndex))
                                    .getName(),
                            notice);
        }
    }

    public void handleDisconnect(String nodeName) {
        selector.handleDisconnect(nodeName);
    }

    public void handleSessionReset(String nodeName) {
        table.handleSessionReset(nodeName);
    }

    public void updatePlacement(Placement newPlacement) {
        placement = newPlacement;
        selector.updatePlacement(newPlacement);
        groupSenders();
    }

    public void setEpochInterval(long intervalNanos) {
        pollIntervalNanos = Math.max(MIN_POLL_INTERVAL_NANOS, Math.min(MAX_POLL_INTERVAL_NANOS, intervalNanos));
    }

    /** Ends the requests for the sender's sections. */
    public void removeSender(int senderIndex) {
        excludedSenders.set(senderIndex);
        groupSenders();
    }

    public void close() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        table.cancelTimer();
    }

    private void groupSenders() {
        Map<Set<Integer>, List<Integer>> sendersByNodes = new LinkedHashMap<>();
        for (int senderIndex = 0; senderIndex < firstShards.length; senderIndex++) {
            int shard = firstShards[senderIndex];
            Set<Integer> nodes = IntStream.range(0, Placement.REPLICA_COUNT)
                    .mapToObj(replicaIndex -> placement.getReplica(shard, replicaIndex))
                    .collect(Collectors.toSet());
            if (!excludedSenders.get(senderIndex)) {
                sendersByNodes
                        .computeIfAbsent(nodes, unused -> new ArrayList<>())
                        .add(senderIndex);
            }
        }
        List<ReplicaSet> formerSets = replicaSets;
        replicaSets = sendersByNodes.values().stream()
                .map(senderIndexes -> formerSets.stream()
                        .filter(former -> former.senderIndexes.equals(senderIndexes))
                        .findFirst()
                        .orElseGet(() ->
                                new ReplicaSet(senderIndexes, context.loop().getNanos())))
                .toList();
    }

    private void handleTick() {
        start();
        long nowNanos = context.loop().getNanos();
        boolean hasRemoteOutput = receiver.hasRemoteOutput();
        long intervalNanos = hasRemoteOutput ? MIN_POLL_INTERVAL_NANOS : pollIntervalNanos;
        ReplicaSet oldest = null;
        for (ReplicaSet replicaSet : replicaSets) {
            if (replicaSet.isPolling) {
                continue;
            }
            boolean isDue = nowNanos - replicaSet.pollNanos >= intervalNanos - TICK_NANOS / 2;
            if ((isDue && hasRemoteOutput) || replicaSet.senderIndexes.stream().anyMatch(receiver::isAwaited)) {
                pollReplicaSet(replicaSet, nowNanos);
            } else if (isDue && (oldest == null || replicaSet.pollNanos - oldest.pollNanos < 0)) {
                oldest = replicaSet;
            }
        }
        if (oldest != null) {
            pollReplicaSet(oldest, nowNanos);
        }
        table.flushRequests(nowNanos);
    }

    private void pollReplicaSet(ReplicaSet replicaSet, long nowNanos) {
        if (!table.isFull() && replicaSets.contains(replicaSet)) {
            replicaSet.isPolling = true;
            replicaSet.pollNanos = nowNanos;
            table.startRequest(firstShards[selectRoutingSender(replicaSet)], replicaSet, nowNanos);
        }
    }

    /** The shards of a set prefer different replicas, so the receivers spread over them. */
    private int selectRoutingSender(ReplicaSet replicaSet) {
        return replicaSet.senderIndexes.get(receiverIndex % replicaSet.senderIndexes.size());
    }

    /** A repetition has the current positions. That of a former set has none, so that it can end. */
    private void sendRequest(int nodeId, long requestId, ReplicaSet replicaSet) {
        List<Integer> senderIndexes = replicaSets.contains(replicaSet) ? replicaSet.senderIndexes : List.of();
        List<SectionPosition> positions =
                senderIndexes.stream().map(this::createPosition).toList();
        context.transport()
                .sendMessage(
                        selector.getNode(nodeId).getName(),
                        new SectionRequest(context.client(), requestId, receiverIndex, positions));
    }

    private SectionPosition createPosition(int senderIndex) {
        long afterEpoch = receiver.getReceivedEpoch(senderIndex);
        CheckpointId commit = receiver.getKnownCommit(senderIndex);
        return new SectionPosition(
                firstShards[senderIndex], afterEpoch, commit.epoch() > afterEpoch ? commit : CheckpointId.INITIAL);
    }
}
