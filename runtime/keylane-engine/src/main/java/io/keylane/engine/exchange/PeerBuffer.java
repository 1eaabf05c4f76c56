package io.keylane.engine.exchange;

import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.message.ExchangeMessage.AdmissionToken;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the chunks for one worker, which may be the local one, into the next stream element. */
final class PeerBuffer {
    private final Consumer<StreamElement> stream;
    private final Supplier<long[]> grantSupplier;
    private final Supplier<@Nullable AdmissionToken> tokenSupplier;
    private final long[] pendingBytesByGrant;
    private List<RecordChunk> chunks = new ArrayList<>();
    private long serializedBytes;
    private long sentWatermark = Long.MIN_VALUE;
    private long sentIdleLimit = WatermarkEncoding.NO_IDLE_LIMIT;
    private boolean isDue;

    /** Each supplier is called once per element. */
    PeerBuffer(
            int grantCount,
            Supplier<long[]> grantSupplier,
            Supplier<@Nullable AdmissionToken> tokenSupplier,
            Consumer<StreamElement> stream) {
        this.stream = stream;
        this.tokenSupplier = tokenSupplier;
        this.grantSupplier = grantSupplier;
        pendingBytesByGrant = new long[grantCount];
    }

    /** Returns the {@link PendingBytes} that are now buffered for the flow and task of the peer's grant {@code grantIndex}. */
    long addChunk(int grantIndex, RecordChunk chunk) {
        chunks.add(chunk);
        serializedBytes += chunk.records().length;
        pendingBytesByGrant[grantIndex] += PendingBytes.countChunk(chunk);
        return pendingBytesByGrant[grantIndex];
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
    void flushElement(long epoch, long watermark, long idleLimit, boolean closesEpoch, long epochBytes) {
        if (chunks.isEmpty() && watermark == sentWatermark && idleLimit == sentIdleLimit && !closesEpoch && !isDue) {
            return;
        }
        var element = new StreamElement(
                epoch, chunks, watermark, closesEpoch, grantSupplier.get(), idleLimit, tokenSupplier.get(), epochBytes);
        chunks = new ArrayList<>();
        serializedBytes = 0;
        Arrays.fill(pendingBytesByGrant, 0);
        sentWatermark = watermark;
        sentIdleLimit = idleLimit;
        isDue = false;
        stream.accept(element);
    }
}
