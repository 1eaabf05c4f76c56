package io.keylane.engine.staging;

import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A segment that is sent in parts. Each part is copied only when it is sent, and is not compressed. */
final class LargeSegment {
    private final Segment segment;

    /** The start of each part, and the end of the last. */
    private final int[] offsets;

    LargeSegment(Segment segment, int maxPartBytes) {
        this.segment = segment;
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

    SegmentBlock createPart(int partIndex) {
        byte[] entries = Arrays.copyOfRange(segment.entries(), offsets[partIndex], offsets[partIndex + 1]);
        boolean hasMoreParts = partIndex + 2 < offsets.length;
        byte[] outbox = hasMoreParts ? new byte[0] : segment.outbox();
        return SegmentBlock.wrapSegment(new Segment(segment.shard(), entries, outbox, partIndex, hasMoreParts));
    }
}
