package io.keylane.transfer.savepoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.keylane.api.connector.Source;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link Source#computeFingerprint} for a savepoint's offset in one partition.
 *
 * @param endValue that for the offset at which a bounded source or a backfill ends the partition; null if there is none yet
 * @param followsBoundaries whether the job has passed all planned additions of the source; null if release 0.4.0 wrote it
 */
public record OffsetFingerprint(
        String source,
        int partition,
        String value,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String endValue,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean followsBoundaries) {
    /** Partitions that are read at once. */
    static final int THREAD_COUNT = 8;
}
