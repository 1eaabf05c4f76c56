package io.keylane.coordinator.raft;

import io.keylane.node.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Ensures that the latest snapshot and the segments of a Ratis log cover every index. Ratis starts on a log with a gap,
 * and then acknowledges entries that it never applies, or refuses all.
 */
final class LogContinuity {
    private record Segment(Path file, long firstIndex, long lastIndex) {}

    private LogContinuity() {}

    /**
     * Deletes the segments that a gap separates from the end of the log, if the snapshot covers them. Requires that
     * {@link TornTailRepair} has run.
     *
     * @throws CorruptedFileException if an entry after the snapshot is missing
     */
    static void ensureContinuity(Path groupDirectory) throws IOException {
        long snapshotIndex =
                TornTailRepair.listFiles(groupDirectory.resolve("sm"), TornTailRepair.SNAPSHOT_PATTERN).stream()
                        .mapToLong(file -> parseLastNumber(file.getFileName().toString()))
                        .max()
                        .orElse(RaftLog.INVALID_LOG_INDEX);
        Path segmentDirectory = groupDirectory.resolve("current");
        List<Segment> segments = listSegments(segmentDirectory);
        int firstKept = 0;
        for (int index = 0; index < segments.size(); index++) {
            Segment segment = segments.get(index);
            if (index == 0 || segment.firstIndex() != segments.get(index - 1).lastIndex() + 1) {
                if (segment.firstIndex() > snapshotIndex + 1) {
                    throw new CorruptedFileException(
                            segment.file().toFile(),
                            "The entry before this segment is missing, and the snapshot ends at index="
                                    + snapshotIndex);
                }
                firstKept = index;
            }
        }
        if (!segments.isEmpty() && segments.get(segments.size() - 1).lastIndex() < snapshotIndex) {
            firstKept = segments.size();
        }
        for (Segment segment : segments.subList(0, firstKept)) {
            Files.delete(segment.file());
            PrivateFiles.forcePath(segmentDirectory);
        }
    }

    private static List<Segment> listSegments(Path directory) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : TornTailRepair.listFiles(directory, "log_\\d+-\\d+")) {
            String name = file.getFileName().toString();
            segments.add(
                    new Segment(file, parseLastNumber(name.substring(0, name.indexOf('-'))), parseLastNumber(name)));
        }
        for (Path file : TornTailRepair.listFiles(directory, TornTailRepair.OPEN_SEGMENT_PREFIX + "\\d+")) {
            long firstIndex = parseLastNumber(file.getFileName().toString());
            segments.add(new Segment(file, firstIndex, firstIndex + TornTailRepair.countEntries(file) - 1));
        }
        segments.sort(Comparator.comparingLong(Segment::firstIndex));
        return segments;
    }

    private static long parseLastNumber(String name) {
        return Long.parseLong(name.replaceFirst(".*[_-]", ""));
    }
}
