package io.keylane.engine.task;

import io.keylane.engine.flow.AdmissionTokenRing;
import io.keylane.engine.source.SourceDriver;
import io.keylane.protocol.message.ExchangeMessage.RecordMark;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the polls of one task by the {@link AdmissionTokenRing}. Until its sources have passed their marks, they read one record
 * per poll, and a record at a mark is the last that they admit with that token.
 *
 * <p>Thread ownership: the task's loop.
 */
final class SourceAdmission {
    /** The large records that directly precede a mark may not have run yet when the attempt failed. */
    private static final int MARK_MARGIN_RECORD_COUNT = 8;

    private final AdmissionTokenRing ring;
    private final AdmissionTokenRing.Participant participant;
    private final SourceDriver sources;

    /** The marks that the task has not passed, with the next offsets of their partitions. Null before the first token. */
    private @Nullable Map<RecordMark, Long> offsetsByMark;

    SourceAdmission(AdmissionTokenRing ring, SourceDriver sources, Runnable onToken) {
        this.ring = ring;
        this.sources = sources;
        participant = ring.createParticipant(onToken);
    }

    /** Returns how many records the next poll may read. After a positive result, {@link #finishPoll} must follow. */
    long beginPoll() {
        long recordCount = participant.requestAdmission(sources.getEpoch().getNumber());
        if (recordCount > 0 && offsetsByMark == null) {
            offsetsByMark = new HashMap<>();
            for (RecordMark mark : ring.listMarks()) {
                long offset = sources.findNextOffset(mark.encodedPartition());
                if (offset <= mark.offset()) {
                    offsetsByMark.put(mark, offset);
                }
            }
        }
        return offsetsByMark == null || offsetsByMark.isEmpty() ? recordCount : Math.min(1, recordCount);
    }

    void finishPoll(long recordCount) {
        if (offsetsByMark != null && !offsetsByMark.isEmpty()) {
            for (Map.Entry<RecordMark, Long> entry : offsetsByMark.entrySet()) {
                long offset = sources.findNextOffset(entry.getKey().encodedPartition());
                if (offset != entry.setValue(offset) && offset > entry.getKey().offset() - MARK_MARGIN_RECORD_COUNT) {
                    ring.recordMarkedRecord();
                }
            }
            offsetsByMark
                    .entrySet()
                    .removeIf(entry -> entry.getValue() > entry.getKey().offset());
            ring.setBeforeMark(participant, !offsetsByMark.isEmpty());
        }
        participant.recordAdmission(recordCount);
    }
}
