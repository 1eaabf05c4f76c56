package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.RunPool.References;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the first manifest of a savepoint in object storage, in one attempt for each pinned checkpoint.
 *
 * <p>An attempt first starts the multipart upload of its manifest. The server names that upload, so no repeated request reopens it, whereas one
 * can write a deleted object again. Whoever deletes an attempt's references aborts its upload first. So an open upload proves that those
 * references have existed since they were written, and no manifest arrives after their deletion.
 */
final class BucketCreation extends BucketUpdate {
    private record OpenAttempt(MultipartUpload upload, CheckpointId checkpoint) {}

    /** Attempts that have ended, with all their references. */
    private record EndedAttempts(List<MultipartUpload> uploads, Map<ObjectName, References> referencesByName) {}

    private interface NameReader {
        Collection<String> readNames() throws IOException;
    }

    private final @Nullable SavepointBase base;
    private final DataKey key;
    private @Nullable OpenAttempt attempt;

    BucketCreation(SavepointBucket savepoint, @Nullable SavepointBase base) throws IOException {
        super(savepoint);
        this.base = base;
        String earlierKey = null;
        for (References references : readAllReferences().values()) {
            earlierKey = references.wrappedKey();
        }
        key = savepoint
                .access
                .keys()
                .selectKey(base == null ? earlierKey : base.runs().wrappedKey());
    }

    RunObjectNames getNames() {
        return new RunObjectNames(uploadDirectory, key);
    }

    private Map<ObjectName, References> readAllReferences() throws IOException {
        Map<ObjectName, References> referencesByName = new LinkedHashMap<>();
        for (ObjectName name : pool.listReferences(savepoint.getPrefix())) {
            referencesByName.put(name, pool.readReferences(name));
        }
        return referencesByName;
    }

    /**
     * Takes over the runs of earlier attempts that {@code pin} has, and returns the size of each of their objects. Then it deletes the attempts
     * that have ended, and so their other runs.
     */
    Map<String, Long> beginAttempt(PinnedRuns pin) throws IOException {
        Map<ObjectName, References> earlier = readAllReferences();
        // A command that was killed after it had deleted references has left their runs.
        tryCleanUp(pool::collectGarbage);
        if (earlier.isEmpty()) {
            openAttempt(pin.getCheckpoint());
            return Map.of();
        }
        Set<Long> runIds = pin.listRunIds();
        EndedAttempts ended = selectEndedAttempts(earlier, pin);
        Map<Boolean, Set<String>> objectsByIsCurrent = pool.listObjects().keySet().stream()
                .collect(Collectors.partitioningBy(
                        name -> RunObjectNames.hasRun(name, runIds, key), Collectors.toSet()));
        Map<String, Long> sizesByObject;
        try {
            openAttempt(pin.getCheckpoint());
            Set<String> currentNames = objectsByIsCurrent.getOrDefault(true, Set.of());
            NameReader sharer = () -> selectCovered(currentNames, selectShareable(earlier.values()));
            sizesByObject = shareObjects(sharer.readNames(), sharer);
        } catch (ObjectStoreException refusal) {
            if (selectCovered(objectsByIsCurrent.getOrDefault(false, Set.of()), ended.referencesByName.values())
                    .isEmpty()) {
                throw refusal;
            }
            // Outdated runs may have exhausted the bucket's quota. Keeping the others would take a write.
            deleteAttempts(ended);
            openAttempt(pin.getCheckpoint());
            return Map.of();
        }
        tryCleanUp(() -> deleteAttempts(ended));
        return sizesByObject;
    }

    private void openAttempt(CheckpointId checkpoint) throws IOException {
        attempt = new OpenAttempt(pool.store().startUpload(savepoint.getManifestName()), checkpoint);
        uploadDirectory = UUID.randomUUID().toString();
        ownReferences.clear();
        addReferences(describeReferences(List.of(uploadDirectory), true));
    }

    private References describeReferences(Collection<String> names, boolean isShareable) {
        OpenAttempt current = Objects.requireNonNull(attempt);
        return new References(
                List.copyOf(names),
                key.wrappedKey(),
                new RunPool.Attempt(current.upload.id(), current.checkpoint, isShareable));
    }

    /** A running attempt has its checkpoint pinned. A wrong result makes an attempt fail, or keeps its runs longer. */
    private EndedAttempts selectEndedAttempts(Map<ObjectName, References> earlier, PinnedRuns pin) throws IOException {
        Map<String, MultipartUpload> uploadsById = listUploadsById();
        Map<CheckpointId, Boolean> isPinnedByCheckpoint = new HashMap<>();
        Map<String, MultipartUpload> endedUploadsById = new LinkedHashMap<>();
        Map<ObjectName, References> endedReferences = new LinkedHashMap<>();
        earlier.forEach((name, references) -> {
            RunPool.Attempt other = references.attempt();
            MultipartUpload upload = other == null ? null : uploadsById.get(other.uploadId());
            if (other != null && upload != null) {
                boolean isOwn = attempt != null && attempt.upload.equals(upload);
                if (!isOwn && isPinnedByCheckpoint.computeIfAbsent(other.checkpoint(), pin::isPinned)) {
                    return;
                }
                endedUploadsById.put(upload.id(), upload);
            } else if (references.equals(References.NONE)) {
                // An unreadable object does not name the upload that would have to be aborted.
                return;
            }
            endedReferences.put(name, references);
        });
        return new EndedAttempts(List.copyOf(endedUploadsById.values()), endedReferences);
    }

    private Map<String, MultipartUpload> listUploadsById() throws IOException {
        return savepoint.listManifestUploads().stream()
                .collect(Collectors.toMap(MultipartUpload::id, upload -> upload));
    }

    private List<References> selectShareable(Collection<References> candidates) throws IOException {
        Set<String> uploadIds = listUploadsById().keySet();
        return candidates.stream()
                .filter(references -> references.attempt() != null
                        && references.attempt().isShareable()
                        && uploadIds.contains(references.attempt().uploadId()))
                .toList();
    }

    private static List<String> selectCovered(Set<String> objectNames, Collection<References> holders) {
        Set<String> names = holders.stream()
                .flatMap(references -> references.names().stream())
                .collect(Collectors.toSet());
        return objectNames.stream()
                .filter(name -> RunPool.isCovered(name, names))
                .toList();
    }

    private void deleteAttempts(EndedAttempts ended) throws IOException {
        if (!ended.referencesByName.isEmpty()) {
            savepoint.abortUploads(ended.uploads);
            // One of them may have completed the savepoint.
            if (savepoint.readManifestBytes() == null) {
                pool.deleteObjects(ended.referencesByName.keySet());
                pool.collectGarbage();
            }
        }
    }

    /** References the base's objects of {@code runIds}, and returns the size of each that remains. */
    Map<String, Long> shareBaseRuns(Set<Long> runIds) throws IOException {
        if (base == null) {
            return Map.of();
        }
        List<String> names = base.runs().listRuns().stream()
                .filter(run -> runIds.contains(run.parseId()))
                .map(SavedRun::object)
                .filter(Objects::nonNull)
                .toList();
        return shareObjects(names, () -> {
            byte[] manifest = base.storage().readManifestBytes();
            return manifest == null ? List.of() : ManifestEnvelope.parseObjectNames(manifest);
        });
    }

    /** References {@code names}, and returns the size of each of their objects that {@code owner} still covers afterwards. */
    private Map<String, Long> shareObjects(Collection<String> names, NameReader owner) throws IOException {
        if (names.isEmpty()) {
            return Map.of();
        }
        addReferences(describeReferences(names, false));
        List<String> replacedMarkerNames = pool.getMarkers().writeMarker();
        tryCleanUp(() -> pool.getMarkers().deleteMarkers(replacedMarkerNames));
        Set<String> sharedNames = new HashSet<>(names);
        sharedNames.retainAll(new HashSet<>(owner.readNames()));
        sharedNames.removeAll(pool.readAnnouncedNames());
        Map<String, Long> sizesByObject = pool.listObjects();
        sizesByObject.keySet().retainAll(sharedNames);
        addReferences(describeReferences(sizesByObject.keySet(), true));
        return sizesByObject;
    }

    @Override
    public void commitManifest(SavepointManifest manifest) throws IOException {
        MultipartUpload upload = Objects.requireNonNull(attempt).upload;
        SavepointRuns runs = Objects.requireNonNull(manifest.runs());
        byte[] bytes = ManifestEnvelope.formatManifest(manifest, savepoint).getBytes(UTF_8);
        ObjectName finalReferences =
                pool.writeReferences(savepoint.getPrefix(), describeReferences(runs.listObjectNames(), false));
        List<ObjectName> replacedReferences = new ArrayList<>(pool.listReferences(savepoint.getPrefix()));
        replacedReferences.remove(finalReferences);
        List<MultipartUpload> otherUploads = new ArrayList<>(savepoint.listManifestUploads());
        if (otherUploads.remove(upload) && replacedReferences.containsAll(ownReferences)) {
            checkObjects(runs, runs.listObjectNames());
            // This excludes the other attempts also on a server that ignores the condition of a completion.
            boolean isOnlyAttempt = tryCleanUp(() -> savepoint.abortUploads(otherUploads));
            if (savepoint.readManifestBytes() == null && pool.store().tryCreateObject(upload, bytes)) {
                // Some servers confirm the abortion of an upload whose completion has begun.
                savepoint.checkRunsRetained(runs);
                copyManifest();
                tryCleanUp(() -> {
                    pool.deleteObjects(isOnlyAttempt ? replacedReferences : ownReferences);
                    pool.collectGarbage();
                });
                return;
            }
        }
        pool.store().abortUpload(upload);
        throw discardUpdate(finalReferences);
    }

    /** A bucket that refuses deletions still gets its savepoint. */
    private boolean tryCleanUp(Futures.Task cleanup) throws IOException {
        try {
            cleanup.run();
            return true;
        } catch (ObjectStoreException exception) {
            System.err.printf(
                    "Unused objects of %s remain until the next savepoint or deletion: %s%n",
                    savepoint, exception.getMessage());
            return false;
        }
    }
}
