package io.keylane.engine.task;

import io.keylane.engine.flow.PendingBytes;

/** Reports a task's finished input and its limit to the worker, once per round. Thread ownership: the task's loop. */
final class InputCredits {
    private final long[] finishedBytes;
    private final TaskListener listener;
    private boolean hasFinishedBytes;
    private long reportedLimitBytes = -1;

    InputCredits(int workerCount, TaskListener listener) {
        this.finishedBytes = new long[workerCount];
        this.listener = listener;
    }

    void addFinishedRecord(int senderIndex, int serializedBytes) {
        finishedBytes[senderIndex] += PendingBytes.countRecords(1, serializedBytes);
        hasFinishedBytes = true;
    }

    /** Reports nothing that lets senders continue unless {@code acceptsInput}, and no change of less than an eighth. */
    void reportChanges(long limitBytes, boolean acceptsInput) {
        if (Math.abs(limitBytes - reportedLimitBytes) > reportedLimitBytes / 8
                && (acceptsInput || limitBytes < reportedLimitBytes)) {
            reportedLimitBytes = limitBytes;
            listener.setInputLimit(limitBytes);
        }
        if (hasFinishedBytes && acceptsInput) {
            hasFinishedBytes = false;
            for (int senderIndex = 0; senderIndex < finishedBytes.length; senderIndex++) {
                if (finishedBytes[senderIndex] > 0) {
                    listener.returnInputCredit(senderIndex, finishedBytes[senderIndex]);
                    finishedBytes[senderIndex] = 0;
                }
            }
        }
    }
}
