package io.keylane.storage;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.BackupMessage.BackupEntry;
import io.keylane.protocol.message.BackupMessage.BackupPosition;
import io.keylane.protocol.message.BackupMessage.BackupRequest;
import io.keylane.protocol.message.MessageCodec;
import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's backups of the coordinators' state, one per job. A backup is written to disk when it has stopped
 * changing, as it does when the coordinators are lost, so a running job pays no write for it.
 *
 * <p>Thread ownership: the main loop. Files are read and written on the log loop.
 */
final class CoordinatorBackups {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorBackups.class);
    private static final String FILE_PREFIX = "coordinator-backup-";
    private static final long IDLE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final class JobBackup {
        final long term;
        final List<byte[]> entries;
        BackupPosition position;
        boolean isIdle;
        boolean isSaved;

        JobBackup(Backup backup, boolean isSaved) {
            this.term = backup.term();
            this.entries = new ArrayList<>(backup.entries());
            this.position = backup.position();
            this.isSaved = isSaved;
        }

        Backup toMessage() {
            return new Backup(term, position, List.copyOf(entries));
        }
    }

    private final StorageContext context;
    private final Map<Integer, JobBackup> backups = new TreeMap<>();

    /** The file with each job's saved backup. A job alternates between two. Owned by the log loop. */
    private final Map<Integer, String> fileNames = new TreeMap<>();

    /** Loads the saved backups, on the log loop. */
    CoordinatorBackups(StorageContext context) throws IOException {
        this.context = context;
        Disk disk = context.getDisk();
        for (String name : disk.listFiles()) {
            if (name.startsWith(FILE_PREFIX)) {
                try {
                    Backup backup = decodeFile(disk.readBytes(name, 0, (int) disk.getFileSize(name)));
                    int jobId = backup.position().jobId();
                    JobBackup other = backups.get(jobId);
                    if (other == null || backup.position().includes(other.position)) {
                        backups.put(jobId, new JobBackup(backup, true));
                        fileNames.put(jobId, name);
                    }
                } catch (MalformedBytesException e) {
                    LOGGER.warn("Ignoring file={}, which the leader will replace: {}", name, e.getMessage());
                }
            }
        }
    }

    List<BackupPosition> listPositions() {
        return backups.values().stream().map(backup -> backup.position).toList();
    }

    void handleMessage(String senderName, BackupMessage message) {
        if (message instanceof Backup replacement) {
            JobBackup backup = backups.get(replacement.position().jobId());
            if (backup == null || replacement.position().includes(backup.position)) {
                backups.put(replacement.position().jobId(), new JobBackup(replacement, false));
            }
        } else if (message instanceof BackupEntry entry) {
            JobBackup backup = backups.get(entry.position().jobId());
            if (backup != null
                    && backup.term == entry.term()
                    && backup.position.revision() + 1 == entry.position().revision()
                    && entry.position().includes(backup.position)) {
                backup.entries.add(entry.entry());
                backup.position = entry.position();
                backup.isIdle = false;
                backup.isSaved = false;
            }
        } else if (message instanceof BackupRequest request && backups.containsKey(request.jobId())) {
            context.sendMessage(senderName, backups.get(request.jobId()).toMessage());
        }
    }

    void deleteBackup(int jobId) {
        if (backups.remove(jobId) != null) {
            context.runTask(context.getLogLoop(), () -> replaceFile(jobId, null));
        }
    }

    /** Saves the backups that have not changed since the previous call, and schedules the next call. */
    void saveIdleBackups() {
        backups.forEach((jobId, backup) -> {
            if (backup.isIdle && !backup.isSaved) {
                backup.isSaved = true;
                Backup contents = backup.toMessage();
                context.runTask(context.getLogLoop(), () -> replaceFile(jobId, contents));
            }
            backup.isIdle = true;
        });
        context.schedule(IDLE_CHECK_NANOS, this::saveIdleBackups);
    }

    /** A failure leaves the backup in memory. The segment log reports a failed disk. */
    private void replaceFile(int jobId, @Nullable Backup contents) {
        Disk disk = context.getDisk();
        String firstName = FILE_PREFIX + jobId;
        String secondName = firstName + "-2";
        String oldName = fileNames.getOrDefault(jobId, secondName);
        String name = oldName.equals(firstName) ? secondName : firstName;
        try {
            disk.deleteFile(name);
            if (contents != null) {
                byte[] bytes = encodeFile(contents);
                disk.appendBytes(name, bytes, bytes.length);
                disk.syncFile(name);
                disk.syncDirectory();
                fileNames.put(jobId, name);
            }
            disk.deleteFile(oldName);
            disk.syncDirectory();
        } catch (IOException e) {
            LOGGER.warn("Cannot replace file={}: {}", name, e.toString());
        }
    }

    /** A file is the CRC32C of the message, and then the message. */
    private static byte[] encodeFile(Backup backup) {
        byte[] message = MessageCodec.encodeMessage(backup);
        return ByteBuffer.allocate(Integer.BYTES + message.length)
                .putInt(computeChecksum(message))
                .put(message)
                .array();
    }

    private static Backup decodeFile(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int checksum = reader.readInt();
        byte[] message = reader.readBytes(reader.getRemainingBytes());
        if (checksum != computeChecksum(message)) {
            throw new MalformedBytesException("The backup does not match its checksum");
        }
        return (Backup) MessageCodec.decodeMessage(message);
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
