package io.keylane.engine.exchange;

import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Merges the streams of all workers for the local tasks. Chunks bypass the alignment, so that tasks can prefetch for them.
 *
 * <p>Thread ownership: the main loop.
 */
final class TaskDelivery {
    private final TaskLocations locations;
    private final List<? extends ExchangeReceiver> localTasks;
    private final EpochAligner aligner;

    /** What the workers that have closed an epoch have sent in it, until its barrier is aligned. */
    private final Map<Long, Long> jobBytesByEpoch = new HashMap<>();

    TaskDelivery(TaskLocations locations, List<? extends ExchangeReceiver> localTasks, long firstEpoch) {
        this.locations = locations;
        this.localTasks = localTasks;
        aligner = new EpochAligner(locations.getWorkerCount(), firstEpoch, new ReceiveListener());
    }

    void deliverElement(int senderIndex, StreamElement element) {
        if (element.closesEpoch()) {
            jobBytesByEpoch.merge(element.epoch(), element.epochBytes(), Long::sum);
        }
        deliverChunks(
                senderIndex,
                element.epoch(),
                element.chunks(),
                element.watermark(),
                element.idleLimit(),
                element.closesEpoch());
    }

    /** Delivers a sender's chunks, then its watermark, then its barrier if {@code closesEpoch}. */
    void deliverChunks(
            int senderIndex,
            long epoch,
            List<RecordChunk> chunks,
            long watermark,
            long idleLimit,
            boolean closesEpoch) {
        for (RecordChunk chunk : chunks) {
            localTasks.get(locations.getLocalIndex(chunk.task())).receiveChunk(senderIndex, chunk);
        }
        aligner.addInput(senderIndex, epoch, List.of(), watermark, idleLimit, closesEpoch);
    }

    /** Returns the epoch after the last barrier that the tasks have received. */
    long getOpenEpoch() {
        return aligner.getOpenEpoch();
    }

    /** Returns the index of the first worker that has not closed the open epoch. */
    int findUnclosedSender() {
        return aligner.findUnclosedInput();
    }

    private final class ReceiveListener implements EpochAligner.Listener {
        private long deliveredWatermark = Long.MIN_VALUE;
        private long proposedWatermark = Long.MIN_VALUE;

        @Override
        public void handleWatermark(long watermark, long idleLimit) {
            long permittedWatermark = WatermarkEncoding.applyIdleLimit(watermark, idleLimit);
            if (watermark != Exchange.NO_WATERMARK_INPUT && permittedWatermark != deliveredWatermark) {
                deliveredWatermark = permittedWatermark;
                localTasks.forEach(task -> task.receiveWatermark(permittedWatermark));
            }
            long proposal = WatermarkEncoding.decodeExpiryLimit(watermark);
            if (proposal > Math.max(idleLimit, proposedWatermark)) {
                proposedWatermark = proposal;
                localTasks.forEach(task -> task.receiveProposedWatermark(proposal));
            }
        }

        @Override
        public void handleBarrier(long epoch) {
            long jobBytes = Objects.requireNonNull(jobBytesByEpoch.remove(epoch));
            localTasks.forEach(task -> task.receiveBarrier(epoch, jobBytes));
        }
    }
}
