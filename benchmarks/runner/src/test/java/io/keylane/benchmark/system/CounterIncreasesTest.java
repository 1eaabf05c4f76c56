package io.keylane.benchmark.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CounterIncreasesTest {
    @Test
    void countsRestartedAndNewSeriesFromZero() {
        CounterIncreases counters = new CounterIncreases();
        counters.addSample("reads", "task-0", 100);
        counters.clearIncreases();
        counters.addSample("reads", "task-0", 130);
        counters.addSample("reads", "task-0", 5);
        counters.addSample("reads", "task-1", 7);
        assertEquals(42, counters.getIncrease("reads"));
    }
}
