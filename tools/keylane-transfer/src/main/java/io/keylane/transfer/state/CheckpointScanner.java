package io.keylane.transfer.state;

import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ProgressReporter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.stateclient.StateClient;
import io.keylane.transfer.editor.PortableEntries;
import io.keylane.transfer.editor.ShardRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Visits the live entries of a pinned checkpoint on the calling thread. A range has one page in flight or queued, so
 * {@link #MAX_OPEN_RANGE_COUNT} bounds the memory, however slow the visitor is.
 */
public final class CheckpointScanner {
    static final int MAX_OPEN_RANGE_COUNT = 32;

    /** Reads pages of the pinned checkpoint. */
    interface PageSource {
        /** Calls {@code callback} at most once, on any thread. */
        void requestPage(ShardRange range, StateClient.PageCallback callback);
    }

    /** Receives pages as {@link PortableEntries} converts them. */
    public interface PageVisitor {
        void visitPage(int shard, byte[] entries, boolean isLast) throws IOException;
    }

    interface EntryVisitor {
        void visitEntry(StateEntry entry) throws IOException;
    }

    private record Page(ShardRange range, PortableEntries converter, byte[] entries, boolean isLast) {}

    private final PinnedCheckpoint checkpoint;
    private final PageSource source;
    private final Duration pageTimeout;

    CheckpointScanner(PinnedCheckpoint checkpoint, PageSource source, Duration pageTimeout) {
        this.checkpoint = checkpoint;
        this.source = source;
        this.pageTimeout = pageTimeout;
    }

    public PinnedCheckpoint getCheckpoint() {
        return checkpoint;
    }

    /** The pages of one range are in order, but ranges interleave. */
    public void scanPages(List<ShardRange> ranges, PageVisitor visitor) throws IOException {
        scanPages("Reading", ranges, visitor);
    }

    private void scanPages(String activity, List<ShardRange> ranges, PageVisitor visitor) throws IOException {
        BlockingQueue<Page> pages = new LinkedBlockingQueue<>();
        ProgressReporter progress = new ProgressReporter(activity + " checkpoint " + checkpoint.checkpoint());
        for (int openedCount = 0, finishedCount = 0; finishedCount < ranges.size(); ) {
            while (openedCount - finishedCount < MAX_OPEN_RANGE_COUNT && openedCount < ranges.size()) {
                ShardRange range = ranges.get(openedCount++);
                requestPage(range, new PortableEntries(checkpoint, range.shard()), pages);
            }
            Page page = takePage(pages);
            visitor.visitPage(page.range().shard(), page.converter().convertPage(page.entries()), page.isLast());
            if (page.isLast()) {
                finishedCount++;
            } else {
                requestPage(page.range().continueAfter(page.entries()), page.converter(), pages);
            }
            progress.recordProgress((double) finishedCount / ranges.size(), page.entries().length);
        }
    }

    long countEntries(List<ShardRange> ranges, EntryVisitor visitor) throws IOException {
        return scanRanges("Counting the entries of", ranges, visitor);
    }

    /** Visits the entries that belong to keys, and returns their number. */
    long scanRanges(List<ShardRange> ranges, EntryVisitor visitor) throws IOException {
        return scanRanges("Reading", ranges, visitor);
    }

    private long scanRanges(String activity, List<ShardRange> ranges, EntryVisitor visitor) throws IOException {
        long[] entryCount = {0};
        scanPages(
                activity,
                ranges,
                (shard, entries, isLast) -> visitEntries(entries, entry -> {
                    entryCount[0]++;
                    visitor.visitEntry(entry);
                }));
        return entryCount[0];
    }

    static void visitEntries(byte[] entries, EntryVisitor visitor) throws IOException {
        visitEntries(entries, key -> false, visitor);
    }

    static void visitEntries(byte[] entries, Predicate<byte[]> isOmitted, EntryVisitor visitor) throws IOException {
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            byte[] key = Arrays.copyOfRange(entries, cursor.getKeyOffset(), cursor.getCellOffset());
            if (!StorageKeys.isInternal(key) && !isOmitted.test(key)) {
                byte[] value = Arrays.copyOfRange(entries, cursor.getValueOffset(), reader.getPosition());
                visitor.visitEntry(new StateEntry(StorageKeys.decodeKey(key), value, cursor.getExpiry()));
            }
        }
    }

    private void requestPage(ShardRange range, PortableEntries converter, BlockingQueue<Page> pages) {
        source.requestPage(range, (entries, isLast) -> pages.add(new Page(range, converter, entries, isLast)));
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
}
