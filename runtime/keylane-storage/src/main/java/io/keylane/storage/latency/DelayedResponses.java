package io.keylane.storage.latency;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.NodeLoad;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The responses that are due in one tick. The read results of one recipient share a message. Not thread-safe. */
final class DelayedResponses {
    private static final int INITIAL_RESPONSE_BYTES = 1024;

    record Recipient(String nodeName, Client client, NodeLoad load) {}

    private record Envelope(String nodeName, Message message) {}

    private final int maxResponseBytes;
    private final List<Envelope> envelopes = new ArrayList<>();
    private final Map<Recipient, ByteWriter> resultsByRecipient = new LinkedHashMap<>();
    private @Nullable Recipient lastRecipient;
    private @Nullable ByteWriter lastResults;
    private long byteCount;

    /** The part of the size that is results of lookups. */
    long lookupBytes;

    DelayedResponses(int maxResponseBytes) {
        this.maxResponseBytes = maxResponseBytes;
    }

    void addMessage(String nodeName, Message message, long messageBytes) {
        envelopes.add(new Envelope(nodeName, message));
        byteCount += messageBytes;
    }

    /** Adds one read id with its cell. */
    @SuppressWarnings("ReferenceEquality") // Saves a hash lookup for each further result of one response.
    void addReadResult(Recipient recipient, byte[] source, int offset, int length) {
        if (lastResults == null || recipient != lastRecipient) {
            lastRecipient = recipient;
            lastResults = resultsByRecipient.computeIfAbsent(recipient, key -> new ByteWriter(INITIAL_RESPONSE_BYTES));
        }
        if (lastResults.getSize() >= maxResponseBytes) {
            closeResponse(recipient, lastResults);
        }
        lastResults.writeBytes(source, offset, length);
        byteCount += length;
    }

    /** Sends all responses, and returns the number of bytes that were added. */
    long sendResponses(Transport transport) {
        resultsByRecipient.forEach(this::closeResponse);
        envelopes.forEach(envelope -> transport.sendMessage(envelope.nodeName, envelope.message));
        return byteCount;
    }

    private void closeResponse(Recipient recipient, ByteWriter results) {
        envelopes.add(new Envelope(
                recipient.nodeName,
                new ReadResponse(recipient.client, Status.OK, results.toByteArray(), recipient.load)));
        results.truncate(0);
    }
}
