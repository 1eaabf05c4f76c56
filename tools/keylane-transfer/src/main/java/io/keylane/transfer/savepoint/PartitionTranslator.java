package io.keylane.transfer.savepoint;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.RepeatedRecordsException;
import io.keylane.api.connector.Source;
import io.keylane.node.StartupException;
import io.keylane.protocol.SourcePosition;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets of one saved partition in {@code copy}, a partition of {@code source} with another identity. Methods block.
 *
 * @param usesFingerprints see {@link OffsetTranslation}
 */
record PartitionTranslator(
        SourcePosition saved,
        @Nullable OffsetFingerprint fingerprint,
        Source<?> source,
        PartitionOffset copy,
        boolean usesFingerprints) {
    long translateOffset(@Nullable Long explicitOffset) {
        if (BackfillEnds.isFinishedReplay(source, saved)) {
            return saved.offset();
        } else if (explicitOffset != null) {
            checkOffset("--source-offsets", explicitOffset, fingerprint == null ? null : fingerprint.value());
            return explicitOffset;
        } else if (!usesFingerprints) {
            throw new StartupException("--source-offsets lacks " + describePartition());
        }
        return findOffset(
                fingerprint == null ? null : fingerprint.value(),
                "offset",
                "Restore another savepoint, or name that offset in --source-offsets");
    }

    long translateBackfillEnd() {
        return findOffset(
                fingerprint == null ? null : fingerprint.endValue(),
                "end offset",
                "Restore another savepoint, or a version of the job without that Backfill");
    }

    /** The job's own end offsets must be those of the copy. {@code offset} is the result of {@link #translateOffset}. */
    void checkDeclaredEnd(long offset) {
        OffsetRange range = copy.range();
        if (range == null || range.endOffset() == OffsetRange.NO_END) {
            return;
        }
        String endValue = fingerprint == null ? null : fingerprint.endValue();
        checkOffset("The job's end of input", range.endOffset(), endValue);
        if (endValue == null && saved.hasEnded() && range.endOffset() > offset) {
            throw createContradiction("The job's end of input", range.endOffset(), offset);
        }
    }

    private long findOffset(@Nullable String value, String offsetName, String remedy) {
        String cause = "the savepoint has no fingerprint for it, as without --portable";
        if (value != null) {
            try {
                return source.findOffset(saved.partition(), value);
            } catch (ConnectorException exception) {
                cause = String.valueOf(exception.getMessage());
            }
        }
        throw new StartupException(
                "Cannot translate the %s of %s: %s. %s".formatted(offsetName, describePartition(), cause, remedy));
    }

    /** Refuses an offset that {@code expectedValue} contradicts. Without that evidence, the operator's statement holds. */
    private void checkOffset(String origin, long offset, @Nullable String expectedValue) {
        if (expectedValue == null || expectedValue.equals(Source.EXPIRED_FINGERPRINT)) {
            return;
        }
        Optional<String> value = Optional.empty();
        try {
            value = source.computeFingerprint(new PartitionOffset(copy.partition(), copy.identity(), offset));
        } catch (ConnectorException exception) {
            // The search below names the position, or the cause.
        }
        if (value.equals(Optional.of(expectedValue))) {
            return;
        }
        long foundOffset = offset;
        try {
            foundOffset = source.findOffset(saved.partition(), expectedValue);
        } catch (RepeatedRecordsException exception) {
            foundOffset = exception.getFoundOffset();
        } catch (ConnectorException exception) {
            if (usesFingerprints && !value.equals(Optional.of(Source.EXPIRED_FINGERPRINT))) {
                throw new StartupException(
                        ("%s has offset=%d for %s, which does not match the savepoint's fingerprint: %s. For a mirror that changes or"
                                        + " omits records, name all offsets, and omit --translate-offsets")
                                .formatted(origin, offset, describePartition(), exception.getMessage()),
                        exception);
            }
        }
        if (foundOffset != offset) {
            throw createContradiction(origin, offset, foundOffset);
        }
    }

    private StartupException createContradiction(String origin, long offset, long expectedOffset) {
        return new StartupException("%s has offset=%d for %s, but the mirror has the savepoint's at offset=%d"
                .formatted(origin, offset, describePartition(), expectedOffset));
    }

    private String describePartition() {
        return OffsetTranslation.describePartition(saved);
    }
}
