package io.keylane.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.Either;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.function.TwoInputFunction;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import java.time.Duration;
import java.util.List;

/**
 * Runs a {@link ProgramFunction} for each operator of a program, and writes all outputs to one destination.
 *
 * @param beforeCallback runs at the start of each callback, so that a test can throw an {@link Error} there
 */
public record ProgramJob(
        Program program,
        Source<InputRecord> source,
        Destination destination,
        Runnable beforeCallback,
        SimulatedService service)
        implements Job {
    public static final String NAME = "program";

    private static final SideOutput<DeadLetter> DEAD_LETTERS = new SideOutput<>("dead-letters");

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Sink<Observation> sink = new EncodingSink<>(destination, Observation::write);
        DataStream<InputRecord> input = addEventTime(graph.readFrom("input", source));
        for (String operator : program.operators()) {
            DataStream<Observation> output = addOperator(
                    operator,
                    input.filter(record -> program.selectKey(operator, record).isPresent()),
                    sink);
            if (program.features().hasChainedOperator() && operator.equals(Program.FIRST_OPERATOR)) {
                addOperator(
                        Program.CHAINED_OPERATOR,
                        output.filter(Observation::isForwarded).map(Program::deriveRecord),
                        sink);
            }
        }
        if (program.features().window() != null) {
            program.features().window().addOperator(input).writeTo(sink);
        }
    }

    private DataStream<InputRecord> addEventTime(DataStream<InputRecord> input) {
        Duration maxOutOfOrderness = Duration.ofMillis(program.maxOutOfOrdernessMillis());
        int idleTimeoutMillis = program.features().idleTimeoutMillis();
        return idleTimeoutMillis == 0
                ? input.withEventTime(InputRecord::eventTimeMillis, maxOutOfOrderness)
                : input.withEventTime(
                        InputRecord::eventTimeMillis, maxOutOfOrderness, Duration.ofMillis(idleTimeoutMillis));
    }

    private DataStream<Observation> addOperator(
            String operator, DataStream<InputRecord> input, Sink<Observation> sink) {
        ProgramFunction function = new ProgramFunction(program, operator, beforeCallback, service);
        DataStream<Observation> output = program.features().hasTwoInputs()
                ? keyRecords(operator, input.filter(ProgramJob::isFirstInput))
                        .connect(keyRecords(operator, input.filter(record -> !isFirstInput(record))))
                        .process(operator, new TwoInputAdapter(function))
                : keyRecords(operator, input).process(operator, function);
        output.writeTo(sink);
        output.getSideOutput(ProgramFunction.SIDE_OUTPUT)
                .map(observation -> observation.markSideOutput(ProgramFunction.SIDE_OUTPUT.name()))
                .writeTo(sink);
        output.getSideOutput(DEAD_LETTERS).map(ProgramJob::describeDeadLetter).writeTo(sink);
        return output;
    }

    private KeyedStream<String, InputRecord> keyRecords(String operator, DataStream<InputRecord> input) {
        return input.keyBy(
                        record -> program.selectKey(operator, record).orElseThrow(),
                        Serializers.STRING,
                        InputRecord.SERIALIZER)
                .withDeadLetters(DEAD_LETTERS, ProgramFunction.ProgramException.class::isInstance);
    }

    private static boolean isFirstInput(InputRecord record) {
        return record.eventTimeMillis() % 2 == 0;
    }

    /** Checks that each record arrives on its own input. */
    private record TwoInputAdapter(ProgramFunction function)
            implements TwoInputFunction<String, InputRecord, InputRecord, Observation> {
        @Override
        public List<State<?>> getStates() {
            return function.getStates();
        }

        @Override
        public Callback<Observation> processFirst(String key, InputRecord record, StateReader reader) {
            assertThat(record).matches(ProgramJob::isFirstInput);
            return function.processRecord(key, record, reader);
        }

        @Override
        public Callback<Observation> processSecond(String key, InputRecord record, StateReader reader) {
            assertThat(isFirstInput(record)).isFalse();
            return function.processRecord(key, record, reader);
        }

        @Override
        public Callback<Observation> processTimer(String key, Timer timer, StateReader reader) {
            return function.processTimer(key, timer, reader);
        }
    }

    static Observation describeDeadLetter(DeadLetter letter) {
        if (!(letter.exception() instanceof ProgramFunction.ProgramException exception)) {
            throw new AssertionError("The engine threw into the keyed function", letter.exception());
        }
        return new Observation(
                letter.operator(),
                (String) letter.key(),
                letter.input() instanceof Either<?, ?> either
                        ? either.<Object>map(first -> first, second -> second)
                        : letter.input(),
                exception.watermark,
                "dead letter at " + letter.partition() + "/" + letter.offset() + ": " + exception.getMessage());
    }
}
