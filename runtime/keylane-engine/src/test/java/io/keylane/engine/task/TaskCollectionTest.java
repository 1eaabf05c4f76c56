package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.engine.model.StoredEntry;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskCollectionTest {
    private static final ListState<String> LIST = ListState.declare("list", Serializers.STRING);
    private static final MapState<Integer, String> MAP =
            MapState.declare("map", Serializers.INTEGER, Serializers.STRING);
    private static final int ELEMENT_COUNT = 20_000;

    @Test
    void appendsWithoutReadsOrScans() {
        TaskScenario scenario = new TaskScenario(
                new LambdaFunction<>(List.of(LIST), (event, reader) -> context -> context.append(LIST, event.text())));
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
        long requestCount = countRequests(scenario);

        IntStream.range(0, 100).forEach(index -> scenario.sendEvent("key", 0, "element " + index));
        scenario.commitInput();

        assertThat(countRequests(scenario)).isEqualTo(requestCount);
        assertThat(scenario.readStoredEntries())
                .map(StoredEntry::value)
                .isEqualTo(IntStream.range(0, 100)
                        .mapToObj(index -> "element " + index)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsWritesSincePreviousPageInNextOne(boolean isCached) {
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(MAP), (event, reader) -> {
            if (event.text().equals("fill")) {
                return context -> List.of(10, 20).forEach(mapKey -> context.put(MAP, mapKey, "old"));
            }
            var firstPage = reader.readPage(MAP, 1);
            return context -> {
                context.put(MAP, 15, "added");
                var nextPage = context.readPage(firstPage.get().next());
                context.continueWith(
                        next -> next.emit(nextPage.get().elements().get(0).toString()));
            };
        }));
        scenario.sendEvent("key", 0, "fill");
        scenario.commitInput();
        if (!isCached) {
            scenario.cluster.startAttempt(1);
        }

        scenario.sendEvent("key", 0, "read");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("15=added");
    }

    @Test
    void stopsScanningWhenVisitorReturnsFalse() {
        TaskScenario scenario = startWithStoredMap();
        long requestCount = countRequests(scenario);

        scenario.sendEvent("key", 0, "9");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("visited 10");
        assertThat(countRequests(scenario) - requestCount).isEqualTo(1);
    }

    @Test
    void keepsEntriesOfSeveralSeekPositionsLoaded() {
        TaskScenario scenario = startWithStoredMap();
        long requestCount = countRequests(scenario);
        List<String> mapKeys = IntStream.range(0, 40)
                .mapToObj(index -> Integer.toString(index % 4 * 5000 + index / 4))
                .toList();

        mapKeys.forEach(mapKey -> scenario.sendEvent("key", Long.parseLong(mapKey), "seek"));
        scenario.commitInput();

        assertThat(scenario.outputs).isEqualTo(mapKeys);
        assertThat(countRequests(scenario) - requestCount).isEqualTo(4);
    }

    @Test
    void iteratesAndClearsMapThatExceedsCache() {
        TaskScenario scenario = startWithStoredMap();

        scenario.sendEvent("key", 0, Integer.toString(ELEMENT_COUNT));
        scenario.sendEvent("key", 0, "clear");
        scenario.sendEvent("key", 0, Integer.toString(ELEMENT_COUNT));
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("visited " + ELEMENT_COUNT, "visited 0");
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    /** Storage has each removed entry until the checkpoint, and the cache is too small to keep the loaded range. */
    @Test
    void doesNotRescanRemovedPrefixOfUnloadedMap() {
        int removalCount = 300;
        TaskScenario scenario = startWithStoredMap(TaskLimits.createDefault(4000));
        long requestCount = countRequests(scenario);

        IntStream.range(0, removalCount).forEach(index -> scenario.sendEvent("key", 0, "poll"));
        scenario.sendEvent("key", 7, "put");
        scenario.sendEvent("key", 0, "poll");
        scenario.sendEvent("key", 0, "poll");
        scenario.commitInput();

        assertThat(scenario.outputs)
                .isEqualTo(IntStream.concat(IntStream.range(0, removalCount), IntStream.of(7, removalCount))
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(countRequests(scenario) - requestCount).isLessThanOrEqualTo(scenario.outputs.size());
    }

    @Test
    void servesBusyKeyFromOneScan() {
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(LIST), (event, reader) -> {
            CollectionFuture<List<String>> elements = reader.readAll(LIST);
            return context -> {
                context.emit(Integer.toString(elements.get().size()));
                if (elements.get().size() == 3) {
                    context.clear(LIST);
                } else {
                    context.append(LIST, event.text());
                }
            };
        }));
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
        long requestCount = countRequests(scenario);

        for (int index = 0; index < 1000; index++) {
            scenario.sendEvent("key", 0, "element");
            scenario.cluster.simulation.runFor(Duration.ofMillis(1));
        }
        scenario.commitInput();

        assertThat(scenario.outputs)
                .isEqualTo(IntStream.range(0, 1000)
                        .mapToObj(index -> Integer.toString(index % 4))
                        .toList());
        assertThat(countRequests(scenario) - requestCount).isEqualTo(1);
    }

    @Test
    void countsPagesInBudgetForPendingRecords() {
        String element = "x".repeat(100_000);
        TaskScenario scenario = new TaskScenario(
                new LambdaFunction<>(List.of(LIST), (event, reader) -> {
                    if (event.text().equals("append")) {
                        return context -> context.append(LIST, element);
                    }
                    CollectionFuture<List<String>> elements = reader.readAll(LIST);
                    return context ->
                            context.emit(Integer.toString(elements.get().size()));
                }),
                new TaskLimits(1 << 20, 1 << 20, 1 << 24, 1 << 24, 1000, 0, 0),
                TaskTiming.DEFAULT);
        IntStream.range(0, 300).forEach(key -> scenario.sendEvent("key " + key, 0, "append"));
        scenario.commitInput();
        scenario.cluster.startAttempt(1);
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
        Gauge pendingCount = scenario.cluster
                .getHosts()
                .get(0)
                .registry
                .get("keylane.task.records.pending")
                .gauge();

        IntStream.range(0, 300).forEach(key -> scenario.sendEvent("key " + key, 0, "read"));
        scenario.runUntil(() -> {
            // The budget holds at most 16 pages, and is checked between polls of 128 records.
            assertThat(pendingCount.value()).isLessThanOrEqualTo(16 + 128);
            return scenario.outputs.size() == 300;
        });

        assertThat(scenario.outputs).hasSize(300).containsOnly("1");
    }

    @Test
    void refusesPageBeforeItsCallback() {
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(
                List.of(LIST),
                (event, reader) ->
                        context -> context.emit(context.readAll(LIST).get().toString())));

        scenario.sendEvent("key", 0, "");

        assertThat(scenario.runUntilFailure().message()).contains("use continueWith");
    }

    private static TaskScenario startWithStoredMap() {
        return startWithStoredMap(TaskLimits.createDefault(100_000));
    }

    /**
     * An event's text is "fill", "clear", "put" or "seek" (with its time as the map key), "poll" (which removes the first entry) or
     * the map key at which an iteration stops.
     */
    private static TaskScenario startWithStoredMap(TaskLimits limits) {
        LambdaFunction<String> function = new LambdaFunction<>(List.of(MAP), (event, reader) -> switch (event.text()) {
            case "fill" ->
                context -> IntStream.range(0, ELEMENT_COUNT).forEach(index -> context.put(MAP, index, "value"));
            case "clear" -> context -> context.clear(MAP);
            case "put" -> context -> context.put(MAP, (int) event.timeMillis(), "value");
            case "poll" -> {
                var page = reader.readPage(MAP, 1);
                yield context -> {
                    int mapKey = page.get().elements().get(0).getKey();
                    context.remove(MAP, mapKey);
                    context.emit(Integer.toString(mapKey));
                };
            }
            case "seek" -> {
                var page = reader.readPageFrom(MAP, (int) event.timeMillis(), 1);
                yield context ->
                        context.emit(page.get().elements().get(0).getKey().toString());
            }
            default -> visitEntries(event, reader);
        });
        TaskScenario scenario = new TaskScenario(function, limits, TaskTiming.DEFAULT);
        scenario.sendEvent("key", 0, "fill");
        scenario.commitInput();
        scenario.cluster.startAttempt(1);
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
        return scenario;
    }

    private static Callback<String> visitEntries(Event event, StateReader reader) {
        CollectionFuture<Page<Map.Entry<Integer, String>>> page = reader.readPage(MAP, 7);
        return context -> {
            AtomicInteger visitCount = new AtomicInteger();
            context.forEachElement(
                    page.get(),
                    (entry, current) -> {
                        assertThat(entry.getKey()).isEqualTo(visitCount.getAndIncrement());
                        return entry.getKey() < Integer.parseInt(event.text());
                    },
                    last -> last.emit("visited " + visitCount));
        };
    }

    private static long countRequests(TaskScenario scenario) {
        return scenario.cluster.getHosts().get(0).client.getRequestCount();
    }
}
