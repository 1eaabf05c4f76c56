package io.keylane.protocol.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.keylane.api.serialization.MalformedBytesException;
import java.util.Arrays;

/**
 * Zstandard frames. Each thread keeps its contexts, because creating one costs as much as a small frame.
 *
 * <p>The native library is extracted to {@code java.io.tmpdir}. It is loaded explicitly, because a failure within the
 * static initializer of one of its classes would last until the process ends.
 */
public final class Compression {
    private static final int LEVEL = 1;
    private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private Compression() {}

    /** Returns {@code prefix}, followed by a frame with all of {@code bytes}. */
    public static byte[] compressBytes(byte[] prefix, byte[] bytes) {
        Native.load();
        int capacity = Math.toIntExact(Zstd.compressBound(bytes.length));
        byte[] buffer = Arrays.copyOf(prefix, prefix.length + capacity);
        int frameLength = COMPRESSOR.get().compressByteArray(buffer, prefix.length, capacity, bytes, 0, bytes.length);
        return Arrays.copyOf(buffer, prefix.length + frameLength);
    }

    /** Throws {@link MalformedBytesException} unless the frame from {@code offset} on has {@code expectedLength} bytes. */
    public static byte[] decompressBytes(byte[] frame, int offset, int expectedLength) {
        Native.load();
        byte[] bytes = new byte[expectedLength];
        int length;
        try {
            length = DECOMPRESSOR
                    .get()
                    .decompressByteArray(bytes, 0, expectedLength, frame, offset, frame.length - offset);
        } catch (ZstdException exception) {
            throw new MalformedBytesException("Cannot decompress a frame: " + exception.getMessage());
        }
        if (length != expectedLength) {
            throw new MalformedBytesException("A frame has length=%d, expected %d".formatted(length, expectedLength));
        }
        return bytes;
    }
}
