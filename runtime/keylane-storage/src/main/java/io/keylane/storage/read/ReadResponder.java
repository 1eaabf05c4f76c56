package io.keylane.storage.read;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.latency.ResponseScheduler;
import io.keylane.storage.runtime.StorageContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Delays read results, each by its own draw, and coalesces those that are due in the same tick for the same client. It
 * also counts the bytes of all requests and results of one job that wait on this node.
 *
 * <p>Thread ownership: the main loop. Readers may call the methods for result bytes.
 */
final class ReadResponder {
    private static final int INITIAL_RESPONSE_BYTES = 1024;

    record Recipient(String nodeName, Client client) {}

    /** The unsent results of one recipient. A reference is valid until control returns to the scheduler. */
    final class ResultBuffers {
        private final Recipient recipient;
        private final Long2ObjectMap<ByteWriter> writersByTick = new Long2ObjectOpenHashMap<>();

        private ResultBuffers(Recipient recipient) {
            this.recipient = recipient;
        }

        /** Returns the number of bytes added, which the caller counts with {@link #addResultBytes}. */
        int addResult(long dueTick, long readId, byte[] cells, int offset, int length) {
            ByteWriter writer = writersByTick.get(dueTick);
            if (writer == null || writer.getSize() >= maxResponseBytes) {
                writer = startResponse(dueTick);
            }
            int previousSize = writer.getSize();
            writer.writeVarLong(readId);
            writer.writeBytes(cells, offset, length);
            return writer.getSize() - previousSize;
        }

        private ByteWriter startResponse(long dueTick) {
            ByteWriter writer = new ByteWriter(INITIAL_RESPONSE_BYTES);
            writersByTick.put(dueTick, writer);
            scheduler.addAction(dueTick, () -> {
                writersByTick.remove(dueTick, writer);
                if (writersByTick.isEmpty()) {
                    buffersByRecipient.remove(recipient, this);
                }
                addResultBytes(-writer.getSize());
                sendResults(recipient, Status.OK, writer);
            });
            return writer;
        }
    }

    private final StorageContext context;
    private final ResponseScheduler scheduler;
    private final int maxResponseBytes;
    private final Map<Recipient, ResultBuffers> buffersByRecipient = new HashMap<>();
    private final AtomicLong resultBytes = new AtomicLong();
    private long queuedBytes;

    ReadResponder(StorageContext context, ResponseScheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
        this.maxResponseBytes = context.getSettings().reads().responseBytes();
    }

    ResultBuffers getBuffers(Recipient recipient) {
        return buffersByRecipient.computeIfAbsent(recipient, ResultBuffers::new);
    }

    long drawDueTick(long arrivalNanos, long nowNanos) {
        return scheduler.drawDueTick(arrivalNanos, nowNanos);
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

    private void sendResults(Recipient recipient, Status status, ByteWriter results) {
        boolean isStateOnDevice = status == Status.OK && context.getStore().isStateOnDevice();
        context.sendMessage(
                recipient.nodeName, new ReadResponse(recipient.client, status, results.toByteArray(), isStateOnDevice));
    }

    /** Sends a page of {@code pageBytes} after its own delay. */
    void sendPage(String nodeName, long arrivalNanos, StorageMessage response, long pageBytes) {
        addResultBytes(pageBytes);
        scheduler.addAction(drawDueTick(arrivalNanos, context.getNanos()), () -> {
            addResultBytes(-pageBytes);
            context.sendMessage(nodeName, response);
        });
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
