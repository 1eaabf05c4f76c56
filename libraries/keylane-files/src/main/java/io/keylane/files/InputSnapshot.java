package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** All files of a source as this process discovered them, so that a reader also notices a change of other readers' files. */
final class InputSnapshot {
    /** The latest snapshot of each root. The discovery and each task have sources of their own. */
    private static final Map<Path, InputSnapshot> SNAPSHOTS_BY_ROOT = new ConcurrentHashMap<>();

    private record FileVersion(long byteCount, FileTime modificationTime) {}

    private final Path root;
    private final FileFormat<?> format;
    private final InputFiles files;
    private final List<FileVersion> versions = new ArrayList<>();
    private final List<PartitionOffset> partitions = new ArrayList<>();

    private InputSnapshot(Path root, FileFormat<?> format) {
        this.root = root;
        this.format = format;
        this.files = InputFiles.listFiles(root, format);
        for (int partition = 0; partition < files.getCount(); partition++) {
            versions.add(readVersion(files.getFiles().get(partition).path()));
            partitions.add(new PartitionOffset(partition, files.computeIdentity(partition), 0));
        }
    }

    /** Reads all files. */
    static InputSnapshot takeSnapshot(Path root, FileFormat<?> format) {
        InputSnapshot snapshot = new InputSnapshot(root, format);
        SNAPSHOTS_BY_ROOT.put(root, snapshot);
        return snapshot;
    }

    static InputSnapshot findOrTakeSnapshot(Path root, FileFormat<?> format) {
        InputSnapshot snapshot = SNAPSHOTS_BY_ROOT.get(root);
        return snapshot == null ? takeSnapshot(root, format) : snapshot;
    }

    List<PartitionOffset> listPartitions() {
        return List.copyOf(partitions);
    }

    InputFiles getFiles() {
        return files;
    }

    /** Reads only the files whose size or time differs, and throws a {@link ConnectorException} if the input has changed. */
    void checkUnchanged() {
        Map<Path, String> versionsByPath = new HashMap<>();
        InputFiles.listFiles(root, format).getFiles().forEach(file -> versionsByPath.put(file.path(), file.version()));
        for (int partition = 0; partition < files.getCount(); partition++) {
            DataFile file = files.getFiles().get(partition);
            String version = versionsByPath.remove(file.path());
            if (!file.version().equals(version)) {
                throw createChangeError(
                        file.path(), version == null ? "removed" : "given other rows or columns by its table");
            }
            checkUnmodified(partition);
        }
        if (!versionsByPath.isEmpty()) {
            throw createChangeError(versionsByPath.keySet().iterator().next(), "added");
        }
    }

    void checkUnmodified(int partition) {
        Path file = files.getFiles().get(partition).path();
        if (!readVersion(file).equals(versions.get(partition))
                && !files.computeIdentity(partition)
                        .equals(partitions.get(partition).identity())) {
            throw createChangeError(file, "modified");
        }
    }

    private ConnectorException createChangeError(Path file, String change) {
        return new ConnectorException(
                "The input %s has changed since the job started: the file %s was %s".formatted(root, file, change));
    }

    private static FileVersion readVersion(Path file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return new FileVersion(attributes.size(), attributes.lastModifiedTime());
        } catch (IOException exception) {
            throw InputFiles.createReadError(file, exception);
        }
    }
}
