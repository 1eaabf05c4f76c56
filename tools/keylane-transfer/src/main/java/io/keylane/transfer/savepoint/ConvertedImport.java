package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.transfer.load.EntryCounts;
import io.keylane.transfer.load.ExportFiles;
import io.keylane.transfer.load.StateSource;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The files of an import as runs, which any number of processes have converted, and which are loaded as those of a savepoint. */
public final class ConvertedImport {
    private record ConvertedFile(EntryCounts counts, DownloadedShards runs) {}

    private ConvertedImport() {}

    /** Converts the files whose runs {@code workDirectory} lacks, and returns the state of all. It needs no cluster. */
    public static StateSource convertFiles(ExportFiles files, Path workDirectory) throws IOException {
        int keyGroupCount = files.getKeyGroupCount();
        if (keyGroupCount == 0) {
            throw new StartupException("--work-directory needs a key_group_count in the header");
        }
        PrivateFiles.createDirectory(workDirectory);
        List<String> fileIds = files.listFileIds();
        var parts = new SharedParts<>(workDirectory, fileIds, ConvertedFile.class);
        parts.completeParts(
                0,
                fileIds.size(),
                (index, store, progressListener) -> convertFile(files, index, store, workDirectory, progressListener));
        List<ConvertedFile> converted = parts.readResults();
        if (converted.size() != fileIds.size()) {
            throw new StartupException(
                    "Files of --work-directory=%s were deleted during the import".formatted(workDirectory));
        }
        files.setEntryCounts(converted.stream().map(ConvertedFile::counts).toList());
        SavepointRuns runs = concatenateRuns(converted, keyGroupCount);
        var manifest = new SavepointManifest(
                "",
                "",
                CheckpointId.INITIAL,
                0,
                0,
                files.getPositions(),
                files.getCatalog(),
                files.getWatermarks(keyGroupCount),
                runs.sumShardBytes(),
                files.getEventTime(),
                runs,
                files.getFormerPartitionCounts(),
                null,
                null,
                files.listSkips());
        return new RunSavepoint(
                new RunSource(new SavepointDirectory(workDirectory, SavepointAccess.LOCAL), runs, getKey(files)),
                manifest,
                // The catalog may have the time of the command.
                UUID.nameUUIDFromBytes((fileIds + " " + runs).getBytes(UTF_8)).getMostSignificantBits(),
                () -> manifest,
                null,
                SavepointLock.NONE);
    }

    /** Only the export has this key, so the runs are unreadable once that is deleted. */
    private static DataKey getKey(ExportFiles files) {
        return DataKey.parseExportKey(files.getHeader().workDirectoryKey());
    }

    private static ConvertedFile convertFile(
            ExportFiles files, int index, TemporaryStore store, Path workDirectory, LongConsumer progressListener)
            throws IOException {
        Set<Integer> shards = new TreeSet<>();
        EntryCounts counts = files.parseFile(index, (entries, inputBytes) -> {
            Map<Integer, byte[]> entriesByShard = entries.takeEntries();
            entriesByShard.forEach(store::addEntries);
            shards.addAll(entriesByShard.keySet());
            progressListener.accept(inputBytes);
        });
        Map<Integer, List<SavedRun>> runsByShard = new TreeMap<>();
        for (int shard : shards) {
            runsByShard.put(
                    shard,
                    store.saveRuns(
                            shard,
                            (run, pageReader) ->
                                    RunFileWriter.writeRun(workDirectory, shard, run, getKey(files), pageReader)));
        }
        PrivateFiles.forcePath(workDirectory);
        return new ConvertedFile(counts, new DownloadedShards(store.getFormatVersion(), runsByShard));
    }

    /** A later file's runs are newer, so of two lines for one entry the later one holds. */
    private static SavepointRuns concatenateRuns(List<ConvertedFile> files, int keyGroupCount) {
        List<List<SavedRun>> shards = Stream.<List<SavedRun>>generate(ArrayList::new)
                .limit(keyGroupCount)
                .toList();
        files.forEach(file -> file.runs.runsByShard().forEach((shard, runs) -> shards.get(shard)
                .addAll(runs)));
        return new SavepointRuns(
                files.stream()
                        .mapToInt(file -> file.runs.storeFormatVersion())
                        .max()
                        .orElseThrow(),
                shards,
                null);
    }
}
