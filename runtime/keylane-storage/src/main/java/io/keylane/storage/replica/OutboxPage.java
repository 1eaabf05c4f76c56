package io.keylane.storage.replica;

import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.storage.log.LogReader;
import io.keylane.storage.replica.ShardHistory.OutboxLocation;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.List;

/** All outboxes of one shard in {@code (afterEpoch, throughEpoch]}, a range that is cut to a size limit. A cut within an outbox leaves some of its parts just outside the range. */
public final class OutboxPage {
    private final ShardReplica shard;
    private final long afterEpoch;
    private final long throughEpoch;
    private final List<OutboxLocation> locations;
    private final List<Outbox> outboxes = new ArrayList<>();

    private OutboxPage(ShardReplica shard, long afterEpoch, long throughEpoch, List<OutboxLocation> locations) {
        this.shard = shard;
        this.afterEpoch = afterEpoch;
        this.throughEpoch = throughEpoch;
        this.locations = List.copyOf(locations);
    }

    /** Selects the start of the range, whose first epoch starts at {@code firstPartIndex}. */
    public static OutboxPage selectOldest(
            ShardReplica shard, long afterEpoch, int firstPartIndex, long throughEpoch, long maxBytes) {
        List<OutboxLocation> locations = shard.getHistory().findOutboxes(afterEpoch, throughEpoch).stream()
                .filter(location -> location.epoch() > afterEpoch + 1 || location.partIndex() >= firstPartIndex)
                .toList();
        long byteCount = 0;
        for (int index = 0; index < locations.size(); index++) {
            if (byteCount >= maxBytes) {
                return new OutboxPage(shard, afterEpoch, locations.get(index).epoch() - 1, locations.subList(0, index));
            }
            byteCount += locations.get(index).entry().getLength();
        }
        return new OutboxPage(shard, afterEpoch, throughEpoch, locations);
    }

    /** Selects the end of the range, whose last epoch ends before {@code endPartIndex} unless that is 0. */
    public static OutboxPage selectNewest(
            ShardReplica shard, long afterEpoch, long throughEpoch, int endPartIndex, long maxBytes) {
        List<OutboxLocation> locations = shard.getHistory().findOutboxes(afterEpoch, throughEpoch).stream()
                .filter(location ->
                        location.epoch() < throughEpoch || endPartIndex == 0 || location.partIndex() < endPartIndex)
                .toList();
        long byteCount = 0;
        for (int index = locations.size() - 1; index >= 0; index--) {
            if (byteCount >= maxBytes) {
                return new OutboxPage(
                        shard,
                        locations.get(index).epoch(),
                        throughEpoch,
                        locations.subList(index + 1, locations.size()));
            }
            byteCount += locations.get(index).entry().getLength();
        }
        return new OutboxPage(shard, afterEpoch, throughEpoch, locations);
    }

    /**
     * Reads the pages from the log, then runs {@code onDone} on the main loop. A shard forgets a corrupt outbox, so that
     * it is repaired unless it is published.
     */
    public static void readPages(StorageContext context, JobReplica job, List<OutboxPage> pages, Runnable onDone) {
        Runnable readTask = () -> pages.forEach(page -> page.readOutboxes(new LogReader(context)));
        job.getLog()
                .runWhenDurable(() -> context.runTask(context.getLogReadLoop(), readTask, () -> {
                    pages.stream().filter(OutboxPage::isCorrupt).forEach(OutboxPage::discardCorruptOutbox);
                    onDone.run();
                }));
    }

    public int getShardIndex() {
        return shard.getIndex();
    }

    public long getAfterEpoch() {
        return afterEpoch;
    }

    public long getThroughEpoch() {
        return throughEpoch;
    }

    /** Returns the size of the log records, which bounds the size of the outboxes. */
    public long getRecordBytes() {
        return locations.stream()
                .mapToLong(location -> location.entry().getLength())
                .sum();
    }

    public List<Outbox> getOutboxes() {
        return outboxes;
    }

    /** Valid after {@link #readPages}. */
    public boolean isCorrupt() {
        return outboxes.size() < locations.size();
    }

    private void readOutboxes(LogReader reader) {
        for (OutboxLocation location : locations) {
            Outbox outbox =
                    reader.readOutbox(location.entry(), shard.getIndex(), location.epoch(), location.partIndex());
            if (outbox == null) {
                return;
            }
            outboxes.add(outbox);
        }
    }

    private void discardCorruptOutbox() {
        shard.getHistory().discardThrough(locations.get(outboxes.size()).epoch());
    }
}
