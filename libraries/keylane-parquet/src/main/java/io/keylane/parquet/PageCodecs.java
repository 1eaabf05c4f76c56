package io.keylane.parquet;

import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.BadConfigurationException;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Decompresses the pages of one file. */
record PageCodecs(Path file, CompressionCodecFactory factory) {
    byte[] decompressBytes(CompressionCodecName codec, byte[] bytes, int uncompressedSize) throws IOException {
        if (codec == CompressionCodecName.UNCOMPRESSED) {
            return bytes;
        }
        byte[] output = new byte[uncompressedSize];
        if (uncompressedSize > 0 && decompressInto(codec, bytes, output) != uncompressedSize) {
            throw new IOException("a page is shorter than its header states");
        }
        return output;
    }

    private int decompressInto(CompressionCodecName codec, byte[] bytes, byte[] output) throws IOException {
        if (codec == CompressionCodecName.LZ4) {
            // Writers have used this id both with and without Hadoop's framing.
            return decompressHadoopLz4(bytes, output)
                    ? output.length
                    : new Lz4Decompressor().decompress(bytes, 0, bytes.length, output, 0, output.length);
        }
        try (InputStream input = factory.getDecompressor(codec)
                .decompress(BytesInput.from(bytes), output.length)
                .toInputStream()) {
            return input.readNBytes(output, 0, output.length);
        } catch (BadConfigurationException exception) {
            throw new ConnectorException(
                    "%s has the codec %s, which needs a dependency with the class %s in the job's jar"
                            .formatted(file, codec, codec.getHadoopCompressionCodecClassName()),
                    exception);
        }
    }

    /** Each frame has its uncompressed size, and then blocks that each start with their size. Returns whether the page has that form. */
    private static boolean decompressHadoopLz4(byte[] bytes, byte[] output) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        int size = 0;
        try {
            while (input.hasRemaining()) {
                long frameEnd = size + Integer.toUnsignedLong(input.getInt());
                if (frameEnd > output.length) {
                    return false;
                }
                while (size < frameEnd) {
                    int blockSize = input.getInt();
                    size += new Lz4Decompressor()
                            .decompress(bytes, input.position(), blockSize, output, size, (int) frameEnd - size);
                    input.position(input.position() + blockSize);
                }
            }
        } catch (MalformedInputException | BufferUnderflowException | IllegalArgumentException otherForm) {
            return false;
        }
        return size == output.length;
    }
}
