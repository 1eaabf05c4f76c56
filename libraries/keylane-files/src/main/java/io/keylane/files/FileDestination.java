package io.keylane.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An output directory. Its subdirectory {@code .keylane} holds the progress of each output stream. */
record FileDestination(Path directory) implements Destination {
    private static final String PART_PREFIX = "part-";
    private static final String PROGRESS_DIRECTORY = ".keylane";
    private static final int JOB_TAG_LENGTH = 8;

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex) {
        String jobTag = createJobTag(jobInstanceId);
        String jobPrefix = PART_PREFIX + jobTag + "-";
        try {
            if (!Files.isDirectory(getAdmissionMarker(jobTag))) {
                requireNoOtherOutput(jobPrefix);
                DurableFiles.createDirectories(getAdmissionMarker(jobTag));
            }
            Path streamDirectory = getStreamDirectory(jobTag, streamIndex);
            return new FileStreamWriter(
                    directory,
                    "%s%03d-".formatted(jobPrefix, streamIndex),
                    StreamOwnership.takeOwnership(streamDirectory));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public @Nullable StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
        Path streamDirectory = getStreamDirectory(createJobTag(jobInstanceId), streamIndex);
        try {
            CommitRecord commit = Files.exists(streamDirectory)
                    ? CommitRecord.readFile(
                            StreamOwnership.findOwner(streamDirectory).resolve(FileStreamWriter.COMMIT_FILE_NAME))
                    : null;
            return commit == null ? null : new StreamSnapshot(commit.progress(), false, StreamSnapshot.Overlap.SHARED);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void acceptExistingOutput(String jobInstanceId) {
        try {
            DurableFiles.createDirectories(getAdmissionMarker(createJobTag(jobInstanceId)));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public String toString() {
        return "the directory " + directory;
    }

    private static String createJobTag(String jobInstanceId) {
        return UUID.nameUUIDFromBytes(jobInstanceId.getBytes(UTF_8)).toString().substring(0, JOB_TAG_LENGTH);
    }

    private Path getStreamDirectory(String jobTag, int streamIndex) {
        return directory.resolve(PROGRESS_DIRECTORY).resolve(jobTag + "-" + streamIndex);
    }

    /** Returns the empty directory that exists once a job may write here, whatever output other jobs have or add. */
    private Path getAdmissionMarker(String jobTag) {
        return directory.resolve(PROGRESS_DIRECTORY).resolve(jobTag + "-admitted");
    }

    /** A job that starts anew on the output of an earlier run would show each record twice. */
    private void requireNoOtherOutput(String jobPrefix) throws IOException {
        List<Path> entries = new ArrayList<>(DurableFiles.listDirectory(directory));
        for (Path entry : List.copyOf(entries)) {
            if (Files.isDirectory(entry) && Files.isReadable(entry)) {
                entries.addAll(DurableFiles.listDirectory(entry));
            }
        }
        for (Path entry : entries) {
            String name = entry.getFileName().toString();
            if (name.startsWith(PART_PREFIX) && !name.startsWith(jobPrefix)) {
                throw new ConnectorException(("The output directory %s holds %s, which another job or an earlier run"
                                + " wrote. Delete that output, or choose another directory.")
                        .formatted(directory, directory.relativize(entry)));
            }
        }
    }
}
