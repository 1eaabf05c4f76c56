package io.keylane.storage.read;

import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.OutboxRequest;
import io.keylane.protocol.message.StorageMessage.OutboxResponse;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.ScanResponse;
import io.keylane.protocol.message.StorageMessage.SectionRequest;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.message.StorageMessage.StageQuery;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the responses that refuse whole requests. */
public final class Refusals {
    private Refusals() {}

    /** Returns null if {@code message} is no request. */
    public static @Nullable StorageMessage refuseIfRequest(StorageMessage message, Status status) {
        if (message instanceof ReadRequest read) {
            return new ReadResponse(
                    read.client(),
                    status,
                    KeyReads.parseReads(read.reads()).encodeReadIds(0).toByteArray());
        } else if (message instanceof StageRequest stage) {
            return new StageResponse(stage.client(), stage.requestId(), stage.checkpoint(), status, new int[0]);
        } else if (message instanceof StageQuery query) {
            return new StageResponse(query.client(), query.requestId(), query.checkpoint(), status, new int[0]);
        } else if (message instanceof ScanRequest scan) {
            return createRefusal(scan, status);
        } else if (message instanceof SectionRequest sections) {
            return new SectionResponse(sections.client(), sections.requestId(), status);
        }
        return message instanceof OutboxRequest outbox ? createRefusal(outbox, status) : null;
    }

    static ScanResponse createRefusal(ScanRequest request, Status status) {
        return new ScanResponse(request.client(), request.requestId(), status, new byte[0], false);
    }

    static OutboxResponse createRefusal(OutboxRequest request, Status status) {
        return new OutboxResponse(request.client(), request.requestId(), status, request.afterEpoch(), List.of());
    }
}
