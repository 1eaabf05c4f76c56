package io.keylane.coordinator.raft;

import io.keylane.node.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records the cluster history of a log, which a starting coordinator needs before Ratis applies any entry. The id is in the
 * name of an empty file, so no damaged content can change it.
 */
final class HistoryMarker {
    private static final String PREFIX = "history-";

    private HistoryMarker() {}

    /** Returns 0 if {@code logDirectory} has no marker. */
    static long readHistoryId(Path logDirectory) throws IOException {
        return TornTailRepair.listFiles(logDirectory, PREFIX + "\\d{1,19}").stream()
                .mapToLong(file ->
                        Long.parseUnsignedLong(file.getFileName().toString().substring(PREFIX.length())))
                .findFirst()
                .orElse(0);
    }

    static void writeHistoryId(Path logDirectory, long historyId) throws IOException {
        for (Path former : TornTailRepair.listFiles(logDirectory, PREFIX + "\\d+")) {
            Files.delete(former);
        }
        Files.createFile(logDirectory.resolve(PREFIX + historyId));
        PrivateFiles.forcePath(logDirectory);
    }
}
