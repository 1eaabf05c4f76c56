package io.keylane.engine.routing;

import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.ArrayDeque;

/**
 * A task's input from the exchange, until the budget for pending records admits it.
 *
 * <p>Records behind an early barrier finish only after a barrier that may be further back in this queue. So they do not
 * count against the input before that barrier, and while they exceed the budget, their chunks are deferred.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ExchangeInput {
    private sealed interface Element {}

    private record Chunk(int senderIndex, long epoch, ByteReader records) implements Element {}

    /** A watermark or a barrier. */
    private record Control(Runnable action, boolean isBarrier) implements Element {}

    private final EpochQueue epochs;
    private final KeyedExecutor executor;
    private final RecordRouter router;
    private final PrefetchWindow window;
    private final long budgetBytes;
    private final ArrayDeque<Element> elements = new ArrayDeque<>();
    private final ArrayDeque<Chunk> deferredChunks = new ArrayDeque<>();

    /** The epoch after the last barrier that was admitted. */
    private long currentEpoch;

    public ExchangeInput(
            EpochQueue epochs, KeyedExecutor executor, RecordRouter router, PrefetchWindow window, long budgetBytes) {
        this.epochs = epochs;
        this.executor = executor;
        this.router = router;
        this.window = window;
        this.budgetBytes = budgetBytes;
        currentEpoch = epochs.getOpenEpoch().getNumber();
    }

    public void addChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {
        elements.addLast(new Chunk(senderIndex, chunk.epoch(), new ByteReader(chunk.records())));
    }

    public void addWatermark(Runnable action) {
        elements.addLast(new Control(action, false));
    }

    public void addBarrier(Runnable action) {
        elements.addLast(new Control(action, true));
    }

    /** Returns whether nothing waits, apart from deferred chunks. */
    public boolean isEmpty() {
        return elements.isEmpty();
    }

    /** Returns the number of records that were admitted. */
    public int admitInput(int maxRecordCount) {
        int recordCount = 0;
        while (!elements.isEmpty() && recordCount < maxRecordCount) {
            if (!(elements.getFirst() instanceof Chunk chunk)) {
                admitControl((Control) elements.removeFirst());
            } else if (chunk.records().getRemainingBytes() == 0) {
                elements.removeFirst();
            } else if (chunk.epoch() > currentEpoch
                    && (!deferredChunks.isEmpty() || executor.getPendingBytes() >= budgetBytes)) {
                deferredChunks.addLast(chunk);
                elements.removeFirst();
            } else if (executor.getPendingBytes() < budgetBytes || executor.getRunnableBytes() < budgetBytes) {
                router.admitRecord(chunk.records(), epochs.getEpoch(chunk.epoch()), chunk.senderIndex());
                recordCount++;
            } else {
                break;
            }
        }
        return recordCount;
    }

    private void admitControl(Control control) {
        if (!control.isBarrier()) {
            window.addWatermark(control.action());
        } else {
            window.addBarrier(control.action());
            currentEpoch++;
            while (!deferredChunks.isEmpty()) {
                elements.addFirst(deferredChunks.removeLast());
            }
        }
    }
}
