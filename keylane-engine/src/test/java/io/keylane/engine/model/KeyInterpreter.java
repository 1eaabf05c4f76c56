package io.keylane.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.Timer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private @Nullable Callback<Observation> nextCallback;
    private long watermark;

    KeyInterpreter(Program program, String operator, String key) {
        this.function = new ProgramFunction(program, operator, () -> {});
        this.operator = operator;
        this.key = key;
    }

    /** Runs an {@link InputRecord} or a {@link Timer} at {@code causeWatermark}, and returns its outputs. */
    List<Observation> run(Object cause, long causeWatermark) {
        watermark = causeWatermark;
        outputs.clear();
        if (cause instanceof Timer timer) {
            timers.remove(timer);
        }
        Map<Address, StoredEntry> valuesBefore = new HashMap<>(values);
        TreeSet<Timer> timersBefore = new TreeSet<>(timers);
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
            return List.of(ProgramJob.describeDeadLetter(
                    cause instanceof InputRecord record
                            ? new DeadLetter(operator, key, cause, record.partition(), record.offset(), exception)
                            : new DeadLetter(operator, key, cause, -1, -1, exception)));
        }
    }

    @Nullable
    Timer findFirstTimer() {
        return timers.isEmpty() ? null : timers.first();
    }

    Stream<StoredEntry> streamEntries() {
        return Stream.concat(
                values.values().stream(),
                timers.stream().map(timer -> new StoredEntry(operator, key, "", timer.tag(), "", timer.timeMillis())));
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

    private <V> StateFuture<V> readValue(State<V> state, Object mapKey) {
        StoredEntry entry = values.get(new Address(state.getName(), mapKey));
        V value = entry == null || entry.isExpired(watermark)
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
}
