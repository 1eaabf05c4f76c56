package io.keylane.storage.repair;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.RepairMessage.SnapshotCursor;
import io.keylane.protocol.message.RepairMessage.SnapshotPage;
import io.keylane.protocol.message.RepairMessage.SnapshotRequest;
import io.keylane.protocol.message.RepairMessage.SnapshotResponse;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.LogTrimmer;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Serves snapshots of one job's shards. Per peer, it keeps the snapshot that needed more than one page, and the log
 * after it, under a lease that each request renews. So a long copy can continue from the log.
 *
 * <p>Thread ownership: the main loop, except {@link #scanPages}.
 */
public final class SnapshotServer {
    private static final int LEASE_TIMEOUT_FACTOR = 20;

    private record Source(ShardReplica shard, long generation, ShardSnapshot snapshot, ShardPosition position) {}

    private record Session(Source source, long expiryNanos) {}

    private record ScanResult(List<SnapshotPage> pages, boolean isCorrupt) {}

    private final StorageContext context;
    private final JobReplica job;
    private final LogTrimmer trimmer;
    private final Map<String, Session> sessionsByPeer = new TreeMap<>();
    private final Map<String, Long> requestIdsByPeer = new TreeMap<>();

    public SnapshotServer(StorageContext context, JobReplica job, LogTrimmer trimmer) {
        this.context = context;
        this.job = job;
        this.trimmer = trimmer;
    }

    static long getLeaseNanos(StorageContext context) {
        return LEASE_TIMEOUT_FACTOR * context.getSettings().repair().timeoutNanos();
    }

    /** Called periodically. */
    public void closeExpiredSessions() {
        sessionsByPeer.entrySet().stream()
                .filter(entry -> context.getNanos() - entry.getValue().expiryNanos >= 0)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeSession);
    }

    public void handleRequest(String peer, SnapshotRequest request) {
        Long previousRequestId = requestIdsByPeer.put(peer, request.requestId());
        if (previousRequestId != null && previousRequestId == request.requestId()) {
            // A duplicate would replace the snapshot that the peer is reading by a later one.
            return;
        }
        BitSet refusedShards = new BitSet();
        List<ShardReplica> shards = new ArrayList<>();
        Session session = sessionsByPeer.get(peer);
        for (SnapshotCursor cursor : request.cursors()) {
            boolean isContinuation = cursor.fromKey().length > 0;
            if (isContinuation
                    && session != null
                    && session.source.shard.getIndex() == cursor.shard()
                    && session.source.position.checkpoint().equals(cursor.checkpoint())) {
                sessionsByPeer.put(peer, new Session(session.source, context.getNanos() + getLeaseNanos(context)));
                sendPages(peer, request, List.of(session.source), cursor.fromKey(), new BitSet());
                return;
            }
            ShardReplica shard = job.findShard(cursor.shard());
            if (!isContinuation
                    && shard != null
                    && shard.getState() == ShardReplica.State.LIVE
                    && !cursor.checkpoint().isAfter(shard.getApplied())) {
                shards.add(shard);
            } else if (cursor.shard() >= 0) {
                refusedShards.set(cursor.shard());
            }
        }
        long generation = job.getGeneration();
        context.computeResult(
                context.getApplyLoop(),
                () -> shards.stream()
                        .map(shard -> openSource(shard, generation))
                        .toList(),
                sources -> sendPages(peer, request, sources, new byte[0], refusedShards));
    }

    private Source openSource(ShardReplica shard, long generation) {
        ShardSnapshot snapshot = context.openSnapshot(shard.getStoreShard());
        return new Source(shard, generation, snapshot, snapshot.getPosition());
    }

    private void sendPages(
            String peer, SnapshotRequest request, List<Source> sources, byte[] fromKey, BitSet refusedShards) {
        sources.stream()
                .mapToLong(source -> source.position.checkpoint().epoch())
                .min()
                .ifPresent(epoch -> trimmer.retainSegments("snapshots " + peer, epoch, getLeaseNanos(context)));
        context.computeResult(context.getCopyLoop(), () -> scanPages(sources, fromKey), result -> {
            if (result.isCorrupt) {
                Source source = sources.get(result.pages.size());
                refusedShards.set(source.shard.getIndex());
                if (source.shard.getGeneration() <= source.generation) {
                    job.markDamaged(source.shard);
                }
            }
            if (fromKey.length == 0) {
                retainUnfinishedSource(peer, sources, result.pages);
            }
            context.sendMessage(
                    peer,
                    new SnapshotResponse(
                            job.getJobId(),
                            request.requestId(),
                            job.getProgress().toMessage(),
                            result.pages,
                            refusedShards.stream().toArray()));
        });
    }

    private void retainUnfinishedSource(String peer, List<Source> sources, List<SnapshotPage> pages) {
        for (int index = 0; index < sources.size(); index++) {
            if (index < pages.size() && !pages.get(index).isLast()) {
                closeSession(peer);
                sessionsByPeer.put(peer, new Session(sources.get(index), context.getNanos() + getLeaseNanos(context)));
            } else {
                context.closeSnapshot(sources.get(index).snapshot);
            }
        }
    }

    private void closeSession(String peer) {
        Session session = sessionsByPeer.remove(peer);
        if (session != null) {
            context.closeSnapshot(session.source.snapshot);
        }
    }

    /** Runs on the copy loop. It stops at the size limit, or at a corrupt shard. */
    private ScanResult scanPages(List<Source> sources, byte[] fromKey) {
        List<SnapshotPage> pages = new ArrayList<>();
        int maxBytes = context.getSettings().repair().pageBytes();
        long byteCount = 0;
        for (Source source : sources) {
            ByteWriter entries = new ByteWriter();
            boolean isLast;
            try {
                isLast = source.snapshot.scanEntries(
                        new ScanRange(fromKey, new byte[0], Integer.MAX_VALUE, maxBytes), entries);
            } catch (StoreException exception) {
                context.recordCorruption(exception);
                return new ScanResult(pages, true);
            }
            ShardPosition position = source.position;
            pages.add(new SnapshotPage(
                    source.shard.getIndex(),
                    position.checkpoint(),
                    position.watermark(),
                    entries.toByteArray(),
                    isLast));
            byteCount += entries.getSize();
            if (!isLast || byteCount >= maxBytes) {
                break;
            }
        }
        return new ScanResult(pages, false);
    }
}
