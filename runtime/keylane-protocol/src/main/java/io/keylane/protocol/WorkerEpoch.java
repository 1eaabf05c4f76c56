package io.keylane.protocol;

/**
 * One epoch of one worker. Its <b>cursor</b> for a sender is the sender's last epoch whose records it has applied by then.
 *
 * @param cursorLags by sender, {@code epoch} minus the cursor; empty if all are 0
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record WorkerEpoch(long epoch, int[] cursorLags) {
    public boolean isAligned() {
        return cursorLags.length == 0;
    }

    public long getCursor(int senderIndex) {
        return isAligned() ? epoch : epoch - cursorLags[senderIndex];
    }
}
