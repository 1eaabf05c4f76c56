package io.keylane.engine.keyed;

import io.keylane.stateclient.ReadBatch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one lookup that the cache could not answer, and their cells. A cell's arrival changes only these arrays, unless its
 * read is awaited, which means that its invocation counts it as outstanding.
 */
final class FetchBatch implements ReadBatch {
    private final StateLoader loader;

    /** A read is removed when its cell arrives, so that a slow one does not keep the other invocations alive. */
    private final @Nullable StateRead<?>[] reads;

    private final boolean[] isAwaited;
    /** The key of each open read, and then the array of its cell. */
    private final byte[] @Nullable [] arrays;

    /** The shard of each open read, and then the offset and the length of its cell. */
    private final int[] numbers;

    private int readCount;
    private boolean isUrgent;

    /** All reads below this index are answered or awaited. */
    private int firstOpenIndex;

    FetchBatch(StateLoader loader, int capacity) {
        this.loader = loader;
        reads = new StateRead<?>[capacity];
        isAwaited = new boolean[capacity];
        arrays = new byte[capacity][];
        numbers = new int[2 * capacity];
    }

    void addRead(StateRead<?> read) {
        read.setFetch(this, readCount);
        isUrgent |= read.isDependent();
        reads[readCount] = read;
        arrays[readCount] = read.key;
        numbers[2 * readCount] = read.invocation.key.shard;
        if (!read.invocation.isUnsubmitted) {
            awaitRead(readCount);
        }
        readCount++;
    }

    /** Returns the record of the first read that is neither answered nor awaited. */
    @Nullable
    Invocation findFirstIncompleteRecord() {
        while (firstOpenIndex < readCount && (reads[firstOpenIndex] == null || isAwaited[firstOpenIndex])) {
            firstOpenIndex++;
        }
        return firstOpenIndex == readCount ? null : getRead(firstOpenIndex).invocation;
    }

    /** Awaits the read that {@link #findFirstIncompleteRecord} has found. */
    void awaitFirstOpenRead() {
        awaitRead(firstOpenIndex);
    }

    @Override
    public int getReadCount() {
        return readCount;
    }

    @Override
    public int getShard(int readIndex) {
        return numbers[2 * readIndex];
    }

    @Override
    public byte[] getKey(int readIndex) {
        return Objects.requireNonNull(arrays[readIndex]);
    }

    @Override
    public boolean isUrgent() {
        return isUrgent;
    }

    @Override
    public void handleCell(int readIndex, byte[] array, int offset, int length) {
        StateRead<?> read = getRead(readIndex);
        reads[readIndex] = null;
        arrays[readIndex] = array;
        numbers[2 * readIndex] = offset;
        numbers[2 * readIndex + 1] = length;
        loader.completeFetch(read, length, isAwaited[readIndex]);
    }

    byte[] getCellArray(int readIndex) {
        return Objects.requireNonNull(arrays[readIndex]);
    }

    int getCellOffset(int readIndex) {
        return numbers[2 * readIndex];
    }

    int getCellLength(int readIndex) {
        return numbers[2 * readIndex + 1];
    }

    /** Loads the cell if it has arrived, and returns bits of it. */
    int touchCell(int readIndex) {
        byte[] array = arrays[readIndex];
        return array == null || reads[readIndex] != null ? 0 : array[getCellOffset(readIndex)];
    }

    void releaseCell(int readIndex) {
        arrays[readIndex] = null;
    }

    private void awaitRead(int readIndex) {
        Invocation invocation = getRead(readIndex).invocation;
        isAwaited[readIndex] = true;
        invocation.outstandingReadCount++;
    }

    private StateRead<?> getRead(int readIndex) {
        return Objects.requireNonNull(reads[readIndex]);
    }
}
