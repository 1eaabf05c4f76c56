package io.keylane.storage.read;

import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.OutboxRequest;
import io.keylane.protocol.message.StorageMessage.OutboxResponse;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.ScanResponse;
import io.keylane.protocol.message.StorageMessage.StageQuery;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import java.util.List;

/** Creates the responses that refuse whole requests. */
public final class Refusals {
    private Refusals() {}

    public static boolean isRequest(StorageMessage message) {
        return message instanceof ReadRequest
                || message instanceof StageRequest
                || message instanceof StageQuery
                || message instanceof ScanRequest
                || message instanceof OutboxRequest;
    }

    /** Requires {@link #isRequest}. */
    public static StorageMessage createRefusal(StorageMessage request, Status status) {
        if (request instanceof ReadRequest read) {
            return new ReadResponse(
                    read.client(),
                    status,
                    KeyReads.parseReads(read.reads()).encodeReadIds(0).toByteArray());
        } else if (request instanceof StageRequest stage) {
            return new StageResponse(stage.client(), stage.requestId(), stage.checkpoint(), status, new int[0]);
        } else if (request instanceof StageQuery query) {
            return new StageResponse(query.client(), query.requestId(), query.checkpoint(), status, new int[0]);
        } else if (request instanceof ScanRequest scan) {
            return new ScanResponse(scan.client(), scan.requestId(), status, new byte[0], false);
        }
        OutboxRequest outbox = (OutboxRequest) request;
        return new OutboxResponse(outbox.client(), outbox.requestId(), status, outbox.afterEpoch(), List.of());
    }
}
