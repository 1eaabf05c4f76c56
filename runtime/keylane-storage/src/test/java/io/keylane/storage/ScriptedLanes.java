package io.keylane.storage;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A job of two lanes with one shard each, whose first epoch is recorded. The key {@code "key"} has the checkpoint of its last write. */
final class ScriptedLanes {
    static final int JOB_ID = 1;

    final StorageCluster cluster;
    final StorageCluster.JobState job;
    final StorageProbe probe;

    ScriptedLanes(StorageSettings settings) {
        cluster = new StorageCluster(1, settings);
        job = cluster.addJob(JOB_ID, 2);
        probe = new StorageProbe(cluster, JOB_ID);
        for (int shard = 0; shard < 2; shard++) {
            stageEpoch(StorageCluster.REPLICAS, shard, 1, EpochKind.JOB_WIDE, 0);
        }
        recordEpoch(1);
    }

    static CheckpointId toCheckpoint(long epoch) {
        return epoch == 0 ? CheckpointId.INITIAL : new CheckpointId(1, epoch);
    }

    /** Each request announces the commit of its parent. */
    void stageLaneEpochs(List<String> nodeNames, int shard, long firstEpoch, long lastEpoch) {
        for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
            stageEpoch(nodeNames, shard, epoch, EpochKind.LANE, epoch - 1);
        }
    }

    void stageEpoch(List<String> nodeNames, int shard, long epoch, EpochKind kind, long committedEpoch) {
        Segment segment = StorageProbe.createSegment(
                shard, Map.of("key", toCheckpoint(epoch).toString()), "output-" + epoch);
        for (String name : nodeNames) {
            probe.sendLaneEpoch(
                    name,
                    toCheckpoint(epoch),
                    toCheckpoint(epoch - 1),
                    kind,
                    committedEpoch == 0 ? null : toCheckpoint(committedEpoch),
                    segment);
        }
        cluster.runFor(20);
    }

    void recordEpoch(long epoch) {
        job.completed = toCheckpoint(epoch);
        cluster.sendDirectives();
        cluster.runFor(20);
    }

    /** The floor is the first epoch, so the read commits nothing. */
    String readValue(String nodeName, int shard) {
        return probe.readKey(nodeName, toCheckpoint(1), shard, "key").value();
    }

    boolean isAcknowledged(String nodeName, int shard, long epoch) {
        return probe.getAcknowledgedShards(nodeName, toCheckpoint(epoch)).get(shard);
    }

    /** Returns null if the node does not answer. */
    SealMessage exchangeMessages(String nodeName, SealMessage request) {
        cluster.sealResponses.clear();
        cluster.sendSealRequest(nodeName, request);
        cluster.simulation.tryRunUntil(() -> !cluster.sealResponses.isEmpty(), Duration.ofMillis(400));
        return cluster.sealResponses.isEmpty() ? null : cluster.sealResponses.get(0);
    }
}
