package io.keylane.engine.worker;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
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
 */
final class WarmUpEnvironment extends ForwardingEnvironment {
    private final CheckpointId floor;
    private final BiConsumer<String, StorageMessage> responseHandler;

    /** {@code responseHandler} receives the local responses on the main loop. */
    WarmUpEnvironment(Environment environment, CheckpointId floor, BiConsumer<String, StorageMessage> responseHandler) {
        super(environment);
        this.floor = floor;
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
            super.sendMessage(nodeName, new ReadRequest(read.client(), floor, read.reads()));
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

    private void sendResponse(String nodeName, StorageMessage response) {
        getMainLoop().execute(() -> responseHandler.accept(nodeName, response));
    }
}
