package io.keylane.storage.repair;

import io.keylane.protocol.message.RepairMessage.SnapshotQuery;
import io.keylane.protocol.message.RepairMessage.SnapshotRenewal;
import io.keylane.protocol.message.RepairMessage.SnapshotRequest;
import io.keylane.protocol.message.RepairMessage.SnapshotResponse;
import io.keylane.protocol.message.RepairMessage.SnapshotSummary;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.Purpose;
import io.keylane.protocol.message.RunMessage.RunFormat;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.Throttle;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the runs of one job's snapshots. A peer's snapshots keep their runs on disk, whatever the store merges, until
 * that peer stops renewing them.
 *
 * <p>Thread ownership: the main loop, except {@link #describeSnapshots} and {@link #readPages}.
 */
final class SnapshotServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotServer.class);

    /** A session without a renewal ends after this many repair timeouts. */
    private static final int SESSION_TIMEOUT_FACTOR = 20;

    private record Source(ShardReplica shard, long generation, ShardSnapshot snapshot) {}

    private static final class Session {
        final long requestId;
        final Map<Integer, Source> sourcesByShard = new LinkedHashMap<>();
        long renewalNanos;

        Session(long requestId, long nowNanos) {
            this.requestId = requestId;
            this.renewalNanos = nowNanos;
        }
    }

    private final StorageContext context;
    private final JobReplica job;
    private final Throttle throttle;
    private final Map<String, Session> sessionsByPeer = new TreeMap<>();

    SnapshotServer(StorageContext context, JobReplica job, Throttle throttle) {
        this.context = context;
        this.job = job;
        this.throttle = throttle;
    }

    /** Called periodically. */
    void closeExpiredSessions() {
        long timeoutNanos =
                SESSION_TIMEOUT_FACTOR * context.getSettings().repair().timeoutNanos();
        sessionsByPeer.entrySet().stream()
                .filter(entry -> context.getNanos() - entry.getValue().renewalNanos >= timeoutNanos)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeSession);
    }

    void handleSnapshotRequest(String peer, SnapshotRequest request) {
        if (findSession(peer, request.requestId()) != null) {
            // A duplicate would replace the snapshots that the peer is reading by later ones.
            return;
        }
        closeSession(peer);
        sessionsByPeer.put(peer, new Session(request.requestId(), context.getNanos()));
        List<ShardReplica> shards = new ArrayList<>();
        for (SnapshotQuery query : request.queries()) {
            ShardReplica shard = job.findShard(query.shard());
            if (shard != null
                    && shard.isOwned()
                    && shard.getState() == ShardReplica.State.LIVE
                    && !query.minCheckpoint().isAfter(shard.getApplied())) {
                shards.add(shard);
            }
        }
        long generation = job.getGeneration();
        context.computeResult(
                context.getApplyLoop(),
                () -> shards.stream()
                        .map(shard -> new Source(shard, generation, context.openSnapshot(shard.getStoreShard())))
                        .toList(),
                sources -> offerSnapshots(peer, request.requestId(), sources));
    }

    private void offerSnapshots(String peer, long requestId, List<Source> sources) {
        Session session = findSession(peer, requestId);
        if (session == null) {
            sources.forEach(source -> context.closeSnapshot(source.snapshot));
            return;
        }
        sources.forEach(source -> session.sourcesByShard.put(source.shard.getIndex(), source));
        context.computeResult(
                context.getCopyLoop(),
                () -> describeSnapshots(sources),
                snapshots -> context.sendMessage(
                        peer,
                        new SnapshotResponse(
                                job.getJobId(), requestId, job.getProgress().toMessage(), snapshots, false)));
    }

    /** Runs on the copy loop. */
    private List<SnapshotSummary> describeSnapshots(List<Source> sources) {
        List<SnapshotSummary> summaries = new ArrayList<>();
        for (Source source : sources) {
            ShardPosition position = source.snapshot.getPosition();
            try {
                summaries.add(new SnapshotSummary(
                        source.shard.getIndex(),
                        position.checkpoint(),
                        position.watermark(),
                        source.snapshot.listRuns()));
            } catch (StoreException exception) {
                handleCorruption(source, exception);
            }
        }
        return summaries;
    }

    void handleRenewal(String peer, SnapshotRenewal renewal) {
        Session session = findSession(peer, renewal.requestId());
        if (session != null) {
            session.renewalNanos = context.getNanos();
            BitSet retainedShards = new BitSet();
            Arrays.stream(renewal.shards()).forEach(retainedShards::set);
            closeSnapshots(session, retainedShards);
        }
    }

    /** A request above the repair rate gets no page, and its sender asks again. */
    void handleRunRequest(String peer, RunRequest request) {
        boolean isThrottled = request.purpose() == Purpose.REPAIR;
        if (isThrottled && !throttle.allowsRequest(context.getNanos())) {
            sendPages(peer, request, List.of());
            return;
        }
        Session session = sessionsByPeer.get(peer);
        RunFormat format = context.getStore().getRunFormat();
        if (!format.equals(request.format())) {
            LOGGER.error("Node {} cannot copy runs: it has {}, and this node has {}", peer, request.format(), format);
            session = null;
        }
        Map<Integer, Source> sources = session == null ? new HashMap<>() : new HashMap<>(session.sourcesByShard);
        // Entries that have turned out to be wrong must not spread.
        sources.values().removeIf(source -> source.shard.getState() == ShardReplica.State.DAMAGED);
        context.computeResult(context.getCopyLoop(), () -> readPages(sources, request.queries()), pages -> {
            if (isThrottled) {
                throttle.recordUsage(
                        pages.stream().mapToLong(RunPage::countBytes).sum(), context.getNanos());
            }
            sendPages(peer, request, pages);
        });
    }

    private void sendPages(String peer, RunRequest request, List<RunPage> pages) {
        context.sendMessage(peer, new RunResponse(request.requestId(), request.purpose(), pages));
    }

    /** Runs on the copy loop. It answers the first {@code queries}, up to the page size. */
    private List<RunPage> readPages(Map<Integer, Source> sources, List<RunQuery> queries) {
        List<RunPage> pages = new ArrayList<>();
        long remainingBytes =
                Math.min(RunPage.MAX_BYTES, context.getSettings().repair().pageBytes());
        while (remainingBytes > 0 && pages.size() < queries.size()) {
            RunQuery query = queries.get(pages.size());
            RunPage page = readPage(sources.get(ShardReplica.getIndex(query.shard())), query, remainingBytes);
            remainingBytes -= page.countBytes();
            pages.add(page);
        }
        return pages;
    }

    private RunPage readPage(@Nullable Source source, RunQuery query, long maxBytes) {
        if (source != null) {
            try {
                return source.snapshot.readRun(query, maxBytes);
            } catch (StoreException exception) {
                handleCorruption(source, exception);
            }
        }
        return RunPage.createEmpty(Availability.UNAVAILABLE);
    }

    private void handleCorruption(Source source, StoreException exception) {
        context.recordCorruption(exception);
        context.runOnMainLoop(() -> {
            if (source.shard.getGeneration() <= source.generation) {
                job.markDamaged(source.shard);
            }
        });
    }

    private @Nullable Session findSession(String peer, long requestId) {
        Session session = sessionsByPeer.get(peer);
        return session != null && session.requestId == requestId ? session : null;
    }

    private void closeSession(String peer) {
        Session session = sessionsByPeer.remove(peer);
        if (session != null) {
            closeSnapshots(session, new BitSet());
        }
    }

    private void closeSnapshots(Session session, BitSet retainedShards) {
        for (Source source : List.copyOf(session.sourcesByShard.values())) {
            if (!retainedShards.get(source.shard.getIndex())) {
                session.sourcesByShard.remove(source.shard.getIndex());
                context.closeSnapshot(source.snapshot);
            }
        }
    }
}
