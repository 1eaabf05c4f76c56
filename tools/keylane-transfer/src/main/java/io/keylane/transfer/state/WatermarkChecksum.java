package io.keylane.transfer.state;

import static io.keylane.transfer.state.ExportedWatermarks.streamWatermarks;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.transfer.state.ExportHeader.OperatorTime;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Detects edited watermarks in a header. They depend on each other, on the output delays and on the entries of windows, so
 * only {@link ImportOptions#maxWatermark} changes them consistently.
 */
final class WatermarkChecksum {
    private static final int FIRST_FORMAT_VERSION = 4;

    private WatermarkChecksum() {}

    /**
     * Returns the header's field: the checksums of the watermarks as they are exported, and as they are merged for another
     * key group count. A program may merge them itself.
     */
    static String formatChecksums(
            long minWatermark,
            long maxWatermark,
            @Nullable List<@Nullable Long> keyGroupWatermarks,
            long expiryLimit,
            List<OperatorTime> operators) {
        List<OperatorTime> merged = operators.stream()
                .map(operator -> new OperatorTime(
                        null,
                        toList(streamWatermarks(operator.watermarks()).min()),
                        toList(streamWatermarks(operator.cleanupWatermarks()).max()),
                        null,
                        null,
                        null))
                .toList();
        return computeChecksum(minWatermark, maxWatermark, keyGroupWatermarks, expiryLimit, operators) + "-"
                + computeChecksum(minWatermark, maxWatermark, null, expiryLimit, merged);
    }

    private static @Nullable List<@Nullable Long> toList(OptionalLong watermark) {
        return watermark.isEmpty()
                ? null
                : watermark.stream().<@Nullable Long>mapToObj(Long::valueOf).toList();
    }

    /** It does not depend on the names or the order of {@code operators}, nor on a tool's rounding to doubles. */
    private static String computeChecksum(
            long minWatermark,
            @Nullable Long maxWatermark,
            @Nullable List<@Nullable Long> keyGroupWatermarks,
            @Nullable Long expiryLimit,
            List<OperatorTime> operators) {
        String text = formatWatermarks(LongStream.of(
                        minWatermark,
                        Objects.requireNonNullElse(maxWatermark, Long.MIN_VALUE),
                        Objects.requireNonNullElse(expiryLimit, Long.MAX_VALUE)))
                + formatWatermarks(streamWatermarks(keyGroupWatermarks))
                + operators.stream()
                        .filter(operator -> operator.watermarks() != null || operator.cleanupWatermarks() != null)
                        .map(operator -> formatWatermarks(streamWatermarks(operator.watermarks()))
                                + formatWatermarks(streamWatermarks(operator.cleanupWatermarks())))
                        .sorted()
                        .toList();
        var checksum = new CRC32C();
        checksum.update(text.getBytes(UTF_8));
        return "%08x".formatted(checksum.getValue());
    }

    /** @throws IllegalArgumentException if the watermarks of {@code header} are not those that were exported */
    static void checkHeader(ExportHeader header) {
        String mismatch = header.watermarkChecksum() != null
                        || (header.checkpoint() != null && header.getFormatVersion() >= FIRST_FORMAT_VERSION)
                ? findChecksumMismatch(header)
                : findRangeMismatch(header);
        if (mismatch != null) {
            throw new IllegalArgumentException(
                    ("the header's watermarks were edited: %s. Restore the exported ones, also those of operators that the job"
                                    + " lacks. To lower them, pass --lower-watermark. Another key_group_count needs no further edit")
                            .formatted(mismatch));
        }
    }

    private static @Nullable String findChecksumMismatch(ExportHeader header) {
        String checksum = computeChecksum(
                header.getMinWatermark(),
                header.maxWatermark(),
                header.keyGroupWatermarks(),
                header.expiryLimit(),
                header.listOperators());
        return Objects.requireNonNullElse(header.watermarkChecksum(), "").contains(checksum)
                ? null
                : "they do not match watermark_checksum=" + header.watermarkChecksum();
    }

    /** Without a checksum, only the redundancy of the fields shows an edit. */
    private static @Nullable String findRangeMismatch(ExportHeader header) {
        LongSummaryStatistics range = (header.keyGroupWatermarks() == null
                        ? LongStream.of(header.getMinWatermark())
                        : streamWatermarks(header.keyGroupWatermarks()))
                .summaryStatistics();
        return range.getMin() == Objects.requireNonNullElse(header.minWatermark(), range.getMin())
                        && range.getMax() == Objects.requireNonNullElse(header.maxWatermark(), range.getMax())
                ? null
                : "min_watermark=%d and max_watermark=%d must be the range of key_group_watermarks, or equal without those"
                        .formatted(header.minWatermark(), header.maxWatermark());
    }

    /** The decimal text of a double differs between JDK versions. */
    private static String formatWatermarks(LongStream watermarks) {
        return Arrays.toString(
                watermarks.asDoubleStream().mapToLong(Double::doubleToLongBits).toArray());
    }
}
