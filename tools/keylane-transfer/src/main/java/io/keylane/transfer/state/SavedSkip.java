package io.keylane.transfer.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SkippedRecord} in a savepoint or export. It applies only to the input with {@code identity}, since another has other offsets.
 *
 * @param fingerprint that of the position after the record; null unless the savepoint is portable and the input still has the record
 * @param laterFingerprint instead of {@code fingerprint}, that of a later position which the input still has
 * @param endOffset see {@link SkippedRecord}
 */
public record SavedSkip(
        @JsonProperty(required = true) String source,
        @JsonProperty(required = true) int partition,
        @JsonProperty(required = true) String identity,
        @JsonProperty(required = true) long offset,
        long epochMillis,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String fingerprint,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String laterFingerprint,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long endOffset) {
    public static List<SavedSkip> listSkips(PinnedCheckpoint pin) {
        return pin.skippedRecords().stream()
                .flatMap(skipped -> pin.positions().stream()
                        .filter(skipped::isInPartition)
                        .map(position -> new SavedSkip(
                                skipped.source(),
                                skipped.partition(),
                                position.identity(),
                                skipped.offset(),
                                skipped.epochMillis(),
                                null,
                                null,
                                skipped.endOffset())))
                .toList();
    }

    /** Returns those of {@code skips} that apply to the input of {@code positions}. */
    public static List<SkippedRecord> selectRecords(List<SavedSkip> skips, List<SourcePosition> positions) {
        return skips.stream()
                .filter(skip -> positions.stream()
                        .anyMatch(position -> skip.toRecord().isInPartition(position)
                                && position.identity().equals(skip.identity)))
                .map(SavedSkip::toRecord)
                .toList();
    }

    public SavedSkip withFingerprints(@Nullable String newFingerprint, @Nullable String newLaterFingerprint) {
        return new SavedSkip(
                source, partition, identity, offset, epochMillis, newFingerprint, newLaterFingerprint, endOffset);
    }

    public SkippedRecord toRecord() {
        return new SkippedRecord(source, partition, offset, epochMillis, endOffset);
    }
}
