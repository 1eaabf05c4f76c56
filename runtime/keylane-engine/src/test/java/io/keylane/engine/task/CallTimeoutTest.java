package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.call.CallSlots;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallTimeoutTest {
    private static final Duration TIMEOUT = Duration.ofMillis(200);

    /** The test decides the order of timers and actions. */
    private static final class ManualLoop implements EventLoop {
        final ArrayDeque<Runnable> actions = new ArrayDeque<>();
        final ArrayDeque<Runnable> timers = new ArrayDeque<>();
        long nowNanos;

        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public void execute(Runnable action) {
            actions.add(action);
        }

        @Override
        public ScheduledAction schedule(long delayNanos, Runnable action) {
            timers.add(action);
            return () -> timers.remove(action);
        }

        @Override
        public void shutDown() {}

        void fireTimer(Duration elapsed) {
            nowNanos += elapsed.toNanos();
            timers.removeFirst().run();
        }
    }

    private final ManualLoop loop = new ManualLoop();
    private final CompletableFuture<String> response = new CompletableFuture<>();
    private final List<String> results = new ArrayList<>();

    @BeforeEach
    void startCall() {
        new CallScheduler(loop, true, new CallSlots(1))
                .submitCall(
                        new AsyncCall<String, String>("model", request -> response, TIMEOUT, 1),
                        "request",
                        (result, failure) -> results.add(failure == null ? result : "timeout"));
    }

    @Test
    void deliversResponseThatIsQueuedBehindItsTimeout() {
        response.complete("score");
        loop.fireTimer(TIMEOUT);
        loop.actions.forEach(Runnable::run);

        assertThat(results).containsExactly("score");
    }

    @Test
    void letsClientReadResponseAfterPause() {
        loop.fireTimer(TIMEOUT.multipliedBy(4));
        response.complete("score");
        loop.actions.forEach(Runnable::run);

        assertThat(results).containsExactly("score");
    }

    @Test
    void extendsTimeoutOnlyOnce() {
        loop.fireTimer(TIMEOUT.multipliedBy(4));
        loop.fireTimer(TIMEOUT.multipliedBy(4));

        assertThat(results).containsExactly("timeout");
    }
}
