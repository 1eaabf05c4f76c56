package io.keylane.storage.repair;

import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.Throttle;
import io.keylane.storage.scrub.SourceVerification;

/** The repair rates and memory that all jobs of a node share. Thread ownership: the main loop. */
public final class NodeThrottles {
    final Throttle incoming;
    final Throttle outgoing;
    final Throttle backups;
    final Throttle backupDigests;
    final LogPageBudget logPages;

    public NodeThrottles(StorageContext context) {
        long bytesPerSecond = context.getSettings().repair().bytesPerSecond();
        incoming = new Throttle(bytesPerSecond, context.getNanos());
        backups = new Throttle(bytesPerSecond, context.getNanos());
        backupDigests = new Throttle(
                Math.min(bytesPerSecond, Long.MAX_VALUE / SourceVerification.RATE_FACTOR)
                        * SourceVerification.RATE_FACTOR,
                context.getNanos());
        logPages = new LogPageBudget(context.getSettings().staging().backlogBytes() / 2);
        outgoing = new Throttle(bytesPerSecond, context.getNanos());
    }
}
