package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import io.keylane.engine.flow.EffectBudget;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The buffers of two tasks, whose output for one record is a quarter of the heap each. */
@Timeout(60)
class OutputBufferTest {
    private static final int RECORD_COUNT = 256;
    private static final int RECORD_BYTES = 16 << 10;

    private final EffectBudget budget = new EffectBudget(Long.MAX_VALUE, 4, 4L * RECORD_COUNT * RECORD_BYTES);
    private final OutputBuffer buffer = new OutputBuffer(budget.getOutputBufferBudget());
    private final AtomicInteger otherEmissionCount = new AtomicInteger();
    private Lock otherFunctionLock = new ReentrantLock();
    private final Thread otherTask = new Thread(() -> {
        var otherBuffer = new OutputBuffer(budget.createGuestBudget().getOutputBufferBudget());
        this.otherFunctionLock.lock();
        try {
            otherBuffer.collectOutput((record, output) -> emitRecords(output, otherEmissionCount), "input");
        } finally {
            this.otherFunctionLock.unlock();
        }
        otherBuffer.flushOutput(createOutput(() -> {}));
    });

    @Test
    void blocksSecondLargeOutputUntilFirstIsFlushed() throws InterruptedException {
        buffer.collectOutput((record, output) -> emitRecords(output, new AtomicInteger()), "input");

        startOtherTask();

        buffer.flushOutput(createOutput(() -> assertThat(otherEmissionCount).hasValueLessThan(RECORD_COUNT / 4)));
        assertOtherTaskFinishes();
    }

    @Test
    void releasesPermitIfFunctionOrSuccessorThrows() throws InterruptedException {
        Runnable failure = () -> {
            throw new AssertionError("injected");
        };
        assertThatThrownBy(() -> buffer.collectOutput(
                        (record, output) -> {
                            emitRecords(output, new AtomicInteger());
                            failure.run();
                        },
                        "input"))
                .hasMessage("injected");
        buffer.collectOutput((record, output) -> emitRecords(output, new AtomicInteger()), "input");
        assertThatThrownBy(() -> buffer.flushOutput(createOutput(failure))).hasMessage("injected");

        startOtherTask();

        assertOtherTaskFinishes();
    }

    @Test
    void doesNotBlockThreadWhosePointReadsMayDelayHolder() throws InterruptedException {
        buffer.collectOutput((record, output) -> emitRecords(output, new AtomicInteger()), "input");
        startOtherTask();

        budget.getPointReadBudget().holdReads(otherTask, () -> false, budget.getMaxReadCount(), false);

        assertOtherTaskFinishes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotBlockThreadWhoseLockHolderNeeds(boolean isReadLock) throws InterruptedException {
        var lock = new ReentrantReadWriteLock();
        otherFunctionLock = isReadLock ? lock.readLock() : lock.writeLock();
        buffer.collectOutput((record, output) -> emitRecords(output, new AtomicInteger()), "input");
        startOtherTask();

        // The timeout of a test does not interrupt lock().
        lock.writeLock().lockInterruptibly();

        assertOtherTaskFinishes();
    }

    /** Returns once the task waits or has ended. */
    private void startOtherTask() {
        otherTask.setDaemon(true);
        otherTask.start();
        while (otherTask.isAlive() && otherTask.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
    }

    private void assertOtherTaskFinishes() throws InterruptedException {
        // Without a timeout, the DeadlockDetector would unblock the task even if this thread had kept the permit.
        otherTask.join(30_000);
        assertThat(otherTask.isAlive()).isFalse();
        assertThat(otherEmissionCount).hasValue(RECORD_COUNT);
    }

    private static void emitRecords(Output<Object> output, AtomicInteger emissionCount) {
        for (int index = 0; index < RECORD_COUNT; index++) {
            output.emit("x".repeat(RECORD_BYTES));
            emissionCount.incrementAndGet();
        }
    }

    private static Output<Object> createOutput(Runnable onRecord) {
        return new Output<>() {
            @Override
            public void emit(Object record) {
                onRecord.run();
            }

            @Override
            public <S> void emit(SideOutput<S> tag, S record) {
                onRecord.run();
            }
        };
    }
}
