package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ProgressReporter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Saves the shards of a pinned checkpoint from all storage nodes at once, each from a replica that another one confirms. */
final class ShardCopier implements SharedDownload.Downloader, PinnedRuns {
    private static final int STREAMS_PER_CONNECTION = 3;

    /** Each connection has one thread for the network and TLS. */
    private static final int MAX_CONNECTION_COUNT =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    private final ClusterAccess access;
    private final TransferPlan plan;
    private final SavepointRuns baseRuns;
    private final RunTransfer transfer;
    private final AtomicLong copiedBytes;
    private final ProgressReporter progress;
    private final Set<String> unreachableNodes = ConcurrentHashMap.newKeySet();
    private final Set<String> failedUploaders = ConcurrentHashMap.newKeySet();
    private final Map<Integer, List<SavedRun>> runsByShard = new ConcurrentSkipListMap<>();
    private final AtomicInteger formatVersion = new AtomicInteger();

    /** A shard that another machine has claimed counts as finished. */
    private final double[] finishedFractionsByShard;

    /** @param copiedBytes counts what the storage nodes read for the savepoint */
    ShardCopier(
            ClusterAccess access,
            TransferPlan plan,
            SavepointRuns baseRuns,
            RunTransfer transfer,
            AtomicLong copiedBytes) {
        this.access = access;
        this.plan = plan;
        this.baseRuns = baseRuns;
        this.transfer = transfer;
        this.copiedBytes = copiedBytes;
        progress = new ProgressReporter("Copying checkpoint " + plan.checkpoint());
        finishedFractionsByShard = new double[plan.placement().getShardCount()];
    }

    private interface ShardTask {
        void runTask(BackupConnection connection, int shard) throws IOException;
    }

    /** Returns the runs of the base that a replica has at the pinned checkpoint. */
    Set<Long> listReusableRunIds() throws IOException {
        return baseRuns.shards().isEmpty()
                ? Set.of()
                : baseRuns.listRuns().stream()
                        .map(SavedRun::parseId)
                        .filter(listRunIds()::contains)
                        .collect(Collectors.toSet());
    }

    @Override
    public CheckpointId getCheckpoint() {
        return plan.checkpoint();
    }

    @Override
    public boolean isPinned(CheckpointId checkpoint) {
        try (var connection = new BackupConnection(access, plan.placement(), unreachableNodes)) {
            return IntStream.range(0, Placement.REPLICA_COUNT).anyMatch(index -> connection
                    .sendRequest(
                            getReplicaName(0, index),
                            new PinnedRunRequest(
                                    plan.jobId(), connection.createRequestId(), JobProgress.NONE, checkpoint, 0, null),
                            PinnedRunResponse.class)
                    .filter(response -> response.format() != null)
                    .isPresent());
        }
    }

    @Override
    public Set<Long> listRunIds() throws IOException {
        Set<Long> runIds = ConcurrentHashMap.newKeySet();
        runForEachShard((connection, shard) -> {
            List<PinnedReplica.RunListing> listings = openReplicas(connection, shard, byteCount -> {}).stream()
                    .flatMap(replica -> replica.listRuns().stream())
                    .toList();
            if (listings.isEmpty()) {
                throw createUnservedShardFailure(shard);
            }
            listings.forEach(listing -> listing.runs().forEach(run -> runIds.add(run.runId())));
        });
        return runIds;
    }

    private ClusterUnavailableException createUnservedShardFailure(int shard) {
        return new ClusterUnavailableException(
                "No storage node served shard=%d of checkpoint %s".formatted(shard, plan.checkpoint()));
    }

    @Override
    public DownloadedShards downloadShards(SharedDownload.Claims claims) throws IOException {
        transfer.beginShards();
        runForEachShard((connection, shard) -> {
            if (claims.tryClaimShard(shard)) {
                copyShard(connection, shard);
            }
            recordProgress(shard, 1, 0);
        });
        transfer.finishShards();
        return new DownloadedShards(formatVersion.get(), Map.copyOf(runsByShard));
    }

    private void runForEachShard(ShardTask task) throws IOException {
        Queue<Integer> shards = new ConcurrentLinkedQueue<>(interleaveShards());
        List<BackupConnection> connections = new ArrayList<>();
        try {
            List<Futures.Task> streams = new ArrayList<>();
            while (streams.size()
                    < transfer.getStreamCount(plan.placement().nodes().size())) {
                int connectionIndex = streams.size() / STREAMS_PER_CONNECTION % MAX_CONNECTION_COUNT;
                if (connectionIndex == connections.size()) {
                    connections.add(new BackupConnection(access, plan.placement(), unreachableNodes));
                }
                BackupConnection connection = connections.get(connectionIndex);
                streams.add(() -> {
                    for (Integer shard = shards.poll(); shard != null; shard = shards.poll()) {
                        task.runTask(connection, shard);
                    }
                });
            }
            Futures.runTasks(streams, streams.size());
        } finally {
            connections.forEach(BackupConnection::close);
        }
    }

    /** Returns the shards of all first replicas in turn, so that all nodes send at once. */
    private List<Integer> interleaveShards() {
        Map<String, Integer> countsByNode = new TreeMap<>();
        int[] turns = new int[plan.placement().getShardCount()];
        Arrays.setAll(turns, shard -> countsByNode.merge(getReplicaName(shard, 0), 1, Integer::sum));
        return IntStream.range(0, turns.length)
                .boxed()
                .sorted(Comparator.comparingInt(shard -> turns[shard]))
                .toList();
    }

    private String getReplicaName(int shard, int replicaIndex) {
        return plan.placement()
                .nodes()
                .get(plan.placement().getReplica(shard, replicaIndex))
                .name();
    }

    /** The replicas' newest runs differ, so each savepoint prefers the same one. */
    private void copyShard(BackupConnection connection, int shard) throws IOException {
        AtomicLong shardBytes = new AtomicLong();
        LongConsumer progressListener = byteCount ->
                recordProgress(shard, (double) byteCount / (double) Math.max(1, shardBytes.get()), byteCount);
        copyFromAnyReplica(openReplicas(connection, shard, progressListener), shardBytes);
    }

    private List<PinnedReplica> openReplicas(BackupConnection connection, int shard, LongConsumer progressListener) {
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .<PinnedReplica>mapToObj(index ->
                        new RemoteReplica(connection, plan, getReplicaName(shard, index), shard, progressListener))
                .toList();
    }

    /** A node whose object storage has failed comes last, because each of its failures takes all attempts of a request. */
    private void copyFromAnyReplica(List<PinnedReplica> replicas, AtomicLong shardBytes) throws IOException {
        int shard = replicas.get(0).getShard();
        var sources = new ShardSources(replicas, baseRuns.listRunIds(shard));
        Set<String> lastNodes = Set.copyOf(failedUploaders);
        ObjectStoreException uploadFailure = null;
        for (PinnedReplica replica : replicas.stream()
                .sorted(Comparator.comparing(candidate -> lastNodes.contains(candidate.getNodeName())))
                .toList()) {
            try {
                if (sources.isSource(replica) && tryCopyShard(replica, shardBytes)) {
                    return;
                }
            } catch (ObjectStoreException exception) {
                uploadFailure = exception;
                if (failedUploaders.add(replica.getNodeName())) {
                    System.err.printf("%s. Asking another replica.%n", exception.getMessage());
                }
            }
        }
        if (uploadFailure != null) {
            throw uploadFailure;
        }
        throw createUnservedShardFailure(shard);
    }

    private boolean tryCopyShard(PinnedReplica replica, AtomicLong shardBytes) throws IOException {
        PinnedReplica.RunListing listing = replica.listRuns().orElseThrow();
        shardBytes.set(listing.runs().stream().mapToLong(RunSummary::byteCount).sum());
        List<SavedRun> savedRuns = new ArrayList<>();
        for (RunSummary run : listing.runs()) {
            SavedRun savedRun = transfer.saveRun(replica, run);
            if (savedRun == null) {
                return false;
            }
            savedRuns.add(savedRun);
        }
        formatVersion.accumulateAndGet(listing.storeFormatVersion(), Math::max);
        runsByShard.put(replica.getShard(), savedRuns);
        return true;
    }

    private synchronized void recordProgress(int shard, double addedFraction, long byteCount) {
        copiedBytes.addAndGet(byteCount);
        finishedFractionsByShard[shard] = Math.min(1, finishedFractionsByShard[shard] + addedFraction);
        progress.recordProgress(
                Arrays.stream(finishedFractionsByShard).average().orElseThrow(), byteCount);
    }
}
