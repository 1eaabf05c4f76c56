package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SaturatedTaskTest {
    private static final int PARTITION_COUNT = 16;
    private static final int TASK_COUNT = 4;
    private static final int RECORDS_PER_PARTITION = 20_000;

    private final InputLog<Event> input = new InputLog<>(PARTITION_COUNT);
    private final int[] startedCounts = new int[PARTITION_COUNT];
    private int totalStartedCount;

    @Test
    void readsOwnPartitionsWhileOtherTasksKeepItsInputFull() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            Event event = new Event("hot", 0, Integer.toString(partition));
            for (int index = 0; index < RECORDS_PER_PARTITION; index++) {
                input.appendRecord(partition, event);
            }
        }
        var cluster = new TaskCluster(
                new SimulatedCluster(1), this::buildGraph, TASK_COUNT, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT);
        cluster.startAttempt(TASK_COUNT);

        cluster.simulation.runUntil(() -> totalStartedCount >= 100_000, Duration.ofMinutes(1));
        int[] oldCounts = startedCounts.clone();
        cluster.simulation.runUntil(() -> totalStartedCount >= 150_000, Duration.ofMinutes(1));

        assertThat(IntStream.range(0, PARTITION_COUNT))
                .as("partitions whose records have run or ended")
                .allMatch(partition -> startedCounts[partition] > oldCounts[partition]
                        || oldCounts[partition] == RECORDS_PER_PARTITION);
    }

    private JobGraph buildGraph() {
        JobGraph graph = new JobGraph();
        TaskScenario.processByKey(graph.readFrom("input", input), new LambdaFunction<>(List.of(), (event, reader) -> {
            startedCounts[Integer.parseInt(event.text())]++;
            totalStartedCount++;
            return context -> {};
        }));
        return graph;
    }
}
