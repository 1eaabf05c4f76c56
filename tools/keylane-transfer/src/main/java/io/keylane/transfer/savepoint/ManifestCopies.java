package io.keylane.transfer.savepoint;

import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a savepoint's manifest under unique names. On a server without conditional deletions, a delayed request of an earlier savepoint's
 * deletion can remove {@code manifest.json}, but no copy.
 *
 * <p>A writer starts its upload before it reads the manifest. Whoever changes the manifest then aborts all uploads, and deletes the earlier
 * copies. So no copy is older than the last confirmed change.
 */
record ManifestCopies(ObjectStore store, ObjectName savepoint) {
    private static final String PREFIX = "redundant-manifest-";

    static boolean isCopyName(String name) {
        return name.startsWith(PREFIX);
    }

    /** Returns {@code manifest.json}, or else a copy, or null if the savepoint is not complete. */
    byte @Nullable [] readManifestOrCopy() throws IOException {
        byte[] manifest = readBytes(getManifestName());
        return manifest == null ? readCopy() : manifest;
    }

    /** Replaces all copies by one of the current manifest. Returns false if that has been deleted. */
    boolean tryWriteCopy() throws IOException {
        return UploadRetries.retryAfterConflict(this::tryUploadCopy);
    }

    private boolean tryUploadCopy() throws IOException {
        while (true) {
            List<ObjectName> earlierCopies = abortUploadsAndListCopies();
            MultipartUpload upload = store.startUpload(savepoint.resolveChild(PREFIX + UUID.randomUUID()));
            byte[] manifest = readBytes(getManifestName());
            if (manifest == null) {
                store.abortUpload(upload);
                return false;
            } else if (store.tryCreateObject(upload, manifest)) {
                deleteCopies(earlierCopies);
                return true;
            }
        }
    }

    /** Writes a missing {@code manifest.json} again. A deletion removes the copies before it aborts the manifest's uploads. */
    void restoreManifest() throws IOException {
        if (readCopy() != null) {
            UploadRetries.retryAfterConflict(this::tryUploadManifest);
        }
    }

    private boolean tryUploadManifest() throws IOException {
        MultipartUpload upload = store.startUpload(getManifestName());
        // This excludes other writers also on a server that ignores the condition of a completion.
        for (MultipartUpload other : store.listUploads(savepoint, SavepointManifest.FILE_NAME)) {
            if (!other.equals(upload)) {
                store.abortUpload(other);
            }
        }
        byte[] copy = readCopy();
        if (copy == null || readBytes(getManifestName()) != null || !store.tryCreateObject(upload, copy)) {
            store.abortUpload(upload);
            return false;
        }
        return true;
    }

    List<ObjectName> abortUploadsAndListCopies() throws IOException {
        for (MultipartUpload upload : store.listUploads(savepoint, PREFIX)) {
            store.abortUpload(upload);
        }
        return listCopies();
    }

    void deleteCopies(List<ObjectName> copies) throws IOException {
        for (ObjectName copy : copies) {
            store.deleteObject(copy);
        }
    }

    private byte @Nullable [] readCopy() throws IOException {
        for (ObjectName name : listCopies()) {
            byte[] copy = readBytes(name);
            if (copy != null) {
                return copy;
            }
        }
        return null;
    }

    private List<ObjectName> listCopies() throws IOException {
        return store.listObjects(savepoint, PREFIX).keySet().stream()
                .map(savepoint::resolveChild)
                .toList();
    }

    private byte @Nullable [] readBytes(ObjectName name) throws IOException {
        VersionedContent content = store.readObject(name);
        return content == null ? null : content.bytes();
    }

    private ObjectName getManifestName() {
        return savepoint.resolveChild(SavepointManifest.FILE_NAME);
    }
}
