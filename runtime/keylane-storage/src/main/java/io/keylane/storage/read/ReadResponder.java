package io.keylane.storage.read;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.runtime.StorageContext;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends read results, and counts the bytes of all requests and results of one job that wait on this node.
 *
 * <p>Thread ownership: the main loop. Readers may call the methods for result bytes.
 */
final class ReadResponder {

    record Recipient(String nodeName, Client client) {}

    private final StorageContext context;
    private final LoadMeter loadMeter;
    private final AtomicLong resultBytes = new AtomicLong();
    private long queuedBytes;

    ReadResponder(StorageContext context, LoadMeter loadMeter) {
        this.context = context;
        this.loadMeter = loadMeter;
    }

    /** Returns whether the client of a read has asked other replicas by now. For a reader. */
    boolean isExpired(long arrivalNanos) {
        return context.getNanos() - arrivalNanos > loadMeter.getLoad().getDeadlineNanos();
    }

    /** Refuses the reads from {@code start} on at once, if there are any. */
    void refuseReads(Recipient recipient, Status status, KeyReads reads, int start) {
        context.getMetrics().refusedKeys.increment(reads.count - start);
        if (start < reads.count) {
            sendResults(recipient, status, reads.encodeReadIds(start));
        }
    }

    void reportLargeCell(Recipient recipient, long readId, int cellBytes) {
        ByteWriter results = new ByteWriter();
        results.writeVarLong(readId);
        results.writeVarLong(cellBytes);
        sendResults(recipient, Status.TOO_LARGE, results);
    }

    void sendResults(Recipient recipient, Status status, ByteWriter results) {
        context.sendMessage(
                recipient.nodeName,
                new ReadResponse(recipient.client, status, results.toByteArray(), loadMeter.getLoad()));
    }

    /** Adds a positive or negative amount for queued requests. */
    void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
    }

    /** Adds a positive or negative amount for results that have been read and not sent. */
    void addResultBytes(long byteCount) {
        resultBytes.addAndGet(byteCount);
    }

    /** Returns whether a reader may continue. The size of a result is unknown when its request is admitted. */
    boolean hasResultBudget() {
        return resultBytes.get() <= context.getSettings().reads().queuedBytes();
    }

    /** Adds {@code byteCount} if {@link #hasResultBudget}, atomically, so that only one reader exceeds the budget. */
    boolean tryReserveResultBytes(long byteCount) {
        long maxBytes = context.getSettings().reads().queuedBytes();
        return resultBytes.getAndUpdate(current -> current <= maxBytes ? current + byteCount : current) <= maxBytes;
    }

    boolean isOverloaded() {
        return queuedBytes + resultBytes.get() > context.getSettings().reads().queuedBytes();
    }
}
