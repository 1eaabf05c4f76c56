package io.keylane.store.testing;

import io.keylane.store.StoreException;
import io.keylane.store.disk.StoreDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A disk in memory. In a power loss, each sector of each unsynced write survives or not, at random. */
public final class SimulatedStoreDisk implements StoreDisk {
    private static final int SECTOR_BYTES = 512;

    private record Write(int address, byte[] bytes) {}

    private final List<Write> unsyncedWrites = new ArrayList<>();
    private byte[] data = {};
    private byte[] syncedData = {};
    private int length;
    private int syncedLength;
    private List<byte[]> manifests = List.of();
    private Runnable operationObserver = () -> {};
    private long remainingOperationCount = Long.MAX_VALUE;
    private long capacityBytes = Long.MAX_VALUE;
    private long readCount;
    private long manifestCount;
    private boolean hasInjectedDamage;

    /** Makes all changing operations fail after {@code operationCount} more. */
    public synchronized void failAfter(long operationCount) {
        remainingOperationCount = operationCount;
    }

    /** Limits the size of the data file. A write beyond it takes the remaining space, and fails. */
    public synchronized void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    @Override
    public synchronized long getFreeBytes() {
        return Math.max(0, capacityBytes - length);
    }

    /** Returns what a power loss would leave now. */
    public synchronized SimulatedStoreDisk copyAfterPowerLoss(RandomGenerator random) {
        SimulatedStoreDisk copy = new SimulatedStoreDisk();
        copy.data = Arrays.copyOf(syncedData, data.length);
        copy.hasInjectedDamage = hasInjectedDamage;
        copy.length = length != syncedLength && random.nextBoolean() ? length : syncedLength;
        for (Write write : unsyncedWrites) {
            for (int offset = 0; offset < write.bytes().length; offset += SECTOR_BYTES) {
                if (random.nextBoolean()) {
                    System.arraycopy(write.bytes(), offset, copy.data, write.address() + offset, SECTOR_BYTES);
                }
            }
        }
        copy.syncedData = copy.data.clone();
        copy.syncedLength = copy.length;
        copy.manifests = manifests;
        return copy;
    }

    /** Returns whether a bit of the data file has been flipped. */
    public synchronized boolean hasInjectedDamage() {
        return hasInjectedDamage;
    }

    public synchronized void flipBit(long address, int bit) {
        hasInjectedDamage = true;
        data[(int) address] ^= (byte) (1 << bit);
        syncedData[(int) address] ^= (byte) (1 << bit);
    }

    /** Damages one copy of the manifest, if it exists. */
    public synchronized void corruptManifest(int copyIndex) {
        if (copyIndex < manifests.size()) {
            byte[] manifest = manifests.get(copyIndex).clone();
            manifest[manifest.length / 2]++;
            setManifest(copyIndex, manifest);
        }
    }

    /** {@code observer} precedes each changing operation, and may throw to prevent it. */
    public synchronized void setOperationObserver(Runnable observer) {
        operationObserver = observer;
    }

    public synchronized long getManifestCount() {
        return manifestCount;
    }

    public synchronized long getReadCount() {
        return readCount;
    }

    @Override
    public synchronized void readData(long address, byte[] target, int offset, int count) {
        if (address + count > length) {
            throw StoreException.createCorruption("read past the end at address=" + address);
        }
        readCount++;
        System.arraycopy(data, (int) address, target, offset, count);
    }

    @Override
    public synchronized void writeData(long address, byte[] source, int offset, int count) {
        countOperation();
        long maxLength = Math.max(length, capacityBytes);
        length = (int) Math.min(maxLength, Math.max(length, address + count));
        if (length > data.length) {
            data = Arrays.copyOf(data, 2 * length);
            syncedData = Arrays.copyOf(syncedData, 2 * length);
        }
        if (address + count > maxLength) {
            throw new StoreException("No space left on device", false, null);
        }
        System.arraycopy(source, offset, data, (int) address, count);
        unsyncedWrites.add(new Write((int) address, Arrays.copyOfRange(source, offset, offset + count)));
    }

    @Override
    public synchronized void syncData() {
        countOperation();
        unsyncedWrites.forEach(
                write -> System.arraycopy(write.bytes(), 0, syncedData, write.address(), write.bytes().length));
        unsyncedWrites.clear();
        syncedLength = length;
    }

    @Override
    public synchronized long getDataBytes() {
        return length;
    }

    @Override
    public synchronized void truncateData(long newLength) {
        countOperation();
        Arrays.fill(data, (int) newLength, length, (byte) 0);
        Arrays.fill(syncedData, (int) newLength, length, (byte) 0);
        length = (int) newLength;
    }

    @Override
    public synchronized List<byte[]> readManifests() {
        return manifests;
    }

    @Override
    public synchronized void replaceManifest(byte[] newManifest) {
        countOperation();
        manifestCount++;
        setManifest(0, newManifest);
        countOperation();
        setManifest(1, newManifest);
    }

    private void setManifest(int copyIndex, byte[] manifest) {
        manifests = new ArrayList<>(manifests);
        if (copyIndex < manifests.size()) {
            manifests.set(copyIndex, manifest);
        } else {
            manifests.add(manifest);
        }
    }

    private void countOperation() {
        operationObserver.run();
        if (--remainingOperationCount < 0) {
            throw new StoreException("Injected disk failure", false, null);
        }
    }

    @Override
    public void close() {}
}
