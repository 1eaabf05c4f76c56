package io.keylane.protocol;

import java.util.List;

/**
 * The watermark that the record at {@code offset} causes once it is applied. All its effects are in the exchange log, so a command can still
 * skip it, and nothing could then undo the timers that the watermark has fired.
 */
public record DeferredWatermark(long offset, long watermark) {
    public boolean isSkipped(SourcePosition position, List<SkippedRecord> skippedRecords) {
        return skippedRecords.stream().anyMatch(record -> record.isInPartition(position) && record.offset() == offset);
    }
}
