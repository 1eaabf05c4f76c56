package fraudchecker.distributed.digest;

import java.util.Locale;

public enum OutputTopic {
    SCORES,
    EXPIRED_HOLDS,
    MERCHANT_WINDOWS,
    REJECTED_PAYMENTS;

    /** Returns the topic's name without a prefix. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public boolean isWrittenByTimers() {
        return this == EXPIRED_HOLDS || this == MERCHANT_WINDOWS;
    }
}
