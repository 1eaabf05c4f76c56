package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongerTtlTest {
    private static final long STEP_MILLIS = 50;
    private static final long UPGRADE_MILLIS = 1000;

    /** {@code paged} and {@code keyed} are the live times of the map, as a page and as single reads show them. */
    record Observation(long timeMillis, List<Long> paged, List<Long> keyed) {}

    private record TimeRecorder(MapState<Long, Long> times, LongUnaryOperator entryTime)
            implements KeyedFunction<String, Event, Object> {
        @Override
        public List<State<?>> getStates() {
            return List.of(times);
        }

        @Override
        public Callback<Object> processRecord(String key, Event event, StateReader reader) {
            var paged = reader.readRange(times, MapRange.atLeast(0L));
            var keyed = listTimes(0, event.timeMillis()).stream()
                    .map(time -> reader.read(times, time))
                    .toList();
            return context -> {
                context.emit(new Observation(
                        event.timeMillis(),
                        paged.get().stream().map(Map.Entry::getValue).toList(),
                        keyed.stream()
                                .map(future -> future.getOrDefault(-1L))
                                .filter(time -> time >= 0)
                                .toList()));
                context.put(times, event.timeMillis(), entryTime.applyAsLong(event.timeMillis()));
            };
        }
    }

    @Test
    void keepsLiveEntriesForLongerTtlAndRestoresNoExpiredOne() {
        JobHarness harness = JobHarness.builder(createJob(200)).start();
        for (long timeMillis : listTimes(0, 3000)) {
            harness.addRecords("events", new Event("key", timeMillis));
            harness.runUntilIdle();
            if (timeMillis == UPGRADE_MILLIS) {
                harness.upgradeJob(createJob(1200));
            } else if (timeMillis % 400 == 0) {
                harness.crashAndRestore();
            }
        }

        assertThat(harness.getOutput(Observation.class)).hasSize(60).allSatisfy(observation -> {
            long timeMillis = observation.timeMillis();
            long firstMillis = Math.max(Math.min(timeMillis, UPGRADE_MILLIS + STEP_MILLIS) - 200, timeMillis - 1200);
            assertThat(observation.paged())
                    .isEqualTo(observation.keyed())
                    .isEqualTo(listTimes(Math.max(0, firstMillis), timeMillis));
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void appliesCurrentTtlToLateEntriesThroughChanges(long seed) {
        Random random = new Random(seed);
        LongUnaryOperator entryTime = time -> Math.max(0, time - new SplittableRandom(time + seed).nextLong(1500));
        long ttlMillis = 200;
        JobHarness harness = JobHarness.builder(createJob(ttlMillis, entryTime))
                .setSeed(seed)
                .start();
        List<Long> liveTimes = new ArrayList<>();
        List<Observation> expectedObservations = new ArrayList<>();

        for (long timeMillis : listTimes(0, 6000)) {
            harness.addRecords("events", new Event("key", timeMillis));
            harness.runUntilIdle();
            expectedObservations.add(new Observation(timeMillis, List.copyOf(liveTimes), List.copyOf(liveTimes)));
            liveTimes.add(entryTime.applyAsLong(timeMillis));
            long expiredTime = timeMillis - ttlMillis;
            if (random.nextInt(8) == 0) {
                ttlMillis = 200 + 400L * random.nextInt(4);
                harness.upgradeJob(createJob(ttlMillis, entryTime));
            }
            long maxExpiredTime = Math.max(expiredTime, timeMillis - ttlMillis);
            liveTimes.removeIf(time -> time <= maxExpiredTime);
        }

        assertThat(harness.getOutput(Observation.class)).containsExactlyElementsOf(expectedObservations);
    }

    private static List<Long> listTimes(long firstMillis, long endMillis) {
        return LongStream.iterate(firstMillis, time -> time < endMillis, time -> time + STEP_MILLIS)
                .boxed()
                .toList();
    }

    private static TestJob createJob(long ttlMillis) {
        return createJob(ttlMillis, time -> time);
    }

    private static TestJob createJob(long ttlMillis, LongUnaryOperator entryTime) {
        return new TestJob(() -> new TimeRecorder(
                MapState.declare("times", Serializers.LONG, Serializers.LONG)
                        .withTtl(Duration.ofMillis(ttlMillis), time -> time),
                entryTime));
    }
}
