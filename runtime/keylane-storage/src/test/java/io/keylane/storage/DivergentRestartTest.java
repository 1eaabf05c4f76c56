package io.keylane.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.log.LogFaults;
import io.keylane.storage.runtime.StorageSettings;
import java.io.IOException;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Restarts node b, which has the production store, after the scrub has found its shards divergent and before their repair. */
final class DivergentRestartTest {
    private static final int SHARD_COUNT = 6;
    private static final String CORRECT_TEXT = "value";
    private static final String TEXT_WITH_FLIPPED_BIT = "walue";

    /** At this rate, the shards wait for each other's repair as large ones do. */
    private static final long REPAIR_BYTES_PER_SECOND = 100;

    private final StorageCluster cluster = new StorageCluster(
            7,
            StorageCluster.withRepairRate(StorageSettings.DEFAULT, REPAIR_BYTES_PER_SECOND)
                    .withScrub(new StorageSettings.Scrub(SECONDS.toNanos(10), 1 << 20)),
            RunRepairTest.ProductionStores::new);
    private final ModelJob job = new ModelJob(cluster, 1, SHARD_COUNT);

    @Test
    void answersNoWrongValueAfterScrubHasReportedShards() throws IOException {
        job.runEpochs(50);
        restartWithChangedLog(CORRECT_TEXT, TEXT_WITH_FLIPPED_BIT);
        cluster.waitUntilHealthy();
        assertThat(countWrongReads()).as("wrong reads before the scrub").isEqualTo(SHARD_COUNT);
        cluster.waitUntil(() -> cluster.getCount("b", "scrub.divergences") == SHARD_COUNT);
        cluster.runFor(200);
        assertThat(countWrongReads()).as("wrong reads after the scrub").isZero();
        assertThat(cluster.reports.get("b").jobs().get(0).laggingShards())
                .as("unrepaired shards, of which at most two are being copied")
                .hasSizeGreaterThan(2);

        // Only the store's runs have the error from here on.
        restartWithChangedLog(TEXT_WITH_FLIPPED_BIT, CORRECT_TEXT);

        for (int round = 0; round < 60; round++) {
            cluster.runFor(100);
            assertThat(countWrongReads()).as("wrong reads after the restart").isZero();
        }
        cluster.waitUntilHealthy();
        job.verifyNode("b");
    }

    private void restartWithChangedLog(String oldText, String newText) throws IOException {
        cluster.cutPower("b");
        LogFaults.changeBatches(
                cluster.disks.get("b"),
                batch -> batch.withSegments(batch.segments().stream()
                        .map(segment -> replaceText(segment, oldText, newText))
                        .toList()));
        cluster.restartNode("b");
    }

    /** The result has a valid checksum, so only a comparison of replicas detects the change. */
    private static Segment replaceText(Segment segment, String oldText, String newText) {
        String entries = new String(segment.entries(), ISO_8859_1).replace(oldText, newText);
        return new Segment(segment.shard(), entries.getBytes(ISO_8859_1), segment.outbox());
    }

    /** Reads one key of each shard. */
    private long countWrongReads() {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shard -> {
                    SortedMap<String, String> expected = job.copyEntries(shard);
                    var result = job.probe.readKey("b", job.state.completed, shard, expected.firstKey());
                    return result.status() == Status.OK
                            && !expected.get(expected.firstKey()).equals(result.value());
                })
                .count();
    }
}
