package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Collects the chunks and input credits for one worker, which may be the local one, into the next stream element. */
final class PeerBuffer {
    /** The chunk and credit bytes that are worth a message of their own. */
    private static final long BUSY_BYTES = 32 << 10;

    private final Consumer<StreamElement> stream;
    private final long[] finishedBytes;
    private final long[] windowBytes;
    private long[] reportedFinishedBytes;
    private List<RecordChunk> chunks = new ArrayList<>();
    private long chunkBytes;
    private long creditBytes;
    private long sentWatermark = Long.MIN_VALUE;
    private boolean hasUrgentCredit;

    PeerBuffer(int localTaskCount, long initialWindowBytes, Consumer<StreamElement> stream) {
        this.stream = stream;
        finishedBytes = new long[localTaskCount];
        reportedFinishedBytes = new long[localTaskCount];
        windowBytes = new long[localTaskCount];
        Arrays.fill(windowBytes, initialWindowBytes);
    }

    /** Returns the size of the buffered chunks. */
    long addChunk(RecordChunk chunk) {
        chunks.add(chunk);
        chunkBytes += chunk.records().length;
        return chunkBytes;
    }

    /** Returns whether the peer must be told soon, because a good part of a window is unreported credit. */
    boolean addFinishedBytes(int localIndex, long byteCount) {
        finishedBytes[localIndex] += byteCount;
        creditBytes += byteCount;
        long unreportedBytes = finishedBytes[localIndex] - reportedFinishedBytes[localIndex];
        hasUrgentCredit |= unreportedBytes > windowBytes[localIndex] / OutputCredits.BATCH_DIVISOR;
        return hasUrgentCredit;
    }

    /** Returns whether the peer must be told soon. */
    boolean setWindow(int localIndex, long byteCount) {
        hasUrgentCredit |= byteCount != windowBytes[localIndex];
        windowBytes[localIndex] = byteCount;
        return hasUrgentCredit;
    }

    long getFinishedBytes(int localIndex) {
        return finishedBytes[localIndex];
    }

    boolean isBusy() {
        return chunkBytes + creditBytes >= BUSY_BYTES;
    }

    /** Sends an element unless it would tell the peer nothing that it needs. */
    void flushElement(long epoch, long watermark, boolean closesEpoch) {
        if (chunks.isEmpty() && watermark == sentWatermark && !closesEpoch && !hasUrgentCredit && !isBusy()) {
            return;
        }
        reportedFinishedBytes = finishedBytes.clone();
        var element =
                new StreamElement(epoch, chunks, watermark, closesEpoch, reportedFinishedBytes, windowBytes.clone());
        chunks = new ArrayList<>();
        chunkBytes = 0;
        creditBytes = 0;
        sentWatermark = watermark;
        hasUrgentCredit = false;
        stream.accept(element);
    }
}
