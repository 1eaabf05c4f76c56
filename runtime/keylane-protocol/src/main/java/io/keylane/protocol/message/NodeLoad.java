package io.keylane.protocol.message;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What a storage node tells its readers with each answer.
 *
 * @param isStateOnDevice whether the node's data is far larger than its memory. A read then costs several times as much on a
 *     replica that does not usually get its shard's reads.
 * @param isDegraded whether the node's device has become so slow that the other replicas should take its reads nevertheless
 * @param queueDelayMillis the recent mean time for which reads have waited for the device behind others. More reads in flight
 *     only lengthen it.
 */
public record NodeLoad(boolean isStateOnDevice, boolean isDegraded, int queueDelayMillis) {
    public static final NodeLoad IN_MEMORY = new NodeLoad(false, false, 0);

    /** Workers limit their input to keep a saturated node at this delay. Input comes in bursts, so a shorter one leaves it idle. */
    public static final int TARGET_QUEUE_DELAY_MILLIS = 60;

    /** Returns the age at which the node refuses a read. Until then, a client does not repeat one that a saturated node has. */
    public long getDeadlineNanos() {
        return StorageMessage.ReadRequest.DEADLINE_NANOS + MILLISECONDS.toNanos(4L * queueDelayMillis);
    }

    public boolean isSaturated() {
        return 2 * queueDelayMillis >= TARGET_QUEUE_DELAY_MILLIS;
    }
}
