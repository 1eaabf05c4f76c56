package io.keylane.transfer.load;

import io.keylane.transfer.state.EntryChecksum;

/**
 * Sums up a sequence of an import's lines.
 *
 * @param skippedCount the lines of removed states, which {@code entryCount} omits
 * @param hashSum see {@link EntryChecksum}
 * @param sampleMask a bit for each element of {@link EntryChecksum#sample} that the lines have
 * @param hasAllEntries whether the lines are those of one file and include the whole export; see {@link ExpectedEntries}
 */
public record EntryCounts(long entryCount, long skippedCount, long hashSum, long sampleMask, boolean hasAllEntries) {
    static final EntryCounts EMPTY = new EntryCounts(0, 0, 0, 0, false);

    static EntryCounts parseCounts(String text) {
        String[] fields = text.split(",", -1);
        return new EntryCounts(
                Long.parseLong(fields[0]),
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                Boolean.parseBoolean(fields[4]));
    }

    String formatCounts() {
        return entryCount + "," + skippedCount + "," + hashSum + "," + sampleMask + "," + hasAllEntries;
    }

    long getLineCount() {
        return entryCount + skippedCount;
    }

    EntryCounts addCounts(EntryCounts other) {
        return new EntryCounts(
                entryCount + other.entryCount, skippedCount + other.skippedCount, hashSum + other.hashSum, 0, false);
    }
}
