package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.EditMessage.EditGrant;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Lowers all watermarks of a job, which makes the entries readable again that had expired and are not reclaimed. The
 * replicas have the same ones, unless release 0.2.0 or earlier has reclaimed some, or one is divergent. So the majority
 * first decides on each that a replica lacks. The last commit lowers the watermarks; until then, the edit changes
 * nothing that the job's functions can read. The window operators' records of fired timers are deleted, because the
 * timers of those times can be set again.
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

    /** By state id: {@code watermark} minus the input delay of the state's operator. */
    private final long[] stateWatermarks;

    private final long oldExpiryLimit;
    private final BitSet timerTimeStateIds;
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
        stateWatermarks = grant.catalog().schemas().stream()
                .mapToLong(schema -> schema.resolveTtlHistory()
                        .toCellWatermark(grant.catalog().computeInputWatermark(schema.operator(), watermark)))
                .toArray();
        this.oldExpiryLimit = grant.expiryLimit();
        timerTimeStateIds = findTimerTimeStates(grant.catalog().schemas());
        unreadRanges =
                new ArrayDeque<>(ShardRange.listShardRanges(grant.placement().getShardCount()));
    }

    /** Returns the ids of the states in which window operators record the time of a key's last timer. */
    public static BitSet findTimerTimeStates(List<StateSchema> schemas) {
        return findWindowStates(schemas, Set.of("timer-time"));
    }

    /** Returns the ids of the window operators' states with one of {@code stateNames}. */
    public static BitSet findWindowStates(List<StateSchema> schemas, Set<String> stateNames) {
        List<String> windowOperators = schemas.stream()
                .filter(schema -> schema.mapKeyFormat().contains("window-start("))
                .map(StateSchema::operator)
                .toList();
        BitSet stateIds = new BitSet();
        for (int stateId = 0; stateId < schemas.size(); stateId++) {
            StateSchema schema = schemas.get(stateId);
            stateIds.set(stateId, stateNames.contains(schema.state()) && windowOperators.contains(schema.operator()));
        }
        return stateIds;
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
        Map<byte[], List<ByteBuffer>> entriesByKey = new TreeMap<>(Arrays::compareUnsigned);
        for (Page page : pages) {
            collectExpiredEntries(page.entries(), remainder, entriesByKey);
            scannedBytes.addAndGet(page.entries().length);
        }
        entriesByKey.forEach((key, entries) -> reconcileReplicas(range.shard(), key, entries));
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

    private void collectExpiredEntries(
            byte[] page, @Nullable ShardRange remainder, Map<byte[], List<ByteBuffer>> entriesByKey) {
        EntryCursor entry = new EntryCursor();
        for (ByteReader reader = new ByteReader(page); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            entry.readEntry(reader);
            int stateId = StorageKeys.readStateId(
                    new ByteReader(page, entry.getKeyOffset(), entry.getCellOffset() - entry.getKeyOffset()));
            if (entry.isLive(stateId >= 0 && stateId < stateWatermarks.length ? stateWatermarks[stateId] : watermark)) {
                byte[] key = Arrays.copyOfRange(page, entry.getKeyOffset(), entry.getCellOffset());
                if ((!entry.isLive(oldExpiryLimit) || isTimerTime(key))
                        && (remainder == null || Arrays.compareUnsigned(key, remainder.fromKey()) < 0)) {
                    entriesByKey
                            .computeIfAbsent(key, unused -> new ArrayList<>())
                            .add(ByteBuffer.wrap(page, start, reader.getPosition() - start)
                                    .slice());
                }
            }
        }
    }

    private boolean isTimerTime(byte[] key) {
        int stateId = StorageKeys.readStateId(new ByteReader(key));
        return stateId >= 0 && timerTimeStateIds.get(stateId);
    }

    /** {@code entries} has one element for each replica that has {@code key}. */
    private void reconcileReplicas(int shard, byte[] key, List<ByteBuffer> entries) {
        ByteBuffer entry =
                Collections.max(entries, Comparator.comparingInt(other -> Collections.frequency(entries, other)));
        int replicaCount = Collections.frequency(entries, entry);
        if (replicaCount < Placement.WRITE_QUORUM || isTimerTime(key)) {
            // Without a majority, it may be a value that the job has removed, whose tombstone the other replicas have
            // dropped.
            Entries.writeKey(writes.getWriter(shard), key, 0, key.length);
            Entries.writeAbsentCell(writes.getWriter(shard));
            return;
        }
        entryCount++;
        if (replicaCount < Placement.REPLICA_COUNT) {
            writes.getWriter(shard).writeBytes(entry.array(), entry.arrayOffset(), entry.remaining());
        }
    }
}
