package io.keylane.store.lsm.core;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.Extent;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RunCopy} whose parts the manifest lists, so that it continues after a restart. Stored parts are verified again
 * before they count, so their extents may be freed while a durable manifest still lists them. Not thread-safe.
 */
final class ResumableRunCopy {
    private final StoreContext context;
    private final long runId;
    private final int directoryBytes;
    private final ByteWriter buffer = new ByteWriter();

    /** The extents of all stored parts. Changes hold the {@link StoreLock}, under which the committer reads them. */
    private final List<Extent> parts = new ArrayList<>();

    /** Owns the extents from index 1 up to its next part. It is null until the first part is verified. */
    private @Nullable RunCopy copy;

    private ResumableRunCopy(StoreContext context, long runId, int directoryBytes) {
        this.context = context;
        this.runId = runId;
        this.directoryBytes = directoryBytes;
    }

    /** Stores only the first part of {@code firstPage}. */
    static ResumableRunCopy startCopy(StoreContext context, RunPage firstPage) {
        ResumableRunCopy result = new ResumableRunCopy(context, firstPage.runId(), firstPage.directoryBytes());
        byte[] part = firstPage.parts().get(0);
        result.copy = RunPages.startCopy(context, result.runId, result.directoryBytes, part, result.buffer);
        result.parts.add(new Extent(result.copy.writePart(part), part.length));
        return result;
    }

    /** Reserves the extents of {@code entry} up to the first that a truncation of the data file has removed. */
    static ResumableRunCopy loadCopy(StoreContext context, Manifest.PartialRunEntry entry) {
        ResumableRunCopy result = new ResumableRunCopy(context, entry.runId(), entry.directoryBytes());
        long fileBytes = context.disk().getDataBytes();
        entry.parts().stream()
                .takeWhile(part -> part.address + DataFile.roundToPages(part.byteCount) <= fileBytes)
                .forEach(result.parts::add);
        context.file().reserveExtents(result.parts);
        return result;
    }

    long getRunId() {
        return runId;
    }

    int getNextPartIndex() {
        return parts.size();
    }

    double getCopiedFraction() {
        return copy == null ? 0 : (double) copy.getNextPartIndex() / copy.getPartCount();
    }

    /** The caller holds the lock. */
    Manifest.PartialRunEntry createEntry() {
        return new Manifest.PartialRunEntry(runId, directoryBytes, List.copyOf(parts));
    }

    boolean isVerified() {
        return countVerifiedParts() == parts.size();
    }

    private int countVerifiedParts() {
        return copy == null ? 0 : copy.getNextPartIndex();
    }

    /** Verifies about {@code maxBytes} of the parts that an earlier process stored. Throws a corruption if one is damaged. */
    void verifyStoredParts(long maxBytes) {
        for (long byteCount = 0; byteCount < maxBytes && !isVerified(); ) {
            Extent extent = parts.get(countVerifiedParts());
            byte[] part = new byte[extent.byteCount];
            context.file().readBytes(extent, 0, part, part.length);
            if (copy == null) {
                copy = RunPages.startCopy(context, runId, directoryBytes, part, buffer);
            } else {
                copy.addStoredPart(part, extent.address);
            }
            byteCount += part.length;
        }
    }

    /** Requires {@link #isVerified}. */
    void addPart(byte[] part) {
        long address = Objects.requireNonNull(copy).addPart(part);
        try (var unused = context.lock().acquire()) {
            parts.add(new Extent(address, part.length));
        }
    }

    boolean isComplete() {
        return copy != null && copy.isComplete();
    }

    /** Returns the registered run, which gets its end when the import finishes. {@link #freeFirstPart} must follow. */
    Run finishRun() {
        return RunPages.finishCopy(context, Objects.requireNonNull(copy), CheckpointId.INITIAL);
    }

    /** As for {@link #abortRun}, the next manifest must no longer list this copy. */
    void freeFirstPart() {
        freeExtents(parts.subList(0, 1));
    }

    void abortRun() {
        freeExtents(parts.subList(countVerifiedParts(), parts.size()));
        if (copy != null) {
            freeFirstPart();
            copy.abortRun();
        }
    }

    private void freeExtents(List<Extent> extents) {
        extents.forEach(extent -> context.file().freeExtent(extent.address, extent.byteCount));
    }
}
