package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.InstanceLink;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.node.StartupException;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.RegisteredSavepoints;
import io.keylane.transfer.savepoint.SavepointAccess;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointEraser;
import io.keylane.transfer.savepoint.SavepointKeySearch;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.state.ErasureRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies one erasure to the job's registered savepoints and to {@code namedSavepoints}.
 *
 * @param isFromOtherPath selects the savepoints from before a copy or move of the cluster, which its original may need unchanged
 */
record SavepointErasures(
        ClusterClient client,
        String jobName,
        ErasureRequest request,
        Set<SavepointAddress> namedSavepoints,
        SavepointAccess savepointAccess,
        BiPredicate<SavepointLocation, SavepointManifest> isFromOtherPath,
        Duration lockTimeout) {
    /** A deletion removes the files first, and the registration afterwards. */
    private static final Duration DEREGISTRATION_TIMEOUT = Duration.ofSeconds(5);

    private record UnreachedSavepoint(String path, String description) {}

    /** Returns the indexes of the keys that had an entry, and adds what it could not reach to {@code failures}. See {@link SavepointEraser#eraseKeys}. */
    Set<Integer> eraseKeys(boolean isDeferred, Consumer<String> output, List<String> failures) throws IOException {
        Set<SavepointAddress> addresses = new LinkedHashSet<>(namedSavepoints);
        List<SavepointLocation> reachedLocations = new ArrayList<>();
        Set<UnreachedSavepoint> unreachedSavepoints = new LinkedHashSet<>();
        Set<SavepointAddress> sharedSavepoints = new LinkedHashSet<>();
        List<SavepointLocation> locations = waitForWriters(unreachedSavepoints);
        ErasureScope scope = client.describeErasureScope(jobName);
        locations.addAll(selectRequestedLocations(scope.sharedSavepoints(), locations, failures));
        for (SavepointLocation location : locations) {
            if (location.equals(SavepointLocation.UNLISTED)) {
                failures.add(
                        "savepoints that the list lacks, since the coordinators have lost their log. Name them with"
                                + " --savepoint from now on, and confirm that with 'keylane savepoint forget --unlisted'");
                continue;
            }
            String failure = RegisteredSavepoints.findAccessFailure(location, savepointAccess);
            boolean isShared = false;
            try {
                isShared = failure == null
                        && isFromOtherPath.test(
                                location,
                                SavepointManifest.readManifest(
                                        new SavepointAddress(location.path()).openStorage(savepointAccess)));
            } catch (IOException | StartupException exception) {
                failure = ObjectStoreException.describeFailure(exception);
            }
            if (failure == null && RegisteredSavepoints.isRegisteredStorage(location, savepointAccess)) {
                reachedLocations.add(location);
            }
            if (failure == null && isShared) {
                sharedSavepoints.add(new SavepointAddress(location.path()));
            } else if (failure == null) {
                addresses.add(new SavepointAddress(location.path()));
                if (!reachedLocations.contains(location)) {
                    failures.add(
                            ("the savepoint %s on %s, since this machine's directory at that path may be a copy. Repeat the command there."
                                            + " If both machines share the directory, run 'keylane savepoint forget', and name it with --savepoint from now on")
                                    .formatted(location.path(), location.host()));
                }
            } else {
                unreachedSavepoints.add(describeFailure(location, failure));
            }
        }
        sharedSavepoints.removeAll(addresses);
        sharedSavepoints.forEach(savepoint -> failures.add(
                ("the savepoint %s, which is unchanged, since it precedes a copy or move of this cluster's directory,"
                                + " and may also belong to the original."
                                + " Name it with --savepoint to rewrite it, or run 'keylane savepoint forget' on this cluster")
                        .formatted(savepoint)));
        Set<Integer> allMatchedIndexes = new HashSet<>();
        for (SavepointAddress address : addresses) {
            try {
                SavepointStorage storage = address.openStorage(savepointAccess);
                if (!isDeferred) {
                    requireListedSharers(storage);
                }
                SavepointEraser.Rewrite rewrite = SavepointEraser.eraseKeys(storage, request, isDeferred, lockTimeout);
                allMatchedIndexes.addAll(rewrite.matchedIndexes());
                SavepointManifest manifest = SavepointManifest.readManifest(storage);
                Set<String> formerNames = findFormerNames(storage, manifest, scope.links());
                if (!formerNames.isEmpty()) {
                    failures.add(
                            ("the savepoint %s of another job instance, under the names %s, which an import may have renamed."
                                            + " Delete it, or run 'keylane savepoint forget' if those are other states")
                                    .formatted(address, formerNames));
                    continue;
                }
                reachedLocations.stream()
                        .filter(location -> location.path().equals(address.text()))
                        .forEach(location ->
                                rewrite.erasureIds().forEach(erasureId -> client.recordRewrite(erasureId, location)));
                List<String> backfillSources =
                        new UnfinishedBackfills(request).listSources(manifest.catalog(), manifest.sourceOffsets());
                if (!backfillSources.isEmpty()) {
                    failures.add(
                            ("a job that is restored from the savepoint %s, which continues the backfill from the sources %s."
                                            + " Run 'keylane savepoint delete' for it")
                                    .formatted(address, backfillSources));
                    continue;
                }
                output.accept(
                        isDeferred
                                ? "A restore of %s will omit the keys.".formatted(address)
                                : "Erased %d keys from %s."
                                        .formatted(rewrite.matchedIndexes().size(), address));
            } catch (IOException | StartupException exception) {
                unreachedSavepoints.add(new UnreachedSavepoint(
                        address.text(), "%s (%s)".formatted(address, ObjectStoreException.describeFailure(exception))));
            }
        }
        if (!Polling.waitUntil(DEREGISTRATION_TIMEOUT, () -> tryRemoveDeleted(unreachedSavepoints))) {
            failures.add(("these savepoints: %s.%nRepeat the command on a machine that can write them."
                            + " For one that no longer exists, run 'keylane savepoint forget'")
                    .formatted(unreachedSavepoints.stream()
                            .map(UnreachedSavepoint::description)
                            .collect(Collectors.joining("; "))));
        }
        return allMatchedIndexes;
    }

    /** Returns those of {@code sharedLocations} whose path is named or listed anyway, and adds the others to {@code failures}. */
    private List<SavepointLocation> selectRequestedLocations(
            List<SavepointLocation> sharedLocations, List<SavepointLocation> listedLocations, List<String> failures) {
        Set<String> requestedPaths = Stream.concat(
                        namedSavepoints.stream().map(SavepointAddress::text),
                        listedLocations.stream().map(SavepointLocation::path))
                .collect(Collectors.toSet());
        List<SavepointLocation> requestedLocations = new ArrayList<>();
        for (SavepointLocation location : sharedLocations) {
            if (requestedPaths.contains(location.path())) {
                requestedLocations.add(location);
            } else {
                failures.add(
                        ("the savepoint %s on %s of job='%s', which is unchanged, since another job may need it for a rollback."
                                        + " Name it with --savepoint to rewrite it, or run 'keylane savepoint delete' for the job that lists it")
                                .formatted(location.path(), location.host(), location.job()));
            }
        }
        return requestedLocations;
    }

    private Set<String> findFormerNames(SavepointStorage storage, SavepointManifest manifest, List<InstanceLink> links)
            throws IOException {
        List<String> names =
                RenamedTargets.listCandidates(request, links, manifest.jobInstanceId(), manifest.catalog());
        return names.isEmpty()
                ? SavepointKeySearch.selectNamesWithKeys(
                        storage,
                        request,
                        RenamedTargets.listSwapCandidates(request, links, manifest.jobInstanceId(), manifest.catalog()),
                        lockTimeout)
                : new LinkedHashSet<>(names);
    }

    /** Removes the savepoints that another command, such as a schedule, has deleted meanwhile. Returns whether none remains. */
    private boolean tryRemoveDeleted(Set<UnreachedSavepoint> savepoints) {
        List<String> listedPaths = client.listSavepoints(jobName).stream()
                .map(SavepointLocation::path)
                .toList();
        savepoints.removeIf(savepoint -> !listedPaths.contains(savepoint.path())
                && !namedSavepoints.contains(new SavepointAddress(savepoint.path())));
        return savepoints.isEmpty();
    }

    /** A rewrite would lose the evidence of which runs have the keys, so a repeated erasure would no longer name these savepoints. */
    private void requireListedSharers(SavepointStorage storage) throws IOException {
        for (SavepointStorage sharer : storage.listIncompleteSharers()) {
            if (new RegisteredSavepoints(client, jobName).findLocations(sharer).isEmpty()) {
                throw new StartupException(
                        "the interrupted savepoint %s shares its runs: run 'keylane savepoint delete' for that one"
                                .formatted(sharer));
            }
        }
    }

    /** Returns the current locations of the savepoints that are listed now. The writer of any other finds the erasure, and saves a later checkpoint. */
    private List<SavepointLocation> waitForWriters(Set<UnreachedSavepoint> unreachedSavepoints) {
        var registered = new RegisteredSavepoints(client, jobName);
        List<SavepointLocation> locations = new ArrayList<>();
        for (SavepointLocation location : registered.listLocations()) {
            try {
                if (location.equals(SavepointLocation.UNLISTED)) {
                    locations.add(location);
                } else {
                    registered
                            .waitUntilWritten(location, savepointAccess, lockTimeout)
                            .ifPresent(locations::add);
                }
            } catch (IOException | StartupException exception) {
                unreachedSavepoints.add(describeFailure(location, ObjectStoreException.describeFailure(exception)));
            }
        }
        return locations;
    }

    private static UnreachedSavepoint describeFailure(SavepointLocation location, String failure) {
        return new UnreachedSavepoint(
                location.path(), "%s on %s (%s)".formatted(location.path(), location.host(), failure));
    }
}
