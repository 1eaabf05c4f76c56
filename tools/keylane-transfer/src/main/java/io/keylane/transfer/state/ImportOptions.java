package io.keylane.transfer.state;

import org.jspecify.annotations.Nullable;

/**
 * What the user declares about an import.
 *
 * @param maxWatermark the time to which all watermarks are lowered, or null to keep them
 * @param isJobUnchanged confirms what {@link EarlyExportGuard} cannot check
 */
public record ImportOptions(@Nullable Long maxWatermark, boolean isJobUnchanged) {
    public static final ImportOptions DEFAULT = new ImportOptions(null, false);
}
