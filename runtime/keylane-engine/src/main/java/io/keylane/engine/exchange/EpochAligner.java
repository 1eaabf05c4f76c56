package io.keylane.engine.exchange;

import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Merges ordered inputs into one ordered output with one barrier per epoch. The inputs are the local tasks at a sender,
 * and the workers at a receiver.
 *
 * <p>Invariant: nothing that an input sent after its barrier of the open epoch takes effect before all inputs have closed
 * that epoch. The output watermark is the minimum over the inputs' latest watermarks within the open epoch, and likewise the
 * idle limit.
 */
final class EpochAligner {
    /** Receives the merged stream. It must not call the aligner's {@link #addInput}. */
    interface Listener {
        default void handleChunks(int inputIndex, List<RecordChunk> chunks) {}

        /** Receives each change of the minimum, which decreases when an idle partition resumes. An epoch's final watermark precedes its barrier. */
        void handleWatermark(long watermark, long idleLimit);

        void handleBarrier(long epoch);
    }

    /** All that one input has sent for one later epoch. */
    private static final class HeldEpoch {
        final List<RecordChunk> chunks = new ArrayList<>();
        long watermark;
        long idleLimit;
        boolean isClosed;
    }

    private final Listener listener;
    private final long[] watermarks;
    private final long[] idleLimits;

    /** The epoch that each input has yet to close. */
    private final long[] inputEpochs;

    private final List<ArrayDeque<HeldEpoch>> heldEpochs = new ArrayList<>();
    private long openEpoch;
    private long outputWatermark = Long.MIN_VALUE;
    private long outputIdleLimit = WatermarkEncoding.NO_IDLE_LIMIT;
    private int closedInputCount;

    EpochAligner(int inputCount, long firstEpoch, Listener listener) {
        this.listener = listener;
        openEpoch = firstEpoch;
        watermarks = new long[inputCount];
        idleLimits = new long[inputCount];
        inputEpochs = new long[inputCount];
        Arrays.fill(watermarks, Long.MIN_VALUE);
        Arrays.fill(idleLimits, WatermarkEncoding.NO_IDLE_LIMIT);
        Arrays.fill(inputEpochs, firstEpoch);
        for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
            heldEpochs.add(new ArrayDeque<>());
        }
    }

    long getOpenEpoch() {
        return openEpoch;
    }

    /** Returns the index of the first input that has not closed the open epoch. */
    int findUnclosedInput() {
        int inputIndex = 0;
        while (inputEpochs[inputIndex] > openEpoch) {
            inputIndex++;
        }
        return inputIndex;
    }

    void addInput(
            int inputIndex, long epoch, List<RecordChunk> chunks, long watermark, long idleLimit, boolean closesEpoch) {
        if (epoch != inputEpochs[inputIndex]) {
            throw new IllegalStateException("inputIndex=%d sent epoch=%d, expected epoch=%d"
                    .formatted(inputIndex, epoch, inputEpochs[inputIndex]));
        }
        if (closesEpoch) {
            inputEpochs[inputIndex]++;
        }
        if (epoch > openEpoch) {
            holdInput(heldEpochs.get(inputIndex), chunks, watermark, idleLimit, closesEpoch);
            return;
        }
        applyInput(inputIndex, chunks, watermark, idleLimit, closesEpoch);
        advanceWatermark();
        if (closedInputCount == watermarks.length) {
            // This input has nothing held, so the next epoch cannot close in the same call.
            openNextEpoch();
        }
    }

    private static void holdInput(
            ArrayDeque<HeldEpoch> queue,
            List<RecordChunk> chunks,
            long watermark,
            long idleLimit,
            boolean closesEpoch) {
        if (queue.isEmpty() || queue.getLast().isClosed) {
            queue.addLast(new HeldEpoch());
        }
        HeldEpoch heldEpoch = queue.getLast();
        heldEpoch.chunks.addAll(chunks);
        heldEpoch.watermark = watermark;
        heldEpoch.idleLimit = idleLimit;
        heldEpoch.isClosed = closesEpoch;
    }

    private void applyInput(
            int inputIndex, List<RecordChunk> chunks, long watermark, long idleLimit, boolean closesEpoch) {
        if (!chunks.isEmpty()) {
            listener.handleChunks(inputIndex, chunks);
        }
        watermarks[inputIndex] = watermark;
        idleLimits[inputIndex] = idleLimit;
        if (closesEpoch) {
            closedInputCount++;
        }
    }

    private void advanceWatermark() {
        long minimum = Long.MAX_VALUE;
        long idleLimit = WatermarkEncoding.NO_IDLE_LIMIT;
        for (int inputIndex = 0; inputIndex < watermarks.length; inputIndex++) {
            minimum = WatermarkEncoding.combineWatermarks(minimum, watermarks[inputIndex]);
            idleLimit = Math.min(idleLimit, idleLimits[inputIndex]);
        }
        if (minimum != outputWatermark || idleLimit != outputIdleLimit) {
            outputWatermark = minimum;
            outputIdleLimit = idleLimit;
            listener.handleWatermark(minimum, idleLimit);
        }
    }

    private void openNextEpoch() {
        listener.handleBarrier(openEpoch);
        openEpoch++;
        closedInputCount = 0;
        for (int inputIndex = 0; inputIndex < watermarks.length; inputIndex++) {
            HeldEpoch heldEpoch = heldEpochs.get(inputIndex).pollFirst();
            if (heldEpoch != null) {
                applyInput(inputIndex, heldEpoch.chunks, heldEpoch.watermark, heldEpoch.idleLimit, heldEpoch.isClosed);
            }
        }
        advanceWatermark();
    }
}
