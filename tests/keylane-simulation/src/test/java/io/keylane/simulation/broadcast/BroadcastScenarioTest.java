package io.keylane.simulation.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import java.time.Duration;
import java.util.ArrayList;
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

    @Test
    void keepsKeyDeletedIfTombstoneIsLoadedBeforeValue() {
        for (int index = 0; index < 30; index++) {
            rules.appendRule("limit", "v" + index);
        }
        rules.addPartition();
        appendEntry(1, "limit", null, 0);
        cluster.simulation.runFor(HISTORY.plusSeconds(2));
        restartWorkers();

        assertThat(decideNow()).isEqualTo("null{}");
    }

    @Test
    void refusesValueWhoseTombstoneAnotherPartitionMayHaveRemoved() {
        rules.addPartition();
        appendEntry(1, "limit", null, 0);
        appendEntry(1, "other", null, 0);
        cluster.simulation.runFor(HISTORY.plusSeconds(2));
        rules.removeEntries(1, 0);
        assertThat(decideNow()).isEqualTo("null{}");
        restartWorkers();

        assertThat(decideNow()).isEqualTo(RuleJob.REFUSED);
        appendEntry(1, "limit", "new", 0);
        restartWorkers();
        assertThat(decideNow()).isEqualTo("new{limit=new}");
    }

    @Test
    void removesOnlyValueWithKeyBytesOfTombstone() {
        appendEntry(0, "limit", null, 1);
        appendEntry(0, "other", null, 0);
        cluster.simulation.runFor(HISTORY.plusSeconds(2));
        assertThat(decideNow()).isEqualTo("old{limit=old}");
        assertThat(cluster.sumCounters("keylane.broadcast.invalid.updates")).isEqualTo(2);
        rules.removeEntries(0, 1);
        restartWorkers();
        assertThat(decideNow()).isEqualTo("old{limit=old}");

        appendEntry(0, "limit", "new", 1);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(decideNow()).isEqualTo("new{limit=new}");
        appendEntry(0, "limit", null, 0);
        appendEntry(0, "limit", null, 1);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(decideNow()).isEqualTo("null{}");
    }

    @Test
    void refusesVersionThatFormerSettingsHaveRemoved() {
        rules.appendRule("other", null);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        long oldMillis = rules.getClockMillis();
        rules.appendRule("limit", "new");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        rules.removeEntries(0, 0);
        restartWorkers();

        assertThat(decideAt(oldMillis)).isEqualTo(RuleJob.REFUSED);
        assertThat(decideNow()).isEqualTo("new{limit=new}");
    }

    @Test
    void readsBeforeNewKeyOfCorrectlyCompactedLog() {
        rules.appendRule("limit", null);
        rules.appendRule("other", null);
        cluster.simulation.runFor(HISTORY.plusSeconds(2));
        rules.removeEntries(0, 0, 1);
        long oldMillis = rules.getClockMillis();
        rules.appendRule("limit", "new");
        restartWorkers();

        assertThat(decideAt(oldMillis)).isEqualTo("null{}");
    }

    @Test
    void appliesUpdateAfterRecordWithTimeOfProducer() {
        rules.appendEntry(new RuleLog.Entry(0, "limit", "untimed", rules.getClockMillis() + 3_000_000, 0, true));
        long untimedMillis = rules.getClockMillis();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        rules.appendRule("limit", "new");
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(decideNow()).isEqualTo("new{limit=new}");
        restartWorkers();

        assertThat(decideNow()).isEqualTo("new{limit=new}");
        assertThat(decideAt(untimedMillis)).isEqualTo(RuleJob.REFUSED);
    }

    @Test
    void reloadsAfterMissingTombstone() {
        cluster.startedWorkers.forEach(worker -> worker.connection().stallEndMillis = rules.getClockMillis() + 15_000);
        rules.appendRule("limit", null);
        rules.appendRule("other", null);
        rules.removeEntries(0, 0, 1);
        cluster.simulation.runFor(Duration.ofSeconds(17));

        assertThat(decideNow()).isEqualTo("null{}");
    }

    @Test
    void repeatsLoadThatOutlastsTombstones() {
        rules.tombstoneMillis = 5000;
        runDuringLoad(() -> {
            rules.appendRule("limit", null);
            rules.appendRule("other", null);
            rules.removeEntries(0, 0, 1);
        });

        assertThat(decideNow()).isEqualTo("null{}");
    }

    @Test
    void repeatsLoadThatContinuesOnReplicaWithoutTombstone() {
        runDuringLoad(() -> {
            rules.appendRule("limit", null);
            rules.appendRule("other", null);
            rules.removeEntries(0, 0, 1);
            rules.replicaId++;
        });

        assertThat(decideNow()).isEqualTo("null{}");
    }

    @Test
    void continuesAfterLogHasTruncatedUnreadRecord() {
        rules.unreplicatedCount = 1;
        cluster.simulation.runFor(Duration.ofSeconds(1));
        rules.unreplicatedCount = 0;
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(decideNow()).isEqualTo("old{limit=old}");
    }

    @Test
    void refusesWorkerWithReplacedTopic() {
        decideNow();
        List<String> refusals = new ArrayList<>();
        cluster.onRefusal = refusals::add;
        rules.identity = "replaced";
        restartWorkers();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(refusals).hasSize(2).allMatch(reason -> reason.contains("worker.confirmed-removals=rules"));
    }

    /** The only worker reads the present records, and the changes of {@code changeLog} 15 s later. */
    private void runDuringLoad(Runnable changeLog) {
        cluster.killWorker(1);
        RuleLog.Connection connection = cluster.startWorker(0, 2).connection();
        rules.unreplicatedCount = 1;
        cluster.simulation.runFor(Duration.ofSeconds(1));
        connection.stallEndMillis = rules.getClockMillis() + 15_000;
        changeLog.run();
        rules.unreplicatedCount = 0;
        cluster.simulation.runFor(Duration.ofSeconds(20));
    }

    private void appendEntry(int partition, String key, String value, int keyVariant) {
        rules.appendEntry(new RuleLog.Entry(partition, key, value, rules.getClockMillis(), keyVariant, false));
    }

    private String decideNow() {
        return decideAt(rules.getClockMillis());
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
