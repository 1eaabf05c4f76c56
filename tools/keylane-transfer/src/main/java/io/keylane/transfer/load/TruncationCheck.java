package io.keylane.transfer.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keylane.node.StartupException;
import io.keylane.transfer.state.ExportLines;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Refuses an export whose header announces a marked last entry that no file has; see {@link ExportLines}. */
final class TruncationCheck {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int TAIL_BYTES = 3;

    private TruncationCheck() {}

    /** {@code headerEnd} is the index after the header's JSON in {@code chunk}, which begins a file. */
    static void checkFiles(List<Path> files, LineChunks.Chunk chunk, int headerEnd) throws IOException {
        int markLength = Math.min(ExportLines.HEADER_MARK.length(), chunk.length() - headerEnd);
        String ending = new String(chunk.bytes(), headerEnd, markLength, ISO_8859_1);
        boolean isCutWithinMark = files.size() == 1 && ExportLines.HEADER_MARK.startsWith(ending);
        if (!isCutWithinMark && !ending.equals(ExportLines.HEADER_MARK)) {
            return;
        }
        // Only reordered or extended input needs a scan of all bytes.
        for (long scannedBytes : List.of((long) TAIL_BYTES, Long.MAX_VALUE)) {
            for (Path file : files) {
                if (hasLastEntry(file, scannedBytes)) {
                    return;
                }
            }
        }
        throw new StartupException(
                ("The export that begins in %s is incomplete: no file has its last entry, which is the line"
                                + " that ends with CRLF. Copy or export it again. If you have removed or rewritten that entry, end"
                                + " the header with a plain LF, as in: sed -i '1s/ \\r$//' FILE")
                        .formatted(chunk.file()));
    }

    /** Searches the last {@code byteCount} bytes. JSON has no raw CR in a string, so one after an object ends a line. */
    private static boolean hasLastEntry(Path file, long byteCount) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(Math.max(0, Files.size(file) - byteCount));
            byte[] buffer = new byte[BUFFER_BYTES];
            byte previous = 0;
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                for (int index = 0; index < length; index++) {
                    if (previous == '}' && buffer[index] == '\r') {
                        return true;
                    }
                    previous = buffer[index];
                }
            }
        }
        return false;
    }
}
