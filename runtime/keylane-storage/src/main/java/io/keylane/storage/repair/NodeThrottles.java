package io.keylane.storage.repair;

import io.keylane.storage.runtime.StorageContext;

/** The repair rates that all jobs of a node share. Thread ownership: the main loop. */
public final class NodeThrottles {
    final RepairThrottle incoming;
    final RepairThrottle outgoing;
    final RepairThrottle backups;

    public NodeThrottles(StorageContext context) {
        long bytesPerSecond = context.getSettings().repair().bytesPerSecond();
        incoming = new RepairThrottle(bytesPerSecond, context.getNanos());
        backups = new RepairThrottle(bytesPerSecond, context.getNanos());
        outgoing = new RepairThrottle(bytesPerSecond, context.getNanos());
    }
}
