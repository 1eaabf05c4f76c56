package io.keylane.coordinator.leader.context;

import io.keylane.protocol.message.BackupMessage.BackupPosition;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Collects the acknowledgments of one backup position. Thread ownership: the main loop. */
public final class PendingBackup {
    public final BackupPosition position;
    public final long startNanos;

    private final Predicate<Set<String>> isQuorum;
    private final Set<String> syncedNodeNames = new HashSet<>();

    public PendingBackup(BackupPosition position, long startNanos, Predicate<Set<String>> isQuorum) {
        this.position = position;
        this.startNanos = startNanos;
        this.isQuorum = isQuorum;
    }

    public void handleAck(String nodeName, BackupPosition synced) {
        if (synced.jobId() == position.jobId() && synced.includes(position)) {
            syncedNodeNames.add(nodeName);
        }
    }

    public boolean isSynced() {
        return isQuorum.test(syncedNodeNames);
    }

    public boolean isSyncedOn(String nodeName) {
        return syncedNodeNames.contains(nodeName);
    }
}
