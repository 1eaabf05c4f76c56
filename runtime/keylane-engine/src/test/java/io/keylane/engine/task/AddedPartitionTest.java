package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddedPartitionTest {
    @Test
    void holdsWatermarkWhileSourceHasUnreadPartition() {
        TaskScenario scenario = new TaskScenario(
                new LambdaFunction<>(List.of(), (event, reader) -> context -> context.setTimer(event.timeMillis())));
        scenario.sendEvent("key", 100, "");
        scenario.sendEvent("key", 200, "");
        scenario.commitInput();
        scenario.input.addPartition();
        scenario.sendEvent("key", 300, "");
        scenario.commitInput();
        assertThat(scenario.cluster.getPositions().get(0).watermark()).isEqualTo(199);
        assertThat(scenario.outputs).containsExactly("timer 100");
    }
}
