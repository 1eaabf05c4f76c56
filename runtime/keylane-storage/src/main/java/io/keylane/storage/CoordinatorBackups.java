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
import org.jspecify.annotations.Nullable;

/**
 * This node's backups of the coordinators' state, one per job. Each change is synced as soon as it arrives, on a loop of
 * its own, so it neither waits for segments nor delays them.
 *
 * <p>Thread ownership: the main loop. After the constructor, only {@code fileLoop} uses {@code files}.
 */
final class CoordinatorBackups {
    private final StorageContext context;
    private final BackupFiles files;
    private final Map<Integer, Backup> backups;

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
        backups.put(result.position().jobId(), result);
        context.runTask(getFileLoop(), () -> files.saveChange(change, result));
    }

    private EventLoop getFileLoop() {
        if (fileLoop == null) {
            fileLoop = context.createLoop("storage-backup");
        }
        return fileLoop;
    }
}
