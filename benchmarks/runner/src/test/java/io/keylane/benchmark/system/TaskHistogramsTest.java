package io.keylane.benchmark.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TaskHistogramsTest {
    private final TaskHistograms histograms = new TaskHistograms();

    @Test
    void findsQuantileOfWorstTaskSinceBaseline() {
        addBuckets(0, 0, 0, 1000);
        addBuckets(1, 0, 0, 0);
        histograms.clearIncreases();
        assertThat(histograms.findWorstQuantile(0.99)).isEmpty();

        addBuckets(0, 100, 100, 1100);
        addBuckets(1, 90, 99, 100);

        assertThat(histograms.findWorstQuantile(0.99)).hasValue(0.3);
        assertThat(histograms.findWorstQuantile(0.5)).hasValue(0.1);
    }

    private void addBuckets(int task, int fastCount, int mediumCount, int totalCount) {
        histograms.addBucketSample("7{task=\"%d\",le=\"0.1\"}".formatted(task), fastCount);
        histograms.addBucketSample("7{task=\"%d\",le=\"0.3\"}".formatted(task), mediumCount);
        histograms.addBucketSample("7{task=\"%d\",le=\"+Inf\"}".formatted(task), totalCount);
    }
}
