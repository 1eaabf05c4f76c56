package io.keylane.engine.exchange;

import static io.keylane.engine.exchange.Exchange.NO_WATERMARK_INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputWindows;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.engine.worker.TestAssignments;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeTest {
    private static final int CAPACITY_BYTES = 200_000;
    private static final int CHUNK_BYTES = PendingBytes.RECORD_OVERHEAD_BYTES + 16;
    private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

    private final List<FakeTask> tasks = new ArrayList<>();
    private SimulatedCluster cluster = new SimulatedCluster(1);
    private int messageCount;

    @ParameterizedTest(name = "seed={0} workerCount={1} tasksPerWorker={2} budgetBytes={3}")
    @CsvSource({"1,1,1,1", "2,1,3,1", "3,2,2,1", "4,3,2,100", "5,4,1,1", "6,3,3,100000", "7,10,2,64", "8,2,2,16"})
    void deliversInOrderWithoutDeadlockOnUnreliableNetwork(
            long seed, int workerCount, int tasksPerWorker, long budgetBytes) {
        cluster = new SimulatedCluster(seed);
        cluster.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
        startWorkers(workerCount, tasksPerWorker, budgetBytes);
        RandomGenerator random = cluster.createRandom();
        for (int step = 0; tasks.stream().anyMatch(task -> task.eventTime < 200); step++) {
            assertThat(step).as("steps until each task has emitted 200 chunks").isLessThan(100_000);
            long triggeredEpoch = step / 40;
            tasks.forEach(task -> task.runStep(random, triggeredEpoch));
            cluster.runFor(Duration.ofMillis(2));
        }
        long lastEpoch = tasks.stream().mapToLong(task -> task.epoch).max().orElseThrow();
        tasks.forEach(task -> task.closeEpochs(lastEpoch));
        cluster.runUntil(() -> tasks.stream().allMatch(task -> task.alignedEpoch == lastEpoch), Duration.ofMinutes(1));

        for (FakeTask task : tasks) {
            for (FakeTask sender : tasks) {
                assertThat(task.expectedChunks.get(sender.taskIndex)).isEmpty();
            }
        }
    }

    @Test
    void holdsWatermarkBehindEarlyBarrierButNotChunks() {
        startWorkers(2, 1, 1000);
        tasks.get(0).emitWatermark(10, true);
        tasks.get(0).emitChunk(tasks.get(1), 50);
        tasks.get(1).emitWatermark(30, false);
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks.get(1).watermark).isEqualTo(10);
        assertThat(tasks.get(1).unfinishedChunks).hasSize(1);

        tasks.get(1).emitWatermark(40, true);
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks.get(1).alignedEpoch).isEqualTo(1);
        assertThat(tasks.get(1).watermark).isEqualTo(40);
    }

    @Test
    void ignoresTasksWithoutEventTime() {
        startWorkers(2, 2, 1000);
        tasks.forEach(task -> task.emitWatermark(task.taskIndex == 3 ? 7 : NO_WATERMARK_INPUT, false));
        cluster.runFor(SETTLE_TIME);

        assertThat(tasks).allMatch(task -> task.watermark == 7);
    }

    @Test
    void proposesWatermarkUntilIdleLimitOfOtherWorkerPermitsIt() {
        startWorkers(2, 2, 1000);
        tasks.get(3).idleLimit = 5;
        tasks.forEach(task -> task.emitWatermark(task.taskIndex == 0 ? 20 : NO_WATERMARK_INPUT, false));
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks).allMatch(task -> task.watermark == 5 && task.proposedWatermark == 20);

        tasks.get(3).idleLimit = 20;
        tasks.get(3).emitWatermark(NO_WATERMARK_INPUT, false);
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks).allMatch(task -> task.watermark == 20);
    }

    @Test
    void deliversNoWatermarkIfNoTaskHasEventTime() {
        startWorkers(2, 2, 1000);
        tasks.forEach(task -> task.emitWatermark(NO_WATERMARK_INPUT, true));
        cluster.runFor(SETTLE_TIME);

        assertThat(tasks).allMatch(task -> task.watermark == Long.MIN_VALUE && task.alignedEpoch == 1);
    }

    @Test
    void withholdsCreditWhileReceiverIsOverItsWindowButPassesBarriers() {
        startWorkers(2, 1, 1 << 20);
        tasks.forEach(task -> task.exchange.setInputLimit(0, 0, 10 * CHUNK_BYTES));
        FakeTask sender = tasks.get(0);
        while (sender.creditBytes > 0) {
            assertThat(sender.eventTime).as("emitted chunks").isLessThan(20);
            sender.emitChunk(tasks.get(1), sender.eventTime + 1);
            cluster.runFor(Duration.ofMillis(10));
        }
        tasks.forEach(task -> task.closeEpochs(1));
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks.get(1).alignedEpoch).isEqualTo(1);
        assertThat(sender.creditBytes).isNotPositive();

        tasks.get(1).finishChunks();
        cluster.runFor(SETTLE_TIME);
        assertThat(sender.creditBytes).isEqualTo(10 * CHUNK_BYTES);
    }

    @Test
    void leavesNoCreditAfterReplayThatExceedsWindow() {
        startWorkers(2, 1, 1 << 20);
        cluster.getNetwork().isolateNode("worker-1");

        tasks.get(0).exchange.replayChunks(List.of(new ExchangeMessage.RecordChunk(1, 1, new byte[1000], 100, 0)));

        assertThat(tasks.get(0).creditBytes).isZero();
    }

    @Test
    void usesNoBufferOfSlowTaskWhoseBarriersArePunctual() {
        assertThat(countAcceptedChunks(Long.MAX_VALUE, false, 100)).isBetween(10, 12);
    }

    @Test
    void keepsCreditWhileReceiverIsStalledForOneSecond() {
        assertThat(countAcceptedChunks(Long.MAX_VALUE, true, 100)).isEqualTo(100);
    }

    @Test
    void boundsBufferByWorkerCapacity() {
        assertThat(countAcceptedChunks(Long.MAX_VALUE, true, 1000) * CHUNK_BYTES)
                .isBetween(CAPACITY_BYTES - CHUNK_BYTES, CAPACITY_BYTES + CHUNK_BYTES);
    }

    @Test
    void boundsBufferByBufferLimitOfTask() {
        assertThat(countAcceptedChunks(30 * CHUNK_BYTES, true, 100)).isBetween(30, 31);
    }

    /** Offers one chunk per 10 ms, and returns how many get credit in the {@code stepCount} steps after the receiver's last progress. */
    private int countAcceptedChunks(long bufferLimitBytes, boolean isStalled, int stepCount) {
        startWorkers(2, 1, 1 << 20);
        FakeTask sender = tasks.get(0);
        FakeTask receiver = tasks.get(1);
        tasks.forEach(task -> task.exchange.setInputLimit(0, 0, 10 * CHUNK_BYTES));
        receiver.exchange.setBufferLimit(0, 0, bufferLimitBytes);
        int acceptedCount = 0;
        for (int step = -100; step < stepCount; step++) {
            if (sender.creditBytes > 0) {
                sender.emitChunk(receiver, sender.eventTime + 1);
                acceptedCount += step >= 0 ? 1 : 0;
            }
            sender.emitWatermark(sender.eventTime, true);
            if (step < 0 || !isStalled) {
                receiver.emitWatermark(NO_WATERMARK_INPUT, true);
            }
            cluster.runFor(Duration.ofMillis(5));
            if (step < 0) {
                receiver.finishChunks();
            }
            cluster.runFor(Duration.ofMillis(5));
        }
        return acceptedCount;
    }

    @Test
    void sharesTheSmallestAnnouncedWindowAmongLocalTasks() {
        startWorkers(2, 2, 1 << 20);
        tasks.forEach(task -> task.exchange.setInputLimit(task.localIndex, 0, 2 << 20));
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks).allMatch(task -> task.creditBytes == 1 << 19);

        FakeTask slowTask = tasks.get(3);
        slowTask.exchange.setInputLimit(slowTask.localIndex, 0, 200);
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks).allMatch(task -> task.creditBytes == 50);

        slowTask.exchange.setInputLimit(slowTask.localIndex, 0, 1);
        tasks.forEach(task -> task.closeEpochs(1));
        cluster.runFor(SETTLE_TIME);
        assertThat(tasks).as("credit for one record").allMatch(task -> task.creditBytes == 1);
    }

    @Test
    void givesTheWholeWindowToTheOnlyLocalSender() {
        startWorkers(2, 4, 1 << 20);
        tasks.forEach(task -> task.exchange.setInputLimit(task.localIndex, 0, 2 << 18));
        tasks.get(0).emitChunk(tasks.get(5), 1);
        cluster.runFor(SETTLE_TIME);

        assertThat(tasks.get(0).creditBytes).isEqualTo((1 << 18) - CHUNK_BYTES);
        assertThat(tasks.subList(1, 4)).allMatch(task -> task.creditBytes <= 1 << 16);
    }

    @Test
    void flushesOnlyBusyStreamsEarlyAmongManyWorkers() {
        startWorkers(80, 1, 1 << 20);
        cluster.runFor(SETTLE_TIME);
        for (int index = 0; index < (32 << 10) / 16; index++) {
            tasks.get(0).emitChunk(tasks.get(1), 1);
        }
        tasks.get(0).emitChunk(tasks.get(2), 1);

        cluster.runFor(Duration.ofMillis(20));

        assertThat(tasks.get(1).unfinishedChunks).isNotEmpty();
        assertThat(tasks.get(2).unfinishedChunks).isEmpty();
    }

    @Test
    void movesWindowToNewMainSenderAmongManyWorkers() {
        InputWindows windows = new InputWindows(50, FlowController.computeInitialBytes(50, Long.MAX_VALUE));
        windows.setLimit(1_000_000);
        IntStream.range(0, 100_000).forEach(index -> windows.addReceivedBytes(0, 100_000));
        assertThat(windows.announceGrant(0)).isEqualTo(1_000_000);
        assertThat(windows.announceGrant(1)).isEqualTo(20_000);

        IntStream.range(0, 12).forEach(roundTrip -> windows.addReceivedBytes(1, windows.announceGrant(1)));

        assertThat(windows.announceGrant(1)).isGreaterThan(800_000);
        assertThat(windows.announceGrant(0)).isLessThan(200_000);
    }

    @Test
    void resumesAfterPartitionWithoutResending() {
        startWorkers(2, 1, 1 << 20);
        cluster.getNetwork().isolateNode("worker-1");
        for (int index = 1; index <= 100; index++) {
            tasks.get(0).emitChunk(tasks.get(1), index);
            cluster.runFor(Duration.ofMillis(5));
        }
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(messageCount).isLessThanOrEqualTo(101);

        cluster.getNetwork().healPartitions();
        cluster.runUntil(() -> tasks.get(1).unfinishedChunks.size() == 100, Duration.ofSeconds(5));
    }

    @Test
    void sendsFewMessagesPerWorkerPairForThousandTasks() {
        startWorkers(100, 10, 1 << 20);
        for (long watermark = 1; watermark <= 50; watermark++) {
            for (FakeTask task : tasks) {
                task.emitWatermark(watermark, watermark == 50);
            }
            cluster.runFor(Duration.ofMillis(2));
        }
        cluster.runFor(SETTLE_TIME);

        assertThat(tasks).allMatch(task -> task.alignedEpoch == 1 && task.watermark == 50);
        assertThat(messageCount).as("one barrier per pair").isEqualTo(100 * 99);
    }

    private void startWorkers(int workerCount, int tasksPerWorker, long budgetBytes) {
        ExchangeSettings settings = ExchangeSettings.DEFAULT;
        ControlMessage.Assignment assignment = TestAssignments.createAssignment(
                1,
                CheckpointId.INITIAL,
                workerCount,
                tasksPerWorker,
                new ControlMessage.Takeover(0, List.of(), 0, List.of()));
        for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
            List<FakeTask> localTasks = new ArrayList<>();
            for (int taskIndex : assignment.workers().get(workerIndex).tasks()) {
                localTasks.add(new FakeTask(taskIndex, localTasks.size(), workerCount * tasksPerWorker, budgetBytes));
            }
            SimulatedNode node = cluster.startNode("worker-" + workerIndex);
            var exchange = new Exchange(
                    node,
                    assignment,
                    workerIndex,
                    0,
                    localTasks,
                    settings,
                    1,
                    budgetBytes,
                    CAPACITY_BYTES,
                    Long.MAX_VALUE,
                    false);
            node.getTransport().setHandler(new MessageHandler() {
                @Override
                public void handleMessage(String senderName, Message message) {
                    exchange.handleMessage((ExchangeMessage) message);
                }

                @Override
                public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
                    exchange.handleSessionReset(nodeName);
                }
            });
            localTasks.forEach(task -> task.exchange = exchange);
            tasks.addAll(localTasks);
        }
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            messageCount++;
            return message;
        });
    }

    private record SentChunk(long epoch, long eventTime) {}

    private record ReceivedChunk(int senderIndex, long epoch) {}

    /** Emits chunks whose event time is its watermark, and asserts the contract of {@code TaskInput} on its input. */
    private final class FakeTask implements ExchangeReceiver {
        final int taskIndex;
        final int localIndex;
        final List<ArrayDeque<SentChunk>> expectedChunks = new ArrayList<>();
        final List<ReceivedChunk> unfinishedChunks = new ArrayList<>();

        /** Element e is the watermark at the barrier of epoch e + 1. */
        final List<Long> barrierWatermarks = new ArrayList<>();

        Exchange exchange;
        long creditBytes;
        long epoch = 1;
        long eventTime;
        long alignedEpoch;
        long watermark = Long.MIN_VALUE;
        long idleLimit = WatermarkEncoding.NO_IDLE_LIMIT;
        long proposedWatermark = Long.MIN_VALUE;

        FakeTask(int taskIndex, int localIndex, int taskCount, long creditBytes) {
            this.taskIndex = taskIndex;
            this.localIndex = localIndex;
            this.creditBytes = creditBytes;
            for (int index = 0; index < taskCount; index++) {
                expectedChunks.add(new ArrayDeque<>(1));
            }
        }

        void runStep(RandomGenerator random, long triggeredEpoch) {
            if (creditBytes > 0 && random.nextBoolean()) {
                emitChunk(tasks.get(random.nextInt(tasks.size())), eventTime + 1);
            }
            if (random.nextInt(20) == 0) {
                closeEpochs(triggeredEpoch);
            }
            if (random.nextInt(4) == 0) {
                finishChunks();
            }
        }

        void emitChunk(FakeTask receiver, long newEventTime) {
            eventTime = newEventTime;
            ByteWriter records = new ByteWriter();
            records.writeLong(taskIndex);
            records.writeLong(eventTime);
            receiver.expectedChunks.get(taskIndex).addLast(new SentChunk(epoch, eventTime));
            creditBytes -= CHUNK_BYTES;
            var chunk = new RecordChunk(receiver.taskIndex, epoch, records.toByteArray(), 1, 0);
            exchange.emitOutput(localIndex, epoch, List.of(chunk), eventTime, idleLimit, false);
        }

        void emitWatermark(long newEventTime, boolean closesEpoch) {
            eventTime = newEventTime;
            if (closesEpoch) {
                barrierWatermarks.add(eventTime);
            }
            exchange.emitOutput(
                    localIndex, closesEpoch ? epoch++ : epoch, List.of(), eventTime, idleLimit, closesEpoch);
        }

        void closeEpochs(long lastEpoch) {
            while (epoch <= lastEpoch) {
                emitWatermark(eventTime, true);
            }
        }

        /** Like a real task, it cannot finish the chunks behind a barrier that it has not received. */
        void finishChunks() {
            List<ReceivedChunk> chunks = unfinishedChunks.stream()
                    .filter(chunk -> chunk.epoch() <= alignedEpoch + 1)
                    .toList();
            unfinishedChunks.removeAll(chunks);
            chunks.forEach(chunk -> exchange.returnInputCredit(localIndex, 0, chunk.senderIndex(), CHUNK_BYTES));
        }

        @Override
        public void receiveChunk(int senderIndex, RecordChunk chunk) {
            ByteReader records = new ByteReader(chunk.records());
            SentChunk expectedChunk =
                    expectedChunks.get((int) records.readLong()).pollFirst();
            assertThat(new SentChunk(chunk.epoch(), records.readLong())).isEqualTo(expectedChunk);
            assertThat(chunk.task()).isEqualTo(taskIndex);
            assertThat(chunk.epoch()).as("epoch of a chunk").isGreaterThan(alignedEpoch);
            assertThat(expectedChunk.eventTime()).as("event time of a chunk").isGreaterThan(watermark);
            unfinishedChunks.add(new ReceivedChunk(senderIndex, chunk.epoch()));
        }

        @Override
        public void receiveWatermark(long newWatermark) {
            assertThat(newWatermark).isGreaterThan(watermark).isLessThanOrEqualTo(computeMaxWatermark());
            watermark = newWatermark;
        }

        @Override
        public void receiveProposedWatermark(long newWatermark) {
            proposedWatermark = newWatermark;
        }

        @Override
        public void receiveBarrier(long barrierEpoch) {
            long expectedWatermark = computeMaxWatermark();
            assertThat(watermark)
                    .isEqualTo(expectedWatermark == NO_WATERMARK_INPUT ? Long.MIN_VALUE : expectedWatermark);
            assertThat(barrierEpoch).isEqualTo(++alignedEpoch);
        }

        @Override
        public void grantOutputCredit(int flowIndex, long byteCount) {
            creditBytes += byteCount;
        }

        /** Returns the highest watermark that derives only from the open epoch and earlier ones. */
        private long computeMaxWatermark() {
            return tasks.stream()
                    .mapToLong(task -> task.barrierWatermarks.size() > alignedEpoch
                            ? task.barrierWatermarks.get((int) alignedEpoch)
                            : task.eventTime)
                    .min()
                    .orElseThrow();
        }
    }
}
