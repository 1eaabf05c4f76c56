package io.keylane.engine.model;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializers;
import java.time.Duration;
import java.util.List;

/**
 * Runs a {@link ProgramFunction} for each operator of a program, and writes all outputs to one destination.
 *
 * @param beforeCallback runs at the start of each callback, so that a test can throw an {@link Error} there
 */
public record ProgramJob(Program program, Source<InputRecord> source, Destination destination, Runnable beforeCallback)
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
        DataStream<InputRecord> input = graph.readFrom("input", source)
                .withEventTime(InputRecord::eventTimeMillis, Duration.ofMillis(program.maxOutOfOrdernessMillis()));
        for (String operator : program.operators()) {
            DataStream<Observation> output = input.filter(
                            record -> program.selectKey(operator, record).isPresent())
                    .keyBy(
                            record -> program.selectKey(operator, record).orElseThrow(),
                            Serializers.STRING,
                            InputRecord.SERIALIZER)
                    .withDeadLetters(DEAD_LETTERS)
                    .process(operator, new ProgramFunction(program, operator, beforeCallback));
            output.writeTo(sink);
            output.getSideOutput(ProgramFunction.SIDE_OUTPUT)
                    .map(observation -> observation.markSideOutput(ProgramFunction.SIDE_OUTPUT.name()))
                    .writeTo(sink);
            output.getSideOutput(DEAD_LETTERS)
                    .map(ProgramJob::describeDeadLetter)
                    .writeTo(sink);
        }
    }

    static Observation describeDeadLetter(DeadLetter letter) {
        if (!(letter.exception() instanceof ProgramFunction.ProgramException exception)) {
            throw new AssertionError("The engine threw into the keyed function", letter.exception());
        }
        return new Observation(
                letter.operator(),
                (String) letter.key(),
                letter.input(),
                exception.watermark,
                "dead letter at " + letter.partition() + "/" + letter.offset() + ": " + exception.getMessage());
    }
}
