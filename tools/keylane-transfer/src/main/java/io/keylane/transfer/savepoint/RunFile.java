package io.keylane.transfer.savepoint;

import com.github.luben.zstd.util.ZstdVersion;
import io.keylane.node.PrivateFiles;
import io.keylane.storage.savepoint.RunCodec;
import io.keylane.storage.savepoint.SavedRunReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The file of one run in a savepoint's directory, in the format of {@link RunCodec}. One that a {@link RunFileWriter} has not finished has a suffix. */
final class RunFile {
    /** The machines of one savepoint must agree on this, because it determines the size of a file. */
    static final String COMPRESSOR_VERSION = ZstdVersion.VERSION;

    private static final String PARTIAL_SUFFIX = ".partial";
    private static final Pattern NAME_PATTERN =
            Pattern.compile("shard-\\d{5,}-[0-9a-f]{16}\\.run((\\.[0-9a-f-]+)?\\.partial)?");

    private RunFile() {}

    static String getName(int shard, long runId) {
        return String.format(Locale.ROOT, "shard-%05d-%016x.run", shard, runId);
    }

    static Path getPath(Path directory, int shard, long runId) {
        return directory.resolve(getName(shard, runId));
    }

    static Path createPartialPath(Path file, DataKey key) {
        return file.resolveSibling(file.getFileName() + formatKeyInfix(key) + UUID.randomUUID() + PARTIAL_SUFFIX);
    }

    static boolean isPartialFileOfOtherKey(Path file, DataKey key) {
        return isPartialFile(file) && !file.getFileName().toString().contains(formatKeyInfix(key));
    }

    private static String formatKeyInfix(DataKey key) {
        return "." + key.computeFingerprint() + "-";
    }

    static long parseRunId(Path file) {
        return HexFormat.fromHexDigitsToLong(file.getFileName().toString().split("[-.]", 4)[2]);
    }

    static Path getFinalPath(Path partialFile) {
        return partialFile.resolveSibling(partialFile.getFileName().toString().replaceFirst("\\.run.*", ".run"));
    }

    static boolean isPartialFile(Path file) {
        return isRunFile(file) && file.toString().endsWith(PARTIAL_SUFFIX);
    }

    static boolean isRunFile(Path file) {
        return isRunName(file.getFileName().toString());
    }

    static boolean isRunName(String name) {
        return NAME_PATTERN.matcher(name).matches();
    }

    /** Returns the finished and partial run files in {@code directory} that {@code filter} accepts. */
    static List<Path> listFiles(Path directory, Predicate<Path> filter) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(RunFile::isRunFile).filter(filter).toList();
        }
    }

    /** Durably deletes the result of {@link #listFiles}. */
    static void deleteFiles(Path directory, Predicate<Path> filter) throws IOException {
        List<Path> files;
        // An assistant may rename a file between the listing and the deletion.
        do {
            files = listFiles(directory, filter);
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        } while (!files.isEmpty());
        PrivateFiles.forcePath(directory);
    }

    /** Returns a reader of {@code file} as the disk has it. */
    static SavedRunReader openFile(Path file, long runId, DataKey key) throws IOException {
        return new SavedRunReader(file.toString(), FileRanges.openDirect(file), new RunCodec(runId, key.bytes()));
    }

    /** Reads all of {@code file} from the disk, and returns whether its checksums match. */
    static boolean isIntact(Path file, long runId, DataKey key) throws IOException {
        try (SavedRunReader reader = openFile(file, runId, key)) {
            reader.copyIntactParts((header, frame) -> {});
            return reader.isComplete();
        }
    }
}
