package io.keylane.store.testing;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.PageDigest;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An import of a {@link MemoryStateStore}, whose snapshots consist of one run with one part per entry. */
final class MemoryImport implements ShardImport {
    private static final ScanRange ALL_ENTRIES =
            new ScanRange(new byte[0], new byte[0], Integer.MAX_VALUE, Integer.MAX_VALUE);

    private final long shard;
    private final ShardPosition position;
    private final RunSummary run;
    private final ByteWriter entries = new ByteWriter();
    private int partCount;
    private boolean isUnverified;

    MemoryImport(long shard, ShardPosition position, RunSummary run) {
        this.shard = shard;
        this.position = position;
        this.run = run;
    }

    static RunSummary describeRun(ShardSnapshot snapshot) {
        byte[] entries = readEntries(snapshot);
        return new RunSummary(
                Arrays.hashCode(entries),
                snapshot.getPosition().checkpoint(),
                entries.length,
                snapshot.getPosition().watermark());
    }

    static RunPage readRun(ShardSnapshot snapshot, RunQuery query, long maxBytes) {
        byte[] entries = readEntries(snapshot);
        if (query.runId() != Arrays.hashCode(entries)) {
            return RunPage.createEmpty(Availability.UNAVAILABLE);
        }
        List<byte[]> parts = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0, start = 0; start < entries.length && byteCount < maxBytes; index++) {
            int end = Entries.findEntryEnd(entries, start);
            if (index >= query.partIndex()) {
                parts.add(Arrays.copyOfRange(entries, start, end));
                byteCount += end - start;
            }
            start = end;
        }
        return new RunPage(Availability.AVAILABLE, CheckpointId.INITIAL, CheckpointId.INITIAL, query.runId(), 0, parts);
    }

    /** Reads the entries whatever the scope, which is a valid digest for each. */
    static PageDigest digestEntries(ShardSnapshot snapshot, long expiryLimit, byte[] fromKey, int maxBytes) {
        ByteWriter page = new ByteWriter();
        boolean isLast = snapshot.scanEntries(new ScanRange(fromKey, Keys.EMPTY, Integer.MAX_VALUE, maxBytes), page);
        byte[] entries = page.toByteArray();
        EntryCursor entry = new EntryCursor();
        long checksumSum = 0;
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            int offset = reader.getPosition();
            entry.readEntry(reader);
            if (entry.isLive(Math.max(snapshot.getPosition().watermark(), expiryLimit))) {
                checksumSum += new KeyHasher(0).hashKey(entries, offset, reader.getPosition() - offset);
            }
        }
        byte[] nextKey = new byte[entry.getKeyLength() + 1];
        System.arraycopy(entries, entry.getKeyOffset(), nextKey, 0, entry.getKeyLength());
        return new PageDigest(checksumSum, isLast ? Keys.EMPTY : nextKey, entries.length);
    }

    private static byte[] readEntries(ShardSnapshot snapshot) {
        ByteWriter entries = new ByteWriter();
        snapshot.scanEntries(ALL_ENTRIES, entries);
        return entries.toByteArray();
    }

    @Override
    public long getShard() {
        return shard;
    }

    @Override
    public CheckpointId getBaseCheckpoint() {
        return CheckpointId.INITIAL;
    }

    @Override
    public boolean isComplete() {
        return entries.getSize() == run.byteCount();
    }

    @Override
    public double getCopiedFraction() {
        return isComplete() ? 1 : (double) entries.getSize() / (double) run.byteCount();
    }

    @Override
    public List<RunQuery> createQueries() {
        return isComplete() ? List.of() : List.of(RunQuery.createForParts(shard, run.runId(), partCount));
    }

    @Override
    public void acceptPage(RunQuery query, RunPage page) {
        if (createQueries().contains(query)) {
            page.parts().forEach(entries::writeBytes);
            partCount += page.parts().size();
        }
    }

    @Override
    public void markUnverified() {
        isUnverified = true;
    }

    boolean isUnverified() {
        return isUnverified;
    }

    void applyTo(MemoryStateStore store) {
        store.applySegment(shard, position, entries.toByteArray());
    }
}
