package io.keylane.storage.object;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads ranges whose bounds come from a file or object that may be damaged. */
public interface ByteRanges extends Closeable {
    /** Returns null if the range is not within the file. */
    byte @Nullable [] readRange(long position, int length) throws IOException;

    @Override
    default void close() throws IOException {}
}
