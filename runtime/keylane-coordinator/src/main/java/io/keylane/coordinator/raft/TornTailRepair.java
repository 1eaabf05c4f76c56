package io.keylane.coordinator.raft;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.node.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs what a power loss leaves in the open segments of a Ratis log. Ratis tolerates a short file, but it preallocates
 * zeros, so it takes a partly written entry for corruption.
 *
 * <p>A segment is cut at its first invalid entry, also if valid ones follow, because sectors reach the disk in any
 * order. If that entry was acknowledged and damaged later, the result equals an old disk, which the {@link RestartGuard}
 * makes safe. The original file is kept.
 *
 * <pre>
 * segment: "RaftLog1", entries, zeros
 * entry:   length (varint), bytes, CRC32C of both (4 bytes)
 * </pre>
 */
final class TornTailRepair {
    private static final Logger LOG = LoggerFactory.getLogger(TornTailRepair.class);
    static final String SNAPSHOT_PATTERN = "snapshot\\.\\d+_\\d+";
    static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

    private record ValidPrefix(int length, int entryCount) {}

    private TornTailRepair() {}

    /** {@code originalFile} receives the last truncated segment as it was. */
    static void repairDirectory(Path groupDirectory, Path originalFile) throws IOException {
        Path segmentDirectory = groupDirectory.resolve("current");
        if (!Files.isDirectory(segmentDirectory)) {
            return;
        }
        // Ratis trusts these files, which have no checksum. The members are fixed, and a snapshot has a checksum of its
        // own.
        Files.deleteIfExists(segmentDirectory.resolve("raft-meta.conf"));
        for (Path snapshot : listFiles(groupDirectory.resolve("sm"), SNAPSHOT_PATTERN)) {
            MD5FileUtil.computeAndSaveMd5ForFile(snapshot.toFile());
        }
        repairSegments(segmentDirectory, originalFile);
    }

    static List<Path> listFiles(Path directory, String namePattern) throws IOException {
        try (Stream<Path> files = Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }

    private static void repairSegments(Path segmentDirectory, Path originalFile) throws IOException {
        List<Path> segments = listFiles(segmentDirectory, OPEN_SEGMENT_PREFIX + "\\d+").stream()
                .sorted(Comparator.comparingLong(TornTailRepair::getStartIndex))
                .toList();
        for (int index = 0; index < segments.size(); index++) {
            Path segment = segments.get(index);
            int entryCount = truncateSegment(segment, originalFile);
            if (entryCount == 0) {
                Files.delete(segment);
            } else if (index < segments.size() - 1) {
                // Ratis does not sync the rename that closes a segment.
                long startIndex = getStartIndex(segment);
                Files.move(segment, segment.resolveSibling("log_" + startIndex + "-" + (startIndex + entryCount - 1)));
            }
        }
        PrivateFiles.forcePath(segmentDirectory);
    }

    /** Returns the number of entries that remain. */
    private static int truncateSegment(Path segment, Path originalFile) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        ValidPrefix prefix = findValidPrefix(bytes);
        if (IntStream.range(prefix.length(), bytes.length).anyMatch(offset -> bytes[offset] != 0)) {
            keepOriginal(originalFile, bytes);
            try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                channel.truncate(prefix.length()).force(true);
            }
            LOG.warn(
                    "Truncated '{}' at an incomplete entry, after entryCount={}; the original is in '{}'",
                    segment,
                    prefix.entryCount(),
                    originalFile);
        }
        return prefix.entryCount();
    }

    /** A full disk must not make the log count as corrupt. */
    private static void keepOriginal(Path originalFile, byte[] bytes) {
        try {
            Files.write(originalFile, bytes);
        } catch (IOException e) {
            LOG.warn("Cannot write '{}': {}", originalFile, e.toString());
        }
    }

    static int countEntries(Path segment) throws IOException {
        return findValidPrefix(Files.readAllBytes(segment)).entryCount();
    }

    private static ValidPrefix findValidPrefix(byte[] bytes) {
        if (!Arrays.equals(HEADER, Arrays.copyOf(bytes, HEADER.length))) {
            return new ValidPrefix(0, 0);
        }
        ByteReader reader = new ByteReader(bytes, HEADER.length, bytes.length - HEADER.length);
        ValidPrefix prefix = new ValidPrefix(HEADER.length, 0);
        while (trySkipEntry(reader)) {
            prefix = new ValidPrefix(reader.getPosition(), prefix.entryCount() + 1);
        }
        return prefix;
    }

    private static boolean trySkipEntry(ByteReader reader) {
        int start = reader.getPosition();
        try {
            int length = reader.readVarInt();
            reader.skipBytes(length);
            CRC32C checksum = new CRC32C();
            checksum.update(reader.getArray(), start, reader.getPosition() - start);
            return length > 0 && reader.readInt() == (int) checksum.getValue();
        } catch (MalformedBytesException e) {
            return false;
        }
    }

    private static long getStartIndex(Path segment) {
        return Long.parseLong(segment.getFileName().toString().substring(OPEN_SEGMENT_PREFIX.length()));
    }
}
