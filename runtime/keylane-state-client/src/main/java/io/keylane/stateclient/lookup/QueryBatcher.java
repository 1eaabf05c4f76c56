package io.keylane.stateclient.lookup;

import io.keylane.protocol.Placement;
import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends the queries of one run of the main loop as one request per node. Thread ownership: the main loop. */
final class QueryBatcher {
    private record Batch(boolean isConnected, List<KeyQuery> queries) {}

    private final EventLoop loop;
    private final Transport transport;
    private final Map<String, Batch> batchesByNode = new LinkedHashMap<>();
    private LayoutVersion version = new LayoutVersion(0, 0, 0, 0);

    QueryBatcher(Environment environment) {
        this.loop = environment.getMainLoop();
        this.transport = environment.getTransport();
    }

    /**
     * Queues {@code query} for the first connected replica from {@code firstReplicaIndex} on, or for that replica if none is
     * connected. Returns the index of the replica.
     */
    int addQuery(JobView view, KeyQuery query, int firstReplicaIndex) {
        if (!version.hasSameJob(view.getVersion())) {
            sendBatches();
            version = view.getVersion();
        }
        if (batchesByNode.isEmpty()) {
            loop.execute(this::sendBatches);
        }
        Placement placement = view.getLayout().placement();
        for (int step = 0; ; step++) {
            int replicaIndex = (firstReplicaIndex + step) % Placement.REPLICA_COUNT;
            Batch batch = batchesByNode.computeIfAbsent(
                    placement
                            .nodes()
                            .get(placement.getReplica(query.shard(), replicaIndex))
                            .name(),
                    name -> new Batch(transport.isConnected(name, TrafficClass.REQUEST), new ArrayList<>()));
            if (batch.isConnected || step == Placement.REPLICA_COUNT) {
                batch.queries.add(query);
                return replicaIndex;
            }
        }
    }

    private void sendBatches() {
        batchesByNode.forEach((nodeName, batch) -> {
            for (int start = 0; start < batch.queries.size(); start += LookupRequest.MAX_QUERY_COUNT) {
                int end = Math.min(batch.queries.size(), start + LookupRequest.MAX_QUERY_COUNT);
                transport.sendMessage(
                        nodeName,
                        new LookupRequest(version.historyId(), version.jobId(), batch.queries.subList(start, end)));
            }
        });
        batchesByNode.clear();
    }
}
