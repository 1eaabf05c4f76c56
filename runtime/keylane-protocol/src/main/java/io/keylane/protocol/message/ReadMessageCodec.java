package io.keylane.protocol.message;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.ScanResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import java.util.List;

/**
 * The untagged forms of reads and scans, which are nearly all messages. A changed form needs a new first byte. The bytes below 8 are
 * free, because no tagged field has the number 0. The first byte is followed by its complement, since two forms can
 * otherwise differ in that byte alone.
 *
 * <pre>
 * request:  1, client, floor's attempt and epoch, length, reads
 * scan:     3, client, request id, shard, floor, isPinned, sized fromKey and toKey, maxEntryCount, maxBytes
 * page:     4, client, request id, status * 2 + isLast, length, entries
 * response: 5, client, status * 2 + isStateOnDevice, queueDelayMillis * 2 + isDegraded, length, results
 * </pre>
 */
final class ReadMessageCodec {
    private static final int REQUEST = 1;
    private static final int SCAN_REQUEST = 3;
    private static final int SCAN_RESPONSE = 4;
    private static final int RESPONSE = 5;
    private static final int MAX_BYTE = 0xff;
    private static final List<Status> STATUSES = List.of(Status.values());

    private ReadMessageCodec() {}

    /** Returns false, and writes nothing, if {@code message} has no untagged form. */
    static boolean tryWriteMessage(Message message, ByteWriter writer) {
        if (message instanceof ReadRequest request) {
            writeHeader(REQUEST, request.client(), writer);
            writeFloor(request.floor(), writer);
            writeArray(request.reads(), writer);
        } else if (message instanceof ReadResponse response) {
            writeHeader(RESPONSE, response.client(), writer);
            NodeLoad load = response.load();
            writeFlags(response.status(), load.isStateOnDevice(), writer);
            writer.writeVarLong(2L * load.queueDelayMillis() + (load.isDegraded() ? 1 : 0));
            writeArray(response.results(), writer);
        } else if (message instanceof ScanRequest scan && scan.search() == null) {
            writeHeader(SCAN_REQUEST, scan.client(), writer);
            writer.writeVarLong(scan.requestId());
            writer.writeSignedVarLong(scan.shard());
            writeFloor(scan.floor(), writer);
            writer.writeByte(scan.isPinned() ? 1 : 0);
            writeArray(scan.fromKey(), writer);
            writeArray(scan.toKey(), writer);
            writer.writeSignedVarLong(scan.maxEntryCount());
            writer.writeSignedVarLong(scan.maxBytes());
            writer.writeByte(scan.isTail() ? 1 : 0);
        } else if (message instanceof ScanResponse page) {
            writeHeader(SCAN_RESPONSE, page.client(), writer);
            writer.writeVarLong(page.requestId());
            writeFlags(page.status(), page.isLast(), writer);
            writeArray(page.entries(), writer);
        } else {
            return false;
        }
        return true;
    }

    static boolean startsWithReadMessage(ByteReader reader) {
        int type = reader.getRemainingBytes() == 0 ? 0 : reader.getArray()[reader.getPosition()];
        return type == REQUEST || (type >= SCAN_REQUEST && type <= RESPONSE);
    }

    /** Requires {@link #startsWithReadMessage}, and reads all remaining bytes. */
    static Message readMessage(ByteReader reader) {
        int type = reader.readByte();
        int complement = reader.readByte() & MAX_BYTE;
        if (complement != MAX_BYTE - type) {
            throw new MalformedBytesException("A read message of type=%d has complement=%d, expected %d"
                    .formatted(type, complement, MAX_BYTE - type));
        }
        Client client = new Client(readInt(reader), readInt(reader), readInt(reader));
        Message message =
                switch (type) {
                    case REQUEST -> new ReadRequest(client, readFloor(reader), reader.readSizedBytes());
                    case RESPONSE -> {
                        int flags = reader.readVarInt();
                        long delay = reader.readVarLong();
                        NodeLoad load = new NodeLoad(flags % 2 == 1, (delay & 1) == 1, (int) (delay >> 1));
                        yield new ReadResponse(client, getStatus(flags), reader.readSizedBytes(), load);
                    }
                    case SCAN_REQUEST ->
                        new ScanRequest(
                                client,
                                reader.readVarLong(),
                                readInt(reader),
                                readFloor(reader),
                                reader.readByte() != 0,
                                reader.readSizedBytes(),
                                reader.readSizedBytes(),
                                readInt(reader),
                                readInt(reader),
                                reader.readByte() != 0,
                                null);
                    default -> {
                        long requestId = reader.readVarLong();
                        int flags = reader.readVarInt();
                        yield new ScanResponse(
                                client, requestId, getStatus(flags), reader.readSizedBytes(), flags % 2 == 1);
                    }
                };
        if (reader.getRemainingBytes() > 0) {
            throw new MalformedBytesException(
                    "Found remainingBytes=%d after a read message, expected 0".formatted(reader.getRemainingBytes()));
        }
        return message;
    }

    private static Status getStatus(int flags) {
        if (flags / 2 >= STATUSES.size()) {
            throw new MalformedBytesException("A read response has the unknown status=" + flags / 2);
        }
        return STATUSES.get(flags / 2);
    }

    private static void writeFlags(Status status, boolean flag, ByteWriter writer) {
        writer.writeVarLong(2L * STATUSES.indexOf(status) + (flag ? 1 : 0));
    }

    private static void writeFloor(CheckpointId floor, ByteWriter writer) {
        writer.writeSignedVarLong(floor.attempt());
        writer.writeSignedVarLong(floor.epoch());
    }

    private static CheckpointId readFloor(ByteReader reader) {
        return new CheckpointId(readInt(reader), reader.readSignedVarLong());
    }

    private static void writeArray(byte[] bytes, ByteWriter writer) {
        writer.writeSizedBytes(bytes, 0, bytes.length);
    }

    private static void writeHeader(int type, Client client, ByteWriter writer) {
        writer.writeByte(type);
        writer.writeByte(MAX_BYTE - type);
        writer.writeSignedVarLong(client.jobId());
        writer.writeSignedVarLong(client.attempt());
        writer.writeSignedVarLong(client.index());
    }

    private static int readInt(ByteReader reader) {
        return (int) reader.readSignedVarLong();
    }
}
