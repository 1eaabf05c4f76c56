package io.keylane.simulation.fullsize;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import picocli.CommandLine;

class FullSizeScenarioTest {
    /** {@code benchmarks/simulate} runs it. */
    @Test
    @EnabledIfSystemProperty(named = "fullSizeArguments", matches = ".*")
    void printsTableOfVerifiedRun() {
        FullSizeOptions options = FullSizeOptions.parseArguments(System.getProperty("fullSizeArguments"));
        System.out.println(
                options.showsHelp
                        ? new CommandLine(new FullSizeOptions()).getUsageMessage()
                        : new FullSizeRun(options).formatTable());
    }

    @Test
    void verifiesScoresAndShowsCostOfRestart() {
        String arguments = "--workers 6 --seconds 2 --warm-up 2 --scale 40 --progress ";
        var calm = new FullSizeRun(FullSizeOptions.parseArguments(arguments));
        var restarted = new FullSizeRun(FullSizeOptions.parseArguments(arguments + "--fail-at 0"));

        assertThat(calm.epochs.countStarts()).isEmpty();
        assertThat(calm.leaderUtilization).isPositive();
        assertThat(calm.getWaitSeconds("input")).isGreaterThan(1);
        assertThat(restarted.epochs.countStarts()).isNotEmpty();
        assertThat(restarted.computeLatencies(payment -> true).getValue(0.99))
                .isGreaterThan(calm.computeLatencies(payment -> true).getValue(0.99));
        assertThat(calm.formatTable()).contains("All scores", "in commit", "ReadRequest");
    }
}
