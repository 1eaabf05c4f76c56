package io.keylane.storage.log;

import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record of a job's log. */
public sealed interface LogRecord {
    /** What a segment counts beyond its bytes. It stands for the memory and replay time of an empty one. */
    int SEGMENT_OVERHEAD_BYTES = 512;

    /** Returns the size that counts against the budgets. */
    long getWeightBytes();

    /** Returns whether the content has the checksums that its writer computed. */
    boolean isIntact();

    /** Segments that extended the chains of their shards. */
    record Segments(SegmentBatch batch) implements LogRecord {
        /** Returns the record's only segment if that is a part of a larger one. */
        public @Nullable Segment findPart() {
            return batch.segments().size() == 1 && batch.segments().get(0).isPart()
                    ? batch.segments().get(0)
                    : null;
        }

        @Override
        public boolean isIntact() {
            return batch.isPositionIntact() && batch.segments().stream().allMatch(Segment::isIntact);
        }

        @Override
        public long getWeightBytes() {
            long weightBytes = 0;
            for (Segment segment : batch.segments()) {
                weightBytes += (long) SEGMENT_OVERHEAD_BYTES + segment.entries().length + segment.outbox().length;
            }
            return weightBytes;
        }
    }

    /** What the node knew about the job. It starts each file, and precedes the segments that depend on it. */
    record JobState(int highestAttempt, int placementVersion, JobProgress progress) implements LogRecord {
        @Override
        public boolean isIntact() {
            return true;
        }

        @Override
        public long getWeightBytes() {
            return SEGMENT_OVERHEAD_BYTES;
        }
    }

    /** Outboxes that were copied from a peer without their segments. */
    record Outboxes(List<OutboxRange> ranges) implements LogRecord {
        @Override
        public boolean isIntact() {
            return ranges.stream().flatMap(range -> range.outboxes().stream()).allMatch(Outbox::isIntact);
        }

        @Override
        public long getWeightBytes() {
            long weightBytes = 0;
            for (OutboxRange range : ranges) {
                weightBytes += SEGMENT_OVERHEAD_BYTES;
                for (Outbox outbox : range.outboxes()) {
                    weightBytes += outbox.bytes().length;
                }
            }
            return weightBytes;
        }
    }
}
