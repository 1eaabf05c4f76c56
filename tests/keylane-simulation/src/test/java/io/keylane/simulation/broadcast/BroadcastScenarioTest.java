package io.keylane.simulation.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BroadcastScenarioTest {
    private static final Duration HISTORY = Duration.ofSeconds(10);

    private final RuleCluster cluster = new RuleCluster(1, CheckpointMode.ALIGNED, HISTORY.toMillis());
    private final RuleLog rules = cluster.rules;

    @BeforeEach
    void startJob() {
        rules.appendRule("limit", "old");
        restartWorkers();
    }

    @Test
    void publishesWithoutWaitWhileRulesAreIdle() {
        long startMillis = rules.getClockMillis();

        assertThat(decideAt(startMillis)).isEqualTo("old{limit=old}");
        assertThat(rules.getClockMillis() - startMillis).isLessThanOrEqualTo(150);
    }

    @Test
    void appliesUpdateExactlyAtActivationTime() {
        long activationMillis = rules.getClockMillis() + RuleLog.ACTIVATION_DELAY_MILLIS;
        rules.appendRule("limit", "new");

        assertThat(decideAt(activationMillis)).isEqualTo("old{limit=new}");
        assertThat(decideAt(activationMillis - 1)).isEqualTo("old{limit=old}");
    }

    @Test
    void joinsOnlyAfterLoadingRules() {
        cluster.startWorker(2, 2).connection().stallEndMillis = rules.getClockMillis() + 20_000;

        cluster.simulation.runFor(Duration.ofSeconds(19));

        assertThat(decideAt(rules.getClockMillis())).isEqualTo("old{limit=old}");
        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(2);
        cluster.simulation.runUntil(
                () -> cluster.getJobRecord().attempt().workers().size() == 3, Duration.ofMinutes(1));
    }

    @Test
    void refusesTimeFarAheadOfClock() {
        assertThat(decideAt(rules.getClockMillis() + 60_000)).isEqualTo(RuleJob.REFUSED);
    }

    @Test
    void refusesTimeBeforeCompactedHistory() {
        long oldMillis = rules.getClockMillis();
        rules.appendRule("limit", "new");
        cluster.simulation.runFor(HISTORY.plusSeconds(2));
        assertThat(decideAt(oldMillis)).isEqualTo(RuleJob.REFUSED);

        rules.compactPartitions();
        restartWorkers();

        assertThat(decideAt(oldMillis)).isEqualTo(RuleJob.REFUSED);
        assertThat(decideAt(rules.getClockMillis())).isEqualTo("new{limit=new}");
    }

    @Test
    void refusesKeyWhoseValueCompactionHasReplacedWithInvalidRecord() {
        rules.appendRule("limit", RuleLog.INVALID_VALUE);
        cluster.simulation.runFor(HISTORY.plusSeconds(2));
        assertThat(decideAt(rules.getClockMillis())).isEqualTo("old{limit=old}");
        assertThat(cluster.sumCounters("keylane.broadcast.invalid.updates")).isEqualTo(2);

        rules.compactPartitions();
        restartWorkers();

        assertThat(decideAt(rules.getClockMillis())).isEqualTo(RuleJob.REFUSED);
        rules.appendRule("limit", "new");
        assertThat(decideAt(rules.getClockMillis() + 1000)).isEqualTo("new{limit=new}");
    }

    @Test
    void keepsOrderOfKeyIfBrokerClockStepsBack() {
        rules.skewMillis = 200;
        rules.appendRule("limit", "replaced");
        rules.skewMillis = -200;
        rules.appendRule("limit", "new");

        assertThat(decideAt(rules.getClockMillis() + 1500)).isEqualTo("new{limit=new}");
    }

    @Test
    void countsUpdateOfBrokerWithWrongClock() {
        decideAt(rules.getClockMillis());
        rules.skewMillis = -2000;
        rules.appendRule("other", "late");

        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.sumCounters("keylane.broadcast.late.updates")).isOne();
    }

    private void restartWorkers() {
        cluster.startWorker(0, 2);
        cluster.startWorker(1, 2);
        cluster.simulation.runFor(Duration.ofSeconds(4));
    }

    private String decideAt(long timeMillis) {
        List<String> formerLines = cluster.getOutput();
        cluster.appendPayment("card", "limit", timeMillis);
        return cluster.waitForOutput().stream()
                .filter(line -> !formerLines.contains(line))
                .map(line -> line.split(" ", 3)[2])
                .findFirst()
                .orElseThrow();
    }
}
