package io.keylane.storage.savepoint;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the run queries of one node from a savepoint. A node copies one run at a time, which stays open. Not thread-safe. */
public final class RestoreCursor implements Closeable {
    public interface RunOpener {
        SavedRunReader openRun(RunQuery query) throws IOException;
    }

    private record OpenRun(long shard, long runId, SavedRunReader reader) {}

    private @Nullable OpenRun openRun;

    /** Returns a page for each of the first {@code queries}, up to the size of a response. */
    public List<RunPage> readPages(List<RunQuery> queries, RunOpener opener) throws IOException {
        List<RunPage> pages = new ArrayList<>();
        for (long byteCount = 0; byteCount < RunPage.MAX_BYTES && pages.size() < queries.size(); ) {
            RunQuery query = queries.get(pages.size());
            if (openRun == null
                    || openRun.shard != query.shard()
                    || openRun.runId != query.runId()
                    || openRun.reader.getNextPartIndex() > query.partIndex()) {
                close();
                openRun = new OpenRun(query.shard(), query.runId(), opener.openRun(query));
            }
            RunPage page = openRun.reader.readPage(query.partIndex());
            pages.add(page);
            byteCount += page.countBytes();
        }
        return pages;
    }

    @Override
    public void close() throws IOException {
        if (openRun != null) {
            openRun.reader.close();
            openRun = null;
        }
    }
}
