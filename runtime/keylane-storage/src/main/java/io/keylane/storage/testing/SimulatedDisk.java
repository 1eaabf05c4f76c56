package io.keylane.storage.testing;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StoreProvider;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import io.keylane.store.testing.MemoryStateStore;
import io.keylane.store.testing.SimulatedStoreDisk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The log files and the store of one simulated node, with a page cache. It outlives the node's processes. For a wiped
 * disk, start the node on a new instance; for an old disk, on an earlier {@link #copyDurableState}.
 */
public final class SimulatedDisk implements Disk, StoreProvider {
    public enum SyncMode {
        WORKING,
        /** As on Linux, the unsynced bytes stay readable, but no later fsync writes them. */
        FAILING,
        /** Reports success and writes nothing. */
        LYING
    }

    private static final class File {
        final ByteWriter bytes = new ByteWriter();
        final BitSet droppedOffsets = new BitSet();
        int failingReadCount;
        int syncedSize;

        File copyPrefix(int size) {
            File copy = new File();
            copy.bytes.writeBytes(bytes.getArray(), 0, size);
            droppedOffsets.stream()
                    .filter(offset -> offset < size)
                    .forEach(offset -> copy.bytes.getArray()[offset] = 0);
            copy.syncedSize = size;
            return copy;
        }
    }

    private Map<String, File> files = new TreeMap<>();
    private Map<String, File> syncedDirectory = new TreeMap<>();
    private MemoryStateStore store = new MemoryStateStore();
    private SimulatedStoreDisk storeDisk = new SimulatedStoreDisk();
    private SyncMode syncMode = SyncMode.WORKING;
    private int syncCount;
    private boolean isFull;
    private long capacityBytes = Long.MAX_VALUE;
    private boolean isStoreUnreadable;
    private int quarantineCount;

    /** Returns the current store, for its fault methods. */
    public MemoryStateStore getStore() {
        return store;
    }

    /** Returns the files for a node that runs the production store instead. */
    public SimulatedStoreDisk getStoreDisk() {
        return storeDisk;
    }

    /** While {@code isFailing}, changes to either kind of store fail. */
    public void setStoreFailing(boolean isFailing) {
        store.setFailing(isFailing);
        storeDisk.failAfter(isFailing ? 0 : Long.MAX_VALUE);
    }

    /** The process ends and the machine keeps running: the page cache survives, the store's memtable does not. */
    public void simulateProcessCrash() {
        store.simulateCrash();
    }

    /** Each file keeps a random part of its unsynced bytes, possibly with a hole. Unsynced directory changes are lost. */
    public void simulatePowerLoss(RandomGenerator random) {
        store.simulateCrash();
        storeDisk = storeDisk.copyAfterPowerLoss(random);
        files = new TreeMap<>();
        syncedDirectory.forEach((name, file) -> {
            int size = random.nextInt(file.syncedSize, file.bytes.getSize() + 1);
            File survivor = file.copyPrefix(size);
            if (size > file.syncedSize && random.nextBoolean()) {
                int holeStart = random.nextInt(file.syncedSize, size);
                Arrays.fill(survivor.bytes.getArray(), holeStart, random.nextInt(holeStart, size + 1), (byte) 0);
            }
            files.put(name, survivor);
        });
        syncedDirectory = new TreeMap<>(files);
    }

    /** Returns an independent disk with exactly the synced data, and without faults. */
    public SimulatedDisk copyDurableState() {
        SimulatedDisk copy = new SimulatedDisk();
        syncedDirectory.forEach((name, file) -> copy.files.put(name, file.copyPrefix(file.syncedSize)));
        copy.syncedDirectory = new TreeMap<>(copy.files);
        copy.store = store.copyDurableState();
        copy.storeDisk = storeDisk.copyAfterPowerLoss(() -> 0);
        return copy;
    }

    /** While {@code isFull}, an append to a log writes half of its bytes and fails. */
    public void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    /** Limits the total size of the log files. An append beyond it fails. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    @Override
    public long getFreeBytes() {
        return capacityBytes
                - files.values().stream()
                        .mapToLong(file -> file.bytes.getSize())
                        .sum();
    }

    public int getSyncCount() {
        return syncCount;
    }

    public void setSyncMode(SyncMode syncMode) {
        this.syncMode = syncMode;
    }

    /** Flips one bit of a random log file, and returns false if there is no byte to change. */
    public boolean corruptLog(RandomGenerator random) {
        List<String> names = listFiles().stream()
                .filter(name -> requireFile(name).syncedSize > 0)
                .toList();
        if (names.isEmpty()) {
            return false;
        }
        String name = names.get(random.nextInt(names.size()));
        corruptByte(name, random.nextInt(requireFile(name).syncedSize));
        return true;
    }

    /** Makes the next {@code readCount} reads of a file fail. */
    public void failReads(String name, int readCount) {
        requireFile(name).failingReadCount = readCount;
    }

    public void corruptByte(String name, int offset) {
        byte[] bytes = requireFile(name).bytes.getArray();
        bytes[offset] = (byte) (bytes[offset] ^ 0x10);
    }

    /** Makes each opening of the store report corruption, until it is quarantined. */
    public void corruptWholeStore() {
        isStoreUnreadable = true;
        storeDisk.corruptManifest(0);
        storeDisk.corruptManifest(1);
    }

    public int getQuarantineCount() {
        return quarantineCount;
    }

    @Override
    public StateStore openStore() {
        if (isStoreUnreadable) {
            throw new StoreException("Simulated corruption of the whole store", true, null);
        }
        store.simulateCrash();
        return store;
    }

    @Override
    public void quarantineStore() {
        store = new MemoryStateStore();
        storeDisk = new SimulatedStoreDisk();
        isStoreUnreadable = false;
        quarantineCount++;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public long getFileSize(String name) throws IOException {
        return getFile(name).bytes.getSize();
    }

    @Override
    public byte[] readBytes(String name, long offset, int length) throws IOException {
        if (getFile(name).failingReadCount > 0) {
            getFile(name).failingReadCount--;
            throw new IOException("Input/output error");
        }
        if (offset + length > getFileSize(name)) {
            throw new EOFException("File %s ends before offset=%d".formatted(name, offset + length));
        }
        return Arrays.copyOfRange(getFile(name).bytes.getArray(), (int) offset, (int) offset + length);
    }

    @Override
    public byte[] readFromDevice(String name, long offset, int length) throws IOException {
        byte[] bytes = readBytes(name, offset, length);
        getFile(name).droppedOffsets.get((int) offset, (int) offset + length).stream()
                .forEach(index -> bytes[index] = 0);
        return bytes;
    }

    @Override
    public void appendBytes(String name, byte[] bytes, int length) throws IOException {
        int writtenBytes = (int) Math.max(0, Math.min(isFull ? length / 2 : length, getFreeBytes()));
        files.computeIfAbsent(name, key -> new File()).bytes.writeBytes(bytes, 0, writtenBytes);
        if (isFull || writtenBytes < length) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public void truncateFile(String name, long size) {
        File file = files.computeIfAbsent(name, key -> new File());
        int newSize = (int) Math.min(size, file.bytes.getSize());
        file.droppedOffsets.clear(newSize, file.bytes.getSize());
        file.bytes.truncate(newSize);
        file.syncedSize = Math.min(file.syncedSize, newSize);
    }

    @Override
    public void syncFile(String name) throws IOException {
        syncCount++;
        File file = getFile(name);
        if (syncMode == SyncMode.FAILING) {
            file.droppedOffsets.set(file.syncedSize, file.bytes.getSize());
            throw new IOException("Input/output error");
        }
        if (syncMode == SyncMode.WORKING) {
            file.syncedSize = file.bytes.getSize();
        }
    }

    @Override
    public void deleteFile(String name) {
        files.remove(name);
    }

    @Override
    public void syncDirectory() {
        syncedDirectory = new TreeMap<>(files);
    }

    private File requireFile(String name) {
        return Objects.requireNonNull(files.get(name), name);
    }

    private File getFile(String name) throws NoSuchFileException {
        File file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }
}
