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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's backups of the coordinators' state, one per job. Each change is synced as soon as it arrives, on a loop of
 * its own, so it neither waits for segments nor delays them. Changes that arrive during a sync share the next one, so a
 * slow disk builds no backlog.
 *
 * <p>Thread ownership: the main loop. After the constructor, only {@code fileLoop} uses {@code files}. Both use
 * {@code pendingWrites}.
 */
final class CoordinatorBackups {
    /** {@code result} is the backup after {@code changes}. */
    private record PendingWrite(List<BackupMessage> changes, Backup result) {
        PendingWrite appendWrite(PendingWrite next) {
            boolean isReplaced = next.changes.get(0) instanceof Backup;
            return new PendingWrite(
                    isReplaced
                            ? next.changes
                            : Stream.concat(changes.stream(), next.changes.stream())
                                    .toList(),
                    next.result);
        }
    }

    private final StorageContext context;
    private final BackupFiles files;
    private final Map<Integer, Backup> backups;

    /** By job id. Each has one queued task, which removes it. */
    private final Map<Integer, PendingWrite> pendingWrites = new ConcurrentHashMap<>();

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

    void handleMessage(String senderName, BackupMessage message) {
        if (message instanceof Backup replacement) {
            Backup backup = backups.get(replacement.position().jobId());
            if (backup == null || replacement.position().includes(backup.position())) {
                saveChange(replacement, replacement);
            }
        } else if (message instanceof BackupEntry entry) {
            Backup backup = backups.get(entry.position().jobId());
            if (backup != null
                    && backup.term() == entry.term()
                    && backup.position().revision() + 1 == entry.position().revision()
                    && entry.position().includes(backup.position())) {
                saveChange(entry, backup.withEntry(entry));
            }
        } else if (message instanceof BackupRequest request && backups.containsKey(request.jobId())) {
            context.sendMessage(senderName, backups.get(request.jobId()));
        }
    }

    void deleteBackup(int jobId) {
        if (backups.remove(jobId) != null) {
            context.runTask(getFileLoop(), () -> files.deleteFiles(jobId));
        }
    }

    private void saveChange(BackupMessage change, Backup result) {
        int jobId = result.position().jobId();
        backups.put(jobId, result);
        var write = new PendingWrite(List.of(change), result);
        if (pendingWrites.computeIfPresent(jobId, (unused, pending) -> pending.appendWrite(write)) == null) {
            pendingWrites.put(jobId, write);
            context.runTask(getFileLoop(), () -> {
                PendingWrite pending = Objects.requireNonNull(pendingWrites.remove(jobId));
                files.saveChanges(pending.changes(), pending.result());
            });
        }
    }

    private EventLoop getFileLoop() {
        if (fileLoop == null) {
            fileLoop = context.createLoop("storage-backup");
        }
        return fileLoop;
    }
}
