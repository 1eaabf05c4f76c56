package io.keylane.store.lsm.core;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunBoundary;
import io.keylane.store.run.RunCopy;
import io.keylane.store.run.RunParts;
import java.util.List;

/** Converts between runs and the pages in which other stores get them. */
public final class RunPages {
    private RunPages() {}

    /** The caller keeps {@code run} allocated during the call. */
    public static RunPage readPage(Run run, RunSpan span, int partIndex, long maxBytes) {
        return new RunPage(
                Availability.AVAILABLE,
                span.start(),
                span.end(),
                RunParts.getRunId(run),
                run.getReference().directoryBytes(),
                RunParts.readParts(run, partIndex, maxBytes));
    }

    public static RunCopy startCopy(
            StoreContext context, long runId, int directoryBytes, byte[] firstPart, ByteWriter buffer) {
        return new RunCopy(
                context.file(),
                context.indexes(),
                RunParts.getSalt(runId),
                firstPart,
                directoryBytes,
                context.budget().getMaxNewFilterBytes(),
                buffer);
    }

    /** Returns the parts of the answer to {@code query} without the one that {@link #startCopy} takes. */
    public static List<byte[]> listLaterParts(RunQuery query, RunPage page) {
        return page.parts().subList(query.partIndex() == 0 ? 1 : 0, page.parts().size());
    }

    /** Returns the registered run of a complete {@code copy}. */
    public static Run finishCopy(StoreContext context, RunCopy copy, CheckpointId end) {
        Run run = copy.finishRun();
        run.setBoundary(RunBoundary.createAt(end));
        context.runs().registerRun(run);
        return run;
    }
}
