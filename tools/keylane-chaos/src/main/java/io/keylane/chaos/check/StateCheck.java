package io.keylane.chaos.check;

import com.fasterxml.jackson.databind.JsonNode;
import fraudchecker.model.JobParameters;
import fraudchecker.model.PartitionModel;
import io.keylane.chaos.check.ExpectedState.Entry;
import io.keylane.chaos.check.ExpectedState.EntryId;
import io.keylane.node.admin.AdminJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Compares exports of successive checkpoints with the sequential model, which it advances to their offsets. */
public final class StateCheck {
    /** The job's input. */
    public interface Input {
        /** Applies the records of {@code partition} from {@code startOffset} to below {@code endOffset}. */
        void replayRange(int partition, long startOffset, long endOffset, PartitionModel model);
    }

    /** One compared export. */
    public record Result(ExportHeader header, long entryCount) {}

    private final JobParameters parameters;
    private final Input input;
    private final Violations violations;
    private final List<PartitionModel> models;
    private final long[] modelOffsets;

    public StateCheck(JobParameters parameters, int partitionCount, Input input, Violations violations) {
        this.parameters = parameters;
        this.input = input;
        this.violations = violations;
        this.modelOffsets = new long[partitionCount];
        this.models = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new PartitionModel(parameters, partition, (score, isDeterministic) -> {}))
                .toList();
    }

    public Result compareExport(BufferedReader export) throws IOException {
        ExportHeader header = AdminJson.MAPPER.readValue(export.readLine(), ExportHeader.class);
        long inputWatermark = advanceModels(header);
        long maxWatermark = header.maxWatermark();
        // A checkpoint can fall between two timers at maxWatermark + 1, if inputWatermark has reached that time.
        long maxFiredTime = maxWatermark < inputWatermark ? maxWatermark + 1 : maxWatermark;
        TimerOrder timerOrder = new TimerOrder(header.keyGroupCount());
        Map<EntryId, Entry> remaining = ExpectedState.collectEntries(models, parameters, header.minWatermark());
        long entryCount = 0;
        for (String line; (line = export.readLine()) != null; entryCount++) {
            JsonNode entry = AdminJson.MAPPER.readTree(line);
            EntryId id = parseEntryId(entry);
            Entry expected = remaining.remove(id);
            if (expected == null) {
                addViolation(header, "has the unexpected or repeated entry " + line);
            } else if (!expected.fields().equals(parseFields(entry))) {
                addViolation(header, "has %s, expected %s".formatted(line, expected.fields()));
            } else if (id.isTimer()) {
                timerOrder.addExportedTimer(id, expected.removalTime());
            }
        }
        remaining.forEach((id, entry) -> {
            long maxRemovalTime = entry.partner() == null ? maxWatermark : maxFiredTime;
            if (entry.removalTime() > maxRemovalTime) {
                addViolation(header, "lacks %s with %s".formatted(id, entry.fields()));
            } else if (entry.partner() != null && !remaining.containsKey(entry.partner())) {
                addViolation(header, "has %s without %s".formatted(entry.partner(), id));
            } else if (id.isTimer() && timerOrder.followsExportedTimer(id, entry.removalTime())) {
                addViolation(header, "lacks %s, but has a preceding timer of its key group".formatted(id));
            }
        });
        return new Result(header, entryCount);
    }

    /** Returns the watermark of the input up to the header's offsets. */
    private long advanceModels(ExportHeader header) {
        for (ExportHeader.Position position : header.listPaymentOffsets()) {
            int partition = position.partition();
            if (position.offset() < modelOffsets[partition]) {
                addViolation(
                        header,
                        "has %s, but an earlier export had offset=%d".formatted(position, modelOffsets[partition]));
            } else {
                input.replayRange(partition, modelOffsets[partition], position.offset(), models.get(partition));
                modelOffsets[partition] = position.offset();
            }
        }
        long inputWatermark =
                models.stream().mapToLong(PartitionModel::getWatermark).min().orElseThrow();
        if (header.maxWatermark() > inputWatermark) {
            violations.addViolation(
                    Promise.P4,
                    "checkpoint %s has max_watermark=%d, above the watermark=%d of its input"
                            .formatted(header.checkpoint(), header.maxWatermark(), inputWatermark));
        }
        return inputWatermark;
    }

    private void addViolation(ExportHeader header, String description) {
        violations.addViolation(Promise.P2, "checkpoint %s %s".formatted(header.checkpoint(), description));
    }

    private static EntryId parseEntryId(JsonNode entry) {
        boolean isTimer = entry.has(ExpectedState.TIMER);
        return new EntryId(
                entry.path("operator").asText(),
                entry.path("key").asText(),
                isTimer ? ExpectedState.TIMER : entry.path("state").asText(),
                entry.path(isTimer ? "tag" : "map_key").asText());
    }

    private static Map<String, Object> parseFields(JsonNode entry) {
        Map<String, Object> fields = new HashMap<>();
        for (String name : List.of("value", "expiry", ExpectedState.TIMER)) {
            if (entry.path(name).isValueNode()) {
                fields.put(name, parseValue(entry.path(name)));
            }
        }
        entry.path("value").forEachEntry((name, value) -> fields.put(name, parseValue(value)));
        return fields;
    }

    /** An object is a rolling sum: pairs of age and sum, in any order. */
    private static Object parseValue(JsonNode value) {
        if (!value.isObject()) {
            return value.isIntegralNumber() ? (Object) value.asLong() : value.asText();
        }
        JsonNode buckets = value.path("buckets");
        Map<Long, Long> sumsByAge = new TreeMap<>();
        for (int index = 0; index < buckets.size(); index += 2) {
            sumsByAge.merge(
                    buckets.path(index).asLong(), buckets.path(index + 1).asLong(), Long::sum);
        }
        return sumsByAge;
    }
}
