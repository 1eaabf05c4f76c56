package io.keylane.cli.state;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.JobGraph;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.KeyGroups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes all state of one checkpoint, or that of one key, as JSON. */
final class StateQuery {
    private final CheckpointScanner scanner;
    private final PinnedCheckpoint checkpoint;
    private final EntryRenderer renderer;
    private final JsonGenerator generator;

    StateQuery(CheckpointScanner scanner, JobGraph graph, JsonGenerator generator) {
        this.scanner = scanner;
        this.checkpoint = scanner.getCheckpoint();
        this.renderer = new EntryRenderer(graph, checkpoint.catalog());
        this.generator = generator;
    }

    /** Writes a header line, then one line per entry. */
    void writeAllEntries() throws IOException {
        generator.setRootValueSeparator(null);
        writeCheckpointFields();
        generator.writeEndObject();
        generator.writeRaw('\n');
        scanner.scanRanges(listAllShards(), entry -> {
            renderer.writeEntry(entry, generator);
            generator.writeRaw('\n');
            return true;
        });
    }

    /** Writes one object with the key's entries. {@code keyText} is a string key itself, and otherwise JSON. */
    void writeKeyEntries(String operator, String keyText) throws IOException {
        List<Integer> stateIds = findStateIds(operator);
        byte[] key = serializeKey(renderer.getKeySerializer(stateIds.get(0)), keyText, stateIds);
        writeCheckpointFields();
        generator.writeArrayFieldStart("entries");
        if (key != null) {
            int shard = KeyGroups.getKeyGroup(key, checkpoint.placement().getShardCount());
            for (int stateId : stateIds) {
                boolean isTimers = checkpoint.catalog().schemas().get(stateId).kind() == StateSchema.Kind.TIMERS;
                // Timers are ordered by time, not by key.
                ShardRange range = isTimers ? ShardRange.ofTimers(shard) : ShardRange.ofState(shard, stateId, key);
                scanner.scanRanges(List.of(range), entry -> {
                    if (entry.key().stateId() == stateId
                            && Arrays.equals(entry.key().key(), key)) {
                        renderer.writeEntry(entry, generator);
                    }
                    return true;
                });
            }
        }
        generator.writeEndArray();
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    private void writeCheckpointFields() throws IOException {
        generator.writeStartObject();
        generator.writeStringField("checkpoint", checkpoint.checkpoint().toString());
        generator.writePOJOField("source_offsets", checkpoint.positions());
        long[] watermarks = checkpoint.keyGroupWatermarks();
        generator.writeNumberField("key_group_count", watermarks.length);
        generator.writeNumberField(
                "min_watermark", Arrays.stream(watermarks).min().orElseThrow());
        generator.writeNumberField(
                "max_watermark", Arrays.stream(watermarks).max().orElseThrow());
    }

    private List<ShardRange> listAllShards() {
        return IntStream.range(0, checkpoint.placement().getShardCount())
                .mapToObj(ShardRange::ofShard)
                .toList();
    }

    private List<Integer> findStateIds(String operator) {
        List<StateSchema> schemas = checkpoint.catalog().schemas();
        List<Integer> stateIds = IntStream.range(0, schemas.size())
                .filter(stateId -> schemas.get(stateId).operator().equals(operator))
                .boxed()
                .toList();
        if (stateIds.isEmpty()) {
            throw new StartupException("The job has no keyed operator '%s'; it has %s"
                    .formatted(
                            operator,
                            schemas.stream()
                                    .map(StateSchema::operator)
                                    .distinct()
                                    .toList()));
        }
        return stateIds;
    }

    /** A serializer does not expose its type, so a stored key supplies it. Returns null if the operator has no key. */
    private <K> byte @Nullable [] serializeKey(Serializer<K> serializer, String keyText, List<Integer> stateIds)
            throws IOException {
        if (serializer.getFormat().equals(Serializers.STRING.getFormat())) {
            return Serializers.STRING.toBytes(keyText);
        }
        List<K> storedKeys = new ArrayList<>();
        scanner.scanRanges(listAllShards(), entry -> {
            if (stateIds.contains(entry.key().stateId())) {
                storedKeys.add(serializer.fromBytes(entry.key().key()));
            }
            return storedKeys.isEmpty();
        });
        if (storedKeys.isEmpty()) {
            return null;
        }
        try {
            K key = AdminJson.MAPPER.readerFor(storedKeys.get(0).getClass()).readValue(keyText);
            if (key != null) {
                return serializer.toBytes(key);
            }
        } catch (JacksonException exception) {
            throw new StartupException(describeKeyConstraint(serializer), exception);
        }
        throw new StartupException(describeKeyConstraint(serializer));
    }

    private static String describeKeyConstraint(Serializer<?> serializer) {
        return "KEY must be a JSON value of format=" + serializer.getFormat();
    }
}
