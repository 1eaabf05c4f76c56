package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.transfer.state.KeyGroupExport;
import io.keylane.transfer.state.SavedSkip;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Exports a savepoint as one file per key group. The file with the header is written last, so an import refuses an unfinished export. */
public record SavepointExporter(SavepointStorage storage, JobGraph graph, Path outputDirectory) {
    private static final String HEADER_FILE_NAME = "header.jsonl";
    private static final String MARKER_PREFIX = ".savepoint-";
    private static final int BUFFER_BYTES = 1 << 20;

    /** The counts cover all processes. */
    public record Progress(int exportedCount, int keyGroupCount) {}

    /** @param keyGroups {@code FIRST-LAST}, or null for all */
    public Progress exportKeyGroups(@Nullable String keyGroups) throws IOException {
        try (Savepoint savepoint = Savepoint.open(storage)) {
            SavepointManifest manifest = savepoint.getManifest();
            SavepointRuns runs = manifest.runs();
            if (runs == null) {
                throw new StartupException(
                        "%s has format_version=1, which must be restored before an export".formatted(storage));
            }
            int keyGroupCount = savepoint.getKeyGroupCount();
            int[] range = parseRange(Objects.requireNonNullElse(keyGroups, "0-" + (keyGroupCount - 1)), keyGroupCount);
            var source = new RunSource(storage, runs);
            var format = new KeyGroupExport(describeCheckpoint(manifest), graph, savepoint.listErasedKeys());
            String exportId = Long.toHexString(manifest.computeChecksum()) + "-" + format.computeFormatId();
            claimDirectory(MARKER_PREFIX + exportId);
            var parts = new SharedParts<>(
                    outputDirectory, Collections.nCopies(keyGroupCount, exportId), KeyGroupExport.Summary.class);
            parts.completeParts(range[0], range[1] + 1, (shard, store, progressListener) -> {
                store.loadShard(source, shard);
                return writeKeyGroup(
                        format,
                        shard,
                        (scanned, visitor) -> store.scanPages(scanned, (pageShard, page, isLast) -> {
                            visitor.visitPage(pageShard, page, isLast);
                            progressListener.accept(page.length);
                        }));
            });
            List<KeyGroupExport.Summary> summaries = parts.readResults();
            if (summaries.size() == keyGroupCount) {
                PrivateFiles.writeFile(
                        outputDirectory.resolve(HEADER_FILE_NAME),
                        format.formatHeader(summaries, source.key().deriveExportKey(exportId)));
            }
            return new Progress(summaries.size(), keyGroupCount);
        }
    }

    private static int[] parseRange(String text, int keyGroupCount) {
        int[] range = text.matches("\\d{1,9}-\\d{1,9}")
                ? Arrays.stream(text.split("-", 2)).mapToInt(Integer::parseInt).toArray()
                : null;
        if (range == null || range[0] > range[1] || range[1] >= keyGroupCount) {
            throw new StartupException(
                    "--key-groups=%s must be FIRST-LAST, within 0-%d".formatted(text, keyGroupCount - 1));
        }
        return range;
    }

    /** The marker precedes all other files, so a process that sees one of those also sees the marker. */
    private void claimDirectory(String markerName) throws IOException {
        PrivateFiles.createDirectory(outputDirectory);
        Path marker = outputDirectory.resolve(markerName);
        if (TransferGroup.listFiles(outputDirectory, "").stream().allMatch(file -> file.endsWith("lost+found"))) {
            Files.write(marker, new byte[0]);
        }
        if (!TransferGroup.listFiles(outputDirectory, MARKER_PREFIX).equals(List.of(marker))) {
            throw new StartupException(
                    ("--output-directory=%s must be new or empty, or have an export of this savepoint since its last erasure,"
                                    + " by this release and a job version with the same formats")
                            .formatted(outputDirectory));
        }
    }

    private KeyGroupExport.Summary writeKeyGroup(KeyGroupExport format, int shard, KeyGroupExport.RangeReader reader)
            throws IOException {
        String name = String.format(Locale.ROOT, "key-group-%05d.jsonl", shard);
        Path partialFile = outputDirectory.resolve("." + name);
        Files.deleteIfExists(partialFile);
        Files.createFile(
                partialFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        KeyGroupExport.Summary summary;
        try (var output = new BufferedOutputStream(Files.newOutputStream(partialFile), BUFFER_BYTES)) {
            summary = format.writeKeyGroup(shard, reader, output);
        }
        PrivateFiles.forcePath(partialFile);
        Files.move(partialFile, outputDirectory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.forcePath(outputDirectory);
        return summary;
    }

    private static PinnedCheckpoint describeCheckpoint(SavepointManifest manifest) {
        return new PinnedCheckpoint(
                0,
                manifest.jobInstanceId(),
                manifest.streamCount(),
                manifest.checkpoint(),
                manifest.sourceOffsets(),
                manifest.catalog(),
                new Placement(0, List.of(), new int[0], List.of()),
                manifest.keyGroupWatermarks(),
                EventTimeState.resolveState(manifest.eventTime(), manifest.keyGroupWatermarks()),
                Objects.requireNonNullElse(manifest.formerPartitionCounts(), Map.of()),
                SavedSkip.selectRecords(manifest.listSkips(), manifest.sourceOffsets()),
                null);
    }
}
