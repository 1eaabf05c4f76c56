package io.keylane.api.window;

import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores each record as a map entry. A summary counts them, so a window's records are read in one round trip, or from
 * the cache, and removed without a scan.
 */
final class RecordContents<T> implements WindowContents<T, RecordContents.Runs, List<T>> {
    /** The records with the indexes 0 to {@code recordCount} - 1 of the window that was created at {@code startMillis}. */
    record Run(long startMillis, int recordCount) {}

    /** Has several runs only after sessions have merged. */
    record Runs(List<Run> runs) {}

    record RecordKey(long startMillis, int index) {}

    private static final Serializer<Runs> RUNS_SERIALIZER = Serializers.forStrictRecord(Runs.class);
    private static final Serializer<RecordKey> KEY_SERIALIZER = Serializers.forStrictRecord(RecordKey.class);

    private final MapState<RecordKey, T> records;

    RecordContents(Serializer<T> recordSerializer) {
        records = MapState.declare("records", KEY_SERIALIZER, recordSerializer);
    }

    @Override
    public Serializer<Runs> getSummarySerializer() {
        return RUNS_SERIALIZER;
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(records);
    }

    @Override
    public Runs addRecord(@Nullable Runs summary, long startMillis, T record, KeyContext<?> context) {
        List<Run> runs = new ArrayList<>(summary == null ? List.of(new Run(startMillis, 0)) : summary.runs());
        Run last = runs.get(runs.size() - 1);
        context.put(records, new RecordKey(last.startMillis(), last.recordCount()), record);
        runs.set(runs.size() - 1, new Run(last.startMillis(), Math.incrementExact(last.recordCount())));
        return new Runs(runs);
    }

    @Override
    public Runs mergeSummaries(Runs earlier, Runs later) {
        return new Runs(
                Stream.concat(earlier.runs().stream(), later.runs().stream()).toList());
    }

    @Override
    public Supplier<List<T>> requestContents(Runs summary, StateReader reader) {
        List<StateFuture<T>> futures = new ArrayList<>();
        forEachKey(summary, key -> futures.add(reader.read(records, key)));
        return () -> {
            List<T> contents = new ArrayList<>(futures.size());
            futures.forEach(
                    future -> contents.add(Objects.requireNonNull(future.get(), "A window's record is missing")));
            return contents;
        };
    }

    @Override
    public Object readStoredContents(Supplier<Runs> summary, Supplier<List<T>> contents) {
        return contents.get();
    }

    @Override
    public void removeRecords(Runs summary, KeyContext<?> context) {
        forEachKey(summary, key -> context.remove(records, key));
    }

    private static void forEachKey(Runs summary, Consumer<RecordKey> action) {
        for (Run run : summary.runs()) {
            for (int index = 0; index < run.recordCount(); index++) {
                action.accept(new RecordKey(run.startMillis(), index));
            }
        }
    }
}
