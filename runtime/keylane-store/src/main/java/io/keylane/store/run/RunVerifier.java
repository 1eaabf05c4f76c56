package io.keylane.store.run;

import io.keylane.store.disk.Checksums;

/** Verifies every checksum of a list of runs, in steps, with reads that bypass all caches. Not thread-safe. */
public final class RunVerifier {
    private int runIndex;

    /** The directory, then each table, then each filter. */
    private int partIndex;

    /** Returns the bytes that it has read, which is 0 after the last part. Each call passes the same {@code runs}. */
    public long verifyNextParts(Run[] runs, long maxBytes) {
        long byteCount = 0;
        while (runIndex < runs.length && (byteCount == 0 || byteCount < maxBytes)) {
            Run run = runs[runIndex];
            byteCount += verifyPart(run);
            if (++partIndex > run.tables.length + run.sections.length) {
                partIndex = 0;
                runIndex++;
            }
        }
        return byteCount;
    }

    private int verifyPart(Run run) {
        if (partIndex == 0) {
            RunReference reference = run.getReference();
            byte[] directory = run.file.readFromDevice(reference.address(), reference.directoryBytes());
            Checksums.verifyChecksum(directory, 0, directory.length, reference.salt(), reference.address());
            return directory.length;
        }
        if (partIndex <= run.tables.length) {
            Table table = run.tables[partIndex - 1];
            table.verifyContents(
                    run.file.readFromDevice(table.address, table.byteCount),
                    run.directory.findTableHash(partIndex - 1));
            return table.byteCount;
        }
        Section section = run.sections[partIndex - 1 - run.tables.length];
        byte[] filter = run.file.readFromDevice(section.filterAddress, section.layout.getDiskBytes());
        section.layout.verifyFilter(filter, 0, section.salt);
        return filter.length;
    }
}
