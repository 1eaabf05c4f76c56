package io.keylane.engine.chain;

import io.keylane.engine.task.Task;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Passes the credit of each exchange back to all fragments before it. Whatever a fragment has drained is sent, so only sources
 * and timers can wait. A fragment gets the credit of its own exchange, or the input for which the next fragment has credit if
 * that is less.
 *
 * <p>Records use the credit of the next exchange only when their fragment has drained. Until then, each further epoch would get the
 * same credit again. So a fragment's epochs that have not passed the next fragment may have twice that credit in all.
 *
 * <p>Thread ownership: the task's loop.
 */
final class FragmentCredits {
    private final long[] exchangeCreditBytes;
    private final long[] fragmentCreditBytes;

    /** For each exchange but the last, the bytes of each sent epoch whose barrier has not arrived from the next exchange. */
    private final List<ArrayDeque<Long>> sentEpochBytes = new ArrayList<>();

    private final long[] inFlightBytes;

    /** Like {@code sentEpochBytes}, for what all tasks have sent. An epoch is added when its barrier arrives. */
    private final List<ArrayDeque<Long>> jobEpochBytes = new ArrayList<>();

    FragmentCredits(int exchangeCount, long initialCreditBytes) {
        exchangeCreditBytes = new long[exchangeCount];
        Arrays.fill(exchangeCreditBytes, initialCreditBytes);
        fragmentCreditBytes = exchangeCreditBytes.clone();
        inFlightBytes = new long[exchangeCount];
        while (sentEpochBytes.size() < exchangeCount - 1) {
            sentEpochBytes.add(new ArrayDeque<>());
            jobEpochBytes.add(new ArrayDeque<>());
        }
    }

    /** Must be called for each epoch of each exchange. */
    void sendEpoch(int exchangeIndex, long byteCount) {
        addCredit(exchangeIndex, -byteCount);
        if (exchangeIndex < sentEpochBytes.size()) {
            sentEpochBytes.get(exchangeIndex).addLast(byteCount);
            inFlightBytes[exchangeIndex] += byteCount;
        }
    }

    /** An aligned barrier shows that all tasks have drained {@code sender}, the fragment before {@code exchangeIndex}. */
    void receiveBarrier(int exchangeIndex, long jobBytes, Task sender) {
        if (exchangeIndex < jobEpochBytes.size()) {
            jobEpochBytes.get(exchangeIndex).addLast(jobBytes);
        }
        if (exchangeIndex > 0) {
            inFlightBytes[exchangeIndex - 1] -=
                    sentEpochBytes.get(exchangeIndex - 1).removeFirst();
            sender.recordJobOutput(jobEpochBytes.get(exchangeIndex - 1).removeFirst(), jobBytes);
        }
    }

    /** {@code byteCount} is negative if credit is used or withdrawn. */
    void addCredit(int exchangeIndex, long byteCount) {
        exchangeCreditBytes[exchangeIndex] += byteCount;
    }

    void updateFragments(List<Task> fragments) {
        long inputCreditBytes = Long.MAX_VALUE;
        for (int index = exchangeCreditBytes.length - 1; index >= 0; index--) {
            long excessBytes = Math.max(0, inFlightBytes[index] - Math.max(0, inputCreditBytes));
            long creditBytes = Math.min(exchangeCreditBytes[index], inputCreditBytes - excessBytes);
            fragments.get(index).grantOutputCredit(0, creditBytes - fragmentCreditBytes[index]);
            fragmentCreditBytes[index] = creditBytes;
            inputCreditBytes = fragments.get(index).computeInputCredit(creditBytes);
        }
    }
}
