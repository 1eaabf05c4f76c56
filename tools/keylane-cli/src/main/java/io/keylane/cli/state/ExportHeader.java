package io.keylane.cli.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.core.JacksonException;
import io.keylane.api.Limits;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourcePosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The line of an export that says where in the input its state was taken. An import needs only the source, partition
 * and offset of each element of {@code sourceOffsets}.
 *
 * @param formatVersion absent in version 1
 * @param keyGroupWatermarks present only if the watermarks differ
 */
@JsonInclude(Include.NON_NULL)
public record ExportHeader(
        @Nullable Integer formatVersion,
        @Nullable String checkpoint,
        @Nullable List<@Nullable Offset> sourceOffsets,
        @Nullable Integer keyGroupCount,
        @Nullable Long minWatermark,
        @Nullable Long maxWatermark,
        @Nullable List<@Nullable Long> keyGroupWatermarks) {

    private static final int FORMAT_VERSION = 2;

    /** The next offset to read in one partition. */
    public record Offset(
            @Nullable String source,
            @Nullable Integer partition,
            @Nullable String identity,
            @Nullable Long offset,
            @Nullable Long watermark) {}

    static ExportHeader describeCheckpoint(PinnedCheckpoint pin) {
        long[] watermarks = pin.keyGroupWatermarks();
        long minimum = Arrays.stream(watermarks).min().orElseThrow();
        long maximum = Arrays.stream(watermarks).max().orElseThrow();
        return new ExportHeader(
                FORMAT_VERSION,
                pin.checkpoint().toString(),
                pin.positions().stream()
                        .<@Nullable Offset>map(position -> new Offset(
                                position.source(),
                                position.partition(),
                                position.identity(),
                                position.offset(),
                                position.watermark()))
                        .toList(),
                watermarks.length,
                minimum,
                maximum,
                minimum == maximum
                        ? null
                        : Arrays.stream(watermarks)
                                .<@Nullable Long>mapToObj(Long::valueOf)
                                .toList());
    }

    /** @throws IllegalArgumentException if the bytes are not a valid header */
    public static ExportHeader parseHeader(byte[] json, int offset, int length) {
        ExportHeader header;
        try {
            // A later version may have fields that this one would refuse with another cause.
            int version = ValueJson.MAPPER
                    .readTree(json, offset, length)
                    .path("format_version")
                    .asInt(1);
            if (version < 1 || version > FORMAT_VERSION) {
                throw new IllegalArgumentException(
                        "format_version=%d, but this release reads 1 to %d".formatted(version, FORMAT_VERSION));
            }
            header = ValueJson.MAPPER.readValue(json, offset, length, ExportHeader.class);
        } catch (IOException exception) {
            String cause =
                    exception instanceof JacksonException jackson ? jackson.getOriginalMessage() : exception.toString();
            throw new IllegalArgumentException("the header is malformed: " + cause, exception);
        }
        header.toPositions();
        List<@Nullable Long> watermarks = header.keyGroupWatermarks;
        if (header.keyGroupCount != null
                && (header.keyGroupCount < 1 || header.keyGroupCount > Limits.MAX_KEY_GROUP_COUNT)) {
            throw new IllegalArgumentException("key_group_count=%d must be between 1 and %d"
                    .formatted(header.keyGroupCount, Limits.MAX_KEY_GROUP_COUNT));
        } else if (watermarks != null
                && (watermarks.contains(null) || !Objects.equals(header.keyGroupCount, watermarks.size()))) {
            throw new IllegalArgumentException(
                    "key_group_watermarks must have key_group_count=%d numbers; remove it to change the count"
                            .formatted(header.keyGroupCount));
        }
        return header;
    }

    /** Returns the positions. One without an identity has an empty one. */
    public List<SourcePosition> toPositions() {
        if (sourceOffsets == null) {
            throw new IllegalArgumentException("source_offsets must be an array");
        }
        List<SourcePosition> positions = new ArrayList<>();
        for (Offset element : sourceOffsets) {
            if (element == null
                    || element.source == null
                    || element.partition == null
                    || element.offset == null
                    || element.offset < 0) {
                throw new IllegalArgumentException(
                        "source_offsets[%d] needs a source, a partition and an offset of at least 0"
                                .formatted(positions.size()));
            }
            positions.add(new SourcePosition(
                    element.source,
                    element.partition,
                    Objects.requireNonNullElse(element.identity, ""),
                    element.offset,
                    Objects.requireNonNullElse(element.watermark, getMinWatermark())));
        }
        return positions;
    }

    public long[] toWatermarks(int count) {
        long[] watermarks = new long[count];
        Arrays.setAll(
                watermarks,
                keyGroup -> keyGroupWatermarks == null
                        ? getMinWatermark()
                        : Objects.requireNonNull(keyGroupWatermarks.get(keyGroup)));
        return watermarks;
    }

    private long getMinWatermark() {
        return Objects.requireNonNullElse(minWatermark, Long.MIN_VALUE);
    }
}
