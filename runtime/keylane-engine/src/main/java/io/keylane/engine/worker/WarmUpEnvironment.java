package io.keylane.engine.worker;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.ScanResponse;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * The environment of a warm-up. Only reads of single entries leave the process. Segments are acknowledged and dropped,
 * and scans find nothing.
 *
 * <p>A warm-up has the number of a running attempt, which an earlier process or warm-up of this worker may have used too. So
 * its reads carry a masked client index, and it ignores the responses that are still due to those.
 */
final class WarmUpEnvironment extends ForwardingEnvironment {
    private static final int THREAD_INDEX_BITS = 10;

    private final CheckpointId floor;
    private final int indexMask;
    private final BiConsumer<String, StorageMessage> responseHandler;

    /** {@code warmUpId} differs between warm-ups. {@code responseHandler} receives the local responses on the main loop. */
    WarmUpEnvironment(
            Environment environment,
            CheckpointId floor,
            long warmUpId,
            BiConsumer<String, StorageMessage> responseHandler) {
        super(environment);
        this.floor = floor;
        // Positive and above each thread index, so that no masked index is also an unmasked one.
        this.indexMask = (1 << 30) | (((int) warmUpId << THREAD_INDEX_BITS) & Integer.MAX_VALUE);
        this.responseHandler = responseHandler;
    }

    @Override
    public long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
        return 0;
    }

    @Override
    public boolean isConnected(String nodeName, TrafficClass trafficClass) {
        return trafficClass != TrafficClass.REQUEST || super.isConnected(nodeName, trafficClass);
    }

    @Override
    public void sendMessage(String nodeName, Message message) {
        if (message instanceof ReadRequest read) {
            // The request's own floor may be a checkpoint of the warm-up, which storage would take for a committed one.
            super.sendMessage(nodeName, new ReadRequest(toggleMask(read.client()), floor, read.reads()));
        } else if (message instanceof StageRequest stage) {
            int[] shards = stage.blocks().stream()
                    .flatMapToInt(block -> Arrays.stream(block.shards()))
                    .toArray();
            sendResponse(
                    nodeName,
                    new StageResponse(stage.client(), stage.requestId(), stage.checkpoint(), Status.OK, shards));
        } else if (message instanceof ScanRequest scan) {
            sendResponse(nodeName, new ScanResponse(scan.client(), scan.requestId(), Status.OK, new byte[0], true));
        }
    }

    @Override
    public void setHandler(MessageHandler handler) {
        throw new IllegalStateException("The worker receives the messages of its warm-up");
    }

    /** Passes on a response from the network, unless another warm-up or attempt has sent its request. */
    void handleReadResponse(String nodeName, ReadResponse response) {
        Client client = toggleMask(response.client());
        if (client.index() >>> THREAD_INDEX_BITS == 0) {
            responseHandler.accept(
                    nodeName, new ReadResponse(client, response.status(), response.results(), response.load()));
        }
    }

    private Client toggleMask(Client client) {
        return new Client(client.jobId(), client.attempt(), client.index() ^ indexMask);
    }

    private void sendResponse(String nodeName, StorageMessage response) {
        getMainLoop().execute(() -> responseHandler.accept(nodeName, response));
    }
}
