package io.keylane.transfer.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.api.Limits;
import io.keylane.api.function.Timer;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourcePosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The line of an export that says where in the input its state was taken. An import needs only the source, partition
 * and offset of each element of {@code sourceOffsets}.
 *
 * @param formatVersion absent in version 1
 * @param keyGroupWatermarks present only if the watermarks differ
 * @param expiryLimit see {@link EventTimeState}
 * @param base64Formats the format of each {@code OPERATOR/STATE} whose values are Base64, and so name no fields
 * @param jsonFormats see {@link ExportedJsonFormats}
 * @param keyFormats see {@link ExportedKeyFormats}
 * @param formerPartitionCounts see {@link PinnedCheckpoint}
 * @param pendingOutputEpochs for each output stream, its last epoch that was not known to be published, or 0
 */
@JsonInclude(Include.NON_NULL)
public record ExportHeader(
        @Nullable Integer formatVersion,
        @Nullable String checkpoint,
        @Nullable List<@Nullable Offset> sourceOffsets,
        @Nullable Integer keyGroupCount,
        @Nullable Long minWatermark,
        @Nullable Long maxWatermark,
        @Nullable List<@Nullable Long> keyGroupWatermarks,
        @Nullable Long expiryLimit,
        @Nullable List<@Nullable OperatorTime> operators,
        @Nullable Map<String, String> base64Formats,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, String> jsonFormats,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, String> keyFormats,
        @JsonInclude(Include.NON_EMPTY) @Nullable Map<String, List<Integer>> formerPartitionCounts,
        @Nullable String jobInstanceId,
        @Nullable List<@Nullable Long> pendingOutputEpochs) {

    private static final int FORMAT_VERSION = 3;

    /** Up to this version, the JSON of a record followed its Jackson annotations. */
    private static final int LAST_ANNOTATED_VERSION = 2;

    /**
     * The next offset to read in one partition.
     *
     * @param endOffset the exported offset of a partition that has ended, which reveals an edit of {@code offset}
     */
    public record Offset(
            @Nullable String source,
            @Nullable Integer partition,
            @Nullable String identity,
            @Nullable Long offset,
            @Nullable Long watermark,
            @Nullable Integer generation,
            @JsonInclude(Include.NON_NULL) @Nullable Long finalWatermark,
            @JsonInclude(Include.NON_NULL) @Nullable Long endOffset) {}

    /**
     * The watermarks of one operator that differ from those of the key groups. Each list has one number for all key groups,
     * or one for each.
     *
     * @param isRemoved true if the exported job no longer declares it; it then lacks the watermarks of the key groups
     */
    @JsonInclude(Include.NON_NULL)
    public record OperatorTime(
            @Nullable String name,
            @Nullable List<@Nullable Long> watermarks,
            @Nullable List<@Nullable Long> cleanupWatermarks,
            @Nullable Boolean isRemoved) {}

    static ExportHeader describeCheckpoint(
            PinnedCheckpoint pin,
            EventTimeState eventTime,
            List<StateFormat> formats,
            @Nullable List<Long> pendingOutputEpochs) {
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
                                position.watermark(),
                                position.generation() == 0 ? null : position.generation(),
                                position.finalWatermark(),
                                position.hasEnded() ? position.offset() : null))
                        .toList(),
                watermarks.length,
                minimum,
                maximum,
                minimum == maximum
                        ? null
                        : Arrays.stream(watermarks)
                                .<@Nullable Long>mapToObj(Long::valueOf)
                                .toList(),
                eventTime.expiryLimit(),
                pin.catalog().listOperators().stream()
                        .<@Nullable OperatorTime>map(name -> describeOperator(pin, eventTime, name))
                        .toList(),
                formats.stream()
                        .filter(StateFormat::hasBase64Values)
                        .collect(Collectors.toMap(
                                StateFormat::getName, format -> format.schema().valueFormat())),
                ExportedJsonFormats.listFormats(formats),
                ExportedKeyFormats.listFormats(formats),
                pin.formerPartitionCounts(),
                pin.jobInstanceId(),
                pendingOutputEpochs == null ? null : new ArrayList<>(pendingOutputEpochs));
    }

    private static OperatorTime describeOperator(PinnedCheckpoint pin, EventTimeState eventTime, String name) {
        int keyGroupCount = pin.keyGroupWatermarks().length;
        boolean isRemoved = eventTime.hasRemoval(name)
                && pin.catalog().schemas().stream()
                        .noneMatch(schema -> schema.operator().equals(name) && !schema.isRemoved());
        // An operator that was declared again is at the watermark of its removal, until the key groups reach that.
        long[] removalWatermarks = new long[keyGroupCount];
        Arrays.setAll(removalWatermarks, keyGroup -> {
            long watermark = eventTime.getWatermark(name, EventTimeState.Kind.REMOVAL, keyGroup);
            return watermark > pin.keyGroupWatermarks()[keyGroup] ? watermark : Long.MIN_VALUE;
        });
        return new OperatorTime(
                name,
                listWatermarks(
                        eventTime.raiseWatermarks(new EventTimeState.OperatorEntry(
                                name, EventTimeState.Kind.EFFECTIVE, removalWatermarks)),
                        name,
                        isRemoved ? EventTimeState.Kind.REMOVAL : EventTimeState.Kind.EFFECTIVE,
                        keyGroupCount),
                listWatermarks(eventTime, name, EventTimeState.Kind.CLEANUP, keyGroupCount),
                isRemoved ? true : null);
    }

    /** Returns {@code formats} with conversions from the Base64 of the exported job. */
    public List<StateFormat> adaptFormats(List<StateFormat> formats) {
        ExportedJsonFormats.checkFormats(Objects.requireNonNullElse(jsonFormats, Map.of()), formats);
        boolean isAnnotated = Objects.requireNonNullElse(formatVersion, 1) <= LAST_ANNOTATED_VERSION;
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
        } else if (watermarks != null
                && header.minWatermark != null
                && Arrays.stream(header.toWatermarks(watermarks.size())).min().orElseThrow() > header.minWatermark) {
            throw new IllegalArgumentException(
                    "min_watermark=%d is below all key_group_watermarks, which override it; remove them to lower the watermark"
                            .formatted(header.minWatermark));
        }
        header.toEventTime(false);
        header.toFormerPartitionCounts();
        header.toPendingOutputEpochs();
        return header;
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
        } else if ((fieldName.contains("watermark") || fieldName.equals("expiry_limit"))
                && !node.isLong()
                && Math.abs(node.doubleValue()) == 0x1p63) {
            return LongNode.valueOf(node.doubleValue() < 0 ? Long.MIN_VALUE : Timer.END_OF_INPUT_MILLIS);
        }
        return node;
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
            } else if (element.watermark == null && getMinWatermark() >= Timer.END_OF_INPUT_MILLIS) {
                // This watermark would also mark the partition as ended.
                throw new IllegalArgumentException(
                        ("source_offsets[%d] has no watermark, and min_watermark=%d is the end of input of a finished job, after which"
                                        + " no record is read. %s")
                                .formatted(positions.size(), minWatermark, describeContinuation()));
            } else if (element.endOffset != null
                    && !element.endOffset.equals(element.offset)
                    && Objects.equals(element.watermark, Timer.END_OF_INPUT_MILLIS)) {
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
                    Objects.requireNonNullElse(element.watermark, getMinWatermark()),
                    Objects.requireNonNullElse(element.generation, 0),
                    element.finalWatermark));
        }
        return positions;
    }

    /**
     * Refuses input for an operator that is at the end of input, to which each record would be late. {@code isExtended}
     * is the result of {@link #isExtendedBy}.
     */
    public void checkUnreadInput(JobGraph graph, boolean isExtended) {
        if (getMinWatermark() < Timer.END_OF_INPUT_MILLIS) {
            return;
        }
        Map<String, Boolean> hasEndedBySource = toPositions().stream()
                .collect(Collectors.toMap(SourcePosition::source, SourcePosition::hasEnded, Boolean::logicalAnd));
        for (GraphNode node : graph.getNodes()) {
            if (node.operation() instanceof Operation.Process<?, ?, ?> process
                    && (!isExtended || listOperators().contains(process.name()))) {
                // As after an upgrade, an operator without windows can process the records of an added source.
                boolean acceptsAddedSource =
                        process.function().getCleanupWatermark(Timer.END_OF_INPUT_MILLIS) == Long.MIN_VALUE;
                for (int sourceIndex : node.findSourceIndexes()) {
                    if (graph.getNodes().get(sourceIndex).operation() instanceof Operation.Read<?> read
                            && !hasEndedBySource.getOrDefault(read.name(), acceptsAddedSource)) {
                        throw new StartupException(
                                ("source='%s' has not ended in source_offsets, but min_watermark=%d is the end of input of a finished job,"
                                                + " so all its records would be late for operator='%s'. %s")
                                        .formatted(read.name(), minWatermark, process.name(), describeContinuation()));
                    }
                }
            }
        }
    }

    private String describeContinuation() {
        return ("To continue, set min_watermark to a time such as expiry_limit=%s, and remove the watermarks of operators."
                        + " Windows that have fired can then fire again")
                .formatted(expiryLimit);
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

    /** Returns null if the header does not say. */
    public @Nullable List<Long> toPendingOutputEpochs() {
        if (pendingOutputEpochs != null && pendingOutputEpochs.stream().anyMatch(Objects::isNull)) {
            throw new IllegalArgumentException("pending_output_epochs must be an array of numbers");
        }
        return pendingOutputEpochs == null
                ? null
                : pendingOutputEpochs.stream().map(Objects::requireNonNull).toList();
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

    /**
     * Returns whether a job with {@code graph} adds an operator whose input is behind {@code minWatermark}.
     *
     * @throws StartupException if that depends on which operators are new, and the header does not say so
     */
    public boolean isExtendedBy(JobGraph graph) {
        Map<String, Long> watermarksBySource = toPositions().stream()
                .collect(Collectors.toMap(SourcePosition::source, SourcePosition::watermark, Math::min));
        if (checkpoint != null && getMinWatermark() > Long.MIN_VALUE && (operators == null || keyGroupCount == null)) {
            for (var read : graph.getOperations(Operation.Read.class)) {
                if (!watermarksBySource.containsKey(read.name())) {
                    throw new StartupException(
                            ("The export has no offset for source='%s', whose records an added operator would drop as late"
                                            + " unless the header has key_group_count and lists all operators of the exported job."
                                            + " Add them, as in \"operators\":[{\"name\":\"OPERATOR\"}], or import for the exported version"
                                            + " and upgrade afterwards")
                                    .formatted(read.name()));
                }
            }
        }
        if (operators == null || keyGroupCount == null) {
            return false;
        }
        List<String> sources = graph.getOperations(Operation.Read.class).stream()
                .map(Operation.Read::name)
                .toList();
        boolean hasNewSource = !watermarksBySource.keySet().containsAll(sources);
        boolean hasSourceBehind = sources.stream()
                .anyMatch(source -> watermarksBySource.getOrDefault(source, Long.MAX_VALUE) < getMinWatermark());
        return new OperatorChanges(operators, graph).needsCatchUp(hasNewSource, hasSourceBehind, checkpoint != null);
    }

    /** {@code isExtended} is the result of {@link #isExtendedBy}. Returns null if the header lists no operators. */
    public @Nullable EventTimeState toEventTime(boolean isExtended) {
        if (operators == null) {
            return null;
        }
        var state = new EventTimeState(List.of(), Objects.requireNonNullElse(expiryLimit, Long.MAX_VALUE));
        for (OperatorTime operator : operators) {
            if (operator == null || operator.name == null) {
                throw new IllegalArgumentException("each element of operators needs a name");
            }
            state = raiseWatermarks(state, operator.name, EventTimeState.Kind.EFFECTIVE, operator.watermarks);
            state = raiseWatermarks(state, operator.name, EventTimeState.Kind.CLEANUP, operator.cleanupWatermarks);
        }
        state = removeStaleCleanupWatermarks(state);
        return isExtended
                ? state.keepWatermarks(listOperators(), toWatermarks(Objects.requireNonNull(keyGroupCount)))
                : state;
    }

    /**
     * A checkpoint's cleanup watermark exceeds its operator's watermark by at most 1 ms, within the timers of one time. A
     * higher one is from before the header's watermark was lowered, and would close windows that are open again.
     * If a source is still that far, only the key groups were merged at their lowest watermark, and the windows stay closed.
     */
    private EventTimeState removeStaleCleanupWatermarks(EventTimeState state) {
        long sourceWatermark = toPositions().stream()
                .filter(position -> !position.hasEnded())
                .mapToLong(SourcePosition::watermark)
                .max()
                .orElse(Long.MIN_VALUE);
        List<EventTimeState.OperatorEntry> entries = new ArrayList<>();
        for (EventTimeState.OperatorEntry entry : state.operators()) {
            long[] watermarks = entry.keyGroupWatermarks().clone();
            if (entry.kind() == EventTimeState.Kind.CLEANUP) {
                long[] headerWatermarks = toWatermarks(watermarks.length);
                Arrays.setAll(
                        watermarks,
                        keyGroup -> isStaleTimerTime(
                                        watermarks[keyGroup],
                                        Math.max(
                                                sourceWatermark,
                                                state.getEffectiveWatermark(
                                                        entry.operator(), keyGroup, headerWatermarks)))
                                ? Long.MIN_VALUE
                                : watermarks[keyGroup]);
            }
            entries.add(new EventTimeState.OperatorEntry(entry.operator(), entry.kind(), watermarks));
        }
        return new EventTimeState(List.copyOf(entries), state.expiryLimit());
    }

    /** Returns whether a timer at {@code timeMillis} can only have fired at a higher watermark than {@code watermark}. */
    static boolean isStaleTimerTime(long timeMillis, long watermark) {
        return timeMillis > watermark && timeMillis - 1 > watermark;
    }

    /** Omits the removed ones. */
    private List<String> listOperators() {
        return Objects.requireNonNull(operators).stream()
                .filter(operator -> !Boolean.TRUE.equals(Objects.requireNonNull(operator).isRemoved))
                .map(operator -> Objects.requireNonNull(Objects.requireNonNull(operator).name))
                .toList();
    }

    private EventTimeState raiseWatermarks(
            EventTimeState state, String operator, EventTimeState.Kind kind, @Nullable List<@Nullable Long> numbers) {
        if (numbers == null) {
            return state;
        } else if (keyGroupCount == null
                || numbers.contains(null)
                || (numbers.size() != 1 && numbers.size() != keyGroupCount)) {
            throw new IllegalArgumentException(
                    "the watermarks of operator='%s' need a key_group_count, and must be 1 or key_group_count=%d numbers"
                            .formatted(operator, keyGroupCount));
        }
        long[] watermarks = new long[keyGroupCount];
        Arrays.setAll(watermarks, keyGroup -> Objects.requireNonNull(numbers.get(keyGroup % numbers.size())));
        return state.raiseWatermarks(new EventTimeState.OperatorEntry(operator, kind, watermarks));
    }

    private static @Nullable List<@Nullable Long> listWatermarks(
            EventTimeState state, String operator, EventTimeState.Kind kind, int keyGroupCount) {
        List<@Nullable Long> watermarks = IntStream.range(0, keyGroupCount)
                .<@Nullable Long>mapToObj(keyGroup -> state.getWatermark(operator, kind, keyGroup))
                .toList();
        if (watermarks.stream().distinct().count() > 1) {
            return watermarks;
        }
        return watermarks.contains(Long.MIN_VALUE) ? null : watermarks.subList(0, 1);
    }

    private long getMinWatermark() {
        return Objects.requireNonNullElse(minWatermark, Long.MIN_VALUE);
    }
}
