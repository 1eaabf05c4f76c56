package io.keylane.stateclient;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.StorageMessage;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * Reads from the storage nodes for all tasks of one thread, which share its requests, timers, view of the nodes' health
 * and budget for hedges and retries.
 *
 * <p>Thread ownership: the context's loop, except for the constructor.
 */
public final class ReplicaReader {
    private final ClientContext context;
    private final ReplicaSelector selector;
    private final EntryReader entryReader;
    private final PageReader pageReader;

    /** {@code parent} is the attempt's parent checkpoint, and {@code taskCount} the number of clients. */
    public ReplicaReader(ClientContext context, int taskCount, CheckpointId parent, Placement placement) {
        this.context = context;
        selector = new ReplicaSelector(context, placement);
        pageReader = new PageReader(context, selector);
        entryReader = new EntryReader(context, selector, new LargeEntryReader(pageReader), taskCount, parent);
    }

    public StateClient createClient(int taskIndex, MeterRegistry registry) {
        return new RemoteStateClient(
                context.settings().maxReadsInFlight(), entryReader, pageReader, new ClientMeters(registry, taskIndex));
    }

    /** Receives a response whose {@link StorageMessage#client} is that of the context. */
    public void handleResponse(StorageMessage response) {
        handleQueuedResponse(response, context.loop().getNanos());
    }

    /** Any thread may call it, after it has queued {@code response} for this reader's loop. */
    public boolean isUrgent(StorageMessage response) {
        return !(response instanceof StorageMessage.ReadResponse readResponse
                        && readResponse.status() == StorageMessage.Status.OK)
                || entryReader.isResponseUrgent();
    }

    /** Receives a response that has waited since {@code arrivalNanos}. That wait is not the latency of its node. */
    public void handleQueuedResponse(StorageMessage response, long arrivalNanos) {
        if (response instanceof StorageMessage.ReadResponse readResponse) {
            entryReader.handleResponse(readResponse, arrivalNanos);
        } else {
            pageReader.handleResponse(response);
        }
    }

    public void handleDisconnect(String nodeName) {
        selector.handleDisconnect(nodeName);
    }

    /** Repeats the open requests of the node, outside the budget, because they may be lost. */
    public void handleSessionReset(String nodeName) {
        entryReader.handleSessionReset(nodeName);
        pageReader.handleSessionReset(nodeName);
    }

    /** Switches to a placement with a higher version, whose endpoints are registered with the transport. */
    public void updatePlacement(Placement placement) {
        selector.updatePlacement(placement);
    }

    public void close() {
        entryReader.close();
        pageReader.close();
    }
}
