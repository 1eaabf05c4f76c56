package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.chain.StoredFragmentWatermarks;
import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.transfer.editor.ShardRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes all state of one checkpoint, or that of one key, as JSON. */
final class StateQuery {
    private final CheckpointScanner scanner;
    private final PinnedCheckpoint checkpoint;
    private final List<StateFormat> formats;
    private final List<String> sourceNames;
    private final JsonGenerator generator;

    StateQuery(CheckpointScanner scanner, JobGraph graph, JsonGenerator generator) {
        this.scanner = scanner;
        this.checkpoint = scanner.getCheckpoint();
        this.formats = StateFormat.listFormats(graph, checkpoint.catalog());
        StateFormat.requireAllFields(formats, checkpoint.catalog());
        this.sourceNames = graph.listSourceNames();
        this.generator = generator;
    }

    /** Writes a header line, then one line per entry. A first scan counts and hashes the entries for the header. */
    void writeAllEntries(Function<PinnedCheckpoint, List<Long>> pendingOutputFinder) throws IOException {
        List<ShardRange> ranges = ShardRange.listShardRanges(checkpoint.keyGroupWatermarks().length);
        var checksum = new EntryChecksum.Accumulator(formats);
        Deque<StorageKeys.DecodedKey> lastKeys = new ArrayDeque<>();
        long entryCount = scanner.countEntries(ranges, entry -> {
            if (checksum.addEntry(entry)) {
                lastKeys.addLast(entry.key());
                if (lastKeys.size() > EntrySampler.LAST_COUNT) {
                    lastKeys.removeFirst();
                }
            }
        });
        generator.setRootValueSeparator(null);
        generator.writePOJO(ExportHeader.describeCheckpoint(
                checkpoint,
                readEventTime(),
                formats,
                entryCount,
                checksum.getChecksum(),
                pendingOutputFinder.apply(checkpoint)));
        generator.writeRaw('\n');
        // The shards interleave differently in each scan, but the header names the last entries.
        Set<EntryId> lastIds = lastKeys.stream().map(EntryId::new).collect(Collectors.toSet());
        List<StateEntry> lastEntries = new ArrayList<>();
        long writtenCount = scanner.scanRanges(ranges, entry -> {
            if (lastIds.contains(new EntryId(entry.key()))) {
                lastEntries.add(entry);
            } else {
                writeLine(entry);
            }
        });
        for (StateEntry entry : lastEntries) {
            writeLine(entry);
        }
        if (writtenCount != entryCount) {
            throw new StartupException(
                    "Two scans of checkpoint %s found %d and %d entries, so its replicas differ. Discard the output"
                            .formatted(checkpoint.checkpoint(), entryCount, writtenCount));
        }
    }

    /** Writes one object with the key's entries, whose offsets end before its first unapplied record in {@code log}. {@code keyText} is a string key itself, and otherwise JSON. */
    void writeKeyEntries(String operator, String keyText, ExchangeLogQuery log) throws IOException {
        List<StateFormat> operatorFormats = StateFormat.selectOperator(formats, operator);
        List<StateSchema> storedSchemas = checkpoint.catalog().schemas();
        operatorFormats.stream()
                .filter(format -> format.stateId() < storedSchemas.size())
                .forEach(format -> format.requireNoOtherField(storedSchemas.get(format.stateId())));
        byte[] key = operatorFormats.get(0).key().serializeArgument(keyText);
        int shard = KeyGroups.getKeyGroup(key, checkpoint.keyGroupWatermarks().length);
        generator.writeStartObject();
        JsonNode header = ValueJson.MAPPER.valueToTree(
                ExportHeader.describeCheckpoint(checkpoint, checkpoint.eventTime(), formats, null, null, null));
        List<Long> appliedOffsets = log.listAppliedOffsets(key, sourceNames);
        for (int index = 0; index < appliedOffsets.size(); index++) {
            ((ObjectNode) header.get("source_offsets").get(index)).put("offset", appliedOffsets.get(index));
        }
        for (Map.Entry<String, JsonNode> field : header.properties()) {
            if (!Set.of(
                            "key_group_watermarks",
                            "job_instance_id",
                            "operators",
                            "watermark_checksum",
                            "base64_formats",
                            "json_formats")
                    .contains(field.getKey())) {
                generator.writePOJOField(field.getKey(), field.getValue());
            }
        }
        generator.writeArrayFieldStart("entries");
        for (StateFormat format : operatorFormats) {
            List<ShardRange> ranges = format.schema().kind() == StateSchema.Kind.TIMERS
                    ? ShardRange.listTimerRanges(shard)
                    : List.of(ShardRange.ofState(shard, format.stateId(), key));
            scanner.scanRanges(ranges, entry -> {
                if (entry.key().stateId() == format.stateId()
                        && Arrays.equals(entry.key().key(), key)) {
                    writeEntry(entry);
                }
            });
        }
        generator.writeEndArray();
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    static ShardRange createWatermarkRange(int shard) {
        byte[] key = StorageKeys.getFragmentWatermarkKey();
        return new ShardRange(shard, key, StorageKeys.getPrefixEnd(key));
    }

    /** {@code page} is from {@link #createWatermarkRange}. */
    static void addWatermarks(StoredFragmentWatermarks stored, int shard, byte[] page) {
        if (page.length > 0) {
            EntryCursor entry = new EntryCursor();
            entry.readEntry(new ByteReader(page));
            stored.addCell(shard, new ByteReader(page, entry.getCellOffset(), page.length - entry.getCellOffset()));
        }
    }

    PinnedCheckpoint getCheckpoint() {
        return checkpoint;
    }

    private EventTimeState readEventTime() throws IOException {
        var stored = new StoredFragmentWatermarks();
        scanner.scanPages(
                IntStream.range(0, checkpoint.keyGroupWatermarks().length)
                        .mapToObj(StateQuery::createWatermarkRange)
                        .toList(),
                (shard, page, isLast) -> addWatermarks(stored, shard, page));
        return stored.raiseWatermarks(checkpoint.eventTime(), checkpoint.catalog(), checkpoint.keyGroupWatermarks());
    }

    private record EntryId(int stateId, long timeMillis, ByteBuffer key, ByteBuffer suffix) {
        EntryId(StorageKeys.DecodedKey key) {
            this(key.stateId(), key.timeMillis(), ByteBuffer.wrap(key.key()), ByteBuffer.wrap(key.suffix()));
        }
    }

    private void writeLine(StateEntry entry) throws IOException {
        writeEntry(entry);
        generator.writeRaw('\n');
    }

    private void writeEntry(StateEntry entry) throws IOException {
        EntryRenderer.writeEntry(entry, formats.get(entry.key().stateId()), checkpoint.catalog(), generator);
    }
}
