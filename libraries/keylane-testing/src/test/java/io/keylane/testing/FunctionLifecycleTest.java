package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.Callback;
import io.keylane.api.function.Counter;
import io.keylane.api.function.FlatMapFunction;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.Histogram;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.Output;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.testing.TestJob.Event;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FunctionLifecycleTest {
    private static final MapState<Long, Long> VALUES = MapState.declare("values", Serializers.LONG, Serializers.LONG);

    @Test
    void opensEachFunctionOfChainedJobOncePerTask() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    var first = GraphJob.keyEvents(
                                    GraphJob.readTimedEvents(graph, "events").flatMap(new CountingStep()))
                            .orderByEventTime(Event::timeMillis)
                            .process("first", new MeasuringFunction(context -> {}));
                    GraphJob.keyEvents(first.flatMap(new CountingStep()))
                            .process("second", new MeasuringFunction(context -> {}))
                            .writeTo(Placeholders.createSink());
                }))
                .start();
        long stepOpenCount = harness.getMetricCount("step_opens");

        harness.addRecords("events", new Event("a", 3), new Event("b", 4));
        harness.advanceEventTime(10);

        assertThat(stepOpenCount).isEqualTo(2 * 4);
        assertThat(harness.getMetricCount("steps")).isEqualTo(4);
        assertThat(harness.getMetricCount("times")).isEqualTo(4);
        assertThat(harness.getHistogramSum("times")).isEqualTo(14);
    }

    /** The dependent read of one key makes its blocked records run ahead. */
    @Test
    void ignoresSpeculativeRunsInMetrics() {
        JobHarness harness = startHarness(context -> {});

        harness.addRecords(
                "events",
                LongStream.range(0, 200).mapToObj(time -> new Event("a", time)).toList());

        assertThat(harness.getMetricCount("bodies")).isEqualTo(200);
        assertThat(harness.getMetricCount("times")).isEqualTo(200);
    }

    @Test
    void reportsInvalidMetricAsFailureOfOperator() {
        assertFailure(context -> context.getCounter("Bad name"), "The metric name='Bad name' must match");
        assertFailure(context -> context.getCounter("times_sum"), "The metric name='times_sum' must match");
        assertFailure(context -> context.getCounter("times"), "both a counter and a histogram");
        assertFailure(context -> context.getHistogram("sizes", 2, 1), "upperBounds=[2.0, 1.0]");
        assertFailure(context -> context.getCounter("sizes").add(-1), "amount=-1");
    }

    private static void assertFailure(Consumer<FunctionContext> onOpen, String expectedMessage) {
        assertThatThrownBy(() -> startHarness(onOpen))
                .hasMessageContaining("in 'function'")
                .hasMessageContaining(expectedMessage);
    }

    private static JobHarness startHarness(Consumer<FunctionContext> onOpen) {
        return JobHarness.builder(new GraphJob(graph -> GraphJob.keyEvents(GraphJob.readEvents(graph, "events"))
                        .process("function", new MeasuringFunction(onOpen))
                        .writeTo(Placeholders.createSink())))
                .start();
    }

    private static final class CountingStep implements FlatMapFunction<Event, Event> {
        private Counter steps;

        @Override
        public void open(FunctionContext context) {
            context.getCounter("step_opens").increment();
            steps = context.getCounter("steps");
        }

        @Override
        public void processRecord(Event event, Output<Event> output) {
            steps.increment();
            output.emit(event);
        }
    }

    private static final class MeasuringFunction implements KeyedFunction<String, Event, Event> {
        private final Consumer<FunctionContext> onOpen;
        private Counter bodies;
        private Histogram times;

        MeasuringFunction(Consumer<FunctionContext> onOpen) {
            this.onOpen = onOpen;
        }

        @Override
        public void open(FunctionContext context) {
            bodies = context.getCounter("bodies");
            times = context.getHistogram("times", 1, 10);
            onOpen.accept(context);
        }

        @Override
        public List<State<?>> getStates() {
            return List.of(VALUES);
        }

        @Override
        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            bodies.increment();
            return context -> {
                times.recordValue((double) event.timeMillis());
                context.read(VALUES, event.timeMillis());
                context.continueWith(next -> next.emit(event));
            };
        }
    }
}
