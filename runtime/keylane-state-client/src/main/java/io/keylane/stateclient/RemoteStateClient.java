package io.keylane.stateclient;

import io.keylane.protocol.CheckpointId;
import java.util.ArrayDeque;
import java.util.Iterator;

/** One task's share of a {@link ReplicaReader}: its limit of reads in flight and its meters. */
final class RemoteStateClient implements StateClient {
    /** The latency of one in this many reads is recorded. */
    private static final int LATENCY_SAMPLE_INTERVAL = 61;

    private static final int PREFETCH_COUNT = 64;

    private final int maxReadsInFlight;
    private final EntryReader entryReader;
    private final PageReader pageReader;
    private final ClientMeters meters;
    private ArrayDeque<Read> waitingReads = new ArrayDeque<>();
    /** Consumes the loads that only serve as prefetches. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    private long startedReadCount;
    private long completedReadCount;
    private boolean isWaitingForSlots;
    private boolean isClosed;

    RemoteStateClient(int maxReadsInFlight, EntryReader entryReader, PageReader pageReader, ClientMeters meters) {
        this.maxReadsInFlight = maxReadsInFlight;
        this.entryReader = entryReader;
        this.pageReader = pageReader;
        this.meters = meters;
    }

    @Override
    public void readEntry(Read read) {
        waitingReads.addLast(read);
    }

    @Override
    public void flushReads() {
        if (!waitingReads.isEmpty() && !isClosed) {
            int readCount = waitingReads.size();
            startWaitingReads(entryReader.getNanos());
            if (!isWaitingForSlots) {
                // A store into an old array would cost a memory fence.
                waitingReads = new ArrayDeque<>(readCount);
            }
            meters.recordPeakInFlight(getInFlightCount());
            entryReader.requestFlush();
        }
    }

    @Override
    public void addWaitingTasks(int count) {
        entryReader.addWaitingTasks(count);
    }

    @Override
    public int getMaxReadsInFlight() {
        return maxReadsInFlight;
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

    /** Accounts for an answered read, and returns whether its callback may run. The caller flushes afterwards. */
    boolean completeRead(long latencyNanos, long nowNanos) {
        if (completedReadCount++ % LATENCY_SAMPLE_INTERVAL == 0) {
            meters.recordReadLatency(latencyNanos);
        }
        if (isWaitingForSlots && !isClosed) {
            startWaitingReads(nowNanos);
        }
        meters.updateReadCounts(getInFlightCount(), startedReadCount);
        return !isClosed;
    }

    private long getInFlightCount() {
        return startedReadCount - completedReadCount;
    }

    /** Loads the next reads and their keys in a short loop, so that the cache misses overlap. */
    private void prefetchWaitingReads() {
        int bits = 0;
        Iterator<Read> reads = waitingReads.iterator();
        for (int count = 0; count < PREFETCH_COUNT && reads.hasNext(); count++) {
            Read read = reads.next();
            bits += read.getShard() + read.getKey().length;
        }
        prefetchSink += bits;
    }

    private void startWaitingReads(long nowNanos) {
        while (!waitingReads.isEmpty() && getInFlightCount() < maxReadsInFlight) {
            if (startedReadCount % PREFETCH_COUNT == 0) {
                prefetchWaitingReads();
            }
            entryReader.startRead(waitingReads.removeFirst(), this, nowNanos);
            startedReadCount++;
        }
        isWaitingForSlots = !waitingReads.isEmpty();
        meters.updateReadCounts(getInFlightCount(), startedReadCount);
    }
}
