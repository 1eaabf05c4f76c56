package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults while node c, or the learner d, writes or applies spill files. Odd seeds use the production store. */
final class SpillFaultTest {
    private static final int SHARD_COUNT = 3;

    private StorageCluster cluster;
    private ModelJob job;
    private SplittableRandom random;
    private String receiver;
    private boolean areDigestsPending = true;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("keylane.spill-seed-count", 8));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void endsImportsWithCorrectEntries(long seed) {
        random = new SplittableRandom(seed);
        cluster = seed % 2 == 0
                ? new StorageCluster(seed, StorageCluster.SMALL_SETTINGS)
                : new StorageCluster(seed, StorageCluster.SMALL_SETTINGS, RunRepairTest.ProductionStores::new);
        cluster.simulation
                .getNetwork()
                .addInterceptor((senderName, receiverName, message) ->
                        areDigestsPending && message instanceof DigestResponse response && !response.isRefused()
                                ? new DigestResponse(
                                        response.batchId(),
                                        false,
                                        "",
                                        response.shard(),
                                        0,
                                        false,
                                        response.round(),
                                        response.runs())
                                : message);
        job = new ModelJob(cluster, 1, SHARD_COUNT);
        job.keyCount = 2000;
        job.runEpochs(200);
        receiver = seed % 4 < 2 ? "c" : "d";
        restartImports();
        job.runEpochs(250);
        assertThat(listSpillFiles()).isNotEmpty();

        for (int round = 0; round < 12; round++) {
            injectFault();
            areDigestsPending = random.nextInt(3) > 0;
            job.isPublishing = random.nextInt(4) > 0;
            job.runEpochs(random.nextInt(areDigestsPending ? 150 : 15));
            cluster.runFor(random.nextInt(20));
            job.verifyAnswers(receiver);
        }

        areDigestsPending = false;
        job.isPublishing = true;
        job.runEpochs(400);
        assertThat(cluster.isHealthy(receiver)).as("repaired under load").isTrue();
        assertThat(listSpillFiles()).isEmpty();
        if (receiver.equals("d")) {
            setPlacement(List.of(0, 1, 3), List.of());
            job.receivers = List.of("a", "b", "d");
            job.runEpochs(10);
        }
        cluster.waitUntilHealthy();
        StorageCluster.NODES.forEach(cluster::cutPower);
        cluster.restartNode(receiver);
        job.verifyNode(receiver);
    }

    private void injectFault() {
        String source = random.nextBoolean() ? "a" : "b";
        switch (random.nextInt(7)) {
            case 0 -> cluster.restartNode(receiver);
            case 1 -> cluster.restartNode(source);
            case 2 -> {
                cluster.cutPower(source);
                cluster.runFor(random.nextInt(3000));
                cluster.restartNode(source);
            }
            case 3 -> {
                cluster.disks.get(receiver).setFull(true);
                job.runEpochs(random.nextInt(100));
                cluster.disks.get(receiver).setFull(false);
            }
            case 4 -> restartImports();
            default -> {
                job.stageEpoch();
                cluster.runFor(random.nextInt(30));
                job.startNewAttempt();
            }
        }
    }

    /** Replaces the disk of c, or cancels the moves to d and starts them again. */
    private void restartImports() {
        if (receiver.equals("c")) {
            cluster.replaceDisk("c", new SimulatedDisk());
            return;
        }
        setPlacement(List.of(0, 1, 2), List.of());
        job.receivers = StorageCluster.REPLICAS;
        job.runEpochs(random.nextInt(30));
        setPlacement(
                List.of(0, 1, 2),
                IntStream.range(0, SHARD_COUNT)
                        .mapToObj(shard -> new ShardMove(shard, 2, 3, false))
                        .toList());
        job.receivers = StorageCluster.NODES;
    }

    private void setPlacement(List<Integer> nodeIndexes, List<ShardMove> moves) {
        job.state.placement =
                StorageCluster.createPlacement(job.state.placement.version() + 1, SHARD_COUNT, nodeIndexes, moves);
    }

    private List<String> listSpillFiles() {
        return cluster.disks.get(receiver).listFiles().stream()
                .filter(name -> name.endsWith(".spill"))
                .toList();
    }
}
