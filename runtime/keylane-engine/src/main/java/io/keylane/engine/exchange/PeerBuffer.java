package io.keylane.engine.exchange;

import io.keylane.engine.flow.PendingBytes;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Collects the chunks for one worker, which may be the local one, into the next stream element. */
final class PeerBuffer {
    private final Consumer<StreamElement> stream;
    private final Supplier<long[]> grantSupplier;
    private final long[] pendingBytesByLocalIndex;
    private List<RecordChunk> chunks = new ArrayList<>();
    private long serializedBytes;
    private long sentWatermark = Long.MIN_VALUE;
    private boolean isDue;

    /** {@code grantSupplier} is called once per element. */
    PeerBuffer(int peerTaskCount, Supplier<long[]> grantSupplier, Consumer<StreamElement> stream) {
        this.stream = stream;
        this.grantSupplier = grantSupplier;
        pendingBytesByLocalIndex = new long[peerTaskCount];
    }

    /** Returns the {@link PendingBytes} that are now buffered for the peer's task {@code localIndex}. */
    long addChunk(int localIndex, RecordChunk chunk) {
        chunks.add(chunk);
        serializedBytes += chunk.records().length;
        pendingBytesByLocalIndex[localIndex] += PendingBytes.countChunk(chunk);
        return pendingBytesByLocalIndex[localIndex];
    }

    long getSerializedBytes() {
        return serializedBytes;
    }

    /** Requests an element before the next barrier, even if it has no chunks. */
    void markDue() {
        isDue = true;
    }

    boolean isDue() {
        return isDue;
    }

    /** Sends an element unless it would tell the peer nothing that it needs. */
    void flushElement(long epoch, long watermark, boolean closesEpoch) {
        if (chunks.isEmpty() && watermark == sentWatermark && !closesEpoch && !isDue) {
            return;
        }
        var element = new StreamElement(epoch, chunks, watermark, closesEpoch, grantSupplier.get());
        chunks = new ArrayList<>();
        serializedBytes = 0;
        Arrays.fill(pendingBytesByLocalIndex, 0);
        sentWatermark = watermark;
        isDue = false;
        stream.accept(element);
    }
}
