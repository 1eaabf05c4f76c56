package io.keylane.transfer.savepoint;

import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.StartupException;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectStore;
import io.keylane.storage.object.ObjectStore.MultipartUpload;
import io.keylane.storage.object.ObjectStore.VersionedContent;
import io.keylane.storage.savepoint.RunCodec;
import io.keylane.storage.savepoint.SavedRunReader;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A savepoint in object storage. Its prefix has the manifest and the references to its runs in a {@link RunPool}. */
final class SavepointBucket extends SavepointStorage {
    private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(500);

    private final ObjectName prefix;

    SavepointBucket(ObjectName prefix, SavepointAccess access) {
        super(access);
        this.prefix = prefix;
    }

    ObjectName getPrefix() {
        return prefix;
    }

    ObjectName getManifestName() {
        return prefix.resolveChild(SavepointManifest.FILE_NAME);
    }

    ObjectStore getStore() throws IOException {
        return access.objectStore().getStore();
    }

    ManifestCopies getManifestCopies() throws IOException {
        return new ManifestCopies(getStore(), prefix);
    }

    RunPool getPool() throws IOException {
        if (prefix.key().isEmpty() || List.of(prefix.key().split("/", -1)).contains(RunPool.DIRECTORY_NAME)) {
            throw new StartupException("%s cannot be a savepoint: expected s3://BUCKET/PREFIX, without the name %s"
                    .formatted(prefix, RunPool.DIRECTORY_NAME));
        }
        return new RunPool(getStore(), prefix.getParent());
    }

    /** A directory that was copied to the bucket has its runs beside the manifest. */
    ObjectName getRunName(int shard, SavedRun run) throws IOException {
        String object = run.object();
        return object == null
                ? prefix.resolveChild(RunFile.getName(shard, run.parseId()))
                : getPool().getDirectory().resolveChild(object);
    }

    @Override
    public SavepointAddress getCanonicalAddress() {
        return new SavepointAddress(prefix.toString());
    }

    @Override
    String getAbsoluteAddress() {
        return prefix.toString();
    }

    @Override
    String getHostName() throws IOException {
        return getStore().getServerName();
    }

    /** Two names are those of one server if they have an address and the port in common. */
    @Override
    boolean isOnHost(String hostName) throws IOException {
        return super.isOnHost(hostName) || !Collections.disjoint(resolveServer(hostName), resolveServer(getHostName()));
    }

    private static List<String> resolveServer(String serverName) {
        try {
            URI server = new URI("//" + serverName).parseServerAuthority();
            return Arrays.stream(InetAddress.getAllByName(server.getHost()))
                    .map(address -> address.getHostAddress() + ":" + server.getPort())
                    .toList();
        } catch (URISyntaxException | UnknownHostException unknown) {
            return List.of();
        }
    }

    @Override
    String readDirectoryId() {
        return "";
    }

    @Override
    boolean isMissing() throws IOException {
        return !hasFiles() && listManifestUploads().isEmpty() && !getPool().hasGarbage();
    }

    @Override
    boolean hasFiles() throws IOException {
        return !listNames().isEmpty();
    }

    @Override
    List<String> listChildNames() throws IOException {
        return getStore().listDirectories(prefix);
    }

    @Override
    public List<SavepointStorage> listIncompleteSharers() throws IOException {
        RunPool pool = getPool();
        byte[] manifest = readManifestBytes();
        List<String> objectNames = manifest == null ? List.of() : ManifestEnvelope.parseObjectNames(manifest);
        List<SavepointStorage> sharers = new ArrayList<>();
        for (ObjectName sibling : pool.listSavepoints()) {
            var candidate = new SavepointBucket(sibling, access);
            if (!candidate.hasManifest() && !Collections.disjoint(pool.readReferencedNames(sibling), objectNames)) {
                sharers.add(candidate);
            }
        }
        return sharers;
    }

    private boolean hasManifest() throws IOException {
        return listNames().stream().anyMatch(SavepointBucket::isManifestName);
    }

    private static boolean isManifestName(String name) {
        return name.equals(SavepointManifest.FILE_NAME) || ManifestCopies.isCopyName(name);
    }

    @Override
    SavepointStorage resolveChild(String name) {
        return new SavepointBucket(prefix.resolveChild(name), access);
    }

    @Override
    byte @Nullable [] readManifestBytes() throws IOException {
        return getManifestCopies().readManifestOrCopy();
    }

    /** Locks nothing. A reader that a rewrite or deletion overtakes fails on a missing object, and {@link RunSavepoint} reads the manifest again. */
    @Override
    SavepointLock lockForReading(Duration timeout) {
        return SavepointLock.NONE;
    }

    @Override
    void waitForWriter(Duration timeout, BooleanSupplier hasPin) throws IOException {
        ProgressReporter progress = new ProgressReporter("Savepoint");
        long startNanos = System.nanoTime();
        while (readManifestBytes() == null && !listNames().isEmpty() && hasPin.getAsBoolean()) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                throw new StartupException("%s is still incomplete after %d s".formatted(prefix, timeout.toSeconds()));
            }
            progress.recordWait("another command that writes " + prefix);
            Polling.sleepFor(WRITER_POLL_INTERVAL);
        }
    }

    @Override
    SavedRunReader openRun(int shard, SavedRun run, DataKey key) throws IOException {
        return SavedRunReader.openObject(
                access.objectStore(),
                getRunName(shard, run),
                run.fileBytes(),
                new RunCodec(run.parseId(), key.bytes()));
    }

    @Override
    int getReaderCount() throws IOException {
        return Math.min(super.getReaderCount(), getStore().getRequestConcurrency());
    }

    @Override
    Object readRunIdentity(int shard, SavedRun run) throws IOException {
        return getRunName(shard, run);
    }

    @Override
    void checkRunsRetained(SavepointRuns runs) throws IOException {
        if (!Collections.disjoint(getPool().readAnnouncedNames(), runs.listObjectNames())) {
            throw new StartupException("Another command may be deleting runs of %s".formatted(prefix));
        }
        checkRunSizes(runs);
    }

    @Override
    void checkRunSizes(SavepointRuns runs) throws IOException {
        Map<ObjectName, Long> sizesByObject = new HashMap<>();
        for (ObjectName directory : List.of(prefix, getPool().getDirectory())) {
            getStore()
                    .listObjects(directory, "")
                    .forEach((name, size) -> sizesByObject.put(directory.resolveChild(name), size));
        }
        for (int shard = 0; shard < runs.shards().size(); shard++) {
            for (SavedRun run : runs.shards().get(shard)) {
                ObjectName name = getRunName(shard, run);
                Long size = sizesByObject.get(name);
                if (size == null || size != run.fileBytes()) {
                    throw new StartupException("%s must be an object of %d bytes, but on %s it %s"
                            .formatted(
                                    name, run.fileBytes(), getHostName(), size == null ? "is missing" : "has " + size));
                }
            }
        }
    }

    @Override
    void prepareCreation() throws IOException {
        getPool();
        for (String name : listNames()) {
            if (!RunPool.isReferencesName(name)) {
                throw new StartupException("%s must be a new or empty prefix, but it has %s".formatted(prefix, name));
            }
        }
    }

    @Override
    SavepointUpdate.Creation beginCreation(@Nullable SavepointBase base) throws IOException {
        var creation = new BucketCreation(this, base);
        return new SavepointUpdate.Creation(creation, creation.getNames().key(), new RunUploader(creation));
    }

    @Override
    SavepointUpdate beginUpdate(Duration lockTimeout) throws IOException {
        return new BucketRewrite(this);
    }

    @Override
    void checkBase(SavepointStorage base) {
        if (!(base instanceof SavepointBucket bucket
                && bucket.prefix.getParent().equals(prefix.getParent()))) {
            throw new StartupException(
                    "The base %s must be directly in %s, as the new savepoint is, because only those share their runs"
                            .formatted(base, prefix.getParent()));
        }
    }

    @Override
    Path requireDirectory(String feature) {
        throw new StartupException("%s needs a directory, but %s is in object storage".formatted(feature, prefix));
    }

    @Override
    public void deleteSavepoint() throws IOException {
        RunPool pool = getPool();
        Set<String> names = listNames();
        for (String name : names) {
            if (!RunPool.isReferencesName(name)
                    && !RunFile.isRunName(name)
                    && !isManifestName(name)
                    && !name.equals(SavepointLock.FILE_NAME)) {
                throw new StartupException(
                        "Nothing was deleted: %s has %s, which belongs to no savepoint".formatted(prefix, name));
            }
        }
        ManifestCopies copies = getManifestCopies();
        copies.deleteCopies(names.stream()
                .filter(ManifestCopies::isCopyName)
                .map(prefix::resolveChild)
                .toList());
        abortUploads(listManifestUploads());
        // A delayed request must not delete the manifest of a later savepoint.
        VersionedContent manifest =
                names.contains(SavepointManifest.FILE_NAME) ? getStore().readObject(getManifestName()) : null;
        if (manifest != null) {
            getStore().deleteVersion(getManifestName(), manifest.version());
        }
        // Another command may have copied the manifest meanwhile.
        List<ObjectName> laterCopies = copies.abortUploadsAndListCopies();
        if (names.stream().anyMatch(SavepointBucket::isManifestName)
                && getStore().readObject(getManifestName()) == null) {
            copies.deleteCopies(laterCopies);
        }
        requireNoManifest();
        for (String name : names) {
            if (!isManifestName(name)) {
                getStore().deleteObject(prefix.resolveChild(name));
            }
        }
        pool.collectGarbage();
        requireNoManifest();
    }

    private void requireNoManifest() throws IOException {
        if (readManifestBytes() != null) {
            throw createConcurrentWriteFailure();
        }
    }

    /** Returns one for each attempt of a {@link BucketCreation} that can still complete the savepoint. */
    List<MultipartUpload> listManifestUploads() throws IOException {
        return getStore().listUploads(prefix, SavepointManifest.FILE_NAME).stream()
                .filter(upload -> upload.name().equals(getManifestName()))
                .toList();
    }

    void abortUploads(List<MultipartUpload> uploads) throws IOException {
        for (MultipartUpload upload : uploads) {
            getStore().abortUpload(upload);
        }
    }

    Set<String> listNames() throws IOException {
        return getStore().listObjects(prefix, "").keySet();
    }

    @Override
    public String toString() {
        return prefix.toString();
    }
}
