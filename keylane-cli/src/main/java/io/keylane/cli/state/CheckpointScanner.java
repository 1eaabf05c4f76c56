package io.keylane.cli.state;

import io.keylane.api.serialization.ByteReader;
import io.keylane.cli.admin.ClusterUnavailableException;
import io.keylane.engine.client.StateClient;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Visits the live entries of a pinned checkpoint on the calling thread. A range has one page in flight or queued, so
 * {@link #MAX_OPEN_RANGE_COUNT} bounds the memory, however slow the visitor is.
 */
final class CheckpointScanner {
    static final int MAX_OPEN_RANGE_COUNT = 32;

    /** Reads pages of the pinned checkpoint. */
    interface PageSource {
        /** Calls {@code callback} at most once, on any thread. */
        void requestPage(ShardRange range, StateClient.PageCallback callback);
    }

    interface EntryVisitor {
        /** Returns whether the scan continues. */
        boolean visitEntry(StateEntry entry) throws IOException;
    }

    private record Page(ShardRange range, byte[] entries, boolean isLast) {}

    private final PinnedCheckpoint checkpoint;
    private final PageSource source;
    private final Duration pageTimeout;

    CheckpointScanner(PinnedCheckpoint checkpoint, PageSource source, Duration pageTimeout) {
        this.checkpoint = checkpoint;
        this.source = source;
        this.pageTimeout = pageTimeout;
    }

    PinnedCheckpoint getCheckpoint() {
        return checkpoint;
    }

    /** The entries of one range are in order, but ranges interleave. */
    void scanRanges(List<ShardRange> ranges, EntryVisitor visitor) throws IOException {
        BlockingQueue<Page> pages = new LinkedBlockingQueue<>();
        Iterator<ShardRange> unopenedRanges = ranges.iterator();
        int openRangeCount = 0;
        while (openRangeCount > 0 || unopenedRanges.hasNext()) {
            if (openRangeCount < MAX_OPEN_RANGE_COUNT && unopenedRanges.hasNext()) {
                requestPage(unopenedRanges.next(), pages);
                openRangeCount++;
                continue;
            }
            Page page = takePage(pages);
            if (!visitPage(page, visitor, pages)) {
                return;
            }
            if (page.isLast()) {
                openRangeCount--;
            }
        }
    }

    private boolean visitPage(Page page, EntryVisitor visitor, BlockingQueue<Page> pages) throws IOException {
        long watermark = checkpoint.keyGroupWatermarks()[page.range().shard()];
        byte[] bytes = page.entries();
        ByteReader reader = new ByteReader(bytes);
        EntryCursor cursor = new EntryCursor();
        while (reader.getRemainingBytes() > 0) {
            cursor.readEntry(reader);
            // Replicas reclaim expired entries at different times.
            if (cursor.isLive(watermark)) {
                byte[] value = copyBytes(bytes, cursor.getValueOffset(), cursor.getValueLength());
                var key = StorageKeys.decodeKey(copyBytes(bytes, cursor.getKeyOffset(), cursor.getKeyLength()));
                if (!visitor.visitEntry(new StateEntry(key, value, cursor.getExpiry()))) {
                    return false;
                }
            }
        }
        if (!page.isLast()) {
            byte[] lastKey = copyBytes(bytes, cursor.getKeyOffset(), cursor.getKeyLength());
            requestPage(page.range().continueAfter(lastKey), pages);
        }
        return true;
    }

    private void requestPage(ShardRange range, BlockingQueue<Page> pages) {
        source.requestPage(range, (entries, isLast) -> pages.add(new Page(range, entries, isLast)));
    }

    private Page takePage(BlockingQueue<Page> pages) throws InterruptedIOException {
        try {
            Page page = pages.poll(pageTimeout.toMillis(), TimeUnit.MILLISECONDS);
            if (page == null) {
                throw new ClusterUnavailableException("No storage node served a page of checkpoint %s within %d s"
                        .formatted(checkpoint.checkpoint(), pageTimeout.toSeconds()));
            }
            return page;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The scan was interrupted");
        }
    }

    private static byte[] copyBytes(byte[] bytes, int offset, int length) {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }
}
