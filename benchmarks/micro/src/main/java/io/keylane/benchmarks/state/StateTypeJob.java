package io.keylane.benchmarks.state;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.ReducingState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one operation on generated records. Its arguments are the operation and the number of keys.
 * A record is its sequence number, and 100 records share each millisecond of event time.
 */
public final class StateTypeJob implements Job {
    private static final ValueState<Long> VALUE = ValueState.declare("value", Serializers.LONG);
    private static final ReducingState<Long> SUM = ReducingState.declare("sum", Long::sum, Serializers.LONG);
    private static final MapState<Long, Long> MAP = MapState.declare("map", Serializers.LONG, Serializers.LONG);
    private static final ListState<Long> LIST = ListState.declare("list", Serializers.LONG);
    private static final AsyncCall<Long, Long> ECHO =
            new AsyncCall<>("echo", CompletableFuture::completedFuture, Duration.ofSeconds(10), 1000);
    private static final Duration WINDOW_SIZE = Duration.ofSeconds(1);
    private static final int RECORDS_PER_MILLISECOND = 100;
    private static final int PAGE_SIZE = 8;

    /** A keyed function that declares all states, and whose event-time timers read and clear its list. */
    private interface Body extends KeyedFunction<Long, Long, Long> {
        @Override
        default List<State<?>> getStates() {
            return List.of(VALUE, SUM, MAP, LIST);
        }

        @Override
        default Callback<Long> processTimer(Long key, Timer timer, StateReader reader) {
            if (timer.domain() == TimeDomain.PROCESSING_TIME) {
                return context -> {};
            }
            CollectionFuture<Page<Long>> first = reader.readPage(LIST, 1000);
            return context -> context.forEachElement(first.get(), (element, current) -> true, last -> last.clear(LIST));
        }
    }

    @Override
    public String getName() {
        return "state-types";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        String operation = arguments.get(0);
        long keyCount = Long.parseLong(arguments.get(1));
        KeyedStream<Long, Long> records = graph.readFrom("numbers", new NumberSource())
                .withEventTime(StateTypeJob::getTime, Duration.ZERO)
                .keyBy(number -> mixBits(number) % keyCount, Serializers.LONG, Serializers.LONG);
        switch (operation) {
            case "tumbling" ->
                records.window(Windows.createTumbling(WINDOW_SIZE), StateTypeJob::getTime)
                        .reduce(operation, Long::sum);
            case "sliding" ->
                records.window(Windows.createSliding(WINDOW_SIZE.multipliedBy(4), WINDOW_SIZE), StateTypeJob::getTime)
                        .reduce(operation, Long::sum);
            case "session" ->
                records.window(Windows.createSessions(WINDOW_SIZE), StateTypeJob::getTime)
                        .reduce(operation, Long::sum);
            case "window-records" ->
                records.window(Windows.createTumbling(WINDOW_SIZE), StateTypeJob::getTime)
                        .<Integer>process(operation, (key, window, contents, output) -> output.emit(contents.size()));
            case "chained" ->
                records.process("first", createFunction("value"))
                        .keyBy(number -> mixBits(~number) % keyCount, Serializers.LONG, Serializers.LONG)
                        .process("second", createFunction("value"));
            default -> records.process(operation, createFunction(operation));
        }
    }

    private static Body createFunction(String operation) {
        return switch (operation) {
            case "value" ->
                (key, number, reader) -> {
                    StateFuture<Long> sum = reader.read(VALUE);
                    return context -> {
                        context.put(VALUE, sum.getOrDefault(0L) + number);
                        context.emit(number);
                    };
                };
            case "reducing" ->
                (key, number, reader) -> {
                    reader.read(SUM);
                    return context -> context.add(SUM, number);
                };
            case "map" ->
                (key, number, reader) -> {
                    StateFuture<Long> sum = reader.read(MAP, number % 16);
                    return context -> context.put(MAP, number % 16, sum.getOrDefault(0L) + number);
                };
            case "map-page" ->
                (key, number, reader) -> {
                    CollectionFuture<Page<Map.Entry<Long, Long>>> page = reader.readPage(MAP, PAGE_SIZE);
                    return context -> context.put(
                            MAP, number % 16, (long) page.get().elements().size());
                };
            case "list-append" -> (key, number, reader) -> context -> context.append(LIST, number);
            case "list-drain" ->
                (key, number, reader) -> context -> {
                    context.append(LIST, number);
                    context.setTimer((getTime(number) / WINDOW_SIZE.toMillis() + 1) * WINDOW_SIZE.toMillis());
                };
            case "processing-timer" ->
                (key, number, reader) ->
                        context -> context.setProcessingTimer(context.getProcessingTime() + 200, Long.toString(number));
            case "call" ->
                (key, number, reader) -> context -> {
                    CallFuture<Long> response = context.callAsync(ECHO, number);
                    context.continueWith(next -> next.put(VALUE, response.get()));
                };
            default -> throw new IllegalArgumentException("Unknown operation='%s'".formatted(operation));
        };
    }

    private static long getTime(long number) {
        return number / RECORDS_PER_MILLISECOND;
    }

    private static long mixBits(long number) {
        return new SplittableRandom(number).nextLong() >>> 1;
    }
}
