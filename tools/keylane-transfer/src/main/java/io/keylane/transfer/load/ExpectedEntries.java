package io.keylane.transfer.load;

import io.keylane.node.StartupException;
import io.keylane.transfer.state.EntryChecksum;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Checks an import against the header's {@code entry_count} and {@code entry_checksum}. Either all files together have exactly the
 * exported entries, or the header's file has them alone. Only then are further entries accepted, because they could hide a loss.
 */
record ExpectedEntries(long count, @Nullable EntryChecksum checksum) {
    /** Returns the counts of a file's lines after {@code counts} and the lines with {@code hashes}. */
    EntryCounts addLines(EntryCounts counts, long[] hashes) {
        long lineCount = counts.getLineCount();
        long skippedCount = counts.skippedCount();
        long hashSum = counts.hashSum();
        long sampleMask = counts.sampleMask();
        int[] sample = checksum == null
                ? new int[0]
                : checksum.sample().stream()
                        .mapToInt(Integer::intValue)
                        .sorted()
                        .toArray();
        boolean hasAllEntries = counts.hasAllEntries();
        for (long hash : hashes) {
            lineCount++;
            skippedCount += hash == EntryChecksum.NO_HASH ? 1 : 0;
            hashSum += hash;
            int sampleIndex = Arrays.binarySearch(sample, Long.hashCode(hash));
            sampleMask |= sampleIndex < 0 ? 0 : 1L << sampleIndex;
            // Lines that were inserted before the last exported one change the sum, and move that line down.
            hasAllEntries |= isExact(lineCount, hashSum)
                    || (lineCount > count && sampleIndex >= 0 && Long.bitCount(sampleMask) == sample.length);
        }
        return new EntryCounts(lineCount - skippedCount, skippedCount, hashSum, sampleMask, hasAllEntries);
    }

    void checkCounts(EntryCounts total, EntryCounts headerFile, Path headerPath) {
        if (count <= 0 || headerFile.hasAllEntries() || isExact(total.getLineCount(), total.hashSum())) {
            return;
        } else if (headerFile.getLineCount() < count && total.getLineCount() != count) {
            throw new StartupException(
                    ("The input has %d entries, of which %d are in %s, but its header states entry_count=%d, so a file is truncated or missing."
                                    + " If you removed entries on purpose, or added some to a split export, remove entry_count from the header")
                            .formatted(total.getLineCount(), headerFile.getLineCount(), headerPath, count));
        }
        throw new StartupException(
                ("The keys of the input's %d entries do not match entry_checksum in the header of %s, so exported entries are missing, as in a"
                                + " truncated or overwritten file. If you changed or replaced keys on purpose, or both renamed and inserted entries, remove entry_checksum from the header")
                        .formatted(total.getLineCount(), headerPath));
    }

    private boolean isExact(long lineCount, long hashSum) {
        return lineCount == count && (checksum == null || checksum.matchesKeys(hashSum));
    }
}
