package io.keylane.stateclient;

import io.keylane.protocol.CheckpointId;
import java.util.ArrayDeque;

/** One task's share of a {@link ReplicaReader}: its limit of reads in flight and its meters. */
final class RemoteStateClient implements StateClient {
    /** The latency of one in this many reads is recorded. */
    private static final int LATENCY_SAMPLE_INTERVAL = 61;

    private final int maxReadsInFlight;
    private final EntryReader entryReader;
    private final PageReader pageReader;
    private final ClientMeters meters;
    private final ArrayDeque<ReadBatch> waitingBatches = new ArrayDeque<>();

    /** The next read of the first waiting batch. */
    private int nextReadIndex;

    private long startedReadCount;
    private long completedReadCount;
    private long nextSampleCount;
    private boolean needsFlush;
    private boolean isClosed;

    RemoteStateClient(int maxReadsInFlight, EntryReader entryReader, PageReader pageReader, ClientMeters meters) {
        this.maxReadsInFlight = maxReadsInFlight;
        this.entryReader = entryReader;
        this.pageReader = pageReader;
        this.meters = meters;
    }

    @Override
    public void readEntries(ReadBatch batch) {
        // The keys are still in the processor's cache.
        waitingBatches.addLast(batch);
        startWaitingReads();
        needsFlush = true;
    }

    @Override
    public void flushReads() {
        if (needsFlush && !isClosed) {
            needsFlush = false;
            meters.recordPeakInFlight(getInFlightCount());
            entryReader.requestFlush();
        }
    }

    @Override
    public void addWaitingTasks(int count) {
        entryReader.addWaitingTasks(count);
    }

    @Override
    public long getHedgeDelayNanos() {
        return entryReader.getHedgeDelayNanos();
    }

    @Override
    public int getMaxReadsInFlight() {
        return maxReadsInFlight;
    }

    @Override
    public long getQueueDelayNanos() {
        return entryReader.getQueueDelayNanos();
    }

    @Override
    public void setReadFloor(CheckpointId floor) {
        entryReader.raiseFloor(floor);
    }

    @Override
    public void scanEntries(
            int shard,
            CheckpointId floor,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            int maxBytes,
            boolean isTail,
            PageCallback callback) {
        pageReader.scanEntries(
                shard, floor, false, fromKey, toKey, maxEntryCount, maxBytes, isTail, (entries, isLast) -> {
                    if (!isClosed) {
                        callback.handlePage(entries, isLast);
                    }
                });
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            meters.removeMeters();
        }
    }

    ClientMeters getMeters() {
        return meters;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Accounts for answered reads. The caller flushes afterwards. */
    void completeReads(int readCount, long latencyNanos) {
        completedReadCount += readCount;
        for (; nextSampleCount < completedReadCount; nextSampleCount += LATENCY_SAMPLE_INTERVAL) {
            meters.recordReadLatency(latencyNanos);
        }
        startWaitingReads();
    }

    private long getInFlightCount() {
        return startedReadCount - completedReadCount;
    }

    private void startWaitingReads() {
        while (!waitingBatches.isEmpty() && getInFlightCount() < maxReadsInFlight && !isClosed) {
            ReadBatch batch = waitingBatches.getFirst();
            int readCount = (int) Math.min(
                    Math.min(SentBatch.MAX_READ_COUNT, batch.getReadCount() - nextReadIndex),
                    maxReadsInFlight - getInFlightCount());
            entryReader.startBatch(new SentBatch(batch, nextReadIndex, readCount, this, entryReader.getNanos()));
            startedReadCount += readCount;
            nextReadIndex += readCount;
            if (nextReadIndex == batch.getReadCount()) {
                waitingBatches.removeFirst();
                nextReadIndex = 0;
            }
        }
        meters.updateReadCounts(getInFlightCount(), startedReadCount);
    }
}
