package io.keylane.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.timer.TaskClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the records and timers of one key of one operator synchronously, as the API's documentation defines them. */
final class KeyInterpreter implements KeyContext<Observation> {
    private static final Comparator<Timer> TIMER_ORDER = Comparator.comparingLong(Timer::timeMillis)
            .thenComparing(timer -> timer.tag().getBytes(UTF_8), Arrays::compareUnsigned);

    private record Address(String state, Object mapKey) {}

    private final ProgramFunction function;
    private final String operator;
    private final String key;
    private final List<Observation> outputs = new ArrayList<>();
    private Map<Address, StoredEntry> values = new HashMap<>();
    private TreeSet<Timer> timers = new TreeSet<>(TIMER_ORDER);
    private Set<Timer> processingTimers = new HashSet<>();
    private @Nullable Callback<Observation> nextCallback;
    private long appendCount;
    private long watermark;
    private long expiryWatermark;

    KeyInterpreter(Program program, String operator, String key) {
        this.function = new ProgramFunction(program, operator, () -> {}, request -> {
            throw new AssertionError("The interpreter answers calls itself");
        });
        this.operator = operator;
        this.key = key;
    }

    /** Runs an {@link InputRecord} or a {@link Timer} at {@code causeWatermark}, and returns its outputs. */
    List<Observation> run(Object cause, long causeWatermark, long highestSourceWatermark) {
        watermark = causeWatermark;
        boolean hasOwnTime = cause instanceof Timer timer
                && timer.domain() == TimeDomain.EVENT_TIME
                && watermark < TaskClock.FINAL_WATERMARK;
        expiryWatermark = hasOwnTime ? watermark : Math.min(watermark, highestSourceWatermark);
        outputs.clear();
        if (cause instanceof Timer timer) {
            (timer.domain() == TimeDomain.EVENT_TIME ? timers : processingTimers).remove(timer);
        }
        Map<Address, StoredEntry> valuesBefore = new HashMap<>(values);
        TreeSet<Timer> timersBefore = new TreeSet<>(timers);
        Set<Timer> processingTimersBefore = new HashSet<>(processingTimers);
        try {
            nextCallback = cause instanceof Timer timer
                    ? function.processTimer(key, timer, this)
                    : function.processRecord(key, (InputRecord) cause, this);
            while (nextCallback != null) {
                Callback<Observation> callback = nextCallback;
                nextCallback = null;
                callback.run(this);
            }
            return List.copyOf(outputs);
        } catch (ProgramFunction.ProgramException exception) {
            values = valuesBefore;
            timers = timersBefore;
            processingTimers = processingTimersBefore;
            return List.of(ProgramJob.describeDeadLetter(
                    cause instanceof InputRecord record && record.partition() < Program.FIRST_TIMER_PARTITION
                            ? new DeadLetter(operator, key, cause, record.partition(), record.offset(), exception)
                            : new DeadLetter(operator, key, cause, -1, -1, exception)));
        }
    }

    @Nullable
    Timer findFirstTimer() {
        return timers.isEmpty() ? null : timers.first();
    }

    Set<Timer> getProcessingTimers() {
        return processingTimers;
    }

    Stream<StoredEntry> streamEntries() {
        return Stream.concat(
                values.values().stream(),
                Stream.concat(timers.stream(), processingTimers.stream())
                        .map(timer -> new StoredEntry(
                                operator,
                                key,
                                timer.domain() == TimeDomain.EVENT_TIME ? "" : StoredEntry.PROCESSING_TIMER,
                                timer.tag(),
                                "",
                                timer.timeMillis())));
    }

    @Override
    public <V> StateFuture<V> read(ValueState<V> state) {
        return readValue(state, "");
    }

    @Override
    public <M, V> StateFuture<V> read(MapState<M, V> state, M mapKey) {
        return readValue(state, mapKey);
    }

    @Override
    public <V> void put(ValueState<V> state, V value) {
        putValue(state, "", value);
    }

    @Override
    public <M, V> void put(MapState<M, V> state, M mapKey, V value) {
        putValue(state, mapKey, value);
    }

    @Override
    public void remove(ValueState<?> state) {
        values.remove(new Address(state.getName(), ""));
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M mapKey) {
        values.remove(new Address(state.getName(), mapKey));
    }

    @Override
    public <I, A, R> StateFuture<R> read(AggregatingState<I, A, R> state) {
        A accumulator = readValue(state, "").get();
        return () -> accumulator == null ? null : state.getFold().getResult(accumulator);
    }

    @Override
    public <E> CollectionFuture<Page<E>> readPage(PageRequest<E> request) {
        Page<E> page = createPage(request.state(), request);
        return () -> page;
    }

    @Override
    public <V> void append(ListState<V> state, V value) {
        putValue(state, StoredEntry.formatPosition(appendCount++), value);
    }

    @Override
    public <I, A, R> void add(AggregatingState<I, A, R> state, I value) {
        putValue(state, "", state.getFold().addValue(readValue(state, "").get(), value));
    }

    @Override
    public void remove(AggregatingState<?, ?, ?> state) {
        values.remove(new Address(state.getName(), ""));
    }

    @Override
    public void clear(CollectionState<?, ?> state) {
        values.keySet().removeIf(address -> address.state().equals(state.getName()));
    }

    @Override
    @SuppressWarnings("unchecked") // A program has only the simulated service.
    public <Q, R> CallFuture<R> callAsync(AsyncCall<Q, R> call, Q request) {
        return () -> (R) SimulatedService.getResponse((Integer) request);
    }

    @Override
    public void setProcessingTimer(long timeMillis, String tag) {
        if (watermark < TaskClock.FINAL_WATERMARK) {
            processingTimers.add(new Timer(timeMillis, tag, TimeDomain.PROCESSING_TIME));
        }
    }

    @Override
    public void deleteProcessingTimer(long timeMillis, String tag) {
        processingTimers.remove(new Timer(timeMillis, tag, TimeDomain.PROCESSING_TIME));
    }

    @Override
    public long getProcessingTime() {
        return Long.MAX_VALUE;
    }

    @Override
    public void setTimer(long timeMillis, String tag) {
        timers.add(new Timer(timeMillis, tag));
    }

    @Override
    public void deleteTimer(long timeMillis, String tag) {
        timers.remove(new Timer(timeMillis, tag));
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public void continueWith(Callback<Observation> callback) {
        nextCallback = callback;
    }

    @Override
    public void emit(Observation observation) {
        outputs.add(observation);
    }

    @Override
    public <S> void emit(SideOutput<S> tag, S observation) {
        outputs.add(((Observation) observation).markSideOutput(tag.name()));
    }

    private <V, E> Page<E> createPage(CollectionState<V, E> state, PageRequest<E> request) {
        TreeMap<byte[], E> elements = new TreeMap<>(Arrays::compareUnsigned);
        for (StoredEntry entry : values.values()) {
            if (entry.state().equals(state.getName()) && !entry.isExpired(expiryWatermark)) {
                byte[] entryKey = entry.suffix().getBytes(UTF_8);
                elements.put(
                        entryKey,
                        state.createElement(
                                new ByteReader(entryKey),
                                readValue(state, entry.suffix()).get()));
            }
        }
        List<byte[]> keys = (request.isDescending() ? elements.descendingKeySet() : elements.keySet())
                .stream().filter(entryKey -> isInRange(entryKey, request)).toList();
        int count = Math.min(keys.size(), request.maxElementCount());
        return new Page<>(
                keys.subList(0, count).stream().map(elements::get).toList(),
                count < keys.size() ? request.continueAfter(keys.get(count - 1)) : null);
    }

    @Override
    public <M> void removeRange(MapState<M, ?> state, MapRange<M> range) {
        PageRequest<?> request = range.createRequest(state, state.getKeySerializer(), 1);
        values.values()
                .removeIf(entry -> entry.state().equals(state.getName())
                        && isInRange(entry.suffix().getBytes(UTF_8), request));
    }

    private static boolean isInRange(byte[] entryKey, PageRequest<?> request) {
        return Arrays.compareUnsigned(entryKey, request.fromKey()) >= 0
                && (request.toKey() == null || Arrays.compareUnsigned(entryKey, request.toKey()) < 0);
    }

    private <V> StateFuture<V> readValue(State<V> state, Object mapKey) {
        StoredEntry entry = values.get(new Address(state.getName(), mapKey));
        V value = entry == null || entry.isExpired(expiryWatermark)
                ? null
                : state.getValueSerializer().fromBytes(entry.value().getBytes(UTF_8));
        return () -> value;
    }

    private <V> void putValue(State<V> state, Object mapKey, V value) {
        values.put(
                new Address(state.getName(), mapKey),
                new StoredEntry(
                        operator, key, state.getName(), (String) mapKey, (String) value, state.computeExpiry(value)));
    }

    void eraseState() {
        values.clear();
        timers.clear();
        processingTimers.clear();
    }
}
