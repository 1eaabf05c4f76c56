package io.keylane.engine.task;

import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.source.WatermarkEncoding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** Combines the watermarks and barriers of all senders for one task, as {@link ExchangeReceiver} requires them. */
final class BarrierAligner {
    private record Progress(long watermark, long idleLimit, boolean closesEpoch) {}

    private final ExchangeReceiver task;
    private final List<Queue<Progress>> heldProgress = new ArrayList<>();
    private final long[] senderWatermarks;
    private final long[] senderIdleLimits;
    private final boolean[] hasClosedEpoch;
    private int closedCount;
    private long epoch;
    private long watermark = Long.MIN_VALUE;

    BarrierAligner(ExchangeReceiver task, int senderCount, long firstEpoch) {
        this.task = task;
        this.epoch = firstEpoch;
        this.senderWatermarks = new long[senderCount];
        this.senderIdleLimits = new long[senderCount];
        Arrays.fill(senderIdleLimits, WatermarkEncoding.NO_IDLE_LIMIT);
        this.hasClosedEpoch = new boolean[senderCount];
        Arrays.fill(senderWatermarks, Long.MIN_VALUE);
        for (int sender = 0; sender < senderCount; sender++) {
            heldProgress.add(new ArrayDeque<>());
        }
    }

    void receiveProgress(int sender, long senderWatermark, long idleLimit, boolean closesEpoch) {
        heldProgress.get(sender).add(new Progress(senderWatermark, idleLimit, closesEpoch));
        advanceWatermark();
        while (closedCount == hasClosedEpoch.length) {
            task.receiveBarrier(epoch++);
            closedCount = 0;
            Arrays.fill(hasClosedEpoch, false);
            advanceWatermark();
        }
    }

    private void advanceWatermark() {
        for (int sender = 0; sender < senderWatermarks.length; sender++) {
            while (!hasClosedEpoch[sender] && !heldProgress.get(sender).isEmpty()) {
                Progress progress = heldProgress.get(sender).remove();
                senderWatermarks[sender] = progress.watermark();
                senderIdleLimits[sender] = progress.idleLimit();
                hasClosedEpoch[sender] = progress.closesEpoch();
                closedCount += progress.closesEpoch() ? 1 : 0;
            }
        }
        long combined = Arrays.stream(senderWatermarks).min().orElseThrow();
        long minimum = WatermarkEncoding.applyIdleLimit(
                combined, Arrays.stream(senderIdleLimits).min().orElseThrow());
        if (minimum != combined) {
            task.receiveProposedWatermark(WatermarkEncoding.decodeExpiryLimit(combined));
        }
        if (minimum != watermark && minimum != Exchange.NO_WATERMARK_INPUT) {
            watermark = minimum;
            task.receiveWatermark(minimum);
        }
    }
}
