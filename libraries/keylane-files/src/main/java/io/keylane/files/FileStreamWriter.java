package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one output stream as files. A transaction stages one file per subdirectory in the owner's directory,
 * commits by replacing the commit record there, and then moves the files to the output. A successor repeats those
 * moves, and deletes what was staged but not committed. Readers may therefore move or delete published files.
 */
final class FileStreamWriter implements StreamWriter {
    static final String COMMIT_FILE_NAME = "commit";
    private static final String NEW_COMMIT_PREFIX = "new-commit-";

    private final Path outputDirectory;
    private final PartNames names;
    private final DirectoryAdmission admission;
    private final Path ownerDirectory;
    private @Nullable CommitRecord lastCommit;

    /** 0 until this writer has staged a file. */
    private int generation;

    FileStreamWriter(FileDestination destination, PartNames names, Path ownerDirectory) throws IOException {
        this.outputDirectory = destination.directory();
        this.names = names;
        this.admission = new DirectoryAdmission(destination, names.jobTag());
        this.ownerDirectory = ownerDirectory;
        // A former owner may be inside its rename, with the path resolved. Without its source, that rename fails.
        deleteFiles(name -> name.startsWith(NEW_COMMIT_PREFIX));
        lastCommit = CommitRecord.readFile(ownerDirectory.resolve(COMMIT_FILE_NAME), names);
        if (lastCommit != null) {
            // A former owner that was killed may not have made its commit durable.
            DurableFiles.syncDirectory(ownerDirectory);
            moveStagedFiles(lastCommit);
        }
        deleteFiles(name -> !name.equals(COMMIT_FILE_NAME));
    }

    @Override
    public byte @Nullable [] readProgress() {
        return lastCommit == null ? null : lastCommit.progress();
    }

    @Override
    public void publishRecords(EncodedRecords records, byte[] progress) {
        long sequenceNumber = lastCommit == null ? 1 : lastCommit.sequenceNumber() + 1;
        String transactionName = ownerDirectory.getFileName() + "-" + sequenceNumber;
        try {
            List<CommitRecord.StagedFile> files = stageFiles(records, transactionName);
            if (generation == 0 && !files.isEmpty()) {
                generation = admission.acquireGeneration();
            }
            var commit = new CommitRecord(
                    sequenceNumber,
                    progress,
                    files,
                    names.createName(generation, records.getAttempt(), sequenceNumber));
            Path newCommitFile = ownerDirectory.resolve(NEW_COMMIT_PREFIX + transactionName);
            DurableFiles.writeFile(newCommitFile, commit.encodeRecord());
            // The staged files must have durable names before a commit record names them.
            DurableFiles.syncDirectory(ownerDirectory);
            DurableFiles.renameFile(newCommitFile, ownerDirectory.resolve(COMMIT_FILE_NAME));
            DurableFiles.syncDirectory(ownerDirectory);
            lastCommit = commit;
            moveStagedFiles(commit);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** No file stays open between calls. */
    @Override
    public void close() {}

    private List<CommitRecord.StagedFile> stageFiles(EncodedRecords records, String transactionName)
            throws IOException {
        Map<String, ByteWriter> linesBySubdirectory = new TreeMap<>();
        records.forEachRecord(reader -> {
            if (reader.readByte() != JsonLinesSink.FORMAT_VERSION) {
                throw new ConnectorException(
                        "A stored output record is not a line of version=" + JsonLinesSink.FORMAT_VERSION);
            }
            linesBySubdirectory
                    .computeIfAbsent(reader.readString(), name -> new ByteWriter())
                    .writeBytes(reader.getArray(), reader.getPosition(), reader.getRemainingBytes());
        });
        List<CommitRecord.StagedFile> files = new ArrayList<>();
        for (Map.Entry<String, ByteWriter> lines : linesBySubdirectory.entrySet()) {
            var file = new CommitRecord.StagedFile(transactionName + "-" + files.size(), lines.getKey());
            DurableFiles.writeFile(ownerDirectory.resolve(file.name()), lines.getValue());
            files.add(file);
        }
        return files;
    }

    private void moveStagedFiles(CommitRecord commit) throws IOException {
        List<Path> remainingFiles = DurableFiles.listDirectory(ownerDirectory);
        for (CommitRecord.StagedFile file : commit.files()) {
            Path stagedFile = ownerDirectory.resolve(file.name());
            Path directory = outputDirectory.resolve(file.subdirectory());
            DurableFiles.createDirectories(directory);
            if (remainingFiles.contains(stagedFile)) {
                DurableFiles.renameFile(stagedFile, directory.resolve(commit.partName()));
            }
            DurableFiles.syncDirectory(directory);
        }
    }

    private void deleteFiles(Predicate<String> nameFilter) throws IOException {
        for (Path file : DurableFiles.listDirectory(ownerDirectory)) {
            if (nameFilter.test(file.getFileName().toString())) {
                Files.deleteIfExists(file);
            }
        }
    }
}
