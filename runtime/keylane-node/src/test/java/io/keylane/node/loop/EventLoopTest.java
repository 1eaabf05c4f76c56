package io.keylane.node.loop;

import static io.keylane.node.Await.takeNext;
import static io.keylane.node.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.runtime.EventLoop;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "hasSockets={0}")
@ValueSource(booleans = {false, true})
class EventLoopTest {
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final EventLoop loop;

    EventLoopTest(boolean hasSockets) {
        loop = hasSockets ? new SocketLoop("test", events::add) : ThreadLoop.start("test", events::add);
    }

    @AfterEach
    void closeLoop() {
        loop.shutDown();
        if (loop instanceof SocketLoop socketLoop) {
            socketLoop.close();
        }
    }

    @Test
    void runsActionsOfEachProducerInOrder() throws InterruptedException {
        int actionCount = 100_000;
        int[] nextIndexes = new int[4];
        IntStream.range(0, nextIndexes.length).parallel().forEach(producer -> IntStream.range(0, actionCount)
                .forEach(index -> loop.execute(() -> nextIndexes[producer] += nextIndexes[producer] == index ? 1 : 0)));
        loop.execute(() -> events.add("end"));
        assertThat(takeNext(events)).isEqualTo("end");
        assertThat(nextIndexes).containsOnly(actionCount);
    }

    @Test
    void wakesForEachActionWhenIdle() throws InterruptedException {
        for (int index = 0; index < 5000; index++) {
            loop.execute(() -> events.add("action"));
            assertThat(takeNext(events)).isEqualTo("action");
        }
    }

    @Test
    void runsTimersAfterTheirDelayUnlessCancelled() throws InterruptedException {
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(5);
        loop.execute(() -> {
            loop.schedule(Long.MAX_VALUE, () -> events.add("never"));
            for (int index = 0; index < 5000; index++) {
                loop.schedule(0, () -> events.add("cancelled")).cancel();
            }
            long startNanos = loop.getNanos();
            loop.schedule(0, () -> events.add("first"));
            loop.schedule(delayNanos, () -> events.add(loop.getNanos() - startNanos));
        });
        assertThat(takeNext(events)).isEqualTo("first");
        assertThat((Long) takeNext(events)).isGreaterThanOrEqualTo(delayNanos);
    }

    @Test
    void runsTimersAndActionsWhileOthersResubmitThemselves() throws InterruptedException {
        resubmitAction();
        resubmitTimer();
        loop.schedule(100_000, () -> loop.execute(() -> events.add("end")));
        assertThat(takeNext(events)).isEqualTo("end");
    }

    @Test
    void runsOnlyEarlierActionsAfterShutDown() throws InterruptedException {
        loop.execute(() -> {
            loop.execute(() -> events.add("earlier"));
            loop.schedule(0, () -> events.add("timer"));
            loop.shutDown();
            loop.execute(() -> events.add("later"));
        });
        assertThat(takeNext(events)).isEqualTo("earlier");
        closeLoop();
        waitUntil(() -> !(loop instanceof ThreadLoop threadLoop) || threadLoop.isTerminated());
        assertThat(events).isEmpty();
    }

    @Test
    void reportsErrorOfTimer() throws InterruptedException {
        Error error = new OutOfMemoryError("injected");
        loop.schedule(1, () -> {
            throw error;
        });
        assertThat(takeNext(events)).isSameAs(error);
    }

    private void resubmitAction() {
        loop.execute(this::resubmitAction);
    }

    private void resubmitTimer() {
        loop.schedule(0, this::resubmitTimer);
    }
}
