package io.keylane.stateclient;

/** Point reads that are requested together, and answered in any order. */
public interface ReadBatch {
    /** Returns a positive number. */
    int getReadCount();

    int getShard(int readIndex);

    /** Is not called after the read's {@link #handleCell}, and neither is {@link #getShard}. */
    byte[] getKey(int readIndex);

    /** Returns false if only the end of an epoch or waiting input depends on when the cells arrive. */
    default boolean isUrgent() {
        return true;
    }

    /** Receives a cell in the format of {@code Entries}. The array is never modified and may be kept. */
    void handleCell(int readIndex, byte[] array, int offset, int length);
}
