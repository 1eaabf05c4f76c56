package io.keylane.engine.edit;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.EditMessage.EditGrant;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Lowers all watermarks of a job, which makes entries readable again that had expired. Each replica has reclaimed other
 * ones of them, and may be about to reclaim more. So each such entry that any replica still has is first written again,
 * and the last commit lowers the watermarks. Until then, the edit changes nothing that the job can read.
 *
 * <p>Thread ownership: the editor's loop.
 */
public final class WatermarkLowering {
    private static final int PAGE_ENTRY_COUNT = 4096;
    private static final int MAX_EPOCH_BYTES = 16 << 20;
    private static final int MAX_OPEN_RANGE_COUNT = 16;

    /** The commit that lowered the watermarks, and the number of entries that are readable again. */
    public record Result(CheckpointId checkpoint, long restoredEntryCount) {}

    private record Page(byte[] entries, boolean isLast) {}

    private final StateEditor editor;
    private final long watermark;
    private final long oldExpiryLimit;
    private final ArrayDeque<ShardRange> unreadRanges;
    private final ShardEntries writes = new ShardEntries();
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final AtomicLong scannedBytes = new AtomicLong();
    private int openRangeCount;
    private boolean isCommitPending;
    private long entryCount;

    public WatermarkLowering(StateEditor editor, EditGrant grant, long watermark) {
        this.editor = editor;
        this.watermark = watermark;
        this.oldExpiryLimit = grant.expiryLimit();
        unreadRanges =
                new ArrayDeque<>(ShardRange.listShardRanges(grant.placement().getShardCount()));
    }

    /** The caller then finishes the edit. */
    public CompletableFuture<Result> startLowering() {
        openRanges();
        editor.propagateFailure(result);
        return result;
    }

    /** Any thread may call it. */
    public long getScannedBytes() {
        return scannedBytes.get();
    }

    private void openRanges() {
        while (!isCommitPending && openRangeCount < MAX_OPEN_RANGE_COUNT && !unreadRanges.isEmpty()) {
            scanReplicas(unreadRanges.removeFirst());
        }
        if (!isCommitPending && openRangeCount == 0) {
            byte[] key = StorageKeys.getFragmentWatermarkKey();
            for (int shard = 0; shard < editor.getPlacement().getShardCount(); shard++) {
                Entries.writeKey(writes.getWriter(shard), key, 0, key.length);
                Entries.writeAbsentCell(writes.getWriter(shard));
            }
            var unused = editor.writeEpoch(writes.takeEntries(), "", watermark)
                    .thenAccept(checkpoint -> result.complete(new Result(checkpoint, entryCount)));
        }
    }

    private void scanReplicas(ShardRange range) {
        List<Page> pages = new ArrayList<>();
        openRangeCount++;
        for (int replicaIndex = 0; replicaIndex < Placement.REPLICA_COUNT; replicaIndex++) {
            editor.scanReplica(replicaIndex, range, PAGE_ENTRY_COUNT, (entries, isLast) -> {
                pages.add(new Page(entries, isLast));
                if (pages.size() == Placement.REPLICA_COUNT) {
                    handlePages(range, pages);
                }
            });
        }
    }

    private void handlePages(ShardRange range, List<Page> pages) {
        // Only the keys below the end of the shortest page are known from all replicas.
        ShardRange remainder = pages.stream()
                .filter(page -> !page.isLast())
                .map(page -> range.continueAfter(page.entries()))
                .min(Comparator.comparing(ShardRange::fromKey, Arrays::compareUnsigned))
                .orElse(null);
        Set<ByteBuffer> writtenKeys = new HashSet<>();
        for (Page page : pages) {
            copyExpiredEntries(range.shard(), page.entries(), remainder, writtenKeys);
            scannedBytes.addAndGet(page.entries().length);
        }
        if (remainder != null) {
            unreadRanges.addFirst(remainder);
        }
        openRangeCount--;
        if (!isCommitPending && writes.getByteCount() > MAX_EPOCH_BYTES) {
            isCommitPending = true;
            var unused = editor.writeEpoch(writes.takeEntries(), "").thenRun(() -> {
                isCommitPending = false;
                openRanges();
            });
        }
        openRanges();
    }

    private void copyExpiredEntries(
            int shard, byte[] page, @Nullable ShardRange remainder, Set<ByteBuffer> writtenKeys) {
        EntryCursor entry = new EntryCursor();
        for (ByteReader reader = new ByteReader(page); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            entry.readEntry(reader);
            if (entry.isLive(watermark) && !entry.isLive(oldExpiryLimit)) {
                byte[] key = Arrays.copyOfRange(page, entry.getKeyOffset(), entry.getCellOffset());
                if ((remainder == null || Arrays.compareUnsigned(key, remainder.fromKey()) < 0)
                        && writtenKeys.add(ByteBuffer.wrap(key))) {
                    writes.getWriter(shard).writeBytes(page, start, reader.getPosition() - start);
                    entryCount++;
                }
            }
        }
    }
}
