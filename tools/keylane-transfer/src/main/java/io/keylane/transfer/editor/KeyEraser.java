package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.format.Entries;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Deletes all entries of a batch of keys in one checkpoint. The size of a batch bounds the pause of the job.
 *
 * <p>Thread ownership: the editor's loop.
 */
public final class KeyEraser {
    private static final int MAX_EPOCH_BYTES = 16 << 20;
    private static final int MAX_BATCH_BYTES = 16 << 20;

    /** Each shard gets a filter of 2 to 3 bytes per key during the pause. */
    private static final int MAX_BATCH_KEY_COUNT = 20_000;

    public record Deletion(CheckpointId checkpoint, long entryCount) {}

    private final StateEditor editor;
    private final ShardEntries tombstones = new ShardEntries();
    private long epochBytes;
    private long entryCount;

    private KeyEraser(StateEditor editor) {
        this.editor = editor;
    }

    /** Returns the end of the batch that starts with the key at {@code startIndex}. */
    public static int findBatchEnd(ErasureSearch search, int startIndex) {
        int maxEndIndex = Math.min(search.getKeyCount(), startIndex + MAX_BATCH_KEY_COUNT);
        int endIndex = startIndex;
        for (long byteCount = 0; endIndex < maxEndIndex && byteCount < MAX_BATCH_BYTES; endIndex++) {
            byteCount += search.getEntries(endIndex).estimateBytes();
        }
        return endIndex;
    }

    /** Erases the keys {@code [startIndex, endIndex)} of {@code search}. The caller then finishes the edit. */
    public static CompletableFuture<Deletion> eraseKeys(
            StateEditor editor,
            ErasureSearch search,
            StateCatalog catalog,
            int startIndex,
            int endIndex,
            String progress) {
        CompletableFuture<Deletion> result = search.runFinalRound(
                        editor.createSearchSource(catalog), startIndex, endIndex)
                .thenCompose(isComplete -> {
                    KeyEraser eraser = new KeyEraser(editor);
                    IntStream.range(startIndex, endIndex)
                            .forEach(index -> search.getEntries(index).forEachKey(eraser::addTombstone));
                    return editor.writeEpoch(eraser.tombstones.takeEntries(), progress)
                            .thenApply(checkpoint -> new Deletion(checkpoint, eraser.entryCount));
                });
        editor.propagateFailure(result);
        return result;
    }

    private void addTombstone(byte[] storageKey, int shard) {
        if (epochBytes > MAX_EPOCH_BYTES) {
            var unused = editor.writeEpoch(tombstones.takeEntries(), null);
            epochBytes = 0;
        }
        ByteWriter writer = tombstones.getWriter(shard);
        Entries.writeKey(writer, storageKey, 0, storageKey.length);
        Entries.writeAbsentCell(writer);
        epochBytes += storageKey.length;
        entryCount++;
    }
}
