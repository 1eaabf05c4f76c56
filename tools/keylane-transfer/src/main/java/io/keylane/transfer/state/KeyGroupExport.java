package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.chain.StoredFragmentWatermarks;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.KeyMatcher;
import io.keylane.transfer.editor.PortableEntries;
import io.keylane.transfer.editor.ShardRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the key groups of a checkpoint one by one, and derives the export's header from their summaries. Thread-safe. */
public final class KeyGroupExport {
    /**
     * {@code hashSum} and {@code sample} are as in {@link EntryChecksum}.
     *
     * @param watermarkPage the shard's entry with the watermarks of its fragments, if it has one
     */
    public record Summary(long entryCount, long hashSum, List<Integer> sample, byte[] watermarkPage) {}

    /** Passes the stored pages of a range to {@code visitor}, in order. */
    public interface RangeReader {
        void scanPages(ShardRange range, CheckpointScanner.PageVisitor visitor) throws IOException;
    }

    private final PinnedCheckpoint checkpoint;
    private final List<StateFormat> formats;
    private final List<KeyMatcher> erasures;

    /** All output of {@code checkpoint} must be published. The entries of {@code erasedKeys} are omitted. */
    public KeyGroupExport(PinnedCheckpoint checkpoint, JobGraph graph, List<ErasedKeys> erasedKeys) {
        erasures = erasedKeys.stream()
                .map(keys -> new KeyMatcher(keys, checkpoint.catalog(), 0, keys.countKeys()))
                .toList();
        this.checkpoint = checkpoint;
        formats = StateFormat.listFormats(graph, checkpoint.catalog());
        StateFormat.requireAllFields(formats, checkpoint.catalog());
    }

    /** Returns an id that differs between two releases or job versions whose lines one header could not describe. */
    public String computeFormatId() throws IOException {
        List<String> states = formats.stream()
                .map(format -> String.join(
                        "\n",
                        format.getName(),
                        Boolean.toString(format.isDeclared()),
                        format.key().describeFormat(),
                        format.mapKey().describeFormat(),
                        format.value().describeFormat()))
                .toList();
        return UUID.nameUUIDFromBytes(ValueJson.MAPPER.writeValueAsBytes(List.of(ExportHeader.FORMAT_VERSION, states)))
                .toString();
    }

    public Summary writeKeyGroup(int shard, RangeReader reader, OutputStream output) throws IOException {
        JsonGenerator generator = ValueJson.MAPPER.createGenerator(output).setRootValueSeparator(null);
        var converter = new PortableEntries(checkpoint, shard);
        long[] entryCount = {0};
        var accumulator = new EntryChecksum.Accumulator(formats);
        reader.scanPages(
                ShardRange.ofShard(shard),
                (pageShard, page, isLast) ->
                        CheckpointScanner.visitEntries(converter.convertPage(page), this::isErased, entry -> {
                            EntryRenderer.writeEntry(
                                    entry, formats.get(entry.key().stateId()), checkpoint.catalog(), generator);
                            generator.writeRaw('\n');
                            entryCount[0]++;
                            accumulator.addEntry(entry);
                        }));
        generator.flush();
        ByteWriter watermarkPage = new ByteWriter();
        reader.scanPages(
                StateQuery.createWatermarkRange(shard), (pageShard, page, isLast) -> watermarkPage.writeBytes(page));
        EntryChecksum checksum = accumulator.getChecksum();
        return new Summary(entryCount[0], checksum.hashSum(), checksum.sample(), watermarkPage.toByteArray());
    }

    /** Requires the summary of each key group, in order. */
    public String formatHeader(List<Summary> summaries, @Nullable String workDirectoryKey) throws IOException {
        var stored = new StoredFragmentWatermarks();
        for (int shard = 0; shard < summaries.size(); shard++) {
            StateQuery.addWatermarks(stored, shard, summaries.get(shard).watermarkPage);
        }
        EventTimeState eventTime =
                stored.raiseWatermarks(checkpoint.eventTime(), checkpoint.catalog(), checkpoint.keyGroupWatermarks());
        long entryCount = summaries.stream().mapToLong(Summary::entryCount).sum();
        var checksum = new EntryChecksum.Accumulator(formats);
        summaries.forEach(summary -> checksum.addEntries(summary.hashSum, summary.sample));
        ObjectNode header = ValueJson.MAPPER.valueToTree(ExportHeader.describeCheckpoint(
                checkpoint, eventTime, formats, entryCount, checksum.getChecksum(), List.of()));
        if (workDirectoryKey != null) {
            header.put("work_directory_key", workDirectoryKey);
        }
        return ValueJson.MAPPER.writeValueAsString(header) + "\n";
    }

    private boolean isErased(byte[] storageKey) {
        for (KeyMatcher erasure : erasures) {
            if (erasure.findKeyIndexes(storageKey).length > 0) {
                return true;
            }
        }
        return false;
    }
}
