package io.keylane.engine.task;

import static io.keylane.engine.model.Choices.chooseOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.client.StateClient;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Uses all the freedom that {@link StateClient} has: it answers in random order, from any committed checkpoint at or
 * above the floor, with or without expired entries, in short pages, and in the middle of applying a segment.
 */
final class FakeStateClient implements StateClient {
    record StagedEpoch(long watermark, List<Segment> segments) {}

    private final VersionedStorage storage;
    private final LongSupplier committedEpoch;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final TaskTiming timing;
    private final OrderedChannel durableChannel;
    private final List<Runnable> queuedReads = new ArrayList<>();
    private final Map<Long, StagedEpoch> stagedEpochs = new HashMap<>();
    private long floorEpoch;
    private long lastStagedEpoch;
    private boolean isClosed;
    private long requestCount;

    FakeStateClient(
            VersionedStorage storage,
            LongSupplier committedEpoch,
            EventLoop loop,
            RandomGenerator random,
            TaskTiming timing) {
        this.storage = storage;
        this.committedEpoch = committedEpoch;
        this.loop = loop;
        this.random = random;
        this.timing = timing;
        this.durableChannel = new OrderedChannel(loop, random, timing.commitNanos());
        this.floorEpoch = committedEpoch.getAsLong();
        this.lastStagedEpoch = floorEpoch;
    }

    @Override
    public void readEntry(Read read) {
        requestCount++;
        long readFloorEpoch = floorEpoch;
        queuedReads.add(() -> answerLater(timing.readNanos(), () -> {
            byte[] cell =
                    storage.readCell(read.getShard(), read.getKey(), drawEpoch(readFloorEpoch), random.nextBoolean());
            byte[] frame = new byte[cell.length + 4];
            System.arraycopy(cell, 0, frame, 3, cell.length);
            return () -> read.handleCell(frame, 3, cell.length);
        }));
    }

    @Override
    public void flushReads() {
        queuedReads.forEach(Runnable::run);
        queuedReads.clear();
    }

    @Override
    public void setReadFloor(CheckpointId floor) {
        assertThat(floor.epoch()).as("read floor").isLessThanOrEqualTo(committedEpoch.getAsLong());
        floorEpoch = Math.max(floorEpoch, floor.epoch());
    }

    @Override
    public void scanEntries(
            int shard, CheckpointId floor, byte[] fromKey, byte[] toKey, int maxEntryCount, PageCallback callback) {
        requestCount++;
        answerLater(timing.scanNanos(), () -> {
            long epoch = drawEpoch(floor.epoch());
            long applyingEpoch = Math.min(epoch + chooseOne(random, 0, 0, 1), committedEpoch.getAsLong());
            VersionedStorage.Page page = storage.scanEntries(
                    shard,
                    fromKey,
                    toKey,
                    Math.min(maxEntryCount, timing.maxPageEntryCount()),
                    () -> random.nextBoolean() ? epoch : applyingEpoch);
            return () -> callback.handlePage(page.entries(), page.isLast());
        });
    }

    @Override
    public void stageEpoch(long epoch, long watermark, List<Segment> segments, IntConsumer onDurable) {
        assertThat(epoch).as("staged epoch").isEqualTo(++lastStagedEpoch);
        stagedEpochs.put(epoch, new StagedEpoch(watermark, segments));
        durableChannel.send(() -> runUnlessClosed(() -> onDurable.accept(1)));
    }

    @Override
    public void completeCheckpoint(long epoch) {
        assertThat(epoch).as("completed epoch").isLessThanOrEqualTo(committedEpoch.getAsLong());
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** Returns the number of reads and scans. */
    long getRequestCount() {
        return requestCount;
    }

    StagedEpoch removeStagedEpoch(long epoch) {
        return stagedEpochs.remove(epoch);
    }

    private long drawEpoch(long lowestEpoch) {
        long highestEpoch = committedEpoch.getAsLong();
        return chooseOne(random, lowestEpoch, highestEpoch, random.nextLong(lowestEpoch, highestEpoch + 1));
    }

    /** Evaluates a request after one delay, and delivers the response after another. */
    private void answerLater(long delayBoundNanos, Supplier<Runnable> request) {
        loop.schedule(TaskTiming.drawDelayNanos(random, delayBoundNanos / 4), () -> {
            Runnable response = request.get();
            loop.schedule(TaskTiming.drawDelayNanos(random, delayBoundNanos), () -> runUnlessClosed(response));
        });
    }

    private void runUnlessClosed(Runnable callback) {
        if (!isClosed) {
            callback.run();
        }
    }
}
