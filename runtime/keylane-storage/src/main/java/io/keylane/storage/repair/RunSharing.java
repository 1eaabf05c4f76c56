package io.keylane.storage.repair;

import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RunMessage;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.Purpose;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.protocol.message.RunMessage.SealNotice;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.storage.replica.JobControl.CommitRate;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.RunExchange;
import io.keylane.store.RunExchange.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Connects the {@link RunExchange} of this node's store to those of its peers. A shard's first replica, which also gets
 * its reads, produces the merged runs. Any replica whose memtable is due announces the epoch at which all of them end it.
 *
 * <p>Thread ownership: the main loop calls the public methods, which pass the work to a loop that owns all fields.
 */
public final class RunSharing {
    /** Larger pages would leave the CPU cache between their copies, and delay the main loop. */
    private static final int PAGE_BYTES = 512 << 10;

    /** A memtable waits for its epoch for at most this many repair timeouts. */
    private static final int MAX_WAIT_TIMEOUT_COUNT = 3;

    private final StorageContext context;
    private final RunExchange exchange;
    private final EventLoop loop;
    private final String nodeName;
    private final Map<Long, List<String>> replicasByShard = new HashMap<>();
    private final OpenRequests<List<RunQuery>> requests;

    /** After a timeout or a disconnection, the store does a producer's work itself until this time. */
    private final Map<String, Long> suspensionEndsByProducer = new HashMap<>();

    private Map<Long, Long> mergeBarriers = Map.of();

    public RunSharing(StorageContext context, RunExchange exchange) {
        this.context = context;
        this.exchange = exchange;
        requests = new OpenRequests<>(context);
        loop = context.createLoop("storage-runs");
        nodeName = context.getEnvironment().getEndpoint().name();
    }

    public void updatePlacement(int jobId, Placement placement) {

        context.runTask(loop, () -> {
            for (int index = 0; index < placement.getShardCount(); index++) {
                assignRole(ShardReplica.toStoreShard(jobId, index), listReplicas(placement, index));
            }
        });
    }

    public void deleteJob(int jobId) {
        context.runTask(loop, () -> replicasByShard.keySet().stream()
                .filter(shard -> ShardReplica.getJobId(shard) == jobId)
                .toList()
                .forEach(shard -> assignRole(shard, List.of())));
    }

    private static List<String> listReplicas(Placement placement, int shard) {
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .mapToObj(index -> placement
                        .nodes()
                        .get(placement.getReplica(shard, index))
                        .name())
                .toList();
    }

    private void assignRole(long shard, List<String> replicas) {
        int index = replicas.indexOf(nodeName);
        if (index < 0) {
            replicasByShard.remove(shard);
        } else {
            replicasByShard.put(shard, replicas);
        }
        // Replicas that copy no runs still end them at the same epochs, at which a repair can continue.
        boolean isProducer = index == 0 || !context.getSettings().copiesRuns();
        exchange.setRole(shard, index < 0 ? Role.INDEPENDENT : isProducer ? Role.PRODUCER : Role.CONSUMER);
        exchange.setStandby(shard, index == 1 ? replicas.get(0) : null);
    }

    public void handleMessage(String peer, RunMessage message) {
        context.runTask(loop, () -> {
            if (message instanceof SealNotice notice) {
                exchange.scheduleSeals(notice);
            } else if (message instanceof RunRequest request) {
                context.sendMessage(
                        peer,
                        new RunResponse(
                                request.requestId(), Purpose.SHARING, exchange.answerRequest(request, PAGE_BYTES)));
            } else {
                handleResponse(peer, (RunResponse) message);
            }
        });
    }

    private void handleResponse(String producer, RunResponse response) {
        List<RunQuery> queries = requests.acceptResponse(producer, response.requestId());
        if (queries == null) {
            return;
        }
        for (int index = 0; index < response.pages().size(); index++) {
            exchange.acceptPage(queries.get(index), response.pages().get(index));
        }
        if (response.pages().stream().anyMatch(page -> page.availability() == Availability.AVAILABLE)) {
            requestRuns(producer::equals);
        }
    }

    public void handleDisconnect(String peer) {
        context.runTask(loop, () -> {
            requests.expireRequest(peer);
            suspendRequests(peer);
        });
    }

    private void suspendRequests(String producer) {
        suspensionEndsByProducer.put(
                producer, context.getNanos() + context.getSettings().repair().timeoutNanos());
    }

    /** Called periodically, with the argument of {@link RunExchange#setMergeBarriers} and the commit rate of each job. */
    public void runMaintenance(Map<Long, Long> newBarriers, List<CommitRate> rates) {
        context.runTask(loop, () -> {
            if (!newBarriers.equals(mergeBarriers)) {
                mergeBarriers = newBarriers;
                exchange.setMergeBarriers(newBarriers);
            }
            exchange.expireWaits(
                    MAX_WAIT_TIMEOUT_COUNT * context.getSettings().repair().timeoutNanos());
            Map<Integer, List<Long>> dueShardsByJob = new TreeMap<>();
            for (long shard : exchange.takeDueShards()) {
                dueShardsByJob
                        .computeIfAbsent(ShardReplica.getJobId(shard), jobId -> new ArrayList<>())
                        .add(shard);
            }
            rates.forEach(rate -> announceSeals(dueShardsByJob.getOrDefault(rate.jobId(), List.of()), rate));
            suspensionEndsByProducer.values().removeIf(endNanos -> context.getNanos() - endNanos >= 0);
            requests.removeExpired().keySet().forEach(this::suspendRequests);
            requestRuns(peer -> true);
        });
    }

    /** The epoch is about a repair delay ahead, so that no replica passes it before the notice arrives. */
    private void announceSeals(List<Long> shards, CommitRate rate) {
        Map<String, List<Long>> shardsByNode = new TreeMap<>();
        for (long shard : shards) {
            for (String replica : replicasByShard.getOrDefault(shard, List.of())) {
                shardsByNode.computeIfAbsent(replica, name -> new ArrayList<>()).add(shard);
            }
        }
        shardsByNode.forEach((replica, nodeShards) -> {
            long[] shardIds = nodeShards.stream().mapToLong(Long::longValue).toArray();
            SealNotice notice = new SealNotice(shardIds, rate.epoch(), rate.epoch() + 1 + rate.recentEpochCount() / 2);
            if (replica.equals(nodeName)) {
                exchange.scheduleSeals(notice);
            } else {
                context.sendMessage(replica, notice);
            }
        });
    }

    private void requestRuns(Predicate<String> producerFilter) {
        Map<String, List<Long>> shardsByProducer = new TreeMap<>();
        for (long shard : exchange.listWaitingShards()) {
            List<String> replicas = replicasByShard.get(shard);
            if (replicas == null) {
                exchange.abandonCopies(shard);
            } else if (producerFilter.test(replicas.get(0))) {
                shardsByProducer
                        .computeIfAbsent(replicas.get(0), name -> new ArrayList<>())
                        .add(shard);
            }
        }
        shardsByProducer.forEach(this::sendRequest);
    }

    private void sendRequest(String producer, List<Long> shards) {
        if (suspensionEndsByProducer.containsKey(producer)) {
            shards.forEach(exchange::abandonCopies);
            return;
        }
        List<RunQuery> queries = requests.isOpen(producer) ? List.of() : exchange.createQueries(shards);
        if (!queries.isEmpty()) {
            long requestId = requests.addRequest(producer, queries);
            context.sendMessage(
                    producer,
                    new RunRequest(
                            requestId, Purpose.SHARING, context.getStore().getRunFormat(), queries));
        }
    }
}
