package io.keylane.storage;

import static io.keylane.storage.ScriptedLanes.toCheckpoint;
import static io.keylane.storage.StorageCluster.REPLICAS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.EpochKind;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Lanes commit while no directive covers their epochs. */
final class LaneCommitTest {
    private final ScriptedLanes lanes = new ScriptedLanes(StorageSettings.DEFAULT);
    private final StorageCluster cluster = lanes.cluster;

    @Test
    void appliesAnnouncedEpochsOfOneLaneWithoutDirective() {
        lanes.stageEpoch(REPLICAS, 1, 2, EpochKind.LANE, 1);
        lanes.stageLaneEpochs(REPLICAS, 0, 2, 6);

        assertThat(lanes.readValue("a", 0)).isEqualTo("1-5");
        assertThat(lanes.readValue("a", 1)).isEqualTo("1-1");
    }

    @Test
    void appliesOnlyRecordedEpochsWhileWriterAwaitsRecords() {
        lanes.probe.awaitsRecords = true;
        lanes.stageLaneEpochs(REPLICAS, 0, 2, 6);
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-1");

        lanes.job.shardLeads = new int[] {2, 0};
        lanes.recordEpoch(1);
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-3");

        lanes.probe.awaitsRecords = false;
        lanes.stageEpoch(REPLICAS, 0, 7, EpochKind.LANE, 5);
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-5");
    }

    @Test
    void waitsForDirectiveBehindJobWideEpoch() {
        lanes.stageEpoch(REPLICAS, 0, 2, EpochKind.JOB_WIDE, 1);
        lanes.stageEpoch(REPLICAS, 1, 2, EpochKind.JOB_WIDE, 1);
        lanes.stageLaneEpochs(REPLICAS, 0, 3, 5);
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-2");

        pinEpoch(2);

        assertThat(lanes.readValue("a", 0)).isEqualTo("1-4");
        assertThat(scanPin(2)).isEqualTo(Map.of("key", "1-2"));
    }

    @Test
    void servesCutThatIsPinnedAfterLaneHasPassedIt() {
        passCut(3);
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-7");

        pinEpoch(3);

        assertThat(scanPin(3)).isEqualTo(Map.of("key", "1-3"));
    }

    @Test
    void keepsSnapshotOfCutWhileOnlyItsOwnLaneIsRecorded() {
        passCut(3);
        lanes.job.shardLeads = new int[] {5, 0};
        lanes.recordEpoch(1);
        lanes.job.shardLeads = new int[0];

        pinEpoch(3);

        assertThat(scanPin(3)).isEqualTo(Map.of("key", "1-3"));
    }

    @Test
    void closesSnapshotOfCutThatDirectiveCoversWithoutPin() {
        passCut(3);
        assertThat(scanPin(3)).isNotNull();

        lanes.recordEpoch(3);

        assertThat(scanPin(3)).isNull();
    }

    /** The pin's snapshot has flushed the shard, and the log names the commits of later epochs. */
    @Test
    void reopensPinOfStoredCutAfterRestart() {
        stageCut(3);
        pinEpoch(3);
        cluster.disks.get("a").getStore().requestFlush();
        lanes.stageLaneEpochs(REPLICAS, 0, 4, 8);
        lanes.stageLaneEpochs(REPLICAS, 1, 4, 8);
        lanes.recordEpoch(6);
        lanes.stageLaneEpochs(REPLICAS, 0, 9, 9);

        cluster.restartNode("a");
        cluster.runFor(300);

        assertThat(scanPin(3)).isEqualTo(Map.of("key", "1-3"));
    }

    @Test
    void omitsCommitsOfLanesFromReports() {
        lanes.stageLaneEpochs(REPLICAS, 0, 2, 12);

        assertThat(cluster.reports.get("a").jobs().get(0).leads()).isNull();
    }

    @Test
    void appliesRepairedEpochsWithoutDirective() {
        lanes.stageLaneEpochs(List.of("b", "c"), 0, 2, 30);
        lanes.stageLaneEpochs(REPLICAS, 0, 31, 31);
        cluster.runFor(300);

        assertThat(lanes.readValue("a", 0)).isEqualTo("1-30");
        assertThat(lanes.isAcknowledged("a", 0, 31)).isTrue();
    }

    @Test
    void appliesReplayedEpochsWithoutDirective() {
        lanes.stageLaneEpochs(REPLICAS, 0, 2, 30);
        cluster.restartNode("a");
        cluster.runFor(300);

        lanes.stageLaneEpochs(REPLICAS, 0, 31, 31);

        assertThat(lanes.readValue("a", 0)).isEqualTo("1-30");
    }

    @Test
    void reportsShardThatLacksCommitsOfItsLaneAsLagging() {
        cluster.cutPower("b");
        cluster.cutPower("c");

        lanes.stageLaneEpochs(List.of("a"), 0, 5, 50);

        assertThat(cluster.reports.get("a").jobs().get(0).laggingShards()).containsExactly(0);
    }

    @Test
    void repairsEmptyDiskWhileLaneIsHundredsOfEpochsAhead() {
        lanes.stageLaneEpochs(REPLICAS, 0, 2, 400);
        cluster.replaceDisk("a", new SimulatedDisk());

        lanes.stageLaneEpochs(REPLICAS, 0, 401, 450);

        assertThat(lanes.isAcknowledged("a", 0, 450)).isTrue();
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-449");
        assertThat(lanes.probe.readOutboxes("a", 0, 0, toCheckpoint(449))).hasSize(449);
    }

    private void stageCut(long epoch) {
        for (int shard = 0; shard < 2; shard++) {
            lanes.stageLaneEpochs(REPLICAS, shard, 2, epoch - 1);
            lanes.stageEpoch(REPLICAS, shard, epoch, EpochKind.CUT, epoch - 1);
        }
    }

    private void passCut(long epoch) {
        stageCut(epoch);
        lanes.stageLaneEpochs(REPLICAS, 0, epoch + 1, epoch + 5);
    }

    private void pinEpoch(long epoch) {
        lanes.job.pins = List.of(toCheckpoint(epoch));
        lanes.recordEpoch(epoch);
    }

    private Map<String, String> scanPin(long epoch) {
        return lanes.probe.scanShard("a", toCheckpoint(epoch), true, 0);
    }
}
