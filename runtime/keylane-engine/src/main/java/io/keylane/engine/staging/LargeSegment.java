package io.keylane.engine.staging;

import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A segment that is sent in parts. Each part is copied only when it is sent, and is not compressed. */
final class LargeSegment {
    private final Segment segment;
    private final int maxPartBytes;

    /** The start of each part of the entries, and the end of the last. */
    private final int[] offsets;

    LargeSegment(Segment segment, int maxPartBytes) {
        this.segment = segment;
        this.maxPartBytes = maxPartBytes;
        byte[] entries = segment.entries();
        IntStream.Builder boundaries = IntStream.builder().add(0);
        for (int partStart = 0, offset = 0; offset < entries.length; ) {
            int end = Entries.findEntryEnd(entries, offset);
            if (end - partStart > maxPartBytes && offset > partStart) {
                partStart = offset;
                boundaries.add(offset);
            }
            offset = end;
        }
        offsets = boundaries.add(entries.length).build().toArray();
    }

    int getShard() {
        return segment.shard();
    }

    /** The entries and the outbox both end in the last part, by which a node recognizes a segment that lacks either. */
    SegmentBlock createPart(int partIndex) {
        int entryPartCount = offsets.length - 1;
        int outboxPartCount = (segment.outbox().length - 1) / maxPartBytes + 1;
        int remainingCount = Math.max(entryPartCount, outboxPartCount) - partIndex;
        int entryIndex = entryPartCount - remainingCount;
        byte[] entries = entryIndex < 0
                ? new byte[0]
                : Arrays.copyOfRange(segment.entries(), offsets[entryIndex], offsets[entryIndex + 1]);
        int outboxIndex = outboxPartCount - remainingCount;
        byte[] outbox =
                Arrays.copyOfRange(segment.outbox(), findOutboxOffset(outboxIndex), findOutboxOffset(outboxIndex + 1));
        return SegmentBlock.wrapSegment(new Segment(segment.shard(), entries, outbox, partIndex, remainingCount > 1));
    }

    private int findOutboxOffset(int outboxIndex) {
        return (int) Math.min(segment.outbox().length, (long) Math.max(0, outboxIndex) * maxPartBytes);
    }
}
