package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Runs successive versions of one job on the same stored state. */
class SchemaEvolutionScenarioTest {
    private static final WorkerSettings SETTINGS = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private record Original(long count, String lastText) {}

    private record Evolved(long lastTimeMillis, long count) {}

    private record Retyped(String count) {}

    private record Renamed(long count, String note) {}

    private record Reduced(long count) {}

    /** Emits the stored value of each record's key, and replaces it. */
    private record Updater<V>(ValueState<V> state, BiFunction<V, Event, V> update)
            implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(state);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            StateFuture<V> stored = reader.read(state);
            return context -> {
                context.emit(key + "=" + stored.get());
                context.put(state, update.apply(stored.get(), event));
            };
        }
    }

    private static final Updater<Original> ORIGINAL = createUpdater(
            Original.class, (stored, event) -> new Original(stored == null ? 1 : stored.count() + 1, event.text()));
    private static final Updater<Evolved> EVOLVED =
            createUpdater(Evolved.class, (stored, event) -> new Evolved(event.timeMillis(), stored.count() + 1));

    private final CustomJobCluster cluster = new CustomJobCluster(ORIGINAL, 1, StorageSettings.DEFAULT);

    private static <V extends Record> Updater<V> createUpdater(Class<V> recordClass, BiFunction<V, Event, V> update) {
        return new Updater<>(ValueState.declare("profile", Serializers.forRecord(recordClass)), update);
    }

    private void startVersion(Updater<?> version) {
        cluster.function = version;
        cluster.startWorker("worker-0", SETTINGS);
    }

    private String processKey(String key) {
        int outputCount = cluster.getOutputs().size();
        cluster.input.appendRecord(0, new Event(key, 7, "text"));
        cluster.runUntil(() -> cluster.getOutputs().size() > outputCount);
        return cluster.getOutputs().get(outputCount);
    }

    @Test
    void readsEachStoredFormatAfterUpgradeAndAfterRollback() {
        startVersion(ORIGINAL);
        processKey("a");
        processKey("b");

        startVersion(EVOLVED);
        assertThat(processKey("a")).isEqualTo("a=Evolved[lastTimeMillis=0, count=1]");
        startVersion(EVOLVED);
        assertThat(processKey("a")).isEqualTo("a=Evolved[lastTimeMillis=7, count=2]");

        startVersion(ORIGINAL);
        assertThat(processKey("a")).isEqualTo("a=Original[count=3, lastText=null]");
        assertThat(processKey("b")).isEqualTo("b=Original[count=1, lastText=null]");
    }

    @Test
    void refusesRenamedFieldButAcceptsRemovalAndAdditionInTwoVersions() {
        Updater<Renamed> renamed = createUpdater(Renamed.class, (stored, event) -> stored);
        startVersion(ORIGINAL);
        processKey("a");
        processKey("b");

        startVersion(renamed);
        cluster.runUntil(() -> !cluster.refusals.isEmpty());
        assertThat(cluster.refusals.get(0)).contains("field='lastText' seems to be renamed to 'note'");

        startVersion(createUpdater(Reduced.class, (stored, event) -> stored));
        assertThat(processKey("a")).isEqualTo("a=Reduced[count=1]");
        startVersion(renamed);
        assertThat(processKey("b")).isEqualTo("b=Renamed[count=1, note=null]");
    }

    @Test
    void refusesIncompatibleVersionAndThenRunsTheOldOne() {
        startVersion(ORIGINAL);
        processKey("a");

        startVersion(createUpdater(Retyped.class, (stored, event) -> new Retyped("")));
        cluster.runUntil(() -> !cluster.refusals.isEmpty());
        assertThat(cluster.refusals)
                .containsExactly(
                        "The coordinators refused this worker: state='profile' of operator='operator' has changed incompatibly: field='count' is stored as long, but declared as String");

        startVersion(ORIGINAL);
        assertThat(processKey("a")).isEqualTo("a=Original[count=1, lastText=text]");
    }
}
