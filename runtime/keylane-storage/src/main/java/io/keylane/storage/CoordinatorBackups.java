package io.keylane.storage;

import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.BackupMessage.BackupEntry;
import io.keylane.protocol.message.BackupMessage.BackupPosition;
import io.keylane.protocol.message.BackupMessage.BackupRequest;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's backups of the coordinators' state, one per job. Each change is synced as soon as it arrives, on a loop of
 * its own, so it neither waits for segments nor delays them. Changes that arrive during a sync share the next one, so a
 * slow disk builds no backlog. A failed write is repeated, and reported until it succeeds.
 *
 * <p>Thread ownership: the main loop. After the constructor, only {@code fileLoop} uses {@code files}. Both use
 * {@code pendingWrites}.
 */
final class CoordinatorBackups {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorBackups.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** {@code result} is the backup after {@code changes}, or null for a deletion. */
    private record PendingWrite(
            List<BackupMessage> changes, @Nullable Backup result) {
        PendingWrite appendWrite(PendingWrite next) {
            boolean isReplaced = next.result == null || next.changes.get(0) instanceof Backup;
            return new PendingWrite(
                    isReplaced
                            ? next.changes
                            : Stream.concat(changes.stream(), next.changes.stream())
                                    .toList(),
                    next.result);
        }
    }

    /** {@code failure} is empty if the write has succeeded. */
    private record WriteOutcome(@Nullable Backup result, String failure) {}

    private final StorageContext context;
    private final BackupFiles files;
    private final Map<Integer, Backup> backups;

    /** By job id. Each has one queued task, which removes it. */
    private final Map<Integer, PendingWrite> pendingWrites = new ConcurrentHashMap<>();

    /** By job id, why its last write failed. */
    private final TreeMap<Integer, String> failures = new TreeMap<>();

    private boolean isRetryScheduled;

    /** The sender of the last change. */
    private String leaderName = "";

    /** Null until this node holds a backup. */
    private @Nullable EventLoop fileLoop;

    /** Loads the saved backups, on the log loop. */
    CoordinatorBackups(StorageContext context) throws IOException {
        this.context = context;
        this.files = new BackupFiles(context.getDisk());
        this.backups = files.loadBackups();
    }

    List<BackupPosition> listPositions() {
        return backups.values().stream().map(Backup::position).toList();
    }

    /** Returns the cluster history of this node's data, or 0. The backup of the cluster's record has it as its revision. */
    long getHistoryId() {
        Backup backup = backups.get(0);
        return backup == null ? 0 : backup.position().revision();
    }

    /** Returns why a backup is only in memory, or an empty string. */
    String getFailure() {
        return failures.isEmpty() ? "" : failures.firstEntry().getValue();
    }

    void handleMessage(String senderName, BackupMessage message) {
        if (message instanceof Backup replacement) {
            Backup backup = backups.get(replacement.position().jobId());
            // A backup that has diverged from the log has only commits that were never announced.
            if (backup == null || !backup.position().isAfter(replacement.position())) {
                saveChange(senderName, replacement, replacement);
            }
        } else if (message instanceof BackupEntry entry) {
            Backup backup = backups.get(entry.position().jobId());
            if (backup != null
                    && backup.term() == entry.term()
                    && backup.position().revision() + 1 == entry.position().revision()
                    && entry.position().includes(backup.position())) {
                saveChange(senderName, entry, backup.withEntry(entry));
            }
        } else if (message instanceof BackupRequest request && backups.containsKey(request.jobId())) {
            context.sendMessage(senderName, backups.get(request.jobId()));
        }
    }

    void deleteBackup(int jobId) {
        if (backups.remove(jobId) != null) {
            queueWrite(jobId, new PendingWrite(List.of(), null));
        }
    }

    private void saveChange(String senderName, BackupMessage change, Backup result) {
        leaderName = senderName;
        int jobId = result.position().jobId();
        backups.put(jobId, result);
        queueWrite(jobId, new PendingWrite(List.of(change), result));
    }

    private void queueWrite(int jobId, PendingWrite write) {
        if (pendingWrites.computeIfPresent(jobId, (unused, pending) -> pending.appendWrite(write)) == null) {
            pendingWrites.put(jobId, write);
            context.computeResult(getFileLoop(), () -> writeFiles(jobId), outcome -> recordOutcome(jobId, outcome));
        }
    }

    /** Runs on {@code fileLoop}. */
    private WriteOutcome writeFiles(int jobId) {
        PendingWrite pending = Objects.requireNonNull(pendingWrites.remove(jobId));
        Backup result = pending.result();
        try {
            if (result == null) {
                files.deleteFiles(jobId);
            } else {
                files.saveChanges(pending.changes(), result);
            }
            return new WriteOutcome(result, "");
        } catch (IOException exception) {
            return new WriteOutcome(
                    result, "Cannot write the coordinators' backup of jobId=%d: %s".formatted(jobId, exception));
        }
    }

    private void recordOutcome(int jobId, WriteOutcome outcome) {
        String failure = outcome.failure();
        if (failure.isEmpty()) {
            failures.remove(jobId);
            if (outcome.result() != null) {
                context.sendMessage(
                        leaderName, new BackupMessage.BackupAck(outcome.result().position()));
            }
            return;
        }
        if (failures.put(jobId, failure) == null) {
            LOGGER.warn("{}", failure);
        }
        if (!isRetryScheduled) {
            isRetryScheduled = true;
            context.schedule(RETRY_DELAY_NANOS, this::repeatFailedWrites);
        }
    }

    private void repeatFailedWrites() {
        isRetryScheduled = false;
        for (int jobId : failures.keySet()) {
            Backup backup = backups.get(jobId);
            queueWrite(jobId, new PendingWrite(backup == null ? List.of() : List.of(backup), backup));
        }
    }

    private EventLoop getFileLoop() {
        if (fileLoop == null) {
            fileLoop = context.createLoop("storage-backup");
        }
        return fileLoop;
    }
}
