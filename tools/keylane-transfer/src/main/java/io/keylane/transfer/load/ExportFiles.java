package io.keylane.transfer.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.FileOrder;
import io.keylane.api.connector.FileSignature;
import io.keylane.api.window.DerivedWindowStates;
import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.editor.ShardEntries;
import io.keylane.transfer.editor.WatermarkLowering;
import io.keylane.transfer.session.Futures;
import io.keylane.transfer.state.EarlyExportGuard;
import io.keylane.transfer.state.EntryParser;
import io.keylane.transfer.state.ExportHeader;
import io.keylane.transfer.state.ExportedKeyFormats;
import io.keylane.transfer.state.ExportedRollingStates;
import io.keylane.transfer.state.ImportOptions;
import io.keylane.transfer.state.ImportedWatermarks;
import io.keylane.transfer.state.JsonLine;
import io.keylane.transfer.state.NameChecksums;
import io.keylane.transfer.state.SavedSkip;
import io.keylane.transfer.state.StateFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads files in the format of {@code state export}. Chunks are parsed on all cores and returned in order, so of two
 * lines for one entry the later one holds, and memory does not depend on the input's size.
 */
public final class ExportFiles implements ImportSource {
    private static final int THREAD_COUNT = Math.min(32, Runtime.getRuntime().availableProcessors());

    private record ParsedChunk(
            ShardEntries entries, Path file, long offset, String position, int inputBytes, long[] hashes) {}

    private record HeaderFile(Path path, ExportHeader header) {}

    private final List<Path> files;
    private final Path headerPath;
    private final long totalBytes;
    private final ExportHeader header;
    private final ImportOptions options;
    private final JobWatermarks watermarks;
    private final BitSet omittedStateIds;
    private final StateCatalog catalog;

    /** {@code catalog} without the time of the command, which identifies the input in each repetition. */
    private final StateCatalog repeatableCatalog;

    private final List<StateFormat> formats;
    private final ExpectedEntries expectedEntries;
    private final ExecutorService parsers = Executors.newFixedThreadPool(THREAD_COUNT);
    private final ArrayDeque<Future<ParsedChunk>> pendingChunks = new ArrayDeque<>();
    private LineChunks chunks;
    private long[] keyGroupWatermarks = {};
    private EntryCounts totalCounts = EntryCounts.EMPTY;
    private EntryCounts headerFileCounts = EntryCounts.EMPTY;

    /** Each of {@code paths} is a file, or a directory whose files are read in the order of their names. */
    public ExportFiles(List<Path> paths, JobGraph graph, ImportOptions options) throws IOException {
        this.options = options;
        files = listFiles(paths);
        long byteCount = 0;
        for (Path file : files) {
            FileSignature signature = FileSignature.findSignature(file);
            if (signature != null) {
                throw new StartupException(signature.describeMismatch(file));
            }
            byteCount += Files.size(file);
        }
        totalBytes = byteCount;
        HeaderFile headerFile = findHeader(files);
        headerPath = headerFile.path();
        header = headerFile.header();
        StateCatalog declared = StateCatalog.EMPTY.withSchemas(
                ExportedKeyFormats.adaptSchemas(header, StateSchema.describeGraph(graph)));
        formats = header.adaptFormats(StateFormat.listFormats(graph, declared));
        catalog = ExportedRollingStates.markMissedInput(header, graph, declared, options, System.currentTimeMillis());
        repeatableCatalog = ExportedRollingStates.markMissedInput(header, graph, declared, options, 0);
        expectedEntries = new ExpectedEntries(
                Objects.requireNonNullElse(header.entryCount(), 0L), header.findEntryChecksum(formats));

        var imported = new ImportedWatermarks(header, graph, options.maxWatermark());
        if (!header.isEarlyExport()) {
            imported.checkConnections();
        } else {
            EarlyExportGuard.checkJob(header, graph, formats, imported, options.isJobUnchanged());
        }
        watermarks = imported.getWatermarks();
        omittedStateIds = WatermarkLowering.findWindowStates(catalog.schemas(), DerivedWindowStates.NAMES);
        if (options.maxWatermark() != null) {
            omittedStateIds.or(WatermarkLowering.findTimerTimeStates(catalog.schemas()));
        }
        chunks = new LineChunks(files);
    }

    public ExportHeader getHeader() {
        return header;
    }

    /** Describes what has been read, also by an earlier command that this one continues. */
    public String describeCounts() {
        long skippedCount = totalCounts.skippedCount();
        return "%d entries".formatted(totalCounts.entryCount())
                + (skippedCount == 0 ? "" : ", without %d of removed states".formatted(skippedCount));
    }

    public List<SourcePosition> getPositions() {
        return watermarks.positions();
    }

    @Override
    public StateCatalog getCatalog() {
        return catalog;
    }

    @Override
    public int getKeyGroupCount() {
        return Objects.requireNonNullElse(header.keyGroupCount(), 0);
    }

    @Override
    public long[] getWatermarks(int keyGroupCount) {
        long[] stored = watermarks.keyGroupWatermarks();
        return IntStream.range(0, keyGroupCount)
                .mapToLong(keyGroup -> stored[keyGroup % stored.length])
                .toArray();
    }

    @Override
    public EventTimeState getEventTime() {
        return watermarks.eventTime();
    }

    @Override
    public Map<String, List<Integer>> getFormerPartitionCounts() {
        return header.toFormerPartitionCounts();
    }

    @Override
    public List<SavedSkip> listSkips() {
        return header.toSkips();
    }

    public ImportOrigin describeOrigin() {
        return NameChecksums.describeOrigin(header, catalog);
    }

    @Override
    public boolean seekProgress(String progress, int keyGroupCount) throws IOException {
        pendingChunks.clear();
        chunks.close();
        chunks = new LineChunks(files);
        keyGroupWatermarks = getWatermarks(keyGroupCount);
        totalCounts = EntryCounts.EMPTY;
        headerFileCounts = EntryCounts.EMPTY;
        String prefix = getProgressPrefix();
        if (!progress.startsWith(prefix)) {
            return progress.isEmpty();
        }
        String[] fields = progress.substring(prefix.length()).split(" ", 3);
        totalCounts = EntryCounts.parseCounts(fields[0]);
        headerFileCounts = EntryCounts.parseCounts(fields[1]);
        return chunks.seekPosition(fields[2]);
    }

    @Override
    public @Nullable Batch readBatch() throws IOException {
        ShardEntries entries = new ShardEntries();
        String position = null;
        long inputBytes = 0;
        while (entries.getByteCount() < BATCH_BYTES && submitChunks()) {
            ParsedChunk parsed = Futures.getResult(pendingChunks.removeFirst());
            entries.addEntries(parsed.entries());
            position = parsed.position();
            inputBytes += parsed.inputBytes();
            totalCounts = totalCounts.addCounts(expectedEntries.addLines(EntryCounts.EMPTY, parsed.hashes()));
            if (parsed.file().equals(headerPath)) {
                // A file that is passed twice counts once.
                headerFileCounts = expectedEntries.addLines(
                        parsed.offset() == 0 ? EntryCounts.EMPTY : headerFileCounts, parsed.hashes());
            }
        }
        if (!submitChunks()) {
            expectedEntries.checkCounts(totalCounts, headerFileCounts, headerPath);
        }
        return position == null
                ? null
                : new Batch(
                        entries,
                        getProgressPrefix() + totalCounts.formatCounts() + " " + headerFileCounts.formatCounts() + " "
                                + position,
                        (double) chunks.getReadBytes() / totalBytes,
                        inputBytes);
    }

    /** Returns a name for each file that changes with its version and the meaning of its lines. */
    public List<String> listFileIds() throws IOException {
        String prefix = getProgressPrefix();
        List<String> fileIds = new ArrayList<>();
        for (Path file : files) {
            fileIds.add(UUID.nameUUIDFromBytes((prefix + LineChunks.describeVersion(file)).getBytes(UTF_8))
                    .toString());
        }
        return fileIds;
    }

    /** Passes the entries and the size of each chunk of one file to {@code visitor}. Thread-safe. It requires {@link #getKeyGroupCount}. */
    public EntryCounts parseFile(int index, ObjIntConsumer<ShardEntries> visitor) throws IOException {
        EntryParser parser = createParser(getWatermarks(getKeyGroupCount()));
        EntryCounts counts = EntryCounts.EMPTY;
        try (var fileChunks = new LineChunks(List.of(files.get(index)))) {
            for (LineChunks.Chunk chunk = fileChunks.readChunk(); chunk != null; chunk = fileChunks.readChunk()) {
                ParsedChunk parsed = parseChunk(chunk, parser);
                visitor.accept(parsed.entries(), parsed.inputBytes());
                counts = expectedEntries.addLines(counts, parsed.hashes());
            }
        }
        return counts;
    }

    /** Takes the result of {@link #parseFile} for each file, and refuses truncated input. */
    public void setEntryCounts(List<EntryCounts> countsByFile) {
        totalCounts = countsByFile.stream().reduce(EntryCounts.EMPTY, EntryCounts::addCounts);
        expectedEntries.checkCounts(totalCounts, countsByFile.get(files.indexOf(headerPath)), headerPath);
    }

    @Override
    public void close() throws IOException {
        parsers.shutdownNow();
        chunks.close();
    }

    /** Another header, job version or lowering gives the same lines another meaning. */
    private String getProgressPrefix() {
        return UUID.nameUUIDFromBytes((header + " " + repeatableCatalog + " " + options.maxWatermark()).getBytes(UTF_8))
                + " ";
    }

    /** Returns whether any chunk is pending. */
    private boolean submitChunks() throws IOException {
        while (pendingChunks.size() < 2 * THREAD_COUNT) {
            LineChunks.Chunk chunk = chunks.readChunk();
            if (chunk == null) {
                break;
            }
            EntryParser parser = createParser(keyGroupWatermarks);
            pendingChunks.addLast(parsers.submit(() -> parseChunk(chunk, parser)));
        }
        return !pendingChunks.isEmpty();
    }

    private EntryParser createParser(long[] watermarksByKeyGroup) {
        return new EntryParser(
                formats, watermarksByKeyGroup, getEventTime(), header.checkpoint() != null, omittedStateIds);
    }

    private ParsedChunk parseChunk(LineChunks.Chunk chunk, EntryParser parser) throws IOException {
        ShardEntries entries = new ShardEntries();
        JsonLine line = new JsonLine(chunk.bytes(), chunk.length());
        LongStream.Builder hashes = LongStream.builder();
        try {
            while (line.readNextLine()) {
                ExportHeader lineHeader = line.findHeader();
                if (lineHeader != null) {
                    if (!lineHeader.equals(header)) {
                        throw new IllegalArgumentException(
                                "this header differs from the first one, so the files are not of one checkpoint");
                    }
                } else {
                    hashes.add(parser.parseEntry(line, entries));
                }
            }
        } catch (IllegalArgumentException exception) {
            throw chunk.describeFailure(line.getStart(), String.valueOf(exception.getMessage()));
        }
        return new ParsedChunk(
                entries,
                chunk.file(),
                chunk.offset(),
                chunk.position(),
                chunk.length(),
                hashes.build().toArray());
    }

    private static HeaderFile findHeader(List<Path> files) throws IOException {
        for (Path file : files) {
            try (LineChunks fileChunks = new LineChunks(List.of(file))) {
                LineChunks.Chunk chunk = fileChunks.readChunk();
                ExportHeader found = chunk == null ? null : parseFirstLine(chunk);
                if (found != null) {
                    return new HeaderFile(file, found);
                }
            }
        }
        throw new StartupException(
                "No file starts with a header line. One must name the offsets that the state reflects, as in"
                        + " {\"source_offsets\":[{\"source\":\"payments\",\"partition\":0,\"offset\":0}]}");
    }

    private static @Nullable ExportHeader parseFirstLine(LineChunks.Chunk chunk) throws IOException {
        JsonLine line = new JsonLine(chunk.bytes(), chunk.length());
        try {
            return line.readNextLine() ? line.findHeader() : null;
        } catch (IllegalArgumentException exception) {
            throw chunk.describeFailure(line.getStart(), String.valueOf(exception.getMessage()));
        }
    }

    private static List<Path> listFiles(List<Path> paths) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : paths) {
            if (Files.isDirectory(path)) {
                try (Stream<Path> children = Files.list(path)) {
                    // Batch jobs leave markers such as _SUCCESS, and checksums in hidden files.
                    files.addAll(listFiles(children.filter(
                                    child -> !child.getFileName().toString().matches("[._].*"))
                            .sorted(Comparator.comparing(child -> FileOrder.createSortKey(path.relativize(child))))
                            .toList()));
                }
            } else if (Files.isRegularFile(path)) {
                files.add(path);
            } else {
                throw new StartupException("%s must be a regular file or a directory".formatted(path));
            }
        }
        return files;
    }
}
