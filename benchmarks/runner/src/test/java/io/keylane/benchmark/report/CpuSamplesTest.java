package io.keylane.benchmark.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.benchmark.process.ThreadCpuMeter.CpuTime;
import io.keylane.benchmark.process.ThreadCpuMeter.Group;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CpuSamplesTest {
    @Test
    void dividesThreadTimesByEventsOfSteadyState() {
        var task = new Group("worker", "task");
        var merge = new Group("storage", "merge");
        var samples = new CpuSamples(
                List.of(
                        new CpuSamples.Sample(50, 0, Map.of()),
                        new CpuSamples.Sample(200, 0, Map.of(task, new CpuTime(9000, 100))),
                        new CpuSamples.Sample(
                                700, 0, Map.of(task, new CpuTime(9500, 350), merge, new CpuTime(1000, 0))),
                        new CpuSamples.Sample(950, 0, Map.of(task, new CpuTime(99_000, 350)))),
                new Timeline(List.of(new Timeline.Row(0, 1000, 0, 0, 0))));

        assertThat(samples.formatThreadCsv())
                .containsExactly(
                        "role,threads,us_per_event,kernel_us_per_event",
                        "storage,merge,2.00,0.00",
                        "worker,task,1.50,0.50");
    }
}
