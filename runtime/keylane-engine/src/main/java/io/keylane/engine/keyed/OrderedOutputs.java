package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.call.CallScheduler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds the output of invocations that have released their key, but wait for a call of {@code emitAsync}: their own, or that of
 * an earlier invocation of the key. It then writes each key's output in order, to the epoch of its invocation.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariant: an invocation remains pending until its output is written. So its epoch cannot drain with the state but without
 * the output, and flow control bounds what is held here.
 */
final class OrderedOutputs {
    /** The output of one invocation. {@code bytes} are those that it has emitted directly. */
    private static final class HeldOutput {
        final Invocation invocation;
        final byte[] bytes;
        final List<AsyncEmission<?>> emissions;
        long effectBytes;
        int writtenBytes;
        int handledCount;

        HeldOutput(Invocation invocation, WriteSet writeSet) {
            this.invocation = invocation;
            bytes = writeSet.output.toByteArray();
            emissions = List.copyOf(writeSet.asyncEmissions);
        }
    }

    private static final class OutputQueue {
        final OperatorKey key;
        final ArrayDeque<HeldOutput> outputs = new ArrayDeque<>(2);
        boolean isScheduled;

        OutputQueue(OperatorKey key) {
            this.key = key;
        }
    }

    private final CallScheduler calls;
    private final FunctionRunner runner;
    private final EffectApplier effects;
    private final PendingWork pendingWork;
    private final KeyedExecutor.Listener listener;
    private final Map<OperatorKey, OutputQueue> queuesByKey = new HashMap<>();
    private final ArrayDeque<OutputQueue> readyQueues = new ArrayDeque<>();
    private WriteSet handlerWriteSet = new WriteSet();

    OrderedOutputs(
            CallScheduler calls,
            FunctionRunner runner,
            EffectApplier effects,
            PendingWork pendingWork,
            KeyedExecutor.Listener listener) {
        this.calls = calls;
        this.runner = runner;
        this.effects = effects;
        this.pendingWork = pendingWork;
        this.listener = listener;
    }

    /** Returns whether the output of {@code invocation}, whose last callback has returned, cannot be written yet. */
    boolean mustHoldOutput(Invocation invocation, WriteSet writeSet) {
        return !writeSet.asyncEmissions.isEmpty()
                || (!queuesByKey.isEmpty() && writeSet.output.getSize() > 0 && queuesByKey.containsKey(invocation.key));
    }

    /** Applies the other effects of {@code writeSet}, and starts its calls. */
    void holdOutput(KeyQueue keyQueue, Invocation invocation, WriteSet writeSet) {
        HeldOutput held = new HeldOutput(invocation, writeSet);
        writeSet.output.truncate(0);
        held.effectBytes = effects.applyEffects(keyQueue, invocation, writeSet) + held.bytes.length;
        invocation.epoch.addOverheadBytes(held.bytes.length);
        pendingWork.unmarkBlocked(invocation);
        pendingWork.recordCall(invocation);
        OutputQueue queue = queuesByKey.computeIfAbsent(invocation.key, OutputQueue::new);
        queue.outputs.addLast(held);
        for (AsyncEmission<?> emission : held.emissions) {
            emission.call().startCall(calls, invocation, () -> scheduleQueue(queue));
        }
    }

    /** Finishes about {@code maxCount} invocations at most, and returns whether others are ready. */
    boolean writeReadyOutputs(int maxCount) {
        for (int count = 0; count < maxCount && !readyQueues.isEmpty(); count++) {
            OutputQueue queue = readyQueues.removeFirst();
            HeldOutput first = queue.outputs.getFirst();
            if (!tryWriteOutput(first)) {
                queue.isScheduled = false;
                continue;
            }
            queue.outputs.removeFirst();
            pendingWork.finishInvocation(first.invocation, first.effectBytes);
            if (queue.outputs.isEmpty()) {
                queuesByKey.remove(queue.key);
            } else {
                readyQueues.addLast(queue);
            }
        }
        return !readyQueues.isEmpty();
    }

    private void scheduleQueue(OutputQueue queue) {
        if (!queue.isScheduled) {
            queue.isScheduled = true;
            readyQueues.addLast(queue);
            listener.handleProgress();
        }
    }

    /** Writes up to the first incomplete call, and returns whether there is none. */
    private boolean tryWriteOutput(HeldOutput held) {
        for (; held.handledCount < held.emissions.size(); held.handledCount++) {
            AsyncEmission<?> emission = held.emissions.get(held.handledCount);
            if (!emission.call().isComplete()) {
                return false;
            }
            writeHeldBytes(held, emission.outputOffset());
            runHandler(held, emission);
        }
        writeHeldBytes(held, held.bytes.length);
        return true;
    }

    private void writeHeldBytes(HeldOutput held, int endOffset) {
        int length = endOffset - held.writtenBytes;
        if (length > 0) {
            held.invocation.epoch.addOverheadBytes(-length);
            effects.writeLateOutput(held.invocation, held.bytes, held.writtenBytes, length);
            held.writtenBytes = endOffset;
        }
    }

    private void runHandler(HeldOutput held, AsyncEmission<?> emission) {
        Invocation invocation = held.invocation;
        invocation.truncateOutcomes(0);
        invocation.callback = emission;
        handlerWriteSet.deadLetterInput = emission.deadLetterInput();
        runner.runCallback(invocation, handlerWriteSet);
        listener.handleCallbackEnd(invocation);
        ByteWriter output = handlerWriteSet.output;
        held.effectBytes += output.getSize();
        effects.writeLateOutput(invocation, output.getArray(), 0, output.getSize());
        handlerWriteSet.clear();
        if (handlerWriteSet.getCapacity() > KeyedExecutor.MAX_REUSED_WRITE_SET_BYTES) {
            handlerWriteSet = new WriteSet();
        }
    }
}
