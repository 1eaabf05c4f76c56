package io.keylane.engine.task;

import static io.keylane.engine.model.Choices.chooseOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.ReadBatch;
import io.keylane.stateclient.StateClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Uses all the freedom that {@link StateClient} has: it answers in random order, from any committed checkpoint at or
 * above the floor, with or without expired entries, in short pages, and in the middle of applying a segment.
 */
final class FakeStateClient implements StateClient {

    private final VersionedStorage storage;
    private final LongSupplier committedEpoch;
    private final EventLoop loop;
    private final RandomGenerator random;
    private final TaskTiming timing;

    private final List<Runnable> queuedReads = new ArrayList<>();

    private long floorEpoch;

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

        this.floorEpoch = committedEpoch.getAsLong();
    }

    @Override
    public void readEntries(ReadBatch batch) {
        for (int readIndex = 0; readIndex < batch.getReadCount(); readIndex++) {
            queueRead(batch, readIndex);
        }
    }

    private void queueRead(ReadBatch batch, int readIndex) {
        requestCount++;
        long readFloorEpoch = floorEpoch;
        queuedReads.add(() -> answerLater(timing.readNanos(), () -> {
            byte[] cell = storage.readCell(
                    batch.getShard(readIndex),
                    batch.getKey(readIndex),
                    drawEpoch(readFloorEpoch),
                    random.nextBoolean());
            byte[] frame = new byte[cell.length + 4];
            System.arraycopy(cell, 0, frame, 3, cell.length);
            return () -> batch.handleCell(readIndex, frame, 3, cell.length);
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
            int shard,
            CheckpointId floor,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            int maxBytes,
            boolean isTail,
            PageCallback callback) {
        requestCount++;
        answerLater(timing.scanNanos(), () -> {
            long epoch = drawEpoch(floor.epoch());
            long applyingEpoch = Math.min(epoch + chooseOne(random, 0, 0, 1), committedEpoch.getAsLong());
            VersionedStorage.Page page = storage.scanEntries(
                    shard,
                    fromKey,
                    toKey,
                    Math.min(maxEntryCount, timing.maxPageEntryCount()),
                    isTail,
                    () -> random.nextBoolean() ? epoch : applyingEpoch);
            return () -> callback.handlePage(page.entries(), page.isLast());
        });
    }

    @Override
    public void close() {
        isClosed = true;
    }

    /** Returns the number of reads and scans. */
    long getRequestCount() {
        return requestCount;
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

    void runUnlessClosed(Runnable callback) {
        if (!isClosed) {
            callback.run();
        }
    }
}
