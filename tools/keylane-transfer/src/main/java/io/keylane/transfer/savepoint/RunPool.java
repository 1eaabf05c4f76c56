package io.keylane.transfer.savepoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import io.keylane.node.admin.AdminJson;
import io.keylane.protocol.CheckpointId;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.session.Futures;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The run objects of all savepoints that have one parent prefix. They are outside the savepoints' own prefixes, so deleting one of those
 * by hand never damages another savepoint.
 *
 * <p>An object is garbage if neither a manifest nor the {@link References} of a savepoint cover it. Both have unique names. Garbage never
 * becomes part of a savepoint again: a {@link BucketCreation} shares only objects that were covered all the time. No lock is needed:
 *
 * <ul>
 *   <li>A collection announces the objects that it has selected, then reads the references and the manifests again, and deletes only what
 *       is still garbage. The announcement remains until those objects are gone.
 *   <li>A command writes its references or its manifest, then reads the announcements, and then lists the objects.
 * </ul>
 *
 * <p>So an object that such a command finds unannounced and present remains as long as the references or the manifest do. The announcement
 * matters only if both reads miss an object while it passes from one savepoint to another. If the bucket refuses the announcement, a
 * collection therefore repeats its second read until the {@link SharingMarkers} show that no object was shared meanwhile.
 */
record RunPool(ObjectStore store, ObjectName parent) {
    static final String DIRECTORY_NAME = "keylane-runs";

    private static final String REFERENCES_PREFIX = "keylane-references-";
    private static final String ANNOUNCEMENTS_PREFIX = "keylane-deletion-";
    private static final int MAX_SELECTION_COUNT = 10;

    /**
     * @param names of objects in the pool, or of the directories to which running and interrupted commands upload
     * @param wrappedKey that of the command, so that its repetition can keep the runs
     * @param attempt null unless a creation has written them since format version 5
     */
    record References(
            List<String> names,
            @Nullable String wrappedKey,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Attempt attempt) {
        static final References NONE = new References(List.of(), null, null);
    }

    /**
     * Identifies the copy of one pinned checkpoint by a {@link BucketCreation}.
     *
     * @param uploadId that of the manifest's multipart upload
     * @param isShareable whether the names are proven to be covered as long as that upload is open
     */
    record Attempt(String uploadId, CheckpointId checkpoint, boolean isShareable) {}

    private interface Request<T> {
        void sendRequest(T element) throws IOException;
    }

    ObjectName getDirectory() {
        return parent.resolveChild(DIRECTORY_NAME);
    }

    SharingMarkers getMarkers() {
        return new SharingMarkers(store, getDirectory());
    }

    static boolean isReferencesName(String name) {
        return name.startsWith(REFERENCES_PREFIX);
    }

    static boolean isCovered(String objectName, Set<String> referencedNames) {
        return referencedNames.contains(objectName)
                || referencedNames.contains(objectName.split("/", 2)[0]);
    }

    ObjectName writeReferences(ObjectName savepoint, References references) throws IOException {
        return writeNames(savepoint, REFERENCES_PREFIX, references);
    }

    private ObjectName writeNames(ObjectName directory, String namePrefix, References names) throws IOException {
        ObjectName name = directory.resolveChild(namePrefix + UUID.randomUUID());
        store.writeObject(name, List.of(AdminJson.MAPPER.writeValueAsBytes(names)));
        return name;
    }

    void deleteObjects(Collection<ObjectName> names) throws IOException {
        for (ObjectName name : names) {
            store.deleteObject(name);
        }
    }

    List<ObjectName> listReferences(ObjectName savepoint) throws IOException {
        return listNames(savepoint, REFERENCES_PREFIX);
    }

    private List<ObjectName> listNames(ObjectName directory, String namePrefix) throws IOException {
        return store.listObjects(directory, namePrefix).keySet().stream()
                .map(directory::resolveChild)
                .toList();
    }

    /** A deleted or malformed object covers nothing. The manifest of a complete savepoint covers its runs too. */
    References readReferences(ObjectName name) throws IOException {
        VersionedContent content = store.readObject(name);
        try {
            References references =
                    content == null ? null : AdminJson.MAPPER.readValue(content.bytes(), References.class);
            return references == null || references.names == null ? References.NONE : references;
        } catch (JacksonException | CharConversionException malformed) {
            return References.NONE;
        }
    }

    /** Returns the objects that a running or interrupted collection may delete at any time. */
    Set<String> readAnnouncedNames() throws IOException {
        Set<String> names = new HashSet<>();
        readAnnouncements().values().forEach(names::addAll);
        return names;
    }

    private Map<ObjectName, List<String>> readAnnouncements() throws IOException {
        Map<ObjectName, List<String>> namesByAnnouncement = new LinkedHashMap<>();
        for (ObjectName announcement : listNames(getDirectory(), ANNOUNCEMENTS_PREFIX)) {
            namesByAnnouncement.put(announcement, readReferences(announcement).names);
        }
        return namesByAnnouncement;
    }

    /** Returns the size of each object by its name in the pool. */
    Map<String, Long> listObjects() throws IOException {
        Map<String, Long> sizesByName = new LinkedHashMap<>(store.listObjects(getDirectory(), ""));
        sizesByName
                .keySet()
                .removeIf(name -> name.startsWith(ANNOUNCEMENTS_PREFIX) || SharingMarkers.isMarkerName(name));
        return sizesByName;
    }

    boolean hasGarbage() throws IOException {
        return !findAbandonedUploads().isEmpty()
                || !selectGarbage(listObjects().keySet()).isEmpty();
    }

    /** Deletes the objects and unfinished uploads that no savepoint needs, and the announcements and markers of objects that are gone. */
    void collectGarbage() throws IOException {
        runForEach(findAbandonedUploads(), store::abortUpload);
        Map<ObjectName, List<String>> earlierAnnouncements = readAnnouncements();
        List<String> markerNames = getMarkers().listNames();
        Set<String> objectNames = listObjects().keySet();
        List<String> candidates = selectGarbage(objectNames);
        if (!candidates.isEmpty()) {
            ObjectName announcement = tryWriteAnnouncement(candidates);
            List<String> garbage =
                    announcement == null ? selectUnannouncedGarbage(candidates) : selectGarbage(candidates);
            runForEach(garbage, name -> store.deleteObject(getDirectory().resolveChild(name)));
            garbage.forEach(objectNames::remove);
            if (announcement != null) {
                store.deleteObject(announcement);
            }
        }
        for (Map.Entry<ObjectName, List<String>> announcement : earlierAnnouncements.entrySet()) {
            if (Collections.disjoint(objectNames, announcement.getValue())) {
                store.deleteObject(announcement.getKey());
            }
        }
        if (objectNames.isEmpty()) {
            getMarkers().deleteMarkers(markerNames);
        }
    }

    /**
     * A command writes its references, then a marker, and then checks that the former holder still exists. So without a new marker, each needed
     * object has had one holder throughout the reads.
     */
    private List<String> selectUnannouncedGarbage(List<String> candidates) throws IOException {
        for (int selectionCount = 0; selectionCount < MAX_SELECTION_COUNT; selectionCount++) {
            List<String> markerNames = getMarkers().listNames();
            List<String> garbage = selectGarbage(candidates);
            if (markerNames.containsAll(getMarkers().listNames())) {
                return garbage;
            }
        }
        throw new ObjectStoreException(
                "Cannot delete the unused runs in %s: the bucket refuses this command's write, and other commands keep sharing runs. Repeat the command"
                        .formatted(getDirectory()));
    }

    /** Returns null if the bucket refuses the write, as one above its quota does. */
    private @Nullable ObjectName tryWriteAnnouncement(List<String> objectNames) throws IOException {
        try {
            return writeNames(getDirectory(), ANNOUNCEMENTS_PREFIX, new References(objectNames, null, null));
        } catch (ObjectStoreException refusal) {
            return null;
        }
    }

    private List<MultipartUpload> findAbandonedUploads() throws IOException {
        List<MultipartUpload> uploads = store.listUploads(getDirectory(), "");
        Set<String> referencedNames = uploads.isEmpty() ? Set.of() : readReferencedNames();
        int prefixLength = getDirectory().getChildPrefix().length();
        return uploads.stream()
                .filter(upload -> !isCovered(upload.name().key().substring(prefixLength), referencedNames))
                .toList();
    }

    /** Reads the manifests last, because a command writes its manifest before it deletes references. */
    private List<String> selectGarbage(Collection<String> objectNames) throws IOException {
        Set<String> referencedNames = readReferencedNames();
        List<String> unreferencedNames = objectNames.stream()
                .filter(name -> !isCovered(name, referencedNames))
                .toList();
        Set<String> savedNames = ConcurrentHashMap.newKeySet();
        if (!unreferencedNames.isEmpty()) {
            runForEach(listSavepoints(), savepoint -> {
                byte[] manifest = new ManifestCopies(store, savepoint).readManifestOrCopy();
                if (manifest != null) {
                    savedNames.addAll(ManifestEnvelope.parseObjectNames(manifest));
                }
            });
        }
        return unreferencedNames.stream()
                .filter(name -> !savedNames.contains(name))
                .toList();
    }

    private Set<String> readReferencedNames() throws IOException {
        Set<String> names = ConcurrentHashMap.newKeySet();
        runForEach(listSavepoints(), savepoint -> names.addAll(readReferencedNames(savepoint)));
        return names;
    }

    Set<String> readReferencedNames(ObjectName savepoint) throws IOException {
        Set<String> names = new HashSet<>();
        for (ObjectName references : listReferences(savepoint)) {
            names.addAll(readReferences(references).names);
        }
        return names;
    }

    List<ObjectName> listSavepoints() throws IOException {
        return store.listDirectories(parent).stream()
                .filter(name -> !name.equals(DIRECTORY_NAME))
                .map(parent::resolveChild)
                .toList();
    }

    private <T> void runForEach(List<T> elements, Request<T> request) throws IOException {
        Futures.runTasks(
                elements.stream()
                        .<Futures.Task>map(element -> () -> request.sendRequest(element))
                        .toList(),
                store.getRequestConcurrency());
    }
}
