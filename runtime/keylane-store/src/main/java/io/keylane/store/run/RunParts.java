package io.keylane.store.run;

import io.keylane.store.disk.Extent;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the extents of a run for a {@link RunCopy}: the directory with the small filters, the tables, and the other
 * filters. The receiver verifies their checksums.
 */
public final class RunParts {
    private RunParts() {}

    /** Returns a number that all copies of {@code run} share: its salt, and a hash of its size. */
    public static long getRunId(Run run) {
        return getRunId(run.getReference(), run.getStatistics());
    }

    static long getRunId(RunReference reference, RunStatistics statistics) {
        long sizeHash = HashCommon.mix(HashCommon.mix(statistics.dataBytes()) + statistics.entryCount());
        return (long) reference.salt() << Integer.SIZE | sizeHash >>> Integer.SIZE;
    }

    public static int getSalt(long runId) {
        return (int) (runId >> Integer.SIZE);
    }

    /** Returns the parts from {@code firstIndex} on, until they have {@code maxBytes}. */
    public static List<byte[]> readParts(Run run, int firstIndex, long maxBytes) {
        List<Extent> extents = run.listExtents();
        List<byte[]> parts = new ArrayList<>();
        long byteCount = 0;
        for (int index = firstIndex; index < extents.size() && byteCount < maxBytes; index++) {
            byte[] part = new byte[extents.get(index).byteCount];
            run.file.readBytes(extents.get(index), 0, part, part.length);
            parts.add(part);
            byteCount += part.length;
        }
        return parts;
    }
}
