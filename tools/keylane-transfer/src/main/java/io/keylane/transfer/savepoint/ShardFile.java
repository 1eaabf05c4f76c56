package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.node.StartupException;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Locale;
import java.util.Set;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;

/**
 * One shard's file in a savepoint of format version 1, for writing or for reading.
 *
 * <pre>
 * file:  block*
 * block: length (4 bytes), checksum (4), LZ4 block with its decompressed length
 * </pre>
 *
 * A block holds entries in key order. Its CRC-32C also covers the savepoint, the shard and the block's offset, so an
 * intact block in the wrong file or position is detected.
 */
final class ShardFile implements Closeable {

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private final Path file;
    private final int shard;
    private final String savepointId;
    private final FileChannel channel;
    private final FileRanges ranges;
    private long offset;

    private ShardFile(Path directory, int shard, String savepointId, Set<StandardOpenOption> options)
            throws IOException {
        this.file = getPath(directory, shard);
        this.shard = shard;
        this.savepointId = savepointId;
        this.channel = FileChannel.open(
                file, options, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        this.ranges = FileRanges.openDirect(file);
    }

    static ShardFile createFile(Path directory, int shard, PinnedCheckpoint pin) throws IOException {
        return new ShardFile(
                directory,
                shard,
                pin.jobInstanceId() + pin.checkpoint(),
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
    }

    static ShardFile openFile(Path directory, int shard, SavepointManifest manifest) throws IOException {
        return new ShardFile(
                directory, shard, manifest.jobInstanceId() + manifest.checkpoint(), Set.of(StandardOpenOption.READ));
    }

    /** Creates the file of the same shard and savepoint in another directory. */
    ShardFile createReplacement(Path directory) throws IOException {
        return new ShardFile(
                directory, shard, savepointId, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
    }

    static Path getPath(Path directory, int shard) {
        return directory.resolve(String.format(Locale.ROOT, "shard-%05d.bin", shard));
    }

    static boolean isShardFile(Path file) {
        return file.getFileName().toString().matches("shard-\\d{5,}\\.bin");
    }

    int getShard() {
        return shard;
    }

    long getOffset() {
        return offset;
    }

    boolean hasBlock() throws IOException {
        return offset < channel.size();
    }

    void appendBlock(byte[] entries) throws IOException {
        byte[] block = new LZ4CompressorWithLength(LZ4.fastCompressor()).compress(entries);
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + block.length)
                .putInt(block.length)
                .putInt(computeChecksum(block))
                .put(block)
                .flip();
        while (buffer.hasRemaining()) {
            offset += channel.write(buffer);
        }
    }

    byte[] readBlock() throws IOException {
        ByteBuffer header = readBytes(offset, HEADER_BYTES);
        byte[] block = readBytes(offset + HEADER_BYTES, header.getInt(0)).array();
        if (computeChecksum(block) != header.getInt(Integer.BYTES)) {
            throw createDamage();
        }
        offset += HEADER_BYTES + block.length;
        return new LZ4DecompressorWithLength(LZ4.safeDecompressor()).decompress(block);
    }

    /** Skips a block that an earlier process has verified. */
    void skipBlock() throws IOException {
        offset += HEADER_BYTES + readBytes(offset, HEADER_BYTES).getInt(0);
    }

    @Override
    public void close() throws IOException {
        try (ranges) {
            channel.close();
        }
    }

    private ByteBuffer readBytes(long position, int length) throws IOException {
        byte[] bytes = length > Segment.MAX_ENTRIES_BYTES ? null : ranges.readRange(position, length);
        if (bytes == null) {
            throw createDamage();
        }
        return ByteBuffer.wrap(bytes);
    }

    private int computeChecksum(byte[] block) {
        CRC32C checksum = new CRC32C();
        checksum.update((savepointId + " " + shard + " " + offset).getBytes(UTF_8));
        checksum.update(block);
        return (int) checksum.getValue();
    }

    private StartupException createDamage() {
        return new StartupException("%s is damaged in the block at offset=%d".formatted(file, offset));
    }
}
