package io.keylane.api.serialization;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.DoubleBuffer;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;
import java.nio.InvalidMarkException;
import java.nio.LongBuffer;
import java.nio.ShortBuffer;

/** Copies the whole capacity of a buffer to the heap, with its position, limit, mark and byte order. */
final class BufferCopier {
    private BufferCopier() {}

    static Buffer copyBuffer(Buffer original) {
        Buffer copy = copyContents(original.duplicate().clear(), original);
        try {
            copy.position(original.duplicate().reset().position()).mark();
        } catch (InvalidMarkException noMark) {
            copy.rewind();
        }
        return copy.limit(original.limit()).position(original.position());
    }

    private static Buffer copyContents(Buffer contents, Buffer original) {
        int capacity = contents.capacity();
        if (contents instanceof ByteBuffer bytes) {
            ByteBuffer copy = ByteBuffer.allocate(capacity).put(bytes);
            return (bytes.isReadOnly() ? copy.asReadOnlyBuffer() : copy).order(((ByteBuffer) original).order());
        } else if (contents instanceof CharBuffer values) {
            return CharBuffer.allocate(capacity).put(values);
        } else if (contents instanceof ShortBuffer values) {
            return ShortBuffer.allocate(capacity).put(values);
        } else if (contents instanceof IntBuffer values) {
            return IntBuffer.allocate(capacity).put(values);
        } else if (contents instanceof LongBuffer values) {
            return LongBuffer.allocate(capacity).put(values);
        } else if (contents instanceof FloatBuffer values) {
            return FloatBuffer.allocate(capacity).put(values);
        }
        return DoubleBuffer.allocate(capacity).put((DoubleBuffer) contents);
    }
}
