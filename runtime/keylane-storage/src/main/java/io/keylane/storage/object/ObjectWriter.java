package io.keylane.storage.object;

import io.keylane.storage.object.ObjectStore.MultipartUpload;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one object with the memory of one part. A small object takes one request. Not thread-safe. */
public final class ObjectWriter implements Closeable {
    private static final long FIRST_PART_BYTES = 8 << 20;

    /** An upload may have 10,000 parts, which then hold 8 TB. */
    private static final int PARTS_PER_DOUBLING = 1000;

    private final ObjectStoreAccess access;
    private final ObjectName name;
    private final List<byte[]> chunks = new ArrayList<>();
    private final List<String> partTags = new ArrayList<>();
    private @Nullable MultipartUpload upload;
    private long bufferedBytes;
    private long objectBytes;

    public ObjectWriter(ObjectStoreAccess access, ObjectName name) {
        this.access = access;
        this.name = name;
    }

    /** Keeps {@code newChunks}, which must not change afterwards. */
    public void writeChunks(byte[]... newChunks) throws IOException {
        if (bufferedBytes >= FIRST_PART_BYTES << (partTags.size() / PARTS_PER_DOUBLING)) {
            uploadPart();
        }
        for (byte[] chunk : newChunks) {
            chunks.add(chunk);
            bufferedBytes += chunk.length;
            objectBytes += chunk.length;
        }
    }

    private void uploadPart() throws IOException {
        if (upload == null) {
            upload = access.getStore().startUpload(name);
        }
        partTags.add(access.getStore().uploadPart(upload, partTags.size() + 1, List.copyOf(chunks)));
        chunks.clear();
        bufferedBytes = 0;
    }

    /** Makes the object visible, and returns its size. */
    public long finishObject() throws IOException {
        if (upload == null) {
            access.getStore().writeObject(name, List.copyOf(chunks));
            chunks.clear();
        } else {
            uploadPart();
            access.getStore().completeUpload(upload, partTags);
            upload = null;
        }
        return objectBytes;
    }

    /** Discards the parts of an unfinished object. */
    @Override
    public void close() throws IOException {
        chunks.clear();
        if (upload != null) {
            access.getStore().abortUpload(upload);
        }
    }
}
