package io.keylane.kafka.publish;

import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;

/**
 * Confirms batches that only their leaders have acknowledged, by sending them again with {@code acks=all}. A leader recognizes a
 * producer's last five batches, appends nothing, and answers once its in-sync replicas have the first copy. The wait blocks only the
 * connections of this client, so publications continue.
 */
final class BatchRepeater {
    /** The in-sync replicas have {@code sent} at {@code baseOffset}. */
    record Confirmation(SentBatch sent, long baseOffset) {}

    private final BrokerClient client;
    private final ProducerSettings settings;

    BatchRepeater(BrokerClient client, ProducerSettings settings) {
        this.client = client;
        this.settings = settings;
    }

    /** Omits the batches that are refused or have no answer. {@code batches} has at most one per partition. */
    List<Confirmation> repeatBatches(List<SentBatch> batches) {
        List<ProduceCall> calls = new ArrayList<>();
        Map<Node, ProduceCall> lastCallsByLeader = new HashMap<>();
        for (SentBatch sent : batches) {
            Node leader = client.getView().findLeader(sent.output().getPartition());
            if (leader != null) {
                ProduceCall call = lastCallsByLeader.get(leader);
                if (call == null || !call.hasCapacity(sent.batch())) {
                    call = new ProduceCall(leader, settings, null);
                    call.requireReplication();
                    lastCallsByLeader.put(leader, call);
                    calls.add(call);
                }
                call.addBatch(sent);
            }
        }
        calls.forEach(call -> call.startCall(client));
        var retries = new RetryLoop(client, "confirm output", settings.deliveryTimeoutMillis());
        List<Confirmation> confirmations = new ArrayList<>();
        for (ProduceCall call : calls) {
            call.awaitResults(retries, (sent, result) -> {
                if (result != null && result.errorCode() == Errors.NONE.code()) {
                    confirmations.add(new Confirmation(sent, result.baseOffset()));
                }
            });
        }
        return confirmations;
    }
}
