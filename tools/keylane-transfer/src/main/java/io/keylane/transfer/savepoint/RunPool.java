package io.keylane.transfer.savepoint;

import com.fasterxml.jackson.core.JacksonException;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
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
 * <p>Each savepoint has immutable {@link References} with unique names, and an object is deleted once none covers it. That needs no
 * lock: a command writes its references before its uploads, and after adopting a base's it checks that those still exist. The collection
 * lists the objects before the references, and lists those until they are stable.
 */
record RunPool(ObjectStore store, ObjectName parent) {
    static final String DIRECTORY_NAME = "keylane-runs";

    private static final String REFERENCES_PREFIX = "keylane-references-";
    private static final int THREAD_COUNT = 32;

    /**
     * @param names of objects in the pool, or of the directories to which running and interrupted commands upload
     * @param wrappedKey that of the command, so that its repetition can keep the runs
     */
    record References(List<String> names, @Nullable String wrappedKey) {}

    private record Garbage(List<ObjectName> objects, List<MultipartUpload> uploads) {}

    ObjectName getDirectory() {
        return parent.resolveChild(DIRECTORY_NAME);
    }

    static boolean isReferencesName(String name) {
        return name.startsWith(REFERENCES_PREFIX);
    }

    static boolean isCovered(String objectName, Set<String> referencedNames) {
        return referencedNames.contains(objectName)
                || referencedNames.contains(objectName.split("/", 2)[0]);
    }

    ObjectName writeReferences(ObjectName savepoint, References references) throws IOException {
        ObjectName name = savepoint.resolveChild(REFERENCES_PREFIX + UUID.randomUUID());
        store.writeObject(name, List.of(AdminJson.MAPPER.writeValueAsBytes(references)));
        return name;
    }

    List<ObjectName> listReferences(ObjectName savepoint) throws IOException {
        return store.listObjects(savepoint, REFERENCES_PREFIX).keySet().stream()
                .map(savepoint::resolveChild)
                .toList();
    }

    /** Omits those that no longer exist. */
    List<References> readReferences(Collection<ObjectName> names) throws IOException {
        List<References> references = new ArrayList<>();
        for (ObjectName name : names) {
            VersionedContent content = store.readObject(name);
            try {
                if (content != null) {
                    references.add(AdminJson.MAPPER.readValue(content.bytes(), References.class));
                }
            } catch (JacksonException exception) {
                throw new StartupException(
                        "%s is damaged, so no run can be deleted until its savepoint is".formatted(name), exception);
            }
        }
        return references;
    }

    boolean hasGarbage() throws IOException {
        Garbage garbage = findGarbage();
        return !garbage.objects.isEmpty() || !garbage.uploads.isEmpty();
    }

    /** Deletes the objects and unfinished uploads that no savepoint references. */
    void collectGarbage() throws IOException {
        Garbage garbage = findGarbage();
        List<Futures.Task> deletions = new ArrayList<>();
        garbage.uploads.forEach(upload -> deletions.add(() -> store.abortUpload(upload)));
        garbage.objects.forEach(object -> deletions.add(() -> store.deleteObject(object)));
        Futures.runTasks(deletions, THREAD_COUNT);
    }

    private Garbage findGarbage() throws IOException {
        List<MultipartUpload> uploads = store.listUploads(getDirectory());
        Set<String> objectNames = listObjects().keySet();
        Set<String> referencedNames = readReferencedNames();
        int prefixLength = getDirectory().getChildPrefix().length();
        return new Garbage(
                objectNames.stream()
                        .filter(name -> !isCovered(name, referencedNames))
                        .map(getDirectory()::resolveChild)
                        .toList(),
                uploads.stream()
                        .filter(upload -> !isCovered(upload.name().key().substring(prefixLength), referencedNames))
                        .toList());
    }

    /** Returns the size of each object by its name in the pool. */
    Map<String, Long> listObjects() throws IOException {
        return store.listObjects(getDirectory(), "");
    }

    private Set<String> readReferencedNames() throws IOException {
        Set<String> names = new HashSet<>();
        Map<String, List<ObjectName>> earlierListing = null;
        for (var listing = listAllReferences(); !listing.equals(earlierListing); listing = listAllReferences()) {
            for (List<ObjectName> savepointReferences : listing.values()) {
                readReferences(savepointReferences).forEach(references -> names.addAll(references.names));
            }
            earlierListing = listing;
        }
        return names;
    }

    private Map<String, List<ObjectName>> listAllReferences() throws IOException {
        Map<String, List<ObjectName>> referencesBySavepoint = new ConcurrentHashMap<>();
        Futures.runTasks(
                store.listDirectories(parent).stream()
                        .<Futures.Task>map(name ->
                                () -> referencesBySavepoint.put(name, listReferences(parent.resolveChild(name))))
                        .toList(),
                THREAD_COUNT);
        return referencesBySavepoint;
    }
}
