package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** An array of longs of a {@link KeyIndex}, initially 0. Not thread-safe. */
interface IndexStorage extends AutoCloseable {
    void readValues(long index, long[] values);

    void writeValues(long index, long... values);

    @Override
    void close();

    /** On the heap. */
    final class InMemory implements IndexStorage {
        private final long[] array;

        InMemory(long length) {
            array = new long[Math.toIntExact(length)];
        }

        @Override
        public void readValues(long index, long[] values) {
            System.arraycopy(array, (int) index, values, 0, values.length);
        }

        @Override
        public void writeValues(long index, long... values) {
            System.arraycopy(values, 0, array, (int) index, values.length);
        }

        @Override
        public void close() {}
    }

    /** In a sparse file that is unlinked at once, so that a killed process leaves nothing behind. */
    final class InFile implements IndexStorage {
        private final Path directory;
        private final FileChannel channel;

        /** @throws ConnectorException if the file could take over half of the free space in {@code directory} */
        InFile(Path directory, long length) {
            this.directory = directory;
            try {
                long freeBytes = Files.getFileStore(directory).getUsableSpace();
                if (length * Long.BYTES > freeBytes / 2) {
                    throw new IOException(
                            "it has %d free bytes, expected %d".formatted(freeBytes, 2 * length * Long.BYTES));
                }
                channel = FileChannel.open(
                        Files.createTempFile(directory, "keylane-merge-", ".index"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            } catch (IOException exception) {
                throw createFailure(exception);
            }
        }

        @Override
        public void readValues(long index, long[] values) {
            ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
            try {
                int byteCount = 0;
                while (byteCount >= 0 && buffer.hasRemaining()) {
                    byteCount = channel.read(buffer, index * Long.BYTES + buffer.position());
                }
            } catch (IOException exception) {
                throw createFailure(exception);
            }
            buffer.clear().asLongBuffer().get(values);
        }

        @Override
        public void writeValues(long index, long... values) {
            ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
            buffer.asLongBuffer().put(values);
            try {
                while (buffer.hasRemaining()) {
                    channel.write(buffer, index * Long.BYTES + buffer.position());
                }
            } catch (IOException exception) {
                throw createFailure(exception);
            }
        }

        @Override
        public void close() {
            try {
                channel.close();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        private ConnectorException createFailure(IOException cause) {
            return new ConnectorException(
                    "Cannot store the index that orders the moved keys of a Kafka backlog in java.io.tmpdir=%s: %s"
                            .formatted(directory, cause),
                    cause);
        }
    }
}
