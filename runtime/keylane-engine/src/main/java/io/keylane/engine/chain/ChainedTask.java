package io.keylane.engine.chain;

import io.keylane.api.function.Timer;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.engine.task.Fragment;
import io.keylane.engine.task.SourceState;
import io.keylane.engine.task.Task;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.engine.task.TaskInput;
import io.keylane.engine.task.TaskListener;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.protocol.Failure;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.stateclient.StateClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One task of a job with chained keyed operators. Each {@link Fragment} is a {@link Task} with its own cache, timers and
 * watermark. Exchange n feeds fragment n + 1.
 *
 * <pre>
 * fragment 0 (sources) -> exchange 0 -> sort -> fragment 1 -> exchange 1 -> sort -> fragment 2
 * </pre>
 *
 * A fragment sends the records of an epoch once it has drained that epoch, and the next fragment sorts them by {@link
 * SourceOrderKeys origin} once it has them from all tasks. Meanwhile, earlier fragments run later epochs. When the last fragment has
 * drained an epoch, the writes and output of all fragments are staged together.
 *
 * <p>Thread ownership: the task's loop.
 */
final class ChainedTask implements TaskInput {
    private record SourceWatermark(long watermark, long idleLimit) {}

    private final StateClient client;
    private final List<? extends TaskListener> listeners;
    private final TaskFactory factory;
    private final FragmentRouter router;

    private final List<FragmentInput> inputs = new ArrayList<>();
    private final List<Receiver> receivers = new ArrayList<>();

    /** Other threads read it for statistics. */
    private final List<Task> fragments = new CopyOnWriteArrayList<>();

    private final FragmentCredits credits;

    /** The calls before the fragments exist; null afterwards. */
    private @Nullable List<Runnable> earlyCalls = new ArrayList<>();

    /** The checkpoints of the fragments, until the last one has reported. */
    private final Map<Long, List<TaskCheckpoint>> checkpointsByEpoch = new HashMap<>();

    private boolean isClosed;

    ChainedTask(TaskFactory factory, StateClient client, List<? extends TaskListener> listeners) {
        int taskIndex = factory.taskIndex();
        ControlMessage.Assignment assignment = factory.assignment();
        this.client = client;
        this.listeners = listeners;
        this.factory = factory;
        router = new FragmentRouter(taskIndex, assignment.keyGroupOwners(), listeners.size());

        credits = new FragmentCredits(listeners.size(), factory.limits().outputCreditBytes());
        for (TaskListener listener : listeners) {
            receivers.add(new Receiver(inputs.size()));
            inputs.add(new FragmentInput(taskIndex, listener));
        }
    }

    @Override
    public void start() {
        int[] owners = factory.assignment().keyGroupOwners();
        var stored = new StoredFragmentWatermarks();
        stored.loadCells(
                IntStream.range(0, owners.length)
                        .filter(shard -> owners[shard] == factory.taskIndex())
                        .toArray(),
                client,
                () -> runGuarded(() -> startFragments(stored)));
    }

    @Override
    public void triggerCheckpoint(long epoch) {
        callFragments(() -> fragments.forEach(fragment -> fragment.triggerCheckpoint(epoch)));
    }

    @Override
    public ExchangeReceiver getReceiver(int exchangeIndex) {
        return receivers.get(exchangeIndex);
    }

    @Override
    public long getRecordCount(int keyGroup) {
        return fragments.stream()
                .mapToLong(fragment -> fragment.getRecordCount(keyGroup))
                .sum();
    }

    @Override
    public SourceState getSourceState() {
        return fragments.isEmpty() ? SourceState.BACKLOG : fragments.get(0).getSourceState();
    }

    @Override
    public List<KeyReport> getKeyReports() {
        return fragments.stream()
                .flatMap(fragment -> fragment.getKeyReports().stream())
                .toList();
    }

    @Override
    public void completeCheckpoint(long epoch) {
        callFragments(() -> {
            fragments.forEach(fragment -> fragment.completeCheckpoint(epoch));
        });
    }

    @Override
    public void raiseSourceWatermarks(Map<String, Long> watermarks) {
        callFragments(() -> fragments.forEach(fragment -> fragment.raiseSourceWatermarks(watermarks)));
    }

    @Override
    public void releaseWatermarks(long appliedEpoch) {
        callFragments(() -> fragments.forEach(fragment -> fragment.releaseWatermarks(appliedEpoch)));
    }

    @Override
    public void setPaused(boolean paused) {
        callFragments(() -> fragments.forEach(fragment -> fragment.setPaused(paused)));
    }

    @Override
    public void setResumedFlows(BitSet flowIndexes) {
        callFragments(() -> fragments.forEach(fragment -> fragment.setResumedFlows(flowIndexes)));
    }

    @Override
    public void setReplaying(boolean isReplaying) {
        callFragments(() -> fragments.forEach(fragment -> fragment.setReplaying(isReplaying)));
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            fragments.forEach(TaskInput::close);
            client.close();
        }
    }

    private void startFragments(StoredFragmentWatermarks stored) {
        ControlMessage.Assignment assignment = factory.assignment();
        var watermarks = new OperatorWatermarks(
                factory.taskIndex(),
                assignment.keyGroupOwners(),
                assignment.keyGroupWatermarks(),
                stored.raiseWatermarks(assignment.eventTime(), assignment.catalog(), assignment.keyGroupWatermarks()));
        for (int index = 0; index <= inputs.size(); index++) {
            FragmentEvents events = new FragmentEvents(index);
            fragments.add(factory.createFragment(
                    new FragmentOutput(index, factory.graph(), assignment, watermarks, router),
                    new FragmentClient(index > 0, factory.loop(), client),
                    events));
        }
        fragments.forEach(TaskInput::start);
        List<Runnable> calls = Objects.requireNonNull(earlyCalls);
        earlyCalls = null;
        calls.forEach(this::runGuarded);
    }

    private void callFragments(Runnable call) {
        if (earlyCalls != null) {
            earlyCalls.add(call);
        } else {
            runGuarded(call);
        }
    }

    private void runGuarded(Runnable action) {
        try {
            if (!isClosed) {
                action.run();
            }
        } catch (Throwable exception) {
            failTask(OperatorException.describeFailure(exception));
        }
    }

    private void failTask(Failure failure) {
        if (!isClosed) {
            close();
            listeners.get(0).reportFailure(failure);
        }
    }

    private final class Receiver implements ExchangeReceiver {
        private final int index;

        Receiver(int index) {
            this.index = index;
        }

        @Override
        public void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {
            inputs.get(index).addChunk(senderIndex, chunk);
        }

        @Override
        public void receiveWatermark(long watermark) {
            callFragments(() -> inputs.get(index).setWatermark(watermark));
        }

        @Override
        public void receiveProposedWatermark(long watermark) {
            callFragments(() -> fragments.get(0).receiveProposedWatermark(watermark));
        }

        @Override
        public void receiveBarrier(long epoch) {
            receiveBarrier(epoch, 0);
        }

        @Override
        public void receiveBarrier(long epoch, long jobBytes) {
            callFragments(() -> {
                inputs.get(index).deliverEpoch(epoch, fragments.get(index + 1));
                credits.receiveBarrier(index, jobBytes, fragments.get(index));
                credits.updateFragments(fragments);
            });
        }

        @Override
        public void grantOutputCredit(int flowIndex, long byteCount) {
            credits.addCredit(index, byteCount);
            callFragments(() -> credits.updateFragments(fragments));
        }
    }

    /** Passes on what one fragment reports. */
    private final class FragmentEvents implements TaskListener {
        private final int index;

        /** The source watermark at each barrier of an epoch that has not drained. */
        private final ArrayDeque<SourceWatermark> sourceWatermarks = new ArrayDeque<>();

        private final long outputDelayMillis;
        private long sentWatermark = Long.MIN_VALUE;

        FragmentEvents(int index) {
            this.index = index;
            outputDelayMillis = factory.graph().getOutputDelayMillis(index);
        }

        @Override
        public void emitOutput(
                long epoch,
                List<ExchangeMessage.RecordChunk> chunks,
                long watermark,
                long idleLimit,
                boolean closesEpoch) {
            if (index == 0 && closesEpoch) {
                sourceWatermarks.addLast(new SourceWatermark(watermark, idleLimit));
                fragments.get(0).receiveBarrier(epoch);
            }
        }

        @Override
        public void returnInputCredit(int flowIndex, int senderIndex, long byteCount) {
            inputs.get(index - 1).addFinishedBytes(byteCount);
        }

        /** The barriers of a chained job wait for records, so they cannot distinguish a stall from a slow task. It gets no buffer. */
        @Override
        public void setBufferLimit(int flowIndex, long byteCount) {}

        @Override
        public void setInputLimit(int flowIndex, long byteCount) {
            if (index > 0) {
                listeners.get(index - 1).setInputLimit(flowIndex, byteCount);
            }
        }

        @Override
        public void acknowledgeEpoch(TaskCheckpoint checkpoint) {
            List<TaskCheckpoint> parts =
                    checkpointsByEpoch.computeIfAbsent(checkpoint.epoch(), unused -> new ArrayList<>());
            parts.add(checkpoint);
            if (index == inputs.size()) {
                checkpointsByEpoch.remove(checkpoint.epoch());
                listeners.get(0).acknowledgeEpoch(SegmentMerger.mergeCheckpoints(parts));
            } else {
                sendEpoch(checkpoint);
            }
        }

        @Override
        public void requestCheckpoint() {
            listeners.get(0).requestCheckpoint();
        }

        @Override
        public void reportFailure(Failure failure) {
            failTask(failure);
        }

        private void sendEpoch(TaskCheckpoint drained) {
            long idleLimit = WatermarkEncoding.NO_IDLE_LIMIT;
            if (index == 0) {
                SourceWatermark source = sourceWatermarks.removeFirst();
                sentWatermark = source.watermark();
                idleLimit = source.idleLimit();
            } else if (drained.watermark() >= Timer.END_OF_INPUT_MILLIS) {
                sentWatermark = drained.watermark();
            } else if (!inputs.get(0).isEnded()) {
                // After the end of the input, processing-time timers fire last, and their output must not be late.
                sentWatermark = WatermarkEncoding.encodeDelayed(drained.watermark(), outputDelayMillis);
            }
            List<ExchangeMessage.RecordChunk> chunks = router.takeChunks(index + 1, drained.epoch());
            credits.sendEpoch(
                    index, chunks.stream().mapToLong(PendingBytes::countChunk).sum());
            listeners.get(index).emitOutput(drained.epoch(), chunks, sentWatermark, idleLimit, true);
            credits.updateFragments(fragments);
        }
    }
}
