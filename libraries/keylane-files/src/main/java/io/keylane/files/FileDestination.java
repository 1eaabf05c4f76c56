package io.keylane.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.RollingPolicy;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An output directory. Its subdirectory {@code .keylane} holds the progress of each output stream.
 *
 * @param subdirectories those of the job's sinks; an empty name is the directory itself
 */
record FileDestination(
        Path directory,
        Set<String> subdirectories,
        @Nullable RollingPolicy rollingPolicy) implements Destination {
    private static final String PROGRESS_DIRECTORY = ".keylane";
    private static final int JOB_TAG_LENGTH = 8;
    private static final Pattern STREAM_PATTERN = Pattern.compile("([0-9a-f]{8})-([0-9]+)");

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex) {
        String jobTag = createJobTag(jobInstanceId);
        try {
            new DirectoryAdmission(this, jobTag).checkAdmission();
            return takeStream(new PartNames(jobTag, streamIndex));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public @Nullable StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
        var names = new PartNames(createJobTag(jobInstanceId), streamIndex);
        Path streamDirectory = getStreamDirectory(names);
        try {
            CommitRecord commit = Files.exists(streamDirectory)
                    ? CommitRecord.readFile(
                            StreamOwnership.findOwner(streamDirectory).resolve(FileStreamWriter.COMMIT_FILE_NAME),
                            names)
                    : null;
            return commit == null ? null : new StreamSnapshot(commit.progress(), false, StreamSnapshot.Overlap.SHARED);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** The files of another job without progress also count, because that job may be an earlier restore of the same savepoint. */
    @Override
    public boolean mayHaveUntrackedOutput(String jobInstanceId) {
        try {
            Set<String> jobTags = new HashSet<>();
            for (Path entry : Files.exists(directory) ? listOutputEntries() : List.<Path>of()) {
                String jobTag = PartNames.findJobTag(entry.getFileName().toString());
                if (jobTag != null) {
                    jobTags.add(jobTag);
                }
            }
            return jobTags.contains(createJobTag(jobInstanceId))
                    || !jobTags.stream().allMatch(jobTag -> Files.exists(getStreamDirectory(new PartNames(jobTag, 0))));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void acceptExistingOutput(String jobInstanceId) {
        try {
            new DirectoryAdmission(this, createJobTag(jobInstanceId)).acceptExistingOutput();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public boolean isAdmitted(String jobInstanceId) {
        try {
            new DirectoryAdmission(this, createJobTag(jobInstanceId)).checkAdmission();
            return true;
        } catch (ConnectorException otherOutput) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public @Nullable RollingPolicy getRollingPolicy() {
        return rollingPolicy;
    }

    @Override
    public Destination mergeWith(Destination other) {
        if (!Objects.equals(rollingPolicy, other.getRollingPolicy())) {
            throw new IllegalArgumentException("The sinks of %s must roll alike, but have %s and %s"
                    .formatted(this, rollingPolicy, other.getRollingPolicy()));
        }
        Set<String> merged = new TreeSet<>(subdirectories);
        merged.addAll(((FileDestination) other).subdirectories);
        return new FileDestination(directory, merged, rollingPolicy);
    }

    /** The files of all subdirectories and destinations have the same names, and so have the streams in each progress directory. */
    @Override
    public Map<String, Object> identifyTargets() {
        Map<String, Object> identitiesByName = new LinkedHashMap<>();
        identitiesByName.put(
                "the progress directory " + getProgressDirectory(),
                List.of(identifyDirectory(directory), PROGRESS_DIRECTORY));
        for (String subdirectory : subdirectories) {
            identitiesByName.put(
                    subdirectory.isEmpty()
                            ? toString()
                            : "the subdirectory '%s' of %s".formatted(subdirectory, directory),
                    identifyDirectory(directory.resolve(subdirectory)));
        }
        return identitiesByName;
    }

    /** Unlike a real path, a file key is also equal through a bind mount. */
    private static Object identifyDirectory(Path path) {
        try {
            Object fileKey =
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey();
            return fileKey == null ? path.toRealPath() : fileKey;
        } catch (IOException exception) {
            throw new ConnectorException("Cannot read the output directory %s: %s".formatted(path, exception));
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FileDestination destination && directory.equals(destination.directory);
    }

    @Override
    public int hashCode() {
        return directory.hashCode();
    }

    @Override
    public String toString() {
        return "the directory " + directory;
    }

    private static String createJobTag(String jobInstanceId) {
        return UUID.nameUUIDFromBytes(jobInstanceId.getBytes(UTF_8)).toString().substring(0, JOB_TAG_LENGTH);
    }

    Path getProgressDirectory() {
        return directory.resolve(PROGRESS_DIRECTORY);
    }

    /** Returns the entries of the directory and of its readable subdirectories. */
    List<Path> listOutputEntries() throws IOException {
        List<Path> entries = new ArrayList<>(DurableFiles.listDirectory(directory));
        for (Path entry : List.copyOf(entries)) {
            if (Files.isDirectory(entry) && Files.isReadable(entry)) {
                entries.addAll(DurableFiles.listDirectory(entry));
            }
        }
        return entries;
    }

    /** Afterwards the other jobs' committed files are in the output, and their present writers can add none. */
    void fenceOtherJobs(String jobTag) throws IOException {
        for (Path entry : DurableFiles.listDirectory(getProgressDirectory())) {
            Matcher stream = STREAM_PATTERN.matcher(entry.getFileName().toString());
            if (stream.matches() && !stream.group(1).equals(jobTag)) {
                takeStream(new PartNames(stream.group(1), Integer.parseInt(stream.group(2))))
                        .close();
            }
        }
    }

    private StreamWriter takeStream(PartNames names) throws IOException {
        return new FileStreamWriter(this, names, StreamOwnership.takeOwnership(getStreamDirectory(names)));
    }

    private Path getStreamDirectory(PartNames names) {
        return getProgressDirectory().resolve(names.jobTag() + "-" + names.streamIndex());
    }
}
