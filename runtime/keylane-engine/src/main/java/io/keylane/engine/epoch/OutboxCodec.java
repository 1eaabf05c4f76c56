package io.keylane.engine.epoch;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * The stored form of an outbox. It crosses the network and the log of three replicas but is read only after a failure,
 * so compression costs less CPU than it saves.
 *
 * <pre>
 * empty | format version (1 byte), uncompressed length (variable-width), LZ4 block
 * </pre>
 */
public final class OutboxCodec {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_CAPACITY = 16;
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private OutboxCodec() {}

    public static byte[] encodeOutbox(byte[] records) {
        if (records.length == 0) {
            return records;
        }
        LZ4Compressor compressor = LZ4.fastCompressor();
        ByteWriter header = new ByteWriter(HEADER_CAPACITY + compressor.maxCompressedLength(records.length));
        header.writeByte(FORMAT_VERSION);
        header.writeVarLong(records.length);
        int blockLength = compressor.compress(records, 0, records.length, header.getArray(), header.getSize());
        return Arrays.copyOf(header.getArray(), header.getSize() + blockLength);
    }

    public static byte[] decodeOutbox(byte[] stored) {
        if (stored.length == 0) {
            return stored;
        }
        ByteReader reader = new ByteReader(stored);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "Outbox has formatVersion=%d, expected %d".formatted(version, FORMAT_VERSION));
        }
        byte[] records = new byte[reader.readVarInt()];
        int length =
                LZ4.safeDecompressor().decompress(stored, reader.getPosition(), reader.getRemainingBytes(), records, 0);
        if (length != records.length) {
            throw new IllegalStateException("Outbox has length=%d, expected %d".formatted(length, records.length));
        }
        return records;
    }
}
