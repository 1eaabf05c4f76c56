package io.keylane.stateclient;

import io.keylane.protocol.Placement;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tracks read-only requests, which any replica may answer, and hedges and retries each until it has an answer.
 *
 * <p>Requests live in reusable slots. A request id holds the slot's generation, the slot, and the number of the
 * transmission, so a late or duplicate response cannot complete a later request. Slots wait in one FIFO queue per
 * timeout count. All slots of a queue have the same timeout, so one timer serves the table.
 *
 * <p>A sender may track first transmissions itself, and request a slot only for those that time out or fail.
 *
 * <p>Thread ownership: the client's loop.
 */
final class RequestTable<T> {
    /** Sends the requests of a table. */
    interface Sender<T> {
        /** Sends {@code request}, or buffers it until {@link #flushRequests}. */
        void sendRequest(int nodeId, long requestId, T request);

        default void flushRequests() {}

        default void countRepetition(T request, boolean isHedge) {}

        /** Returns the age of the oldest request without a slot, or a negative number if there is none. */
        default long computeOldestAgeNanos(long nowNanos) {
            return -1;
        }

        /** Calls {@link #addSlot} and {@link #handleTimeout(long, long)} for the oldest requests without a slot. */
        default void handleOldestTimeout(long nowNanos) {}
    }

    private static final int QUEUE_COUNT = 9;
    private static final int TRANSMISSION_BITS = 2;
    private static final int TRANSMISSION_MASK = (1 << TRANSMISSION_BITS) - 1;

    /** The timer runs at most this often per hedge delay. */
    private static final int TIMER_RESOLUTION_DIVISOR = 6;

    private static final double TIMED_OUT_SHARE_WEIGHT = 1.0 / 4096;
    /** With this many expected timeouts, the probability of none is 14%. */
    private static final int MIN_EXPECTED_TIMEOUT_COUNT = 2;

    /** Another replica reads about ten blocks per key, so more hedges would delay its own reads. */
    private static final int MAX_DEVICE_HEDGE_COUNT = 32;

    private static final class Slot<T> {
        final int index;

        /** The id of the first transmission of the current request, or of the next one if the slot is free. */
        long firstRequestId;

        @Nullable
        T request;

        int shard;
        int firstNodeId;
        int lastNodeId;
        int transmission;
        int timeoutCount;
        int refusalCount;
        boolean hasChangedNode;

        /** What the budget gets back if a repeated transmission wins. */
        int refundTokenCount;

        /** Whether the last transmission was refused or may be lost, so that another one duplicates no work. */
        boolean isUnsent;

        long startNanos;
        long queuedNanos;

        Slot(int index) {
            this.index = index;
            this.firstRequestId = (long) index << TRANSMISSION_BITS;
        }

        /** Transmission 0 is the first; later ones cycle through the other values. */
        long getLastRequestId() {
            return firstRequestId | transmission;
        }
    }

    private final EventLoop loop;
    private final ReplicaSelector selector;
    private final HedgePolicy policy;
    private final HedgeBudget budget;
    private final Sender<T> sender;
    private final int maxRequestCount;
    private final long generationIncrement;
    private final SlotQueues queues = new SlotQueues(QUEUE_COUNT);
    private final BitSet usedSlots = new BitSet();
    private Slot<T>[] slots = createSlotArray();
    private int nextSlotIndex;
    private int usedSlotCount;
    private int requestCount;
    private int timedOutCount;
    private double timedOutShare;

    private EventLoop.@Nullable ScheduledAction timer;
    private long timerDeadlineNanos;

    RequestTable(ClientContext context, ReplicaSelector selector, int maxRequestCount, Sender<T> sender) {
        this.loop = context.loop();
        this.selector = selector;
        this.policy = new HedgePolicy(context.settings());
        this.budget = new HedgeBudget(context.settings(), loop.getNanos());
        this.sender = sender;
        this.maxRequestCount = maxRequestCount;
        this.generationIncrement = Long.highestOneBit(2L * maxRequestCount - 1) << TRANSMISSION_BITS;
    }

    long getHedgeDelayNanos() {
        return policy.getHedgeDelayNanos();
    }

    boolean isFull() {
        return requestCount == maxRequestCount;
    }

    /** Returns whether the oldest requests can end soon: they were repeated, or probably none of all will need a hedge. */
    boolean mayDrainBeforeTimeout() {
        return timedOutCount > 0 || (requestCount > 0 && requestCount * timedOutShare < MIN_EXPECTED_TIMEOUT_COUNT);
    }

    /** Starts a request. The table must not be full, and {@link #flushRequests} must follow. */
    void startRequest(int shard, T request, long nowNanos) {
        int nodeId = startWithoutSlot(shard, nowNanos);
        sender.sendRequest(nodeId, addSlot(shard, request, nodeId, nowNanos), request);
    }

    /** Counts a request that the caller sends and tracks, and returns the id of its node. */
    int startWithoutSlot(int shard, long nowNanos) {
        requestCount++;
        budget.recordRequest();
        return selector.selectFirstNode(shard, nowNanos);
    }

    void completeWithoutSlot(int nodeId, long latencyNanos, long nowNanos) {
        recordFirstAnswer(nodeId, latencyNanos, false, nowNanos);
        countCompletion(0);
    }

    /** Takes over a request of {@link #startWithoutSlot}, and returns the id that stands for its first transmission. */
    long addSlot(int shard, T request, int nodeId, long startNanos) {
        Slot<T> slot = allocateSlot();
        slot.request = request;
        slot.shard = shard;
        slot.firstNodeId = nodeId;
        slot.lastNodeId = nodeId;
        slot.transmission = 0;
        slot.timeoutCount = 0;
        slot.refusalCount = 0;
        slot.hasChangedNode = false;
        slot.refundTokenCount = 0;
        slot.isUnsent = false;
        slot.startNanos = startNanos;
        slot.queuedNanos = startNanos;
        queues.addSlot(0, slot.index);
        return slot.firstRequestId;
    }

    /** Ends the request with an answer and returns it, or returns null if it has already ended. */
    @Nullable
    T completeRequest(long requestId, long nowNanos) {
        policy.recordResponse(requestId, nowNanos);
        Slot<T> slot = findSlot(requestId);
        if (slot == null) {
            return null;
        }
        if (requestId == slot.firstRequestId) {
            recordFirstAnswer(slot.firstNodeId, nowNanos - slot.startNanos, slot.timeoutCount > 0, nowNanos);
        } else {
            budget.refundTokens(slot.refundTokenCount);
        }
        countCompletion(Math.min(1, slot.timeoutCount));
        T request = slot.request;
        slot.request = null;
        slot.firstRequestId += generationIncrement;
        queues.removeSlot(slot.index);
        usedSlots.clear(slot.index);
        usedSlotCount--;
        return request;
    }

    /** Returns the node of the first or last transmission of an open request, or else -1. */
    int findNodeId(long requestId) {
        Slot<T> slot = findSlot(requestId);
        if (slot != null && requestId == slot.firstRequestId) {
            return slot.firstNodeId;
        }
        return slot != null && requestId == slot.getLastRequestId() ? slot.lastNodeId : -1;
    }

    /** Passes a refused request on at once, until each replica has had it. {@link #flushRequests} must follow. */
    void handleRefusal(long requestId, long nowNanos) {
        Slot<T> slot = findSlot(requestId);
        if (slot == null || requestId != slot.getLastRequestId()) {
            return;
        }
        recordMiss(slot, nowNanos);
        slot.isUnsent = true;
        if (slot.refusalCount < Placement.REPLICA_COUNT - 1) {
            slot.refusalCount++;
            resendRequest(slot, selector.selectNextNode(slot.shard, slot.lastNodeId, slot.refusalCount == 1), false);
            requeueSlot(slot, nowNanos);
        }
    }

    /** Exempts the next retry of each request that waits for the node from the budget. */
    void handleSessionReset(String nodeName) {
        usedSlots.stream()
                .mapToObj(index -> slots[index])
                .filter(slot -> selector.getNode(slot.lastNodeId).getName().equals(nodeName))
                .forEach(slot -> slot.isUnsent = true);
    }

    /** Sends what was buffered, and schedules the timer for the earliest timeout. */
    void flushRequests(long nowNanos) {
        sender.flushRequests();
        long delayNanos = getRemainingNanosWithoutSlot(nowNanos);
        for (int queue = 0; queue < QUEUE_COUNT; queue++) {
            delayNanos = Math.min(delayNanos, getRemainingNanos(queue, nowNanos));
        }
        if (delayNanos == Long.MAX_VALUE) {
            return;
        }
        long resolutionNanos = policy.getHedgeDelayNanos() / TIMER_RESOLUTION_DIVISOR;
        delayNanos = Math.max(delayNanos, resolutionNanos);
        if (timer == null || timerDeadlineNanos - nowNanos > delayNanos + resolutionNanos) {
            cancelTimer();
            timerDeadlineNanos = nowNanos + delayNanos;
            timer = loop.schedule(delayNanos, this::handleTimeouts);
        }
    }

    void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    void handleTimeout(long requestId, long nowNanos) {
        handleTimeout(Objects.requireNonNull(findSlot(requestId)), nowNanos);
    }

    private void recordFirstAnswer(int nodeId, long latencyNanos, boolean hasTimedOut, long nowNanos) {
        policy.recordLatency(latencyNanos);
        NodeHealth node = selector.getNode(nodeId);
        node.recordAnswer(nowNanos - latencyNanos, nowNanos);
        if (!hasTimedOut) {
            node.recordHit(nowNanos, policy.getHedgeDelayNanos());
        }
    }

    private void countCompletion(int timedOutRequestCount) {
        requestCount--;
        timedOutCount -= timedOutRequestCount;
        timedOutShare += TIMED_OUT_SHARE_WEIGHT * (timedOutRequestCount - timedOutShare);
    }

    private long getRemainingNanosWithoutSlot(long nowNanos) {
        long ageNanos = sender.computeOldestAgeNanos(nowNanos);
        return ageNanos < 0 ? Long.MAX_VALUE : policy.getTimeoutNanos(0) - ageNanos;
    }

    private void handleTimeouts() {
        timer = null;
        long nowNanos = loop.getNanos();
        while (getRemainingNanosWithoutSlot(nowNanos) <= 0) {
            sender.handleOldestTimeout(nowNanos);
        }
        for (int queue = 0; queue < QUEUE_COUNT; queue++) {
            while (getRemainingNanos(queue, nowNanos) <= 0) {
                handleTimeout(slots[queues.getFirstSlot(queue)], nowNanos);
            }
        }
        flushRequests(nowNanos);
    }

    private void handleTimeout(Slot<T> slot, long nowNanos) {
        if (slot.timeoutCount == 0) {
            timedOutCount++;
        }
        if (slot.isUnsent || !selector.getNode(slot.lastNodeId).isQueued(nowNanos - slot.startNanos, nowNanos)) {
            repeatLateRequest(slot, nowNanos);
        }
        slot.timeoutCount = Math.min(slot.timeoutCount + 1, QUEUE_COUNT - 1);
        requeueSlot(slot, nowNanos);
    }

    private void repeatLateRequest(Slot<T> slot, long nowNanos) {
        NodeHealth previousNode = selector.getNode(slot.lastNodeId);
        boolean isOnDevice = selector.isStateOnDevice();
        // Only later timeouts show that a silence lasts.
        if (slot.timeoutCount == 0 || (!slot.hasChangedNode && isOnDevice)) {
            recordMiss(slot, nowNanos);
        }
        if (slot.transmission == 0) {
            previousNode.postponeProbe(nowNanos);
        }
        // A retry also visits avoided nodes, because one of them may be the only replica that can answer.
        long ageNanos = nowNanos - slot.startNanos;
        boolean isRetry = ageNanos >= policy.getRetryTimeoutNanos()
                && (!isOnDevice || slot.isUnsent || previousNode.isAvoided() || ageNanos >= ReadRequest.DEADLINE_NANOS);
        int nodeId = selector.selectNextNode(slot.shard, slot.lastNodeId, !isRetry || !slot.hasChangedNode);
        NodeHealth nextNode = selector.getNode(nodeId);
        boolean isFree = budget.isFreeHedge(previousNode, nextNode);
        if (isRetry) {
            if (slot.isUnsent || (isFree && isOnDevice) || budget.admitRetry(isOnDevice, nowNanos)) {
                slot.refundTokenCount = slot.isUnsent ? slot.refundTokenCount : HedgeBudget.TOKENS_PER_HEDGE;
                resendRequest(slot, nodeId, false);
            }
        } else if (isOnDevice && !isFree) {
            hedgeDeviceRead(slot, nodeId, nowNanos);
        } else if (isFree || (!nextNode.isSaturated(nowNanos) && budget.admitHedge())) {
            slot.refundTokenCount = isOnDevice ? 0 : HedgeBudget.TOKENS_PER_HEDGE;
            resendRequest(slot, nodeId, true);
            if (slot.transmission == 1 && !previousNode.isAvoided()) {
                sendSecondHedge(slot, nowNanos);
            }
        }
    }

    /**
     * Another replica lacks the filters, and needs several device reads. So a node that has answered later requests gets this one
     * again, and another of its readers takes it. If the node itself is late, hedges end no drain unless all open requests get one, but a single one
     * measures the alternative.
     */
    private void hedgeDeviceRead(Slot<T> slot, int nextNodeId, long nowNanos) {
        NodeHealth node = selector.getNode(slot.lastNodeId);
        if (node.isResponsive()) {
            if (node.hasAnsweredSince(slot.startNanos) && budget.admitDeviceHedge(slot.timeoutCount)) {
                slot.refundTokenCount += HedgeBudget.TOKENS_PER_DEVICE_HEDGE;
                resendRequest(slot, slot.lastNodeId, true);
            }
        } else if (!selector.getNode(nextNodeId).isSaturated(nowNanos)
                && (requestCount <= MAX_DEVICE_HEDGE_COUNT || policy.needsTimedHedge(nowNanos))
                && budget.admitDeviceHedge(slot.timeoutCount)) {
            resendRequest(slot, nextNodeId, true);
        }
    }

    /** A node that takes over the reads of another is silent while it loads their filters. */
    private void recordMiss(Slot<T> slot, long nowNanos) {
        boolean isOnDevice = selector.isStateOnDevice();
        boolean mayTakeOver = isOnDevice && !selector.areOtherReplicasHealthy(slot.shard, slot.lastNodeId, nowNanos);
        selector.getNode(slot.lastNodeId)
                .recordMiss(
                        nowNanos,
                        policy.getHedgeDelayNanos(),
                        mayTakeOver ? 0 : nowNanos - slot.startNanos,
                        isOnDevice);
    }

    /** An epoch has so many reads that some are slow on two replicas, and it waits for the slowest. */
    private void sendSecondHedge(Slot<T> slot, long nowNanos) {
        int nodeId = selector.selectNextNode(slot.shard, slot.lastNodeId, true);
        NodeHealth node = selector.getNode(nodeId);
        if (!node.isAvoided() && !node.isSaturated(nowNanos) && budget.admitSecondHedge()) {
            resendRequest(slot, nodeId, true);
        }
    }

    private void resendRequest(Slot<T> slot, int nodeId, boolean isHedge) {
        T request = Objects.requireNonNull(slot.request);
        sender.countRepetition(request, isHedge);
        slot.isUnsent = false;
        slot.transmission = slot.transmission % TRANSMISSION_MASK + 1;
        if (nodeId != slot.lastNodeId) {
            slot.hasChangedNode = true;
            slot.lastNodeId = nodeId;
            policy.recordRepetition(slot.getLastRequestId(), loop.getNanos());
        }
        sender.sendRequest(nodeId, slot.getLastRequestId(), request);
    }

    private void requeueSlot(Slot<T> slot, long nowNanos) {
        slot.queuedNanos = nowNanos;
        queues.removeSlot(slot.index);
        queues.addSlot(slot.timeoutCount, slot.index);
    }

    /** Returns the time until the first slot of {@code queue} times out, or {@link Long#MAX_VALUE} if it is empty. */
    private long getRemainingNanos(int queue, long nowNanos) {
        int slotIndex = queues.getFirstSlot(queue);
        return slotIndex == SlotQueues.NO_SLOT
                ? Long.MAX_VALUE
                : policy.getTimeoutNanos(queue) - (nowNanos - slots[slotIndex].queuedNanos);
    }

    private @Nullable Slot<T> findSlot(long requestId) {
        int slotIndex = (int) ((requestId & (generationIncrement - 1)) >>> TRANSMISSION_BITS);
        if (slotIndex >= slots.length) {
            return null;
        }
        Slot<T> slot = slots[slotIndex];
        return slot.request != null && slot.firstRequestId == (requestId & ~TRANSMISSION_MASK) ? slot : null;
    }

    /** Takes the free slots in rotation, so that consecutive requests are adjacent in memory. */
    private Slot<T> allocateSlot() {
        if (usedSlotCount++ == slots.length) {
            addSlots();
        }
        int slotIndex = usedSlots.nextClearBit(nextSlotIndex);
        if (slotIndex >= slots.length) {
            slotIndex = usedSlots.nextClearBit(0);
        }
        usedSlots.set(slotIndex);
        nextSlotIndex = slotIndex + 1;
        return slots[slotIndex];
    }

    private void addSlots() {
        int oldSlotCount = slots.length;
        slots = Arrays.copyOf(slots, Math.min(maxRequestCount, Math.max(16, 2 * oldSlotCount)));
        queues.setSlotCount(slots.length);
        for (int index = oldSlotCount; index < slots.length; index++) {
            slots[index] = new Slot<>(index);
        }
    }

    @SuppressWarnings("unchecked") // The array only ever holds slots of this table.
    private static <T> Slot<T>[] createSlotArray() {
        return (Slot<T>[]) new Slot<?>[0];
    }
}
