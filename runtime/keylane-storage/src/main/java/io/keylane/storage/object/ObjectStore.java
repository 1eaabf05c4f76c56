package io.keylane.storage.object;

import io.keylane.node.config.Configuration;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A client of S3-compatible storage. Thread-safe. Each method blocks, repeats a request after a transient failure, and throws an
 * {@link ObjectStoreException} for any other.
 */
public interface ObjectStore {
    /** The service that the module {@code keylane-s3} provides. */
    interface ObjectStoreFactory {
        /** A non-null {@code serverName}, as {@link #getServerName} returns it, replaces the host and port of the configured endpoint. */
        ObjectStore openStore(Configuration configuration, @Nullable String serverName) throws IOException;
    }

    /** {@code version} changes with the content. */
    record VersionedContent(byte[] bytes, String version) {}

    /** A multipart upload, whose object is invisible until it is complete. */
    record MultipartUpload(ObjectName name, String id) {}

    /** Returns the server's host, without credentials. */
    String getServerName();

    /** Returns how many small requests one operation should have in flight. */
    int getRequestConcurrency();

    /** Returns null if the object does not exist. */
    @Nullable
    VersionedContent readObject(ObjectName name) throws IOException;

    /** Returns fewer than {@code length} bytes if the object ends before. */
    byte[] readRange(ObjectName name, long offset, int length) throws IOException;

    void writeObject(ObjectName name, List<byte[]> chunks) throws IOException;

    /** Returns false unless the object has {@code expectedVersion}. After an exception, the write may have been applied, or may be applied later. */
    boolean tryReplaceObject(ObjectName name, String expectedVersion, byte[] bytes) throws IOException;

    /**
     * Completes {@code upload} with {@code bytes} as its only part. Returns false if it was aborted, or another object has its name. After an
     * exception, the write may be applied until the upload is aborted. No repetition of a request creates the object a second time.
     *
     * @throws UploadConflictException if only a new upload can create the object
     */
    boolean tryCreateObject(MultipartUpload upload, byte[] bytes) throws IOException;

    /** The object need not exist. */
    void deleteObject(ObjectName name) throws IOException;

    /** Deletes the object if it has {@code expectedVersion}. A server without conditional deletions deletes any version. */
    void deleteVersion(ObjectName name, String expectedVersion) throws IOException;

    /** Returns the size of each object below {@code directory}, at any depth, by its relative name, if that starts with {@code namePrefix}. */
    Map<String, Long> listObjects(ObjectName directory, String namePrefix) throws IOException;

    /** Returns the names of the direct children of {@code directory} that have objects below them. */
    List<String> listDirectories(ObjectName directory) throws IOException;

    MultipartUpload startUpload(ObjectName name) throws IOException;

    /** Returns the part's tag. {@code partNumber} starts at 1. */
    String uploadPart(MultipartUpload upload, int partNumber, List<byte[]> chunks) throws IOException;

    /** No other upload may have the same name. */
    void completeUpload(MultipartUpload upload, List<String> partTags) throws IOException;

    /** The upload need not exist. */
    void abortUpload(MultipartUpload upload) throws IOException;

    /** Selects by name as {@link #listObjects} does. */
    List<MultipartUpload> listUploads(ObjectName directory, String namePrefix) throws IOException;
}
