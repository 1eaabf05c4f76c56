package io.keylane.engine.worker;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.Environment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the parts of an {@link Attempt} outlive its number. Their reads get the number of the current continuation, and their floors that of
 * the one that has committed the epoch. Frames for the other lane of the process bypass the network. Any thread may send.
 */
final class LaneEnvironment extends ForwardingEnvironment {
    /** The lane's epochs after {@code parentEpoch} belong to {@code attempt}. */
    private record Continuation(
            int attempt, long parentEpoch, @Nullable Continuation previous) {}

    private final int startAttempt;
    private final Consumer<ExchangeMessage> localReceiver;

    private volatile @Nullable Continuation latest;

    LaneEnvironment(Environment environment, int startAttempt, Consumer<ExchangeMessage> localReceiver) {
        super(environment);
        this.startAttempt = startAttempt;
        this.localReceiver = localReceiver;
    }

    /** Only the main loop calls it. */
    void addContinuation(int attempt, long parentEpoch) {
        Continuation previous = latest;
        latest = new Continuation(attempt, parentEpoch, previous);
    }

    int getAttempt() {
        Continuation continuation = latest;
        return continuation == null ? startAttempt : continuation.attempt();
    }

    @Override
    public void sendMessage(String nodeName, Message message) {
        if (message instanceof ExchangeMessage frame
                && nodeName.equals(getEndpoint().name())) {
            getMainLoop().execute(() -> localReceiver.accept(frame));
        } else {
            super.sendMessage(nodeName, latest == null ? message : renumberMessage(message));
        }
    }

    private Message renumberMessage(Message message) {
        if (message instanceof StorageMessage.ReadRequest read) {
            return new StorageMessage.ReadRequest(
                    renumberClient(read.client()), renumberFloor(read.floor()), read.reads());
        } else if (message instanceof StorageMessage.ScanRequest scan) {
            return scan.withClientAndFloor(renumberClient(scan.client()), renumberFloor(scan.floor()));
        } else if (message instanceof StorageMessage.OutboxRequest request) {
            return new StorageMessage.OutboxRequest(
                    renumberClient(request.client()),
                    request.requestId(),
                    request.shard(),
                    request.afterEpoch(),
                    request.through(),
                    request.firstPartIndex());
        } else if (message instanceof StorageMessage.SectionRequest request) {
            return new StorageMessage.SectionRequest(
                    renumberClient(request.client()),
                    request.requestId(),
                    request.receiverIndex(),
                    request.positions());
        }
        return message;
    }

    private StorageMessage.Client renumberClient(StorageMessage.Client client) {
        return new StorageMessage.Client(client.jobId(), getAttempt(), client.index());
    }

    private CheckpointId renumberFloor(CheckpointId floor) {
        Continuation continuation = latest;
        while (continuation != null && floor.epoch() <= continuation.parentEpoch()) {
            continuation = continuation.previous();
        }
        return continuation == null ? floor : new CheckpointId(continuation.attempt(), floor.epoch());
    }
}
