package io.keylane.simulation;

import static org.junit.jupiter.api.Named.named;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the simulation detects each simplification of the protocol of elastic checkpoints. */
class ElasticPlantedBugTest {
    static Stream<Arguments> createMutations() {
        return Stream.of(
                createCase(
                        "log no record",
                        "P[124]",
                        new Mutation(
                                "engine.exchange.ExchangeSection",
                                "chunk : element.chunks()",
                                "chunk : List.<RecordChunk>of()")),
                createCase(
                        "log only the records that leave with the barrier",
                        "P[124]",
                        new Mutation(
                                "engine.exchange.ExchangeSection",
                                "chunk : element.chunks()",
                                "chunk : element.closesEpoch() ? element.chunks() : List.<RecordChunk>of()")),
                createCase(
                        "admit records on arrival",
                        "P[124]",
                        new Mutation(
                                "engine.exchange.ExchangeInbox",
                                "Math.min(sender.receivedEpoch, sender.committedEpoch)",
                                "sender.receivedEpoch"),
                        new Mutation(
                                "coordinator.leader.checkpoint.EpochSelector",
                                "receiver.getCursor(sender) <= epochs[sender]",
                                "true")),
                createCase(
                        "use a watermark on arrival",
                        "P4",
                        new Mutation(
                                "engine.exchange.ExchangeInbox",
                                "sender.elements.addLast(element);",
                                "sender.elements.addLast(element); sender.watermark = element.watermark();")),
                createCase(
                        "replay without cursors",
                        "P1",
                        new Mutation("engine.replay.LogCursor", "outbox.epoch() > cursor", "true")),
                createCase(
                        "let a parent commit all shards",
                        "P[12]",
                        new Mutation(
                                "storage.replica.JobReplica",
                                "addShardCommit(shard, batch.parent());",
                                "addCommonCommit(batch.parent());")),
                createCase(
                        "roll caches back to the highest epoch",
                        "P1",
                        new Mutation(
                                "engine.cache.RetainedCaches",
                                "assignment.getShardParent(shard)",
                                "assignment.parent()")),
                createCase(
                        "take over through the highest epoch",
                        "P[23]",
                        new Mutation(
                                "engine.output.StreamTakeover",
                                "assignment.getStreamParent(streamIndex)",
                                "assignment.parentVector() == null ? assignment.parent() : java.util.stream.IntStream.range(0, assignment.parentVector().workers().size()).mapToObj(assignment::getStreamParent).max(CheckpointId::compareTo).get()")),
                createCase(
                        "take over through the lowest epoch",
                        "P[35]",
                        new Mutation(
                                "engine.output.StreamTakeover",
                                "assignment.getStreamParent(streamIndex)",
                                "assignment.parentVector() == null ? assignment.parent() : java.util.stream.IntStream.range(0, assignment.parentVector().workers().size()).mapToObj(assignment::getStreamParent).min(CheckpointId::compareTo).get()")),
                createCase(
                        "commit before the takeover",
                        "P[35]",
                        new Mutation(
                                "coordinator.leader.checkpoint.CheckpointTracker", "!areTakeoversComplete()", "false")),
                createCase(
                        "treat equal epochs as aligned",
                        "P2",
                        new Mutation(
                                "coordinator.leader.checkpoint.CheckpointTracker",
                                "workerEpochs.stream().allMatch(WorkerEpoch::isAligned)",
                                "workerEpochs.stream().map(WorkerEpoch::epoch).distinct().count() == 1")),
                createCase(
                        "commit an aligned epoch alone",
                        "P[12]",
                        new Mutation(
                                "coordinator.leader.checkpoint.EpochSelector",
                                "receiver.epoch() <= lowestEpoch",
                                "true")),
                createCase(
                        "publish before the commit",
                        "P3",
                        new Mutation(
                                "engine.output.Publisher",
                                "outputEpochs.addLast(epoch);",
                                "outputEpochs.addLast(epoch); completeCheckpoint(epoch);")),
                createCase(
                        "cut an epoch before it has drained",
                        "P2",
                        new Mutation("engine.epoch.Epoch", " && pendingCount == 0", "")));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("createMutations")
    void detectsPlantedBug(List<Mutation> mutations, String promisePattern, @TempDir Path outputDirectory)
            throws Exception {
        MutantRuns.assertViolation("runElasticSeed", mutations, promisePattern + ": .*", outputDirectory);
    }

    @Test
    void detectsLogThatIsDeletedOnceOutputIsPublished(@TempDir Path outputDirectory) throws Exception {
        var mutation = new Mutation(
                "coordinator.state.RecoveryPoint",
                "Math.min(publishedEpoch, logged.getLowestCursor())",
                "publishedEpoch");
        MutantRuns.assertScenarioFails(
                ElasticScenarioTest.class,
                "recoversFromReplicasThatWereAllReplacedAtUnequalEpochs",
                List.of(mutation),
                "P5",
                outputDirectory);
    }

    @Test
    void detectsSourcesThatRunDuringReplay(@TempDir Path outputDirectory) throws Exception {
        var mutation = new Mutation("engine.worker.Attempt", "setReplaying(true)", "setReplaying(false)");
        MutantRuns.assertScenarioFails(
                ElasticScenarioTest.class, "appliesSlowReplayBeforeNewInput", List.of(mutation), "P2", outputDirectory);
    }

    private static Arguments createCase(String name, String promisePattern, Mutation... mutations) {
        return Arguments.of(named(name, List.of(mutations)), promisePattern);
    }
}
