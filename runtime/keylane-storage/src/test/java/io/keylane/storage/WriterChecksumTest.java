package io.keylane.storage;

import static io.keylane.protocol.CheckpointId.INITIAL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.log.LogFaults;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageSettings;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bytes that change in one node's memory must reach neither a peer nor a worker. */
final class WriterChecksumTest {
    private final StorageCluster cluster = new StorageCluster(3, StorageSettings.DEFAULT);
    private final ModelJob job = new ModelJob(cluster, 1, 2);

    @ParameterizedTest
    @CsvSource({"value,false", "value,true", "output,false", "output,true", "watermark,false", "watermark,true"})
    void copiesNoRecordThatChangedBeforeItWasLogged(String field, boolean restartsSource) throws IOException {
        job.isPublishing = false;
        cluster.cutPower("c");
        job.runEpochs(10);
        LogFaults.changeBatches(cluster.disks.get("a"), batch -> changeField(batch, field));
        if (restartsSource) {
            cluster.restartNode("a");
        }

        cluster.restartNode("c");

        for (String name : List.of("c", "a")) {
            job.verifyNode(name);
            assertThat(cluster.disks
                            .get(name)
                            .getStore()
                            .getPosition(ShardReplica.toStoreShard(1, 0))
                            .watermark())
                    .isZero();
        }
        assertThat(cluster.getCount("a", "corruptions")).isPositive();
    }

    @Test
    void acknowledgesOnlyIntactSegment() {
        CheckpointId checkpoint = new CheckpointId(1, 1);
        Segment changed = StorageProbe.createSegment(0, Map.of("key", "value"), "");
        flipBit(changed.entries(), "value");
        Segment intact = StorageProbe.createSegment(1, Map.of("key", "value"), "");

        job.probe.sendSegments("a", checkpoint, INITIAL, List.of(changed, intact));
        cluster.runFor(200);

        assertThat(job.probe.getAcknowledgedShards("a", checkpoint).stream()).containsExactly(1);
        assertThat(job.probe.isReportedMissing("a", checkpoint, INITIAL)).isTrue();
    }

    @Test
    void appliesLoggedEntriesInsteadOfThoseThatChangedBeforeTheirCommit() throws ReflectiveOperationException {
        job.maxWriteCount = 100;
        job.stageEpoch();
        cluster.runFor(200);
        byte[] entries = getStagedEntries("a");
        assertThat(new String(entries, ISO_8859_1)).contains("value");
        flipBit(entries, "value");

        assertThat(job.tryCommit(StorageCluster.TIMEOUT)).isTrue();
        cluster.cutPower("b");
        cluster.cutPower("c");

        job.verifyNode("a");
        assertThat(cluster.getCount("a", "corruptions")).isOne();
    }

    /** Returns the node's own array of the first uncommitted segment of shard 0. */
    private byte[] getStagedEntries(String nodeName) throws ReflectiveOperationException {
        var jobs = (Map<?, ?>) readField(readField(cluster.nodes.get(nodeName), "service"), "jobs");
        ShardReplica shard = ((HostedJob) jobs.get(1)).replica.findShard(0);
        return (byte[]) readField(((Deque<?>) readField(shard, "staged")).getFirst(), "entries");
    }

    private static Object readField(Object owner, String fieldName) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static SegmentBatch changeField(SegmentBatch batch, String field) {
        for (Segment segment : batch.segments()) {
            flipBit(segment.entries(), field);
            flipBit(segment.outbox(), field);
        }
        long watermark = batch.watermark() + (field.equals("watermark") ? 1 : 0);
        return new SegmentBatch(
                batch.checkpoint(),
                batch.parent(),
                watermark,
                batch.segments(),
                batch.positionChecksum(),
                batch.kind());
    }

    private static void flipBit(byte[] bytes, String text) {
        int index = new String(bytes, ISO_8859_1).indexOf(text);
        if (index >= 0) {
            bytes[index] = (byte) (bytes[index] ^ 1);
        }
    }
}
