package io.keylane.storage.lookup;

import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.LookupMessage.LookupResponse;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.Throttle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Admits the lookups of all jobs. They share no thread, queue or budget with the jobs' own reads, and nothing waits for a
 * floor: a query that cannot be answered now is refused.
 *
 * <p>Thread ownership: the main loop.
 */
public final class LookupService {
    private static final int MAX_QUEUED_KEYS_PER_READER = 8192;

    /** Below this backlog a reader gets further work, which saves the wake-up of another. */
    private static final int SHORT_QUEUE_KEY_COUNT = 128;

    private static final long MAX_UNSENT_BYTES = 32 << 20;

    /** A page reads each run of its shard, whereas filters exclude most runs for a value. */
    private static final int READS_PER_PAGE = 8;

    private static final int BYTES_PER_READ = 1024;

    private static final class ReaderThread {
        final EventLoop loop;
        int queuedKeyCount;

        ReaderThread(EventLoop loop) {
            this.loop = loop;
        }
    }

    private final StorageContext context;
    private final Throttle quota;
    private final List<ReaderThread> readers = new ArrayList<>();

    public LookupService(StorageContext context) {
        this.context = context;
        this.quota = new Throttle(context.getSettings().lookups().readsPerSecond(), context.getNanos());
    }

    public void handleRequest(String senderName, JobReplica job, LookupRequest request) {
        long arrivalNanos = context.getNanos();
        int keyCount = request.queries().size();
        ReaderThread reader = selectReader();
        if (reader.queuedKeyCount >= MAX_QUEUED_KEYS_PER_READER || keyCount > LookupRequest.MAX_QUERY_COUNT) {
            refuseRequest(senderName, request, KeyStatus.UNAVAILABLE);
            return;
        } else if (!quota.allowsRequest(arrivalNanos)) {
            refuseRequest(senderName, request, KeyStatus.QUOTA_EXCEEDED);
            return;
        }
        quota.recordUsage(countReads(request), arrivalNanos);
        reader.queuedKeyCount += keyCount;
        LookupTask task = new LookupTask(context, job, request.queries());
        Runnable readUnlessExpired = () -> {
            if (context.getNanos() - arrivalNanos < ReadRequest.DEADLINE_NANOS) {
                task.readStore();
            }
        };
        context.runTask(reader.loop, readUnlessExpired, () -> {
            reader.queuedKeyCount -= keyCount;
            List<KeyResult> results = task.collectResults();
            long backlogBytes =
                    context.getEnvironment().getTransport().getBacklogBytes(senderName, TrafficClass.REQUEST);
            if (backlogBytes > MAX_UNSENT_BYTES) {
                refuseRequest(senderName, request, KeyStatus.UNAVAILABLE);
            } else {
                sendResults(senderName, results);
            }
        });
    }

    private static long countReads(LookupRequest request) {
        long readCount = 0;
        for (KeyQuery query : request.queries()) {
            StateSelection selection = query.selection();
            readCount += Math.max(1, selection.valueStateIds().length + (long) READS_PER_PAGE * selection.countPages());
        }
        return readCount;
    }

    private ReaderThread selectReader() {
        for (ReaderThread reader : readers) {
            if (reader.queuedKeyCount < SHORT_QUEUE_KEY_COUNT) {
                return reader;
            }
        }
        if (readers.size() < context.getSettings().lookups().maxReaderCount()) {
            readers.add(new ReaderThread(context.createLoop("storage-lookup-" + readers.size())));
        }
        return Collections.min(readers, Comparator.comparingInt(reader -> reader.queuedKeyCount));
    }

    private void refuseRequest(String senderName, LookupRequest request, KeyStatus status) {
        context.getMetrics().refusedLookupKeys.increment(request.queries().size());
        context.sendMessage(senderName, request.createRefusal(status));
    }

    private void sendResults(String senderName, List<KeyResult> results) {
        int answeredCount = 0;
        long byteCount = 0;
        for (KeyResult result : results) {
            answeredCount += result.status() == KeyStatus.OK ? 1 : 0;
            byteCount += result.countBytes();
        }
        context.getMetrics().lookupKeys.increment(answeredCount);
        context.getMetrics().refusedLookupKeys.increment(results.size() - answeredCount);
        quota.recordUsage(byteCount / BYTES_PER_READ, context.getNanos());
        context.sendMessage(senderName, new LookupResponse(results));
    }
}
