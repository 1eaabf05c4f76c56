package io.keylane.protocol.message;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import java.util.List;

/**
 * The untagged forms of the two messages that are nearly all packets. A changed form needs a new first byte. The bytes below 8 are
 * free, because no tagged field has the number 0.
 *
 * <pre>
 * request:  1, client, floor's attempt and epoch, length, reads
 * response: 2, client, status * 2 + isStateOnDevice, length, results
 * </pre>
 */
final class ReadMessageCodec {
    private static final int REQUEST = 1;
    private static final int RESPONSE = 2;
    private static final List<Status> STATUSES = List.of(Status.values());

    private ReadMessageCodec() {}

    static void writeRequest(ReadRequest request, ByteWriter writer) {
        writeHeader(REQUEST, request.client(), writer);
        writer.writeSignedVarLong(request.floor().attempt());
        writer.writeSignedVarLong(request.floor().epoch());
        writer.writeSizedBytes(request.reads(), 0, request.reads().length);
    }

    static void writeResponse(ReadResponse response, ByteWriter writer) {
        writeHeader(RESPONSE, response.client(), writer);
        writer.writeVarLong(2L * STATUSES.indexOf(response.status()) + (response.isStateOnDevice() ? 1 : 0));
        writer.writeSizedBytes(response.results(), 0, response.results().length);
    }

    static boolean startsWithReadMessage(ByteReader reader) {
        int type = reader.getRemainingBytes() == 0 ? 0 : reader.getArray()[reader.getPosition()];
        return type == REQUEST || type == RESPONSE;
    }

    /** Requires {@link #startsWithReadMessage}, and reads all remaining bytes. */
    static Message readMessage(ByteReader reader) {
        boolean isRequest = reader.readByte() == REQUEST;
        Client client = new Client(readInt(reader), readInt(reader), readInt(reader));
        Message message = isRequest
                ? new ReadRequest(
                        client, new CheckpointId(readInt(reader), reader.readSignedVarLong()), reader.readSizedBytes())
                : readResponse(client, reader);
        if (reader.getRemainingBytes() > 0) {
            throw new MalformedBytesException(
                    "Found remainingBytes=%d after a read message, expected 0".formatted(reader.getRemainingBytes()));
        }
        return message;
    }

    private static ReadResponse readResponse(Client client, ByteReader reader) {
        int flags = reader.readVarInt();
        if (flags / 2 >= STATUSES.size()) {
            throw new MalformedBytesException("A read response has the unknown status=" + flags / 2);
        }
        return new ReadResponse(client, STATUSES.get(flags / 2), reader.readSizedBytes(), flags % 2 == 1);
    }

    private static void writeHeader(int type, Client client, ByteWriter writer) {
        writer.writeByte(type);
        writer.writeSignedVarLong(client.jobId());
        writer.writeSignedVarLong(client.attempt());
        writer.writeSignedVarLong(client.index());
    }

    private static int readInt(ByteReader reader) {
        return (int) reader.readSignedVarLong();
    }
}
