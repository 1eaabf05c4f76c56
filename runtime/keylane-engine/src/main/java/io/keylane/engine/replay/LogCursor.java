package io.keylane.engine.replay;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.stateclient.PageReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the unapplied records of one flow in one task's exchange log, one page at a time. See {@link LogReplay} for its passes.
 *
 * <p>Thread ownership: the main loop.
 */
final class LogCursor {
    private record PositionedRecord(long position, LoggedRecord record) {}

    private final EpochVector vector;
    private final int logIndex;
    private final int flowIndex;
    private final int flowCount;
    private final int senderIndex;
    private final int shard;
    private final CheckpointId lastCheckpoint;

    private final PageReader reader;
    private final Runnable onPage;
    private final ArrayDeque<StorageMessage.Outbox> outboxes = new ArrayDeque<>();
    private final ArrayDeque<PositionedRecord> records = new ArrayDeque<>();
    /** By key hash, the position from which its records are unapplied. */
    private final Map<Integer, Long> deferredPositions = new TreeMap<>();

    private boolean readsDeferredKeys;

    private long startPosition;
    private long loadedEpoch;
    private long decodedCount;
    private boolean isLoading;

    private LogCursor(
            LogReplay replay,
            int logIndex,
            int flowIndex,
            int senderIndex,
            int shard,
            PageReader reader,
            Runnable onPage) {
        this.vector = replay.vector();
        this.logIndex = logIndex;
        this.flowIndex = flowIndex;
        this.flowCount = replay.countFlows();
        this.senderIndex = senderIndex;
        this.shard = shard;
        this.reader = reader;
        this.onPage = onPage;
        lastCheckpoint = new CheckpointId(replay.attempt(), vector.getWorkerEpoch(senderIndex));
        startPosition = replay.positions()[logIndex];
        loadedEpoch =
                startPosition == LogReplay.END_POSITION ? lastCheckpoint.epoch() : vector.getLowestCursor(senderIndex);
        replay.deferredKeys().stream()
                .filter(key -> key.logIndex() == logIndex)
                .forEach(key -> deferredPositions.put(key.keyHash(), key.position()));
    }

    /** Returns a cursor, in the first pass, for each flow and log of the former workers that {@code includesSender} accepts. */
    static List<LogCursor> createCursors(
            LogReplay replay, IntPredicate includesSender, PageReader reader, Runnable onPage) {
        List<LogCursor> cursors = new ArrayList<>();
        int logIndex = 0;
        for (int flowIndex = 0; flowIndex < replay.countFlows(); flowIndex++) {
            for (int senderIndex = 0; senderIndex < replay.vector().workers().size(); senderIndex++) {
                for (int shard : replay.vector().logShards().get(senderIndex)) {
                    if (includesSender.test(senderIndex)) {
                        cursors.add(new LogCursor(replay, logIndex, flowIndex, senderIndex, shard, reader, onPage));
                    }
                    logIndex++;
                }
            }
        }
        return cursors;
    }

    /** Continues with all unapplied records. The cursor must be unread or finished. */
    void includeDeferredKeys() {
        startPosition = getPosition();
        readsDeferredKeys = true;
        if (hasDeferredKeys()) {
            decodedCount = 0;
            loadedEpoch = vector.getLowestCursor(senderIndex);
        }
    }

    boolean hasDeferredKeys() {
        return !deferredPositions.isEmpty();
    }

    Stream<LogReplay.DeferredKey> streamDeferredKeys() {
        return deferredPositions.entrySet().stream()
                .map(entry -> new LogReplay.DeferredKey(logIndex, entry.getKey(), entry.getValue()));
    }

    /** Leaves the next record and all later ones of its key to the second pass. Returns false in that pass. */
    boolean tryDeferKey() {
        if (!readsDeferredKeys) {
            int keyHash = records.getFirst().record.keyHash();
            deferredPositions.put(keyHash, records.getFirst().position);
            records.removeIf(queued -> queued.record.keyHash() == keyHash);
        }
        return !readsDeferredKeys;
    }

    int getLogIndex() {
        return logIndex;
    }

    int getFlowIndex() {
        return flowIndex;
    }

    /** Returns the next record, or null at the end and until {@code onPage} has run. */
    @Nullable
    LoggedRecord peekRecord() {
        while (records.isEmpty() && !outboxes.isEmpty()) {
            decodeEpoch(outboxes.removeFirst());
        }
        if (records.isEmpty() && !isLoading && loadedEpoch < lastCheckpoint.epoch()) {
            isLoading = true;
            reader.readOutboxes(shard, loadedEpoch, lastCheckpoint, page -> {
                isLoading = false;
                loadedEpoch = page.throughEpoch();
                outboxes.addAll(page.outboxes());
                onPage.run();
            });
        }
        if (readsDeferredKeys && isFinished()) {
            deferredPositions.clear();
        }
        return records.isEmpty() ? null : records.getFirst().record;
    }

    void removeRecord() {
        PositionedRecord removed = records.removeFirst();
        if (readsDeferredKeys) {
            deferredPositions.replace(removed.record.keyHash(), removed.position + 1);
        }
    }

    boolean isFinished() {
        return records.isEmpty() && outboxes.isEmpty() && loadedEpoch >= lastCheckpoint.epoch();
    }

    /** See {@link LogReplay#positions}. */
    long getPosition() {
        return isFinished()
                ? LogReplay.END_POSITION
                : Math.max(startPosition, records.isEmpty() ? decodedCount : records.getFirst().position);
    }

    private void decodeEpoch(StorageMessage.Outbox outbox) {
        ExchangeLog.LoggedEpoch epoch = ExchangeLog.readEpoch(outbox, senderIndex);
        for (ExchangeLog.LoggedChunk chunk : epoch.chunks()) {
            long cursor = vector.workers().get(chunk.receiverIndex()).getCursor(senderIndex);
            if (outbox.epoch() > cursor && chunk.flowIndex() % flowCount == flowIndex) {
                for (LoggedRecord record : epoch.splitChunk(chunk)) {
                    long position = decodedCount++;
                    Long deferredPosition = deferredPositions.get(record.keyHash());
                    if (deferredPosition == null
                            ? position >= startPosition
                            : readsDeferredKeys && position >= deferredPosition) {
                        records.addLast(new PositionedRecord(position, record));
                    }
                }
            }
        }
    }
}
