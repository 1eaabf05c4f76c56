package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobHarnessTest {
    private static final long TIMER_DELAY_MILLIS = 1_000;
    private static final TestJob JOB = new TestJob(Counter::new);

    record Count(String key, long total) {}

    /** Counts the events of each key, and emits the time of a timer that follows each event. */
    private static class Counter implements KeyedFunction<String, Event, Object> {
        private final ValueState<Long> total = ValueState.declare("total", Serializers.LONG);

        @Override
        public List<State<?>> getStates() {
            return List.of(total);
        }

        @Override
        public Callback<Object> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(total);
            return context -> {
                if (key.equals("poison")) {
                    throw new ArithmeticException("Injected");
                }
                context.put(total, stored.getOrDefault(0L) + 1);
                context.emit(new Count(key, stored.getOrDefault(0L) + 1));
                context.setTimer(key.equals("last") ? Long.MAX_VALUE : event.timeMillis() + TIMER_DELAY_MILLIS);
            };
        }

        @Override
        public Callback<Object> processTimer(String key, Timer timer, StateReader reader) {
            return context -> context.emit(TestJob.SIDE_OUTPUT, timer.timeMillis());
        }
    }

    @Test
    void firesTimersByEventTimeAndAtTheEndOfInput() {
        JobHarness harness = JobHarness.builder(JOB).start();
        harness.addRecords("events", new Event("a", 1), new Event("a", 5), new Event("last", 6));

        harness.advanceEventTime(1_000);
        assertThat(harness.getOutput(Long.class)).isEmpty();
        harness.advanceEventTime(1_001);
        assertThat(harness.getOutput(Long.class)).containsExactly(1_001L);
        harness.endInput();
        assertThat(harness.getOutput(1, Object.class))
                .containsExactlyInAnyOrder(1_001L, 1_005L, Timer.END_OF_INPUT_MILLIS);
        assertThat(harness.getOutput(0, Object.class)).hasSize(3);
        assertThatThrownBy(() -> harness.addRecords("events", new Event("a", 7)))
                .hasMessage("The input has ended");
    }

    @Test
    void waitsForMoreTimersThanOneCheckpointFires() {
        JobHarness harness = JobHarness.builder(JOB).start();
        harness.addRecords(
                "events",
                IntStream.range(0, 30_000)
                        .mapToObj(index -> new Event("key-" + index, 1))
                        .toList());

        harness.advanceEventTime(5_000);

        assertThat(harness.getOutput(Long.class)).hasSize(30_000);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void publishesEachResultOnceAcrossCrashes(long seed) {
        JobHarness harness =
                JobHarness.builder(JOB).setSeed(seed).setPartitionCount(2).start();
        for (int round = 0; round < 6; round++) {
            harness.addPartitionRecords("events", round % 2, createEvents(round));
            harness.crashAndRestore();
            if (round % 2 == 0) {
                harness.runUntilIdle();
            }
        }
        harness.endInput();

        assertThat(harness.getOutput(Count.class).stream()
                        .collect(Collectors.groupingBy(
                                Count::key, Collectors.mapping(Count::total, Collectors.toList()))))
                .hasSize(20)
                .allSatisfy((key, totals) -> assertThat(totals).containsExactly(1L, 2L, 3L, 4L, 5L, 6L));
        assertThat(harness.getOutput(Long.class)).hasSize(120);
    }

    @Test
    void reordersKeysByTheSeed() {
        assertThat(runWithSeed(1))
                .isEqualTo(runWithSeed(1))
                .isNotEqualTo(runWithSeed(2))
                .hasSameElementsAs(runWithSeed(2));
    }

    @Test
    void throwsTheExceptionOfAFunctionWithItsLocation() {
        JobHarness harness = JobHarness.builder(JOB).setSeed(9).start();
        harness.addRecords("events", new Event("a", 1), new Event("poison", 2));

        assertThatThrownBy(harness::runUntilIdle)
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("'function' at partition=0, offset=1", "seed=9")
                .hasCauseInstanceOf(ArithmeticException.class);
    }

    @Test
    void reportsATimerThatNeverEnds() {
        JobHarness harness = JobHarness.builder(new TestJob(() -> new Counter() {
                    @Override
                    public Callback<Object> processTimer(String key, Timer timer, StateReader reader) {
                        return context -> context.setTimer(timer.timeMillis() + 1);
                    }
                }))
                .start();
        harness.addRecords("events", new Event("a", 1));

        assertThatThrownBy(harness::endInput).hasMessageContaining("without becoming idle");
    }

    @Test
    void namesWrongInput() {
        JobHarness harness = JobHarness.builder(JOB).start();
        assertThatThrownBy(() -> harness.addRecords("evens", new Event("a", 1))).hasMessageContaining("[events]");
        harness.addRecords("events", "no event");

        assertThatThrownBy(harness::runUntilIdle).hasCauseInstanceOf(ClassCastException.class);
    }

    @Test
    void keepsStateThroughAnUpgradeAndRefusesAnotherFormat() {
        JobHarness harness = JobHarness.builder(JOB).start();
        harness.addRecords("events", new Event("a", 1));
        harness.upgradeJob(JOB);
        harness.addRecords("events", new Event("a", 2));
        assertThat(harness.getOutput(Count.class)).containsExactly(new Count("a", 1), new Count("a", 2));

        TestJob changedJob = new TestJob(() -> new Counter() {
            @Override
            public List<State<?>> getStates() {
                return List.of(ValueState.declare("total", Serializers.STRING));
            }
        });
        assertThatThrownBy(() -> harness.upgradeJob(changedJob)).hasMessageContainingAll("refused", "state='total'");
    }

    @Test
    void firesProcessingTimeTimersByTheManualClock() {
        JobHarness harness = JobHarness.builder(new TestJob(() -> new Counter() {
                    @Override
                    public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                        return context -> context.setProcessingTimer(
                                context.getProcessingTime()
                                        + Duration.ofDays(30).toMillis(),
                                "");
                    }
                }))
                .setProcessingTime(5)
                .start();
        harness.addRecords("events", new Event("a", 1));

        harness.advanceProcessingTime(Duration.ofDays(30).minusMillis(1));
        harness.crashAndRestore();
        assertThat(harness.getOutput(Long.class)).isEmpty();
        harness.advanceProcessingTime(Duration.ofMillis(1));
        assertThat(harness.getOutput(Long.class))
                .containsExactly(Duration.ofDays(30).toMillis() + 5);
    }

    @Test
    void waitsForCallsThatOtherThreadsComplete() {
        var delayedExecutor = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);
        var slowCall = new AsyncCall<String, String>(
                "slow",
                key -> CompletableFuture.supplyAsync(() -> key + "!", delayedExecutor),
                Duration.ofSeconds(60),
                1);
        var lostCall =
                new AsyncCall<String, String>("lost", key -> new CompletableFuture<>(), Duration.ofMillis(10), 1);
        JobHarness harness = JobHarness.builder(new TestJob(() -> new Counter() {
                    @Override
                    public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                        return context -> context.continueWith(second -> {
                            CallFuture<String> response =
                                    second.callAsync(event.timeMillis() == 1 ? slowCall : lostCall, key);
                            second.continueWith(third -> third.emit(response.getOrDefault("timeout")));
                        });
                    }
                }))
                .start();
        harness.addRecords("events", new Event("a", 1), new Event("a", 2));

        assertThat(harness.getOutput(String.class)).containsExactly("a!", "timeout");
    }

    private static List<Count> runWithSeed(long seed) {
        JobHarness harness = JobHarness.builder(JOB).setSeed(seed).start();
        harness.addRecords("events", createEvents(0));
        return harness.getOutput(Count.class);
    }

    private static List<Event> createEvents(long timeMillis) {
        return IntStream.range(0, 20)
                .mapToObj(index -> new Event("key-" + index, timeMillis))
                .toList();
    }
}
