package io.keylane.engine.exchange;

import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.WorkerEpoch;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Lets a worker close its epochs without the other workers. It holds the records and the watermark of a remote epoch until that epoch is
 * committed, and then admits them into the local open epoch. The tasks get their barrier when the local sources have emitted it.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A remote epoch is admitted into exactly one local epoch, so one cursor per sender describes what a local epoch has applied.
 *   <li>Only an aligned epoch admits uncommitted records. It waits for the same epoch of all senders, and commits only with them.
 *   <li>A cut has admitted the previous epoch of all senders, and no later one. Its cursors say so, because a sender may have missed the cut.
 * </ul>
 *
 * <p>Thread ownership: the main loop.
 */
final class ExchangeInbox {
    private static final class Sender {
        final ArrayDeque<StreamElement> elements = new ArrayDeque<>();

        /** The last epoch whose barrier has arrived. */
        long receivedEpoch;

        long committedEpoch;
        long cursor;

        /** That of the last admitted element. Only an aligned epoch admits a part of an epoch. */
        long admittedEpoch;

        long watermark = Long.MIN_VALUE;
        long idleLimit = WatermarkEncoding.NO_IDLE_LIMIT;
    }

    private final TaskLocations locations;
    private final int workerIndex;
    private final TaskDelivery delivery;
    private final List<Sender> senders;

    /** By flow and local task, the admitted {@link PendingBytes} of other workers that the task has not finished. */
    private final long[][] unfinishedBytes;

    private final long[][] limitBytes;

    /** The closed epochs that the worker has not staged. */
    private final ArrayDeque<ClosedEpoch> unstagedEpochs = new ArrayDeque<>();

    /** The last committed local epoch, and the later closed ones. */
    private final ArrayDeque<WorkerEpoch> closedEpochs = new ArrayDeque<>();

    private long alignedEpoch;

    /** The cut that the lane can still make, or 0. */
    private long cutEpoch;

    private int toleratedLag;

    /** Whether a committed epoch waits for the limit of a task. */
    private boolean isAtLimit;

    /** The next admissions start after this sender, so that none starves. */
    private int lastAdmittedIndex;

    /** The first epoch is aligned, because it may replay a log, and because no worker commits before all have taken over their streams. */
    ExchangeInbox(TaskLocations locations, int workerIndex, int flowCount, TaskDelivery delivery) {
        this.locations = locations;
        this.workerIndex = workerIndex;
        this.delivery = delivery;
        senders = Stream.generate(Sender::new).limit(locations.getWorkerCount()).toList();
        unfinishedBytes = new long[flowCount][locations.getTasks(workerIndex).length];
        limitBytes = new long[flowCount][locations.getTasks(workerIndex).length];
        alignedEpoch = delivery.getOpenEpoch();
    }

    /** Continues a moved lane at its committed cursors, without an aligned epoch. */
    void inheritCursors(EpochVector vector) {
        alignedEpoch = 0;
        for (int index = 0; index < senders.size(); index++) {
            Sender sender = senders.get(index);
            sender.cursor = vector.workers().get(workerIndex).getCursor(index);
            sender.receivedEpoch = sender.cursor;
        }
    }

    long getCommittedCursor(int senderIndex) {
        WorkerEpoch first = closedEpochs.peekFirst();
        return first == null || first.epoch() > senders.get(workerIndex).committedEpoch
                ? 0
                : first.getCursor(senderIndex);
    }

    ExchangeSection.Receipt createReceipt(int senderIndex, long frameCount, boolean hasRemoteOutput) {
        Sender sender = senders.get(senderIndex);
        return new ExchangeSection.Receipt(
                frameCount, sender.receivedEpoch, sender.cursor, getCommittedCursor(senderIndex), hasRemoteOutput);
    }

    /** Lets an unaligned epoch close although the last {@code epochCount} committed epochs of a sender have not arrived. */
    void setToleratedLag(int epochCount) {
        toleratedLag = epochCount;
    }

    /** Returns the sender's last epoch that is committed and has arrived whole. */
    long getIntactEpoch(int senderIndex) {
        return Math.min(senders.get(senderIndex).committedEpoch, senders.get(senderIndex).receivedEpoch);
    }

    boolean hasAdmittedAfter(int senderIndex, long epoch) {
        return senders.get(senderIndex).admittedEpoch > epoch;
    }

    /** Removes and returns the sender's elements after {@code epoch}. */
    List<StreamElement> discardElementsAfter(int senderIndex, long epoch) {
        Sender sender = senders.get(senderIndex);
        List<StreamElement> discarded = new ArrayList<>();
        while (!sender.elements.isEmpty() && sender.elements.getLast().epoch() > epoch) {
            discarded.add(sender.elements.removeLast());
        }
        sender.receivedEpoch = epoch;
        return discarded;
    }

    /** Adds a whole epoch that leaves the sender's watermark unchanged. */
    void addRecoveredEpoch(int senderIndex, long epoch, List<RecordChunk> chunks) {
        Sender sender = senders.get(senderIndex);
        StreamElement last = sender.elements.peekLast();
        long watermark = last == null ? sender.watermark : last.watermark();
        long idleLimit = last == null ? sender.idleLimit : last.idleLimit();
        addElement(senderIndex, new StreamElement(epoch, chunks, watermark, true, new long[0], idleLimit, null, 0));
    }

    void addElement(int senderIndex, StreamElement element) {
        Sender sender = senders.get(senderIndex);
        if (senderIndex != workerIndex && sender.receivedEpoch > 0 && element.epoch() != sender.receivedEpoch + 1) {
            throw new IllegalStateException("Epoch out of order: senderIndex=%d sent epoch=%d, expected epoch=%d"
                    .formatted(senderIndex, element.epoch(), sender.receivedEpoch + 1));
        }
        if (element.closesEpoch()) {
            sender.receivedEpoch = element.epoch();
        }
        if (senderIndex == workerIndex) {
            delivery.deliverElement(senderIndex, element);
        } else {
            sender.elements.addLast(element);
            admitEpochs(senderIndex);
        }
        if (element.closesEpoch()) {
            closeEpochs();
        }
    }

    /** Aligns the epochs up to {@code epoch} that are not closed yet. */
    void alignEpochs(long epoch) {
        if (epoch > alignedEpoch) {
            alignedEpoch = epoch;
            admitAllSenders();
        }
    }

    /** Replaces the pending cut. The local sources must read nothing in {@code epoch}; 0 abandons it. */
    void prepareCut(long epoch) {
        boolean isPossible =
                epoch >= delivery.getOpenEpoch() && senders.stream().allMatch(sender -> sender.admittedEpoch < epoch);
        cutEpoch = isPossible ? epoch : 0;
        admitAllSenders();
        closeEpochs();
    }

    void raiseCommittedEpochs(IntToLongFunction getCommittedEpoch) {
        for (int index = 0; index < senders.size(); index++) {
            Sender sender = senders.get(index);
            sender.committedEpoch = Math.max(sender.committedEpoch, getCommittedEpoch.applyAsLong(index));
        }
        closedEpochs.removeIf(closed -> closed.epoch() < senders.get(workerIndex).committedEpoch);
        admitAllSenders();
        closeEpochs();
    }

    void raiseCommittedEpoch(int senderIndex, long epoch) {
        Sender sender = senders.get(senderIndex);
        if (epoch > sender.committedEpoch) {
            sender.committedEpoch = epoch;
            admitEpochs(senderIndex);
            closeEpochs();
        }
    }

    void addFinishedBytes(int localIndex, int flowIndex, int senderIndex, long byteCount) {
        if (senderIndex != workerIndex) {
            unfinishedBytes[flowIndex][localIndex] -= byteCount;
            resumeAdmission(localIndex, flowIndex);
        }
    }

    void setLimit(int localIndex, int flowIndex, long byteCount) {
        limitBytes[flowIndex][localIndex] = byteCount;
        resumeAdmission(localIndex, flowIndex);
    }

    /** Removes and returns the oldest closed epoch. */
    ClosedEpoch takeClosedEpoch() {
        return unstagedEpochs.removeFirst();
    }

    /**
     * Returns the index of a worker whose barrier the open epoch needs, or -1. A committed epoch beyond the tolerated lag was sent long before, so
     * waiting for it costs nothing, unless the path is broken. The delayed checkpoint then shows that to the coordinators.
     */
    int findAwaitedSender() {
        for (int index = 0; index < senders.size(); index++) {
            if (isAwaited(index)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns whether the local sources have closed the open epoch, and it waits for the sender. */
    boolean isBarrierWaitingFor(int senderIndex) {
        return senders.get(workerIndex).receivedEpoch >= delivery.getOpenEpoch() && isAwaited(senderIndex);
    }

    private boolean isAwaited(int senderIndex) {
        Sender sender = senders.get(senderIndex);
        long openEpoch = delivery.getOpenEpoch();
        if (openEpoch <= alignedEpoch) {
            return sender.receivedEpoch < openEpoch;
        } else if (openEpoch == cutEpoch) {
            return senderIndex != workerIndex && sender.cursor < cutEpoch - 1;
        }
        return sender.receivedEpoch < Math.min(openEpoch, sender.committedEpoch) - toleratedLag;
    }

    private void closeEpochs() {
        while (senders.get(workerIndex).receivedEpoch >= delivery.getOpenEpoch() && findAwaitedSender() < 0) {
            long epoch = delivery.getOpenEpoch();
            int[] lags = new int[senders.size()];
            for (int index = 0; index < senders.size(); index++) {
                if (index != workerIndex) {
                    lags[index] = Math.toIntExact(epoch - senders.get(index).cursor);
                    deliverChunks(index, epoch, List.of(), true);
                }
            }
            EpochKind unalignedKind = epoch == cutEpoch ? EpochKind.CUT : EpochKind.LANE;
            cutEpoch = epoch < cutEpoch ? cutEpoch : 0;
            unstagedEpochs.addLast(new ClosedEpoch(
                    epoch <= alignedEpoch ? EpochKind.JOB_WIDE : unalignedKind,
                    Arrays.stream(lags).allMatch(lag -> lag == 0) ? new int[0] : lags));
            closedEpochs.addLast(new WorkerEpoch(epoch, lags));
            admitAllSenders();
        }
    }

    private void resumeAdmission(int localIndex, int flowIndex) {
        if (isAtLimit && hasCapacity(localIndex, flowIndex)) {
            admitAllSenders();
        }
    }

    private boolean hasCapacity(int localIndex, int flowIndex) {
        return unfinishedBytes[flowIndex][localIndex] <= limitBytes[flowIndex][localIndex];
    }

    private void admitAllSenders() {
        isAtLimit = false;
        int firstIndex = lastAdmittedIndex + 1;
        for (int step = 0; step < senders.size(); step++) {
            int senderIndex = (firstIndex + step) % senders.size();
            if (senderIndex != workerIndex) {
                admitEpochs(senderIndex);
            }
        }
    }

    private void admitEpochs(int senderIndex) {
        Sender sender = senders.get(senderIndex);
        long openEpoch = delivery.getOpenEpoch();
        if (openEpoch <= alignedEpoch) {
            admitElements(senderIndex, openEpoch);
            return;
        }
        long lastEpoch = Math.min(sender.receivedEpoch, sender.committedEpoch);
        while (sender.cursor < lastEpoch && (cutEpoch == 0 || sender.cursor < cutEpoch - 1)) {
            // A task may withhold its capacity until a checkpoint, for which a cut cannot wait. The grants bound its
            // input.
            if (openEpoch != cutEpoch && !hasCapacityForNextEpoch(sender)) {
                isAtLimit = true;
                return;
            }
            lastAdmittedIndex = senderIndex;
            admitElements(senderIndex, sender.cursor + 1);
        }
    }

    private boolean hasCapacityForNextEpoch(Sender sender) {
        for (StreamElement element : sender.elements) {
            for (RecordChunk chunk : element.chunks()) {
                if (!hasCapacity(locations.getLocalIndex(chunk.task()), chunk.flowIndex())) {
                    return false;
                }
            }
            if (element.closesEpoch()) {
                break;
            }
        }
        return true;
    }

    private void admitElements(int senderIndex, long lastEpoch) {
        Sender sender = senders.get(senderIndex);
        while (!sender.elements.isEmpty() && sender.elements.getFirst().epoch() <= lastEpoch) {
            StreamElement element = sender.elements.removeFirst();
            sender.admittedEpoch = element.epoch();
            sender.watermark = element.watermark();
            sender.idleLimit = element.idleLimit();
            if (element.closesEpoch()) {
                sender.cursor = element.epoch();
            }
            for (RecordChunk chunk : element.chunks()) {
                unfinishedBytes[chunk.flowIndex()][locations.getLocalIndex(chunk.task())] +=
                        PendingBytes.countChunk(chunk);
            }
            deliverChunks(senderIndex, delivery.getOpenEpoch(), element.chunks(), false);
        }
    }

    private void deliverChunks(int senderIndex, long epoch, List<RecordChunk> chunks, boolean closesEpoch) {
        Sender sender = senders.get(senderIndex);
        List<RecordChunk> localChunks = chunks.stream()
                .map(chunk ->
                        new RecordChunk(chunk.task(), epoch, chunk.records(), chunk.recordCount(), chunk.flowIndex()))
                .toList();
        delivery.deliverChunks(senderIndex, epoch, localChunks, sender.watermark, sender.idleLimit, closesEpoch);
    }
}
