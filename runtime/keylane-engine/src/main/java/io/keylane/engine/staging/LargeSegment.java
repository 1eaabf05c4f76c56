package io.keylane.engine.staging;

import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A segment that is sent in parts. Each part is copied only when it is sent, and is not compressed. */
final class LargeSegment {
    /** The entries of one part. */
    private record EntryRange(Segment chunk, int start, int end) {}

    private final int shard;
    private final int maxPartBytes;
    private final List<EntryRange> entryRanges = new ArrayList<>();
    private final byte[] outbox;

    /** The entries are those of all {@code chunks}, and the outbox is that of the first. */
    LargeSegment(List<Segment> chunks, int maxPartBytes) {
        this.maxPartBytes = maxPartBytes;
        shard = chunks.get(0).shard();
        outbox = chunks.get(0).outbox();
        chunks.forEach(this::splitEntries);
    }

    int getShard() {
        return shard;
    }

    /** The entries and the outbox both end in the last part, by which a node recognizes a segment that lacks either. */
    SegmentBlock createPart(int partIndex) {
        int outboxPartCount = (outbox.length - 1) / maxPartBytes + 1;
        int remainingCount = Math.max(entryRanges.size(), outboxPartCount) - partIndex;
        EntryRange range =
                remainingCount > entryRanges.size() ? null : entryRanges.get(entryRanges.size() - remainingCount);
        byte[] entries =
                range == null ? new byte[0] : Arrays.copyOfRange(range.chunk().entries(), range.start(), range.end());
        int outboxIndex = outboxPartCount - remainingCount;
        byte[] outboxPart =
                Arrays.copyOfRange(outbox, findOutboxOffset(outboxIndex), findOutboxOffset(outboxIndex + 1));
        return SegmentBlock.wrapSegment(new Segment(shard, entries, outboxPart, partIndex, remainingCount > 1));
    }

    private void splitEntries(Segment chunk) {
        byte[] entries = chunk.entries();
        int partStart = 0;
        for (int offset = 0; offset < entries.length; ) {
            int end = Entries.findEntryEnd(entries, offset);
            if (end - partStart > maxPartBytes && offset > partStart) {
                entryRanges.add(new EntryRange(chunk, partStart, offset));
                partStart = offset;
            }
            offset = end;
        }
        if (partStart < entries.length) {
            entryRanges.add(new EntryRange(chunk, partStart, entries.length));
        }
    }

    private int findOutboxOffset(int outboxIndex) {
        return (int) Math.min(outbox.length, (long) Math.max(0, outboxIndex) * maxPartBytes);
    }
}
