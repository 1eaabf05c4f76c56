package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.storage.object.ObjectStoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The savepoints that the coordinators remember for one job, as seen from this machine. */
public record RegisteredSavepoints(ClusterClient client, String jobName) {
    public List<SavepointLocation> listLocations() {
        return client.listSavepoints(jobName);
    }

    void registerSavepoint(SavepointStorage storage, String jobInstanceId, CheckpointId checkpoint) throws IOException {
        client.registerSavepoint(
                createLocation(
                        storage,
                        jobInstanceId,
                        checkpoint,
                        ClusterAccess.readDirectoryIdentity(client.getAccess().securityDirectory())),
                true);
    }

    /**
     * Keeps the security directory of the savepoint's writer, or stores that it is unknown. That of this command would
     * make a copy of a local cluster the only owner of its original's savepoint.
     */
    void registerRestoredSavepoint(SavepointStorage storage, SavepointManifest manifest) throws IOException {
        SavepointLocation restored = createLocation(storage, manifest.jobInstanceId(), manifest.checkpoint(), "");
        String securityDirectory = client.listSavepoints(manifest.job()).stream()
                .filter(location -> location.hasSameDirectory(restored) && location.hasSameSavepoint(restored))
                .map(SavepointLocation::securityDirectory)
                .findFirst()
                .orElse(SavepointLocation.RESTORER_PREFIX
                        + ClusterAccess.readDirectoryIdentity(client.getAccess().securityDirectory()));
        client.registerSavepoint(
                createLocation(storage, manifest.jobInstanceId(), manifest.checkpoint(), securityDirectory), true);
    }

    private SavepointLocation createLocation(
            SavepointStorage storage, String jobInstanceId, CheckpointId checkpoint, String securityDirectory)
            throws IOException {
        return new SavepointLocation(
                jobName,
                storage.getHostName(),
                storage.getCanonicalAddress().text(),
                jobInstanceId,
                checkpoint,
                storage.readDirectoryId(),
                securityDirectory);
    }

    /** Returns the locations with the address of {@code storage} on all machines. It need not exist. */
    public List<SavepointLocation> findLocations(SavepointStorage storage) throws IOException {
        return selectLocations(listLocations(), storage);
    }

    private static List<SavepointLocation> selectLocations(List<SavepointLocation> locations, SavepointStorage storage)
            throws IOException {
        List<String> paths =
                List.of(storage.toString(), storage.getCanonicalAddress().text());
        return locations.stream()
                .filter(location -> paths.contains(location.path()))
                .toList();
    }

    /** Deletes the savepoint, and then forgets it, unless it was only a copy of a registered one. */
    public void deleteSavepoint(SavepointStorage storage) throws IOException {
        List<SavepointLocation> locations = new ArrayList<>();
        Map<SavepointLocation, ServerAlias> aliases = new HashMap<>();
        // The job's erasures would otherwise keep naming another job's entry for this savepoint.
        List<SavepointLocation> candidates = new ArrayList<>(listLocations());
        candidates.addAll(client.describeErasureScope(jobName).sharedSavepoints());
        for (SavepointLocation location : selectLocations(candidates, storage)) {
            if (isRegisteredStorage(location, storage.access)) {
                locations.add(location);
            } else {
                ServerAlias.findAlias(storage, location.host()).ifPresent(alias -> aliases.put(location, alias));
            }
        }
        if (locations.isEmpty() && storage.isMissing()) {
            throw new StartupException("%s does not exist".formatted(storage));
        }
        storage.deleteSavepoint();
        aliases.values().removeIf(alias -> !alias.isDeleted());
        locations.addAll(aliases.keySet());
        locations.forEach(location -> client.registerSavepoint(location, false));
        // A command that has begun another savepoint there may have registered it before that removal.
        if (storage.hasFiles()) {
            locations.forEach(location -> client.registerSavepoint(location, true));
            throw storage.createConcurrentWriteFailure();
        }
    }

    /** Returns whether the savepoint was on this machine or its object storage, and no longer is. */
    public static boolean isMissing(SavepointLocation location, SavepointAccess access) throws IOException {
        SavepointStorage storage = openStorage(location, access);
        return storage.isOnHost(location.host()) && storage.isMissing();
    }

    /**
     * Waits up to {@code timeout} for a command that is writing the savepoint at {@code location}. Returns the location that the
     * coordinators have afterwards, since that command registers each checkpoint that it pins.
     */
    public Optional<SavepointLocation> waitUntilWritten(
            SavepointLocation location, SavepointAccess access, Duration timeout) throws IOException {
        openStorage(location, access).waitForWriter(timeout, () -> client.describeErasureScope(jobName)
                .hasPin());
        return listLocations().stream()
                .filter(current ->
                        current.hasSameDirectory(location) && current.job().equals(location.job()))
                .findFirst();
    }

    /** Returns why this machine cannot read the savepoint at {@code location}, or null. */
    public static @Nullable String findAccessFailure(SavepointLocation location, SavepointAccess access) {
        SavepointStorage storage = openStorage(location, access);
        try {
            if (storage instanceof SavepointDirectory && storage.isMissing()) {
                return "This machine has no such directory";
            }
            SavepointManifest manifest = SavepointManifest.readManifest(storage);
            return manifest.jobInstanceId().equals(location.jobInstanceId())
                            && manifest.checkpoint().equals(location.checkpoint())
                    ? null
                    : "This machine has another savepoint there";
        } catch (StartupException | IOException exception) {
            return ObjectStoreException.describeFailure(exception);
        }
    }

    /** Returns whether what this machine has at the address of {@code location} is the registered savepoint, and not a copy. */
    public static boolean isRegisteredStorage(SavepointLocation location, SavepointAccess access) throws IOException {
        SavepointStorage storage = openStorage(location, access);
        return storage.isOnHost(location.host())
                || (!location.directoryId().isEmpty() && location.directoryId().equals(storage.readDirectoryId()));
    }

    private static SavepointStorage openStorage(SavepointLocation location, SavepointAccess access) {
        return new SavepointAddress(location.path()).openStorage(access);
    }
}
