package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.testing.TestJob.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PurityCheckTest {
    private static final MapState<Long, Long> ENTRIES = MapState.declare("entries", Serializers.LONG, Serializers.LONG);

    private abstract static class BaseFunction implements KeyedFunction<String, Event, Object> {
        @Override
        public List<State<?>> getStates() {
            return List.of(ENTRIES);
        }
    }

    @Test
    void reportsABodyThatChangesAField() {
        assertImpure("it changes function.seenKeys.size (0, then 1)", () -> new BaseFunction() {
            private final Set<String> seenKeys = new HashSet<>();

            @Override
            public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                seenKeys.add(key);
                return context -> context.emit(seenKeys.size());
            }
        });
    }

    @Test
    void reportsABodyThatReadsWhatCallbacksChange() {
        assertImpure("changes function.lastTimeMillis", () -> new BaseFunction() {
            private long lastTimeMillis;

            @Override
            public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                long gapMillis = event.timeMillis() - lastTimeMillis;
                return context -> {
                    lastTimeMillis = event.timeMillis();
                    context.emit(gapMillis);
                };
            }
        });
    }

    @Test
    void reportsABodyWhoseReadsDependOnTheClock() {
        assertImpure("differs in reads[0][1]", () -> new BaseFunction() {
            @Override
            public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                StateFuture<Long> entry = reader.read(ENTRIES, System.nanoTime());
                return context -> context.emit(entry.getOrDefault(0L));
            }
        });
    }

    @Test
    void reportsATimerBodyThatDrawsRandomValues() {
        assertImpure("processTimer of operator 'function'", () -> new BaseFunction() {
            @Override
            public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                return context -> context.setTimer(event.timeMillis());
            }

            @Override
            public Callback<Object> processTimer(String key, Timer timer, StateReader reader) {
                UUID identifier = UUID.randomUUID();
                return context -> context.emit(identifier);
            }
        });
    }

    @Test
    void acceptsABufferThatOnlyCallbacksUse() {
        List<Object> output = runFunction(() -> new BaseFunction() {
            private final StringBuilder buffer = new StringBuilder();

            @Override
            public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                List<String> parts = List.of(key, Long.toString(event.timeMillis()));
                return context -> {
                    buffer.setLength(0);
                    parts.forEach(buffer::append);
                    context.emit(buffer.toString());
                };
            }
        });

        assertThat(output).containsExactly("a1", "a2");
    }

    @Test
    void reportsACallbackWhoseEffectsDependOnAFieldThatItChanges() {
        assertThatThrownBy(() -> runFunction(() -> new BaseFunction() {
                    private final Set<Long> seenTimes = new HashSet<>();

                    @Override
                    public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                        return context -> context.continueWith(next -> {
                            if (seenTimes.add(event.timeMillis())) {
                                next.emit(event);
                            }
                        });
                    }
                }))
                .hasMessageContaining("changes function.seenTimes.size (0, then 1), and a second run omits emit");
    }

    @Test
    void acceptsACounterThatAffectsNoResult() {
        List<Object> output = runFunction(() -> new BaseFunction() {
            private final AtomicLong callCount = new AtomicLong();

            @Override
            public Callback<Object> processRecord(String key, Event event, StateReader reader) {
                CollectionFuture<List<Map.Entry<Long, Long>>> entries = reader.readAll(ENTRIES);
                return context -> {
                    StateFuture<Long> first = context.read(ENTRIES, 1L);
                    context.put(ENTRIES, event.timeMillis(), 7L);
                    callCount.incrementAndGet();
                    context.continueWith(next -> next.emit(entries.get().size() + " " + first.getOrDefault(0L)));
                };
            }
        });

        assertThat(output).containsExactly("0 0", "1 7");
    }

    private static void assertImpure(String expectedText, Supplier<KeyedFunction<String, Event, Object>> functions) {
        assertThatThrownBy(() -> runFunction(functions))
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("not a pure function", expectedText);
    }

    private static List<Object> runFunction(Supplier<KeyedFunction<String, Event, Object>> functions) {
        JobHarness harness = JobHarness.builder(new TestJob(functions)).start();
        harness.addRecords("events", new Event("a", 1), new Event("a", 2));
        harness.endInput();
        return harness.getOutput(Object.class);
    }
}
