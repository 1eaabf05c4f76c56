package io.keylane.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainBudgetTest {
    private static final long MILLISECOND = 1_000_000;

    @ParameterizedTest(name = "alignmentMillis={0} storageMillis={1}")
    @CsvSource({"0,0,100", "0,20,80", "0,1000,70", "40,20,120", "1000,20,180"})
    void convergesOnSaturatedTask(long alignmentMillis, long storageMillis, long expectedMillis) {
        DrainBudget budget = new DrainBudget(100 * MILLISECOND, 0);
        long nowNanos = 0;

        for (int epoch = 0; epoch < 500; epoch++) {
            budget.recordTrigger(nowNanos);
            nowNanos += alignmentMillis * MILLISECOND;
            budget.recordAlignment(nowNanos);
            long heldNanos = Math.min(100, alignmentMillis) * MILLISECOND;
            nowNanos += Math.max(0, (long) budget.getBudgetNanos() - heldNanos) + storageMillis * MILLISECOND;
            budget.recordDrain(nowNanos);
        }

        assertThat(Math.round(budget.getBudgetNanos() / MILLISECOND)).isEqualTo(expectedMillis);
    }
}
