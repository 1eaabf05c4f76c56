package io.keylane.transfer.savepoint;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStoreAccess;
import io.keylane.storage.object.ObjectStoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An {@link ObjectStore} with consistent listings, whose versions depend only on the content, as ETags do. It lists in the order of creation. */
class MemoryObjectStore implements ObjectStore {
    final Map<ObjectName, byte[]> objects;

    /** The open multipart uploads, which have no parts. */
    final List<MultipartUpload> uploads;

    MemoryObjectStore() {
        objects = new LinkedHashMap<>();
        uploads = new ArrayList<>();
    }

    /** Creates another client of {@code server}. */
    MemoryObjectStore(MemoryObjectStore server) {
        objects = server.objects;
        uploads = server.uploads;
    }

    SavepointStorage openStorage(String key) {
        return new SavepointBucket(
                new ObjectName("bucket", key),
                new SavepointAccess(new ObjectStoreAccess(serverName -> this, Runnable::run), OperatorKeys.NONE));
    }

    /** Runs before each read or listing. */
    void beginRead(ObjectName name) throws IOException {}

    /** Applies each write or deletion. */
    void sendWrite(ObjectName name, Runnable write) throws IOException {
        write.run();
    }

    @Override
    public String getServerName() {
        return "memory";
    }

    @Override
    public int getRequestConcurrency() {
        return 1;
    }

    @Override
    public @Nullable VersionedContent readObject(ObjectName name) throws IOException {
        beginRead(name);
        return objects.containsKey(name) ? new VersionedContent(objects.get(name), findVersion(name)) : null;
    }

    private @Nullable String findVersion(ObjectName name) {
        return objects.containsKey(name)
                ? UUID.nameUUIDFromBytes(objects.get(name)).toString()
                : null;
    }

    @Override
    public byte[] readRange(ObjectName name, long offset, int length) throws IOException {
        beginRead(name);
        byte[] bytes = objects.get(name);
        if (bytes == null) {
            throw new ObjectStoreException("Cannot read %s: NoSuchKey".formatted(name));
        }
        return Arrays.copyOfRange(bytes, (int) offset, (int) Math.min(bytes.length, offset + length));
    }

    @Override
    public void writeObject(ObjectName name, List<byte[]> chunks) throws IOException {
        ByteWriter content = new ByteWriter();
        chunks.forEach(chunk -> content.writeBytes(chunk, 0, chunk.length));
        sendWrite(name, () -> objects.put(name, content.toByteArray()));
    }

    @Override
    public boolean tryReplaceObject(ObjectName name, String expectedVersion, byte[] bytes) throws IOException {
        return tryWriteObject(name, bytes, () -> expectedVersion.equals(findVersion(name)));
    }

    @Override
    public boolean tryCreateObject(MultipartUpload upload, byte[] bytes) throws IOException {
        return tryWriteObject(
                upload.name(), bytes, () -> !objects.containsKey(upload.name()) && uploads.remove(upload));
    }

    private boolean tryWriteObject(ObjectName name, byte[] bytes, BooleanSupplier condition) throws IOException {
        boolean[] isLastAttemptApplied = new boolean[1];
        sendWrite(name, () -> {
            isLastAttemptApplied[0] = condition.getAsBoolean();
            if (isLastAttemptApplied[0]) {
                objects.put(name, bytes);
            }
        });
        if (isLastAttemptApplied[0]) {
            return true;
        }
        beginRead(name);
        return Arrays.equals(objects.get(name), bytes);
    }

    @Override
    public void deleteObject(ObjectName name) throws IOException {
        sendWrite(name, () -> objects.remove(name));
    }

    @Override
    public void deleteVersion(ObjectName name, String expectedVersion) throws IOException {
        sendWrite(name, () -> {
            if (expectedVersion.equals(findVersion(name))) {
                objects.remove(name);
            }
        });
    }

    @Override
    public Map<String, Long> listObjects(ObjectName directory, String namePrefix) throws IOException {
        beginRead(directory);
        Map<String, Long> sizesByName = new LinkedHashMap<>();
        objects.forEach((name, bytes) -> {
            if (name.key().startsWith(directory.getChildPrefix() + namePrefix)) {
                sizesByName.put(name.key().substring(directory.getChildPrefix().length()), (long) bytes.length);
            }
        });
        return sizesByName;
    }

    @Override
    public List<String> listDirectories(ObjectName directory) throws IOException {
        return listObjects(directory, "").keySet().stream()
                .filter(name -> name.contains("/"))
                .map(name -> name.substring(0, name.indexOf('/')))
                .distinct()
                .toList();
    }

    @Override
    public List<MultipartUpload> listUploads(ObjectName directory, String namePrefix) throws IOException {
        beginRead(directory);
        return uploads.stream()
                .filter(upload -> upload.name().key().startsWith(directory.getChildPrefix() + namePrefix))
                .toList();
    }

    /** Each repetition of the request starts another upload. */
    @Override
    public MultipartUpload startUpload(ObjectName name) throws IOException {
        MultipartUpload[] lastUpload = new MultipartUpload[1];
        sendWrite(getUploadsName(name), () -> {
            lastUpload[0] = new MultipartUpload(name, UUID.randomUUID().toString());
            uploads.add(lastUpload[0]);
        });
        return lastUpload[0];
    }

    private static ObjectName getUploadsName(ObjectName name) {
        return name.getParent().resolveChild("?uploads");
    }

    @Override
    public String uploadPart(MultipartUpload upload, int partNumber, List<byte[]> chunks) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void completeUpload(MultipartUpload upload, List<String> partTags) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void abortUpload(MultipartUpload upload) throws IOException {
        sendWrite(getUploadsName(upload.name()), () -> uploads.remove(upload));
    }
}
