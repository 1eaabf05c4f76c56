package io.keylane.transfer.savepoint;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The run files of the savepoint in {@code baseDirectory}, which a new savepoint shares. */
record BaseRuns(Path baseDirectory) {
    /**
     * Links {@code runIds} into {@code directory}, where the cleanup deletes the unused ones. Only the holder of its lock may call this: a link has
     * its content before a fence could be checked, so an assistant's could restore erased entries.
     */
    void linkFiles(Path directory, Set<Long> runIds) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                baseDirectory,
                file -> RunFile.isRunFile(file)
                        && !RunFile.isPartialFile(file)
                        && runIds.contains(RunFile.parseRunId(file)))) {
            for (Path file : files) {
                try {
                    Files.createLink(directory.resolve(file.getFileName()), file);
                } catch (FileSystemException | UnsupportedOperationException linkFailure) {
                    // The directory has the run already, or gets a copy.
                }
            }
        }
    }

    /** Returns the closed writer of an unfinished copy for {@code file}, or null if the base lacks the intact run. */
    @Nullable
    RunFileWriter copyFile(Path file, long runId, DataKey key) throws IOException {
        Path baseFile = baseDirectory.resolve(file.getFileName());
        if (!Files.exists(baseFile)) {
            return null;
        }
        if (!RunFile.isIntact(baseFile, runId, key)) {
            System.err.printf(
                    "%s is damaged, so the base cannot be restored. Copying its run from the cluster.%n", baseFile);
            return null;
        }
        try (RunFileWriter writer = RunFileWriter.createFenced(file, runId, key, baseFile)) {
            return writer.isComplete() ? writer : null;
        }
    }
}
