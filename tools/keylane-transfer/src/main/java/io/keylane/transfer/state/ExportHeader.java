package io.keylane.transfer.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.Limits;
import io.keylane.api.function.Timer;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.MissedInputTracker;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.TimeRanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The line of an export that says where in the input its state was taken. An import needs only the source, partition
 * and offset of each element of {@code sourceOffsets}.
 *
 * @param formatVersion absent in version 1
 * @param entryCount the least number of entries that an import requires; absent after a filter
 * @param entryChecksum see {@link EntryChecksum}; it applies only with {@code entryCount}
 * @param keyGroupWatermarks present only if the watermarks differ
 * @param expiryLimit see {@link EventTimeState}
 * @param watermarkChecksum see {@link WatermarkChecksum}
 * @param base64Formats the format of each {@code OPERATOR/STATE} whose values are Base64, and so name no fields
 * @param jsonFormats see {@link ExportedJsonFormats}
 * @param keyFormats see {@link ExportedKeyFormats}
 * @param rollingStates see {@link ExportedRollingStates}
 * @param maxOutOfOrderness see {@link io.keylane.protocol.OperatorTiming}
 * @param readTimes see {@link EventTimeState}
 * @param formerPartitionCounts see {@link PinnedCheckpoint}
 * @param pendingOutputEpochs for each output stream, its last epoch that was not known to be published, or 0
 * @param workDirectoryKey hexadecimal; an import encrypts its converted runs with it; present if the exported savepoint is encrypted
 */
@JsonInclude(Include.NON_NULL)
public record ExportHeader(
        @Nullable Integer formatVersion,
        @Nullable String checkpoint,
        @Nullable Long entryCount,
        @Nullable String entryChecksum,
        @Nullable List<@Nullable Offset> sourceOffsets,
        @Nullable Integer keyGroupCount,
        @Nullable Long minWatermark,
        @Nullable Long maxWatermark,
        @Nullable List<@Nullable Long> keyGroupWatermarks,
        @Nullable Long expiryLimit,
        @Nullable List<@Nullable OperatorTime> operators,
        @Nullable String watermarkChecksum,
        @Nullable Map<String, String> base64Formats,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, String> jsonFormats,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, String> keyFormats,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, ExportedRollingStates.Entry> rollingStates,
        @Nullable Long maxOutOfOrderness,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, TimeRanges> readTimes,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, List<Integer>> formerPartitionCounts,
        @Nullable String jobInstanceId,
        @Nullable List<@Nullable Long> pendingOutputEpochs,
        @JsonInclude(Include.NON_EMPTY) @Nullable List<@Nullable SavedSkip> skippedRecords,
        @Nullable String workDirectoryKey) {
    static final int FORMAT_VERSION = 5;

    /** Besides watermarks, these fields can have the least or the greatest time. */
    private static final Set<String> TIME_FIELD_NAMES =
            Set.of("expiry_limit", "start_millis", "end_millis", "max_missed_event_time");

    /** The version of release 0.2.0. Up to it, the JSON of a record followed its Jackson annotations. */
    private static final int LAST_EARLY_VERSION = 2;

    /**
     * The next offset to read in one partition.
     *
     * @param positionHash that of the exported identity and offset, to which {@code generation} belongs; absent before version 5
     * @param endOffset the exported offset of a partition that has ended, which reveals an edit of {@code offset}
     */
    public record Offset(
            @Nullable String source,
            @Nullable Integer partition,
            @Nullable String identity,
            @Nullable Long offset,
            @Nullable Long watermark,
            @Nullable Integer generation,
            @JsonInclude(Include.NON_NULL) @Nullable Integer positionHash,
            @JsonInclude(Include.NON_NULL) @Nullable Long finalWatermark,
            @JsonInclude(Include.NON_NULL) @Nullable Long endOffset,
            @JsonInclude(Include.NON_NULL) @Nullable Boolean isRemoved) {
        boolean hasEnded() {
            return Objects.equals(watermark, Timer.END_OF_INPUT_MILLIS);
        }

        /** At an edited position, the source would take the exported generation for a loss of records. */
        int resolveGeneration() {
            boolean isEdited =
                    identity == null || (positionHash != null && positionHash != Objects.hash(identity, offset));
            return generation == null || isEdited ? 0 : generation;
        }
    }

    /**
     * The watermarks of one operator that differ from those of the key groups. Each list has one number for all key groups,
     * or one for each exported key group.
     *
     * @param predecessors see {@link io.keylane.protocol.OperatorTiming}
     * @param isRemoved true if the exported job no longer declares it; it then lacks the watermarks of the key groups
     * @param nameChecksums see {@link NameChecksums}
     */
    @JsonInclude(Include.NON_NULL)
    public record OperatorTime(
            @Nullable String name,
            @Nullable List<@Nullable Long> watermarks,
            @Nullable List<@Nullable Long> cleanupWatermarks,
            @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, Long> predecessors,
            @Nullable Boolean isRemoved,
            @Nullable String nameChecksums) {
        String getName() {
            return Objects.requireNonNull(name);
        }
    }

    static ExportHeader describeCheckpoint(
            PinnedCheckpoint pin,
            EventTimeState eventTime,
            List<StateFormat> formats,
            @Nullable Long entryCount,
            @Nullable EntryChecksum entryChecksum,
            @Nullable List<Long> pendingOutputEpochs) {
        long[] watermarks = pin.keyGroupWatermarks();
        long minimum = Arrays.stream(watermarks).min().orElseThrow();
        long maximum = Arrays.stream(watermarks).max().orElseThrow();
        List<@Nullable Long> keyGroupWatermarks = minimum == maximum
                ? null
                : Arrays.stream(watermarks)
                        .<@Nullable Long>mapToObj(Long::valueOf)
                        .toList();
        List<OperatorTime> operators = pin.catalog().listOperators().stream()
                .map(name -> ExportedWatermarks.describeOperator(pin, eventTime, name))
                .toList();
        return new ExportHeader(
                FORMAT_VERSION,
                pin.checkpoint().toString(),
                entryCount,
                entryChecksum == null ? null : entryChecksum.formatChecksum(),
                pin.positions().stream()
                        .<@Nullable Offset>map(position -> new Offset(
                                position.source(),
                                position.partition(),
                                position.identity(),
                                position.offset(),
                                position.watermark(),
                                position.generation() == 0 ? null : position.generation(),
                                position.generation() == 0
                                        ? null
                                        : Objects.hash(position.identity(), position.offset()),
                                position.finalWatermark(),
                                position.hasEnded() ? position.offset() : null,
                                position.isRemoved() ? true : null))
                        .toList(),
                watermarks.length,
                minimum,
                maximum,
                keyGroupWatermarks,
                eventTime.expiryLimit(),
                new ArrayList<>(operators),
                WatermarkChecksum.formatChecksums(
                        minimum, maximum, keyGroupWatermarks, eventTime.expiryLimit(), operators),
                formats.stream()
                        .filter(StateFormat::hasBase64Values)
                        .collect(Collectors.toMap(
                                StateFormat::getName, format -> format.schema().valueFormat())),
                ExportedJsonFormats.listFormats(formats),
                ExportedKeyFormats.listFormats(formats),
                ExportedRollingStates.listStates(
                        pin.catalog(), new JobWatermarks(pin.positions(), watermarks, eventTime)),
                MissedInputTracker.findMaxOutOfOrderness(pin.catalog()),
                eventTime.readTimes(),
                pin.formerPartitionCounts(),
                pin.jobInstanceId(),
                pendingOutputEpochs == null ? null : new ArrayList<>(pendingOutputEpochs),
                new ArrayList<>(SavedSkip.listSkips(pin)),
                null);
    }

    /** Returns {@code formats} with conversions from the Base64 of the exported job. */
    public List<StateFormat> adaptFormats(List<StateFormat> formats) {
        ExportedJsonFormats.checkFormats(Objects.requireNonNullElse(jsonFormats, Map.of()), formats);
        boolean isAnnotated = getFormatVersion() <= LAST_EARLY_VERSION;
        return formats.stream()
                .map(format -> isAnnotated ? format.preferAnnotations() : format)
                .map(format -> {
                    String exported = base64Formats == null ? null : base64Formats.get(format.getName());
                    // Any other JSON type refuses Base64 by itself.
                    boolean acceptsBase64 = format.hasBase64Values()
                            || format.value().getSerializer().getValueClass() == String.class;
                    return (exported == null || !acceptsBase64) ? format : format.withBase64Format(exported);
                })
                .toList();
    }

    /** @throws IllegalArgumentException if the bytes are not a valid header */
    public static ExportHeader parseHeader(byte[] json, int offset, int length) {
        ExportHeader header;
        try {
            // A later version may have fields that this one would refuse with another cause.
            JsonNode tree = ValueJson.MAPPER.readTree(json, offset, length);
            int version = tree.path("format_version").asInt(1);
            if (version < 1 || version > FORMAT_VERSION) {
                throw new IllegalArgumentException(
                        "format_version=%d, but this release reads 1 to %d".formatted(version, FORMAT_VERSION));
            }
            header = ValueJson.MAPPER.treeToValue(restoreTimeLimits(tree, ""), ExportHeader.class);
        } catch (IOException exception) {
            String cause =
                    exception instanceof JacksonException jackson ? jackson.getOriginalMessage() : exception.toString();
            throw new IllegalArgumentException("the header is malformed: " + cause, exception);
        }
        header.checkFields();
        WatermarkChecksum.checkHeader(header);
        return header;
    }

    private void checkFields() {
        toPositions();
        toFormerPartitionCounts();
        toPendingOutputEpochs();
        toSkips();
        if (entryChecksum != null) {
            EntryChecksum.parseChecksum(entryChecksum);
        }
        if (workDirectoryKey != null && !workDirectoryKey.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("work_directory_key must be the exported text, or absent");
        }
        if (rollingStates != null) {
            rollingStates.forEach(ExportedRollingStates::checkEntry);
        }
        if (readTimes != null) {
            readTimes.forEach((source, times) ->
                    ExportedRollingStates.checkTimes("read_times of source='%s'".formatted(source), times));
        }
        if (keyGroupCount != null && (keyGroupCount < 1 || keyGroupCount > Limits.MAX_KEY_GROUP_COUNT)) {
            throw new IllegalArgumentException(
                    "key_group_count=%d must be between 1 and %d".formatted(keyGroupCount, Limits.MAX_KEY_GROUP_COUNT));
        } else if (operators != null
                && operators.stream().anyMatch(operator -> operator == null || operator.name == null)) {
            throw new IllegalArgumentException("each element of operators needs a name");
        }
        requireNumbers("key_group_watermarks", keyGroupWatermarks);
        for (OperatorTime operator : listOperators()) {
            requireNumbers("watermarks of operator='%s'".formatted(operator.name), operator.watermarks);
            requireNumbers("cleanup_watermarks of operator='%s'".formatted(operator.name), operator.cleanupWatermarks);
            if (operator.predecessors != null && operator.predecessors.containsValue(null)) {
                throw new IllegalArgumentException(
                        "predecessors of operator='%s' must map names to delays".formatted(operator.name));
            }
        }
    }

    private static void requireNumbers(String fieldName, @Nullable List<@Nullable Long> numbers) {
        if (numbers != null && (numbers.isEmpty() || numbers.contains(null))) {
            throw new IllegalArgumentException(fieldName + " must be an array of one or more numbers");
        }
    }

    /**
     * Undoes the rounding of the least and the greatest time by a tool that holds numbers as doubles, such as jq 1.6.
     * Modifies {@code node}, which is the value of {@code fieldName} or one of its elements.
     */
    private static JsonNode restoreTimeLimits(JsonNode node, String fieldName) {
        if (node instanceof ObjectNode object) {
            object.properties().forEach(field -> field.setValue(restoreTimeLimits(field.getValue(), field.getKey())));
        } else if (node instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                array.set(index, restoreTimeLimits(array.get(index), fieldName));
            }
        } else if ((fieldName.contains("watermark") || TIME_FIELD_NAMES.contains(fieldName))
                && !node.isLong()
                && Math.abs(node.doubleValue()) == 0x1p63) {
            return LongNode.valueOf(node.doubleValue() < 0 ? Long.MIN_VALUE : Timer.END_OF_INPUT_MILLIS);
        }
        return node;
    }

    public List<SourcePosition> toPositions() {
        return toPositions(getMinWatermark());
    }

    /** An offset without an identity gets an empty one, and one without a watermark gets {@code defaultWatermark}. */
    List<SourcePosition> toPositions(long defaultWatermark) {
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
            } else if (element.endOffset != null && !element.endOffset.equals(element.offset) && element.hasEnded()) {
                throw new IllegalArgumentException(
                        ("source_offsets[%d] has offset=%d instead of end_offset=%d, but its watermark marks the partition as ended,"
                                        + " so no record is read. Remove its watermark")
                                .formatted(positions.size(), element.offset, element.endOffset));
            }
            positions.add(new SourcePosition(
                    element.source,
                    element.partition,
                    Objects.requireNonNullElse(element.identity, ""),
                    element.offset,
                    Objects.requireNonNullElse(element.watermark, defaultWatermark),
                    element.resolveGeneration(),
                    element.finalWatermark,
                    Objects.requireNonNullElse(element.isRemoved, false)));
        }
        return positions;
    }

    public Map<String, List<Integer>> toFormerPartitionCounts() {
        Map<String, List<Integer>> countsBySource = Objects.requireNonNullElse(formerPartitionCounts, Map.of());
        countsBySource.forEach((source, counts) -> {
            if (counts == null || counts.stream().anyMatch(count -> count == null || count < 1)) {
                throw new IllegalArgumentException(
                        "former_partition_counts of source='%s' must be an array of positive numbers"
                                .formatted(source));
            }
        });
        return countsBySource;
    }

    /** Returns null if the header has none that applies to entries that are read with {@code formats}. */
    public @Nullable EntryChecksum findEntryChecksum(List<StateFormat> formats) {
        EntryChecksum checksum =
                entryCount == null || entryChecksum == null ? null : EntryChecksum.parseChecksum(entryChecksum);
        return checksum != null && checksum.isComparable(formats) ? checksum : null;
    }

    public List<SavedSkip> toSkips() {
        if (skippedRecords == null) {
            return List.of();
        } else if (skippedRecords.stream()
                .anyMatch(skip -> skip == null || skip.source() == null || skip.identity() == null)) {
            throw new IllegalArgumentException("each element of skipped_records needs a source and an identity");
        }
        return skippedRecords.stream().map(Objects::requireNonNull).toList();
    }

    /** Returns null if the header does not say. */
    public @Nullable List<Long> toPendingOutputEpochs() {
        if (pendingOutputEpochs != null && pendingOutputEpochs.stream().anyMatch(Objects::isNull)) {
            throw new IllegalArgumentException("pending_output_epochs must be an array of numbers");
        }
        return pendingOutputEpochs == null
                ? null
                : pendingOutputEpochs.stream().map(Objects::requireNonNull).toList();
    }

    /** Returns whether release 0.1.0 or 0.2.0 wrote it. A header that an application has written has no checkpoint. */
    public boolean isEarlyExport() {
        return checkpoint != null && getFormatVersion() <= LAST_EARLY_VERSION;
    }

    int getFormatVersion() {
        return Objects.requireNonNullElse(formatVersion, 1);
    }

    long getMinWatermark() {
        return Objects.requireNonNullElse(minWatermark, Long.MIN_VALUE);
    }

    List<Offset> listOffsets() {
        return Objects.requireNonNull(sourceOffsets).stream()
                .map(Objects::requireNonNull)
                .toList();
    }

    List<OperatorTime> listOperators() {
        return operators == null
                ? List.of()
                : operators.stream().map(Objects::requireNonNull).toList();
    }

    /** Returns the names of the operators that are not marked as removed. */
    List<String> listDeclaredOperators() {
        return listOperators().stream()
                .filter(operator -> !Boolean.TRUE.equals(operator.isRemoved))
                .map(OperatorTime::getName)
                .toList();
    }

    @Nullable
    OperatorTime findOperator(String name) {
        return listOperators().stream()
                .filter(operator -> name.equals(operator.name))
                .findFirst()
                .orElse(null);
    }
}
