package io.keylane.chaos.cluster;

import io.keylane.launcher.local.ClusterDirectory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Copies and damages the data directory of a node that is paused or dead. */
public final class DataDirectories {
    private static final int MAX_DAMAGED_BYTES = 64;
    private static final int SCAN_BLOCK_BYTES = 1 << 16;

    /** A node no longer reads the directories that it has moved aside under this name. */
    private static final String QUARANTINE_PREFIX = "corrupt-";

    private DataDirectories() {}

    /** Replaces {@code target} with a copy of {@code source}. */
    public static void copyDirectory(Path source, Path target) throws IOException {
        ClusterDirectory.deleteRecursively(target);
        Files.createDirectories(target.resolveSibling(""));
        for (Path path : listPaths(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    /** Changes a few bytes in one file, and in each other file with probability 1/4. Returns the damaged ranges. */
    static List<String> corruptFiles(Path directory, Random random) throws IOException {
        List<Path> files = new ArrayList<>(listPaths(directory).stream()
                .filter(Files::isRegularFile)
                .filter(path -> !directory.relativize(path).toString().contains(QUARANTINE_PREFIX))
                .toList());
        Collections.shuffle(files, random);
        List<String> ranges = new ArrayList<>();
        for (Path path : files) {
            if (!ranges.isEmpty() && random.nextInt(4) != 0) {
                continue;
            }
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                long usedBytes = findUsedBytes(file);
                if (usedBytes > 0) {
                    long position = random.nextLong(usedBytes);
                    byte[] bytes =
                            new byte[(int) Math.min(usedBytes - position, 1 + random.nextInt(MAX_DAMAGED_BYTES))];
                    file.seek(position);
                    file.readFully(bytes);
                    for (int index = 0; index < bytes.length; index++) {
                        bytes[index] = (byte) (bytes[index] ^ random.nextInt(1, 256));
                    }
                    file.seek(position);
                    file.write(bytes);
                    ranges.add("%s@%d+%d".formatted(directory.relativize(path), position, bytes.length));
                }
            }
        }
        return ranges;
    }

    public static void flipBits(Path path, int bitCount, Random random) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            for (long position : random.longs(bitCount, 0, findUsedBytes(file)).toArray()) {
                file.seek(position);
                int flippedByte = file.read() ^ (1 << random.nextInt(Byte.SIZE));
                file.seek(position);
                file.write(flippedByte);
            }
        }
    }

    /** Excludes the zeros at the end of a preallocated file. */
    private static long findUsedBytes(RandomAccessFile file) throws IOException {
        for (long end = file.length(); end > 0; end -= SCAN_BLOCK_BYTES) {
            byte[] block = new byte[(int) Math.min(end, SCAN_BLOCK_BYTES)];
            file.seek(end - block.length);
            file.readFully(block);
            for (int index = block.length - 1; index >= 0; index--) {
                if (block[index] != 0) {
                    return end - block.length + index + 1;
                }
            }
        }
        return 0;
    }

    private static List<Path> listPaths(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }
}
