package io.keylane.engine.chain;

import io.keylane.engine.task.Task;
import java.util.Arrays;
import java.util.List;

/**
 * Passes the credit of each exchange back to all fragments before it. Whatever a fragment has drained is sent, so only sources
 * and timers can wait. A fragment gets the credit of its own exchange, or the input for which the next fragment has credit if
 * that is less.
 *
 * <p>Thread ownership: the task's loop.
 */
final class FragmentCredits {
    private final long[] exchangeCreditBytes;
    private final long[] fragmentCreditBytes;

    FragmentCredits(int exchangeCount, long initialCreditBytes) {
        exchangeCreditBytes = new long[exchangeCount];
        Arrays.fill(exchangeCreditBytes, initialCreditBytes);
        fragmentCreditBytes = exchangeCreditBytes.clone();
    }

    /** {@code byteCount} is negative if credit is used or withdrawn. */
    void addCredit(int exchangeIndex, long byteCount) {
        exchangeCreditBytes[exchangeIndex] += byteCount;
    }

    void updateFragments(List<Task> fragments) {
        long inputCreditBytes = Long.MAX_VALUE;
        for (int index = exchangeCreditBytes.length - 1; index >= 0; index--) {
            long creditBytes = Math.min(exchangeCreditBytes[index], inputCreditBytes);
            fragments.get(index).grantOutputCredit(0, creditBytes - fragmentCreditBytes[index]);
            fragmentCreditBytes[index] = creditBytes;
            inputCreditBytes = fragments.get(index).computeInputCredit(creditBytes);
        }
    }
}
