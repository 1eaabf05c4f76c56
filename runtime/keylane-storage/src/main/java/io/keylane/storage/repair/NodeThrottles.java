package io.keylane.storage.repair;

import io.keylane.storage.runtime.StorageContext;

/** The repair rates and memory that all jobs of a node share. Thread ownership: the main loop. */
public final class NodeThrottles {
    final RepairThrottle incoming;
    final RepairThrottle outgoing;
    final RepairThrottle backups;
    final LogPageBudget logPages;

    public NodeThrottles(StorageContext context) {
        long bytesPerSecond = context.getSettings().repair().bytesPerSecond();
        incoming = new RepairThrottle(bytesPerSecond, context.getNanos());
        backups = new RepairThrottle(bytesPerSecond, context.getNanos());
        logPages = new LogPageBudget(context.getSettings().staging().backlogBytes() / 2);
        outgoing = new RepairThrottle(bytesPerSecond, context.getNanos());
    }
}
