package io.keylane.storage.savepoint;

import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.RestoreFailure;
import io.keylane.protocol.message.RepairMessage.RunObject;
import io.keylane.protocol.message.RepairMessage.RunRedirect;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectPrefetcher;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of a restore from object storage, when the restoring command answers a run request with a {@link RunRedirect}. The
 * requester has a short timeout, so it gets an empty response while a read is slow, and the pages when it asks again.
 *
 * <p>Thread ownership: the main loop, except {@link Download#readPages}.
 */
public final class RunFetcher {
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The reads for one command. */
    private final class Download {
        final String tool;
        final ObjectPrefetcher prefetcher = new ObjectPrefetcher(context.getObjectStore());
        final RestoreCursor cursor = new RestoreCursor();

        /** The unanswered redirect. */
        @Nullable
        RunRedirect redirect;

        /** {@code pages} answer these, and have not been delivered. */
        List<RunQuery> answeredQueries = List.of();

        List<RunPage> pages = List.of();
        boolean isReading;
        long lastRedirectNanos;

        Download(String tool) {
            this.tool = tool;
        }

        /** Runs on a transfer thread, one call at a time. */
        List<RunPage> readPages(RunRedirect source) throws IOException {
            Map<ObjectName, Long> sizesByObject = new LinkedHashMap<>();
            source.objects()
                    .forEach(object ->
                            sizesByObject.put(new ObjectName(source.bucket(), object.key()), object.byteCount()));
            prefetcher.setSequence(sizesByObject);
            List<RunQuery> queries = listQueries(source);
            return cursor.readPages(queries, query -> {
                var name = new ObjectName(
                        source.bucket(),
                        source.objects().get(queries.indexOf(query)).key());
                return new SavedRunReader(
                        name.toString(), prefetcher.openObject(name), new RunCodec(query.runId(), source.dataKey()));
            });
        }
    }

    private final StorageContext context;
    private final BiConsumer<String, RunResponse> responseHandler;
    private final Map<String, Download> downloadsByTool = new HashMap<>();

    /** {@code responseHandler} gets the pages as if the command had sent them. */
    public RunFetcher(StorageContext context, BiConsumer<String, RunResponse> responseHandler) {
        this.context = context;
        this.responseHandler = responseHandler;
    }

    public void handleRedirect(String tool, RunRedirect redirect) {
        Download download = downloadsByTool.computeIfAbsent(tool, Download::new);
        download.redirect = redirect;
        download.lastRedirectNanos = context.getNanos();
        context.schedule(context.getSettings().repair().timeoutNanos() / 2, () -> {
            if (redirect.equals(download.redirect)) {
                deliverPages(download, redirect, List.of());
            }
        });
        advanceDownload(download);
    }

    /** Called periodically. */
    public void releaseIdleDownloads() {
        downloadsByTool
                .values()
                .removeIf(download -> context.getNanos() - download.lastRedirectNanos > IDLE_TIMEOUT_NANOS);
    }

    private void advanceDownload(Download download) {
        RunRedirect redirect = download.redirect;
        if (redirect == null || download.isReading) {
            return;
        }
        List<RunPage> pages = download.pages;
        download.pages = List.of();
        if (!pages.isEmpty() && Collections.indexOfSubList(listQueries(redirect), download.answeredQueries) == 0) {
            deliverPages(download, redirect, pages);
        } else {
            startRead(download, redirect);
        }
    }

    private void startRead(Download download, RunRedirect redirect) {
        download.isReading = true;
        TransferTasks.runTask(
                context,
                () -> download.readPages(redirect),
                pages -> {
                    download.isReading = false;
                    download.pages = pages;
                    download.answeredQueries = listQueries(redirect).subList(0, pages.size());
                    advanceDownload(download);
                },
                failure -> {
                    downloadsByTool.remove(download.tool, download);
                    context.sendMessage(
                            download.tool,
                            new RestoreFailure(
                                    redirect.jobId(),
                                    redirect.requestId(),
                                    JobProgress.NONE,
                                    ObjectStoreException.describeFailure(failure)));
                });
    }

    private void deliverPages(Download download, RunRedirect redirect, List<RunPage> pages) {
        download.redirect = null;
        responseHandler.accept(download.tool, new RunResponse(redirect.requestId(), redirect.purpose(), pages));
    }

    private static List<RunQuery> listQueries(RunRedirect redirect) {
        return redirect.objects().stream().map(RunObject::query).toList();
    }
}
