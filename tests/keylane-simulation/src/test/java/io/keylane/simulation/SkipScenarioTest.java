package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.engine.model.EncodingSink;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.Failure;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkipScenarioTest {
    private boolean hasOutage = true;

    private final class Echo implements KeyedFunction<String, Event, String> {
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
                    case "outage" -> {
                        if (hasOutage) {
                            throw new IllegalStateException("Injected");
                        }
                        context.emit(event.text());
                    }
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
    void refusesOrderedRecordThatWasAppliedAfterItsFailure() {
        cluster = new CustomJobCluster(new Echo(), 2, StorageSettings.DEFAULT);
        failAfterOrdering("outage");
        hasOutage = false;
        cluster.runUntil(() -> cluster.getOutputs().contains("outage"));

        assertThatThrownBy(skipRecord("input", 2)::join).hasMessageContaining("has not failed again");
        assertThat(cluster.getJobRecord().skippedRecords()).isEmpty();
    }

    @Test
    void skipsOrderedRecordDuringAttemptThatRepeatsItsFailure() {
        cluster = new CustomJobCluster(new Echo(), 2, StorageSettings.DEFAULT);
        failAfterOrdering("exception");
        cluster.runUntil(() -> cluster.getJobRecord().lifecycle().isActive());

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

    @Test
    void skipsOnlyStoredRecordOfReplacedInput() {
        InputLog<Event> replacement = replaceInputOfStoredRecord("exception");
        replacement.appendRecord(0, new Event("key", 20, "first"));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        Failure failure = cluster.getJobRecord().lifecycle().failure();
        assertThat(failure.offset()).isEqualTo(1);

        assertThat(skipRecord(failure.source(), 1)).isCompleted();
        replacement.appendRecord(0, new Event("key", 30, "second"));
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getOutputs()).containsExactly("before", "first", "second");
        assertThat(failure.formatSkipCommand()).matches("keylane skip input@\\w+ 0 1");
    }

    @Test
    void keepsStoredRecordOfReplacedInputAtSkippedOffset() {
        InputLog<Event> replacement = replaceInputOfStoredRecord("stored");

        assertThat(skipRecord("input", 1)).isCompleted();
        Stream.of("first", "skipped").forEach(text -> replacement.appendRecord(0, new Event("key", 20, text)));
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getOutputs()).containsExactly("before", "stored", "first");
    }

    /** Stores {@code text} from offset 1 of "input" in an ordering, and returns the empty input that then takes that source's name. */
    private InputLog<Event> replaceInputOfStoredRecord(String text) {
        cluster = new CustomJobCluster(new Echo(), 2, StorageSettings.DEFAULT);
        Stream.of("before", text).forEach(each -> cluster.input.appendRecord(0, new Event("key", 10, each)));
        startOrdering("input", cluster.input);
        cluster.commitInput();
        InputLog<Event> replacement = new InputLog<>(1);
        replacement.identity = "replacement";
        startOrdering("temporary", replacement);
        startOrdering("input", replacement);
        assertThat(cluster.getOutputs()).isEmpty();
        return replacement;
    }

    private void startOrdering(String sourceName, InputLog<Event> input) {
        var job = new Job() {
            @Override
            public String getName() {
                return cluster.getName();
            }

            @Override
            public void defineGraph(JobGraph graph, List<String> arguments) {
                Stream.of("input", "temporary").forEach(graph::confirmRemoval);
                graph.readFrom(sourceName, input)
                        .withEventTime(Event::timeMillis, Duration.ZERO)
                        .keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                        .orderByEventTime(Event::timeMillis)
                        .process("operator", new Echo())
                        .writeTo(new EncodingSink<String>(
                                cluster.destination, (text, writer) -> writer.writeUtf8(text)));
            }
        };
        Optional.ofNullable(cluster.simulation.findRunningNode("worker-0")).ifPresent(SimulatedNode::crash);
        SimulatedNode node = cluster.simulation.startNode("worker-0");
        var worker = new Worker(
                node,
                CustomJobCluster.COORDINATORS,
                PreparedJob.prepareJob(job, List.of(), 2),
                WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)),
                new SimpleMeterRegistry(),
                cluster.refusals::add);
        node.getMainLoop().execute(worker::start);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.refusals).isEmpty();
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
