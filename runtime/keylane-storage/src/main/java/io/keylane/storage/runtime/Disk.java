package io.keylane.storage.runtime;

import java.io.IOException;
import java.util.List;

/**
 * The directory of the segment logs. File contents survive a power loss only after {@link #syncFile}, and the creation
 * or deletion of a file only after {@link #syncDirectory}. Methods block. Any thread may read, sync the directory, and delete a
 * file that is no longer written; one thread does the rest.
 */
public interface Disk {
    List<String> listFiles() throws IOException;

    long getFileSize(String name) throws IOException;

    /** Returns exactly {@code length} bytes. */
    byte[] readBytes(String name, long offset, int length) throws IOException;

    /**
     * Like {@link #readBytes}, but bypasses the page cache if it can, which may hold bytes that a failed fsync has not
     * written. {@code offset} is a multiple of {@link #getBlockBytes}. Only the writing thread calls it.
     */
    default byte[] readFromDevice(String name, long offset, int length) throws IOException {
        return readBytes(name, offset, length);
    }

    /** Appends the first {@code length} bytes, and creates the file if necessary. A failure may leave a part. */
    void appendBytes(String name, byte[] bytes, int length) throws IOException;

    /**
     * Appends {@code bytes} and syncs the file. A second thread may call this, {@link #deleteFile} and {@link
     * #syncDirectory} for files of its own.
     */
    default void appendAndSync(String name, byte[] bytes) throws IOException {
        appendBytes(name, bytes, bytes.length);
        syncFile(name);
    }

    /** Returns the unit in which appends are cheapest. */
    default int getBlockBytes() {
        return 1;
    }

    /** Returns the space that further appends can use. Any thread may call this. */
    default long getFreeBytes() {
        return Long.MAX_VALUE;
    }

    /** Discards the bytes from {@code size} on, and creates the file if necessary. */
    void truncateFile(String name, long size) throws IOException;

    /** After a failure, the bytes since the last successful call may be lost even if a later call succeeds. */
    void syncFile(String name) throws IOException;

    /** Deletes the file if it exists. */
    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;
}
