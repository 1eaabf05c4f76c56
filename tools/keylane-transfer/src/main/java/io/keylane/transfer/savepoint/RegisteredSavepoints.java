package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterClient;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The savepoints that the coordinators remember for one job, as seen from this machine. */
public record RegisteredSavepoints(ClusterClient client, String jobName) {
    public List<SavepointLocation> listLocations() {
        return client.listSavepoints(jobName);
    }

    void registerSavepoint(Path directory, String jobInstanceId, CheckpointId checkpoint) throws IOException {
        registerSavepoint(
                directory,
                jobInstanceId,
                checkpoint,
                toRegisteredPath(client.getAccess().securityDirectory()));
    }

    /**
     * Keeps the security directory of the savepoint's writer, or stores that it is unknown. That of this command would
     * make a copy of a local cluster the only owner of its original's savepoint.
     */
    void registerRestoredSavepoint(Path directory, SavepointManifest manifest) throws IOException {
        var restored = new SavepointLocation(
                jobName, getHostName(), toRegisteredPath(directory), manifest.jobInstanceId(), manifest.checkpoint());
        String securityDirectory = client.listSavepoints(manifest.job()).stream()
                .filter(location -> location.hasSameDirectory(restored) && location.hasSameSavepoint(restored))
                .map(SavepointLocation::securityDirectory)
                .findFirst()
                .orElse("");
        registerSavepoint(directory, manifest.jobInstanceId(), manifest.checkpoint(), securityDirectory);
    }

    private void registerSavepoint(
            Path directory, String jobInstanceId, CheckpointId checkpoint, String securityDirectory)
            throws IOException {
        client.registerSavepoint(
                new SavepointLocation(
                        jobName,
                        getHostName(),
                        toRegisteredPath(directory),
                        jobInstanceId,
                        checkpoint,
                        readDirectoryId(directory),
                        securityDirectory),
                true);
    }

    /** Returns the locations of {@code directory} on all machines. It need not exist. */
    public List<SavepointLocation> findLocations(Path directory) throws IOException {
        List<String> paths = List.of(directory.toString(), toRegisteredPath(directory));
        return listLocations().stream()
                .filter(location -> paths.contains(location.path()))
                .toList();
    }

    /** Returns whether this machine wrote the savepoint, and no longer has its directory. */
    public static boolean isMissing(SavepointLocation location) {
        return location.host().equals(getHostName()) && Files.notExists(Path.of(location.path()));
    }

    /** Waits up to {@code timeout} for a command that is writing the savepoint at {@code location}. */
    public static void waitUntilWritten(SavepointLocation location, Duration timeout) throws IOException {
        SavepointLock.lockForReading(Path.of(location.path()), timeout).close();
    }

    /** Returns why this machine cannot read the savepoint at {@code location}, or null. */
    public static @Nullable String findAccessFailure(SavepointLocation location) {
        Path directory = Path.of(location.path());
        if (Files.notExists(directory)) {
            return "This machine has no such directory";
        }
        try {
            SavepointManifest manifest = SavepointManifest.readManifest(directory);
            return manifest.jobInstanceId().equals(location.jobInstanceId())
                            && manifest.checkpoint().equals(location.checkpoint())
                    ? null
                    : "This machine has another savepoint there";
        } catch (StartupException exception) {
            return exception.getMessage();
        } catch (IOException exception) {
            return exception.toString();
        }
    }

    /** Returns whether this machine's directory at the path of {@code location} is the registered one, and not a copy. */
    public static boolean isRegisteredDirectory(SavepointLocation location) {
        return location.host().equals(getHostName())
                || (!location.directoryId().isEmpty()
                        && location.directoryId().equals(readDirectoryId(Path.of(location.path()))));
    }

    /** No command changes the lock file after its creation, and no copy can keep its inode's change time. */
    static String readDirectoryId(Path directory) {
        try {
            Map<String, Object> attributes =
                    Files.readAttributes(directory.resolve(SavepointLock.FILE_NAME), "unix:ino,ctime");
            return attributes.get("ino") + "@" + attributes.get("ctime");
        } catch (IOException | UnsupportedOperationException exception) {
            return "";
        }
    }

    private static String toRegisteredPath(Path directory) throws IOException {
        return directory.toFile().getCanonicalPath();
    }

    private static String getHostName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException exception) {
            // The message starts with the name that does not resolve.
            return String.valueOf(exception.getMessage()).split(":", 2)[0];
        }
    }
}
