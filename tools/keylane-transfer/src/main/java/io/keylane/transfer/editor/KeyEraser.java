package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.EditMessage.EditGrant;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Deletes all state and timers of some keys of one operator, in one checkpoint.
 *
 * <p>Thread ownership: the editor's loop.
 */
public final class KeyEraser {
    private static final int PAGE_ENTRY_COUNT = 4096;
    private static final int MAX_EPOCH_BYTES = 16 << 20;
    private static final int MAX_OPEN_RANGE_COUNT = 64;

    /** The commit of an erasure, the shards of its keys, and the keys that had no entry. */
    public record Erasure(CheckpointId checkpoint, long entryCount, int[] shards, Set<ByteBuffer> unmatchedKeys) {}

    private final StateEditor editor;
    private final Set<ByteBuffer> keys = new HashSet<>();
    private final Set<ByteBuffer> unmatchedKeys = new HashSet<>();
    private final Set<Integer> stateIds = new TreeSet<>();
    private final Set<Integer> shards = new TreeSet<>();
    private final ArrayDeque<ShardRange> unreadRanges = new ArrayDeque<>();
    private final CompletableFuture<Erasure> result = new CompletableFuture<>();
    private final ShardEntries deletions = new ShardEntries();
    private int openRangeCount;
    private long entryCount;

    private KeyEraser(StateEditor editor, EditGrant grant, String operator, List<byte[]> erasedKeys) {
        this.editor = editor;
        List<StateSchema> schemas = grant.catalog().schemas();
        IntStream.range(0, schemas.size())
                .filter(stateId -> schemas.get(stateId).operator().equals(operator))
                .forEach(stateIds::add);
        for (byte[] key : erasedKeys) {
            int shard = KeyGroups.getKeyGroup(key, grant.placement().getShardCount());
            keys.add(ByteBuffer.wrap(key));
            unmatchedKeys.add(ByteBuffer.wrap(key));
            stateIds.forEach(stateId -> unreadRanges.add(ShardRange.ofState(shard, stateId, key)));
            if (shards.add(shard)) {
                unreadRanges.addAll(ShardRange.listTimerRanges(shard));
            }
        }
    }

    /** Erases {@code keys}, of which there is at least one. The caller then finishes the edit. */
    public static CompletableFuture<Erasure> eraseKeys(
            StateEditor editor, EditGrant grant, String operator, List<byte[]> keys) {
        KeyEraser eraser = new KeyEraser(editor, grant, operator, keys);
        eraser.openRanges();
        editor.propagateFailure(eraser.result);
        return eraser.result;
    }

    private void openRanges() {
        while (openRangeCount < MAX_OPEN_RANGE_COUNT && !unreadRanges.isEmpty()) {
            ShardRange range = unreadRanges.removeFirst();
            openRangeCount++;
            editor.scanEntries(range, PAGE_ENTRY_COUNT, (page, isLast) -> handlePage(range, page, isLast));
        }
        if (openRangeCount == 0) {
            int[] shardArray = shards.stream().mapToInt(Integer::intValue).toArray();
            var unused = editor.writeEpoch(deletions.takeEntries(), "")
                    .thenAccept(checkpoint ->
                            result.complete(new Erasure(checkpoint, entryCount, shardArray, unmatchedKeys)));
        }
    }

    private void handlePage(ShardRange range, byte[] page, boolean isLast) {
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(page); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            byte[] storageKey = Arrays.copyOfRange(page, cursor.getKeyOffset(), cursor.getCellOffset());
            StorageKeys.DecodedKey decoded = StorageKeys.decodeKey(storageKey);
            if (stateIds.contains(decoded.stateId()) && keys.contains(ByteBuffer.wrap(decoded.key()))) {
                ByteWriter writer = deletions.getWriter(range.shard());
                Entries.writeKey(writer, storageKey, 0, storageKey.length);
                Entries.writeAbsentCell(writer);
                entryCount++;
                unmatchedKeys.remove(ByteBuffer.wrap(decoded.key()));
            }
        }
        if (deletions.getByteCount() > MAX_EPOCH_BYTES) {
            var unused = editor.writeEpoch(deletions.takeEntries(), null);
        }
        if (!isLast) {
            unreadRanges.addFirst(range.continueAfter(page));
        }
        openRangeCount--;
        openRanges();
    }
}
