package io.keylane.storage;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.BackupMessage.BackupEntry;
import io.keylane.protocol.message.MessageCodec;
import io.keylane.storage.runtime.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the {@link CoordinatorBackups}. A job alternates between two, so that one is intact while the other is
 * replaced.
 *
 * <pre>
 * file:   a record with a Backup, then one with a BackupEntry per later commit
 * record: length (varint), message, CRC32C of the message (4 bytes)
 * </pre>
 *
 * Not thread-safe. Methods block.
 */
final class BackupFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupFiles.class);
    private static final String FILE_PREFIX = "coordinator-backup-";

    private final Disk disk;
    private final Map<Integer, String> fileNames = new TreeMap<>();

    /** The jobs whose last write succeeded in this process. Any other file may end in a partial record. */
    private final Set<Integer> appendableJobIds = new HashSet<>();

    BackupFiles(Disk disk) {
        this.disk = disk;
    }

    /** Returns the newest backup of each job, by job id. */
    Map<Integer, Backup> loadBackups() throws IOException {
        Map<Integer, Backup> backups = new TreeMap<>();
        for (String name : disk.listFiles()) {
            Backup backup = name.startsWith(FILE_PREFIX) ? readFile(name) : null;
            if (backup != null) {
                int jobId = backup.position().jobId();
                Backup other = backups.get(jobId);
                if (other == null || backup.position().includes(other.position())) {
                    backups.put(jobId, backup);
                    fileNames.put(jobId, name);
                }
            }
        }
        return backups;
    }

    /** {@code backup} is the result of {@code changes}, of which only the first may be a {@link Backup}. The caller passes all changes of a job, in order. */
    void saveChanges(List<BackupMessage> changes, Backup backup) throws IOException {
        int jobId = backup.position().jobId();
        if (appendableJobIds.remove(jobId) && changes.get(0) instanceof BackupEntry) {
            disk.appendAndSync(getCurrentName(jobId), encodeRecords(changes));
        } else {
            replaceFile(jobId, backup);
        }
        appendableJobIds.add(jobId);
    }

    void deleteFiles(int jobId) throws IOException {
        appendableJobIds.remove(jobId);
        disk.deleteFile(getAlternateName(jobId));
        disk.deleteFile(getCurrentName(jobId));
        disk.syncDirectory();
        fileNames.remove(jobId);
    }

    private void replaceFile(int jobId, Backup backup) throws IOException {
        String name = getAlternateName(jobId);
        disk.deleteFile(name);
        disk.appendAndSync(name, encodeRecords(List.of(backup)));
        disk.syncDirectory();
        fileNames.put(jobId, name);
        disk.deleteFile(getAlternateName(jobId));
    }

    private String getCurrentName(int jobId) {
        return fileNames.getOrDefault(jobId, FILE_PREFIX + jobId + "-2");
    }

    private String getAlternateName(int jobId) {
        String firstName = FILE_PREFIX + jobId;
        return getCurrentName(jobId).equals(firstName) ? firstName + "-2" : firstName;
    }

    /** Returns the result of the records before the first invalid one. */
    private @Nullable Backup readFile(String name) throws IOException {
        ByteReader reader = new ByteReader(disk.readBytes(name, 0, (int) disk.getFileSize(name)));
        Backup backup = null;
        try {
            backup = (Backup) readRecord(reader);
            while (reader.getRemainingBytes() > 0) {
                backup = backup.withEntry((BackupEntry) readRecord(reader));
            }
        } catch (MalformedBytesException e) {
            LOGGER.warn("Ignoring the end of file={}, which the leader will replace: {}", name, e.getMessage());
        }
        return backup;
    }

    private static byte[] encodeRecords(List<BackupMessage> messages) {
        ByteWriter writer = new ByteWriter();
        for (BackupMessage message : messages) {
            byte[] bytes = MessageCodec.encodeMessage(message);
            writer.writeSizedBytes(bytes, 0, bytes.length);
            writer.writeInt(computeChecksum(bytes));
        }
        return writer.toByteArray();
    }

    private static BackupMessage readRecord(ByteReader reader) {
        byte[] bytes = reader.readSizedBytes();
        if (bytes.length == 0 || reader.readInt() != computeChecksum(bytes)) {
            throw new MalformedBytesException("A record does not match its checksum");
        }
        return (BackupMessage) MessageCodec.decodeMessage(bytes);
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
