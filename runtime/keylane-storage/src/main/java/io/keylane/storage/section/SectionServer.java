package io.keylane.storage.section;

import io.keylane.protocol.message.StorageMessage.SectionPosition;
import io.keylane.protocol.message.StorageMessage.SectionRequest;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.log.LogReader;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Serves the committed sections of one job, from memory or from the log.
 *
 * <p>Invariant: a response has consecutive epochs of each sender. A section that this replica lacks is refused, and never passed over or served as empty.
 *
 * <p>Thread ownership: the main loop.
 */
public final class SectionServer {
    /** The senders of a request have equal parts, which each may exceed by one section. */
    private static final long RESPONSE_BYTES = 1 << 20;

    private static final int STAGING_BYTES_PER_CACHE_BYTE = 8;
    private static final long MAX_CACHE_BYTES = 32 << 20;
    private static final long CACHE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_LOG_REQUEST_COUNT = 16;

    private final StorageContext context;
    private final JobReplica job;
    private final OutboxCache cache;
    private int logRequestCount;
    private long lastRequestNanos;

    public SectionServer(StorageContext context, JobReplica job) {
        this.context = context;
        this.job = job;
        cache = new OutboxCache(Math.min(
                MAX_CACHE_BYTES, context.getSettings().staging().memoryBytes() / STAGING_BYTES_PER_CACHE_BYTE));
        job.setSegmentListener(cache::addSegment);
    }

    public void handleRequest(String senderName, SectionRequest request) {
        lastRequestNanos = context.getNanos();
        List<SectionPage> pages = new ArrayList<>();
        for (SectionPosition position : request.positions()) {
            job.learnLaneCommit(position.shard(), position.floor());
            ShardReplica shard = job.findShard(position.shard());
            if (shard != null && canServe(shard, position, request.client().attempt())) {
                cache.includeShard(position.shard());
                var page = new SectionPage(shard, position.afterEpoch(), cache);
                if (page.isCached() || canReadLog()) {
                    pages.add(page);
                }
            }
        }
        Runnable readTask = () -> {
            var reader = new LogReader(context);
            pages.forEach(page -> page.readSections(reader, request.receiverIndex(), RESPONSE_BYTES / pages.size()));
        };
        if (pages.stream().allMatch(SectionPage::isCached)) {
            readTask.run();
            sendResponse(senderName, request, pages);
            return;
        }
        logRequestCount++;
        job.getLog()
                .runWhenDurable(() -> context.runTask(context.getLogReadLoop(), readTask, () -> {
                    logRequestCount--;
                    pages.forEach(SectionPage::discardCorruptOutbox);
                    sendResponse(senderName, request, pages);
                }));
    }

    /** Frees the cache of a job whose lanes have stopped. */
    public void releaseUnusedCache() {
        if (context.getNanos() - lastRequestNanos > CACHE_TIMEOUT_NANOS) {
            cache.clear();
        }
    }

    /** A later attempt may have other lanes under the same indexes. */
    private boolean canServe(ShardReplica shard, SectionPosition position, int attempt) {
        return job.isServing(shard)
                && shard.getLaneCommitted().attempt() <= attempt
                && !position.floor().isAfter(shard.getLaneCommitted())
                && position.afterEpoch() >= shard.getHistory().getOutboxFloorEpoch();
    }

    private boolean canReadLog() {
        return logRequestCount < MAX_LOG_REQUEST_COUNT
                && job.getLog().getFailure().isEmpty()
                && !job.getLog().isStalled();
    }

    private void sendResponse(String senderName, SectionRequest request, List<SectionPage> pages) {
        boolean isComplete =
                pages.size() == request.positions().size() && pages.stream().noneMatch(SectionPage::isSectionMissing);
        context.sendMessage(
                senderName,
                new SectionResponse(
                        request.client(),
                        request.requestId(),
                        isComplete ? Status.OK : Status.UNAVAILABLE,
                        pages.stream()
                                .flatMap(page -> page.getSections().stream())
                                .toList(),
                        pages.stream().anyMatch(SectionPage::hasMoreSections)));
    }
}
