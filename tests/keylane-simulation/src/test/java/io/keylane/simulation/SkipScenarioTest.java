package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.state.State;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SkippedRecord;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkipScenarioTest {
    private static final class Echo implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> {
                switch (event.text()) {
                    case "fatal" -> throw new ConnectorException("Injected");
                    case "exception" -> throw new ArithmeticException("Injected");
                    case "chained exception" -> context.emit("exception");
                    default -> context.emit(event.text());
                }
            };
        }
    }

    private CustomJobCluster cluster = new CustomJobCluster(new Echo(), 1, StorageSettings.DEFAULT);

    @BeforeEach
    void commitFirstRecord() {
        cluster.startWorker("worker-0", WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        cluster.input.appendRecord(0, new Event("key", 0, "first"));
        cluster.commitInput();
    }

    @ParameterizedTest
    @ValueSource(strings = {"fatal", "exception"})
    void resumesWithoutTheRecordThatFailedTheJob(String text) {
        Stream.of("before", text, "after").forEach(each -> cluster.input.appendRecord(0, new Event("key", 0, each)));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getJobRecord().lifecycle().failure().formatSkipCommand())
                .isEqualTo("keylane skip input 0 2");

        assertThat(skipRecord("input", 2)).isCompleted();
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getOutputs()).containsExactly("first", "before", "after");
        assertThat(skipRecord("input", 2)).isCompleted();
        assertThat(cluster.getJobRecord().skippedRecords()).hasSize(1);
        assertThat(cluster.getJobRecord().recoveryPoint().getRecordCounts())
                .extracting(RecordCount::describeCount)
                .containsExactly("1 skipped record in 'input', the last at partition=0, offset=2");
    }

    @Test
    void skipsRecordThatFailsAfterOrderingHasStoredIt() {
        cluster = new CustomJobCluster(new Echo(), 2, StorageSettings.DEFAULT);
        failAfterOrdering("exception");
        assertThat(cluster.getJobRecord().lifecycle().failure().formatSkipCommand())
                .isEqualTo("keylane skip input 0 2");
        assertThat(skipRecord("input", 1)).isCompletedExceptionally();

        assertThat(skipRecord("input", 2)).isCompleted();
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getOutputs()).containsExactly("first", "before", "after");
    }

    @Test
    void skipsOrderedRecordThatFailsInChainedOperator() {
        cluster = new CustomJobCluster(new Echo(), 2, StorageSettings.DEFAULT);
        cluster.chainedFunction = new Echo();
        failAfterOrdering("chained exception");
        assertThat(cluster.getJobRecord().lifecycle().failure().operator()).startsWith("chained-");
        assertThat(cluster.getJobRecord().lifecycle().failure().formatSkipCommand())
                .isEqualTo("keylane skip input 0 2");
        assertThat(skipRecord("input", 1)).isCompletedExceptionally();

        assertThat(skipRecord("input", 2)).isCompleted();
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getOutputs()).containsExactly("first", "before", "after");
    }

    /** A checkpoint covers the record with {@code failingText} at offset 2 before it runs. */
    private void failAfterOrdering(String failingText) {
        cluster.operatorFactory =
                events -> events.orderByEventTime(Event::timeMillis).process("operator", new Echo());
        commitFirstRecord();
        Stream.of("before", failingText, "after")
                .forEach(text -> cluster.input.appendRecord(0, new Event("key", 10, text)));
        cluster.commitInput();
        cluster.input.appendRecord(1, new Event("key", 20, "waiting"));
        cluster.simulation.runFor(Duration.ofSeconds(20));
    }

    @Test
    void refusesProcessedRecordAndUnknownSource() {
        assertThatThrownBy(skipRecord("input", 0)::join).hasMessageContaining("up to offset=1");
        assertThatThrownBy(skipRecord("imput", 5)::join).hasMessageContaining("{input=1}");
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    private CompletableFuture<SkippedRecord> skipRecord(String source, long offset) {
        CompletableFuture<SkippedRecord> response = cluster.getLeader().skipRecord(null, source, 0, offset);
        cluster.runUntil(response::isDone);
        return response;
    }
}
