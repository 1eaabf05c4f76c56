package fraudchecker.verify;

import fraudchecker.util.Hashing;
import java.util.concurrent.atomic.LongAdder;

/** The count and an order-independent checksum of the identities of a set of scores. Thread-safe. */
final class ScoreTotals {
    private final LongAdder count = new LongAdder();
    private final LongAdder checksum = new LongAdder();

    void addScore(String cardId, String eventId) {
        checksum.add(Hashing.addString(Hashing.addString(0, cardId), eventId));
        count.increment();
    }

    long getCount() {
        return count.sum();
    }

    /** Reports how these totals differ from {@code expected}, as one defect. */
    void addDifference(ScoreTotals expected, Findings findings) {
        long surplus = getCount() - expected.getCount();
        if (surplus != 0) {
            findings.addDefect(
                    surplus < 0 ? Defect.MISSING : Defect.UNEXPECTED,
                    () -> "the cards outside the sample have %d scores, expected %d"
                            .formatted(getCount(), expected.getCount()));
        } else if (checksum.sum() != expected.checksum.sum()) {
            findings.addDefect(
                    Defect.WRONG_VALUE, () -> "the cards outside the sample have scores of other events than expected");
        }
    }
}
