package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source pauses for what its records become, and not only for their number. */
class FanOutTest {
    private static final int FAN_OUT = 5000;
    private static final int RECORD_COUNT = 60;

    private int emittedCount;
    private int finishedCount;

    @ParameterizedTest(name = "checksFullOutput={0} cheapRecordCount={1}")
    @CsvSource({"false,0", "true,0", "true,5000"})
    void boundsUnfinishedRecordsOfFlatMap(boolean checksFullOutput, int cheapRecordCount) {
        LambdaFunction<String> function =
                new LambdaFunction<>(List.of(), (event, reader) -> context -> finishedCount++);
        TaskScenario scenario = new TaskScenario(
                events -> TaskScenario.processByKey(
                        events.<Event>flatMap((event, output) -> {
                            for (int index = 0; index < Integer.parseInt(event.text()); index++) {
                                emittedCount++;
                                output.emit(new Event("key " + index, 0, ""));
                            }
                            assertThat(emittedCount - finishedCount).isLessThan(12 * FAN_OUT);
                        }),
                        function),
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);
        scenario.input.setChecksFullOutput(checksFullOutput);

        IntStream.range(0, cheapRecordCount).forEach(index -> scenario.sendEvent("", 0, "1"));
        IntStream.range(0, RECORD_COUNT).forEach(index -> scenario.sendEvent("", 0, Integer.toString(FAN_OUT)));
        scenario.commitInput();

        assertThat(finishedCount).isEqualTo(cheapRecordCount + RECORD_COUNT * FAN_OUT);
    }
}
