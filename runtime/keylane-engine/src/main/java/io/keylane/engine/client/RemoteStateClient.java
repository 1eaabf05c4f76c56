package io.keylane.engine.client;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.StorageMessage;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** The {@link StateClient} of one task on the storage nodes. Thread ownership: the task's loop, unless stated. */
public final class RemoteStateClient implements StateClient {
    private final ClientMeters meters;
    private final ReplicaSelector selector;
    private final EntryReader entryReader;
    private final PageReader pageReader;
    private final SegmentStager stager;
    private volatile long stagedEpoch;
    private LongConsumer stagingListener = epoch -> {};
    private boolean isClosed;

    /**
     * @param context its client index is the task index
     * @param shards the task's shards in ascending order
     * @param parent the attempt's parent checkpoint
     */
    public RemoteStateClient(
            ClientContext context, int[] shards, CheckpointId parent, Placement placement, MeterRegistry registry) {
        meters = new ClientMeters(registry, context.client().index());
        selector = new ReplicaSelector(context, placement);
        entryReader = new EntryReader(context, selector, meters, parent);
        pageReader = new PageReader(context, selector);
        stager = new SegmentStager(context, meters, shards, parent, placement);
        stagedEpoch = parent.epoch();
    }

    @Override
    public void readEntry(Read read) {
        entryReader.queueRead(read);
    }

    @Override
    public void flushReads() {
        entryReader.flushReads();
    }

    @Override
    public void setReadFloor(CheckpointId floor) {
        entryReader.raiseFloor(floor);
    }

    @Override
    public void scanEntries(
            int shard, CheckpointId floor, byte[] fromKey, byte[] toKey, int maxEntryCount, PageCallback callback) {
        pageReader.scanEntries(shard, floor, false, fromKey, toKey, maxEntryCount, callback);
    }

    /** {@code listener} receives each epoch when its staging starts. */
    public void setStagingListener(LongConsumer listener) {
        stagingListener = listener;
    }

    @Override
    public void stageEpoch(long epoch, long watermark, List<StorageMessage.Segment> segments, IntConsumer onDurable) {
        if (!isClosed) {
            stagingListener.accept(epoch);
            stager.stageEpoch(epoch, watermark, segments, onDurable);
            stagedEpoch = epoch;
        }
    }

    @Override
    public void completeCheckpoint(long epoch) {
        stager.completeCheckpoint(epoch);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            entryReader.close();
            pageReader.close();
            stager.close();
            meters.removeMeters();
        }
    }

    /** Receives a response whose {@link StorageMessage#client} is this client. */
    public void handleResponse(String nodeName, StorageMessage response) {
        if (response instanceof StorageMessage.ReadResponse readResponse) {
            entryReader.handleResponse(readResponse);
        } else if (response instanceof StorageMessage.StageResponse stageResponse) {
            stager.handleResponse(nodeName, stageResponse);
        } else {
            pageReader.handleResponse(response);
        }
    }

    public void handleDisconnect(String nodeName) {
        selector.handleDisconnect(nodeName);
    }

    /** Switches to a placement with a higher version, whose endpoints are registered with the transport. */
    public void updatePlacement(Placement placement) {
        selector.updatePlacement(placement);
        stager.updatePlacement(placement);
    }

    /** Returns the last epoch that the task has drained and staged. Any thread may call it. */
    public long getStagedEpoch() {
        return stagedEpoch;
    }
}
