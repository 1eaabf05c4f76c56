package io.keylane.engine.output;

import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.RollingPolicy;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Decides when the output of a destination with a {@link RollingPolicy} is published. Thread ownership: the main loop. */
final class RollingSchedule {
    private record EpochSize(long epoch, long byteCount) {}

    private final EventLoop loop;
    private final RollingPolicy policy;
    private final Runnable onTimeout;
    private final ArrayDeque<EpochSize> uncompletedEpochs = new ArrayDeque<>();

    /** Is set while completed epochs are held. */
    private EventLoop.@Nullable ScheduledAction timer;

    private boolean hasTimedOut;
    private long heldBytes;
    private long releasedEpoch = -1;
    private long requiredEpoch = -1;

    RollingSchedule(EventLoop loop, RollingPolicy policy, Runnable onTimeout) {
        this.loop = loop;
        this.policy = policy;
        this.onTimeout = onTimeout;
    }

    void addEpoch(long epoch, EncodedRecords records) {
        long[] byteCount = {0};
        records.forEachRecord(record -> byteCount[0] += record.getRemainingBytes());
        uncompletedEpochs.addLast(new EpochSize(epoch, byteCount[0]));
    }

    /** Releases the output through {@code epoch} as soon as it is completed. */
    void requireRelease(long epoch) {
        requiredEpoch = epoch;
    }

    /** Returns the epoch through which output may be published. */
    long releaseEpochs(long completedEpoch, boolean isForced) {
        while (!uncompletedEpochs.isEmpty() && uncompletedEpochs.getFirst().epoch <= completedEpoch) {
            heldBytes += uncompletedEpochs.removeFirst().byteCount;
            if (timer == null) {
                timer = loop.schedule(policy.maxDelay().toNanos(), () -> {
                    hasTimedOut = true;
                    onTimeout.run();
                });
            }
        }
        if (isForced || releasedEpoch < requiredEpoch || hasTimedOut || heldBytes >= policy.targetBytes()) {
            cancelTimer();
            hasTimedOut = false;
            heldBytes = 0;
            releasedEpoch = completedEpoch;
        }
        return releasedEpoch;
    }

    void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
