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

/** Shows that the random runs detect bugs: each case breaks one line of production code. */
class PlantedBugTest {
    static Stream<Arguments> createMutations() {
        return Stream.of(
                createCase(
                        "acknowledge before fsync",
                        "P2",
                        new Mutation(
                                "storage.replica.SegmentStager",
                                "job.getLog().runWhenDurable(() -> sendResponse(",
                                "context.runOnMainLoop(() -> sendResponse(")),
                createCase(
                        "skip fencing the streams of removed workers",
                        "P3",
                        new Mutation("engine.output.Publisher", "assignment.takeover().streamCount()", "0")),
                createCase(
                        "drop timer changes during a scan",
                        "P4",
                        new Mutation(
                                "engine.timer.TimerService",
                                "Math.min(releasableEpoch, timers.scanFloorEpoch)",
                                "releasableEpoch")),
                createCase(
                        "run a chained fragment in arrival order",
                        "P1",
                        new Mutation("engine.chain.FragmentInput", "Collections.sort(keys);", "")),
                createCase(
                        "treat a partition as idle before its timeout",
                        "P4",
                        new Mutation("engine.source.IdlePartitions", "timeout.toNanos());", "timeout.toNanos() / 8);")),
                createCase(
                        "pass an undelayed watermark to a chained operator",
                        "P[14]",
                        new Mutation("engine.chain.ChainedTask", "factory.graph().getOutputDelayMillis(index)", "0")),
                createCase(
                        "never shrink the cache",
                        "P5",
                        new Mutation(
                                "engine.task.TaskState",
                                "fragment.getIndex(), limits.stateCacheBytes())",
                                "fragment.getIndex(), 1 << 24)")),
                createCase(
                        "drop the read floor",
                        "P1",
                        new Mutation(
                                "engine.task.TaskBudgets",
                                "client.setReadFloor(",
                                "java.util.Objects.requireNonNull(")),
                createCase(
                        "fire a timer 1 ms early",
                        "P4",
                        new Mutation(
                                "engine.timer.TimerService",
                                "getTimerUpperBound(watermark)",
                                "getTimerUpperBound(watermark + 1)")));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("createMutations")
    void detectsPlantedBug(Mutation mutation, String promisePattern, @TempDir Path outputDirectory) throws Exception {
        MutantRuns.assertViolation("runSeed", List.of(mutation), promisePattern + ": .*", outputDirectory);
    }

    /** Runs that end at one checkpoint represent it only together, so a copy must not replace some of them. */
    @Test
    void detectsRunsThatKeepAnOutdatedEndCheckpoint(@TempDir Path outputDirectory) throws Exception {
        Mutation mutation = new Mutation(
                "store.lsm.core.Shard",
                "run.getEndCheckpoint().equals(oldEnd)",
                "run.getEndCheckpoint().equals(oldEnd) && (run == view.runs()[0] || oldEnd.equals(CheckpointId.INITIAL))");
        MutantRuns.assertViolation(
                "runStoreSeed", List.of(mutation), "P2: .*|.* found replicas that differ", outputDirectory);
    }

    @Test
    void detectsLookupOfExpiredEntries(@TempDir Path outputDirectory) throws Exception {
        Mutation mutation = new Mutation(
                "coordinator.leader.LookupSubscribers",
                "eventTime.getExpiryWatermark(operator, shard, keyGroupWatermarks)",
                "Long.MIN_VALUE");
        MutantRuns.assertViolation("runLookupSeed", List.of(mutation), "P2: A lookup of .*", outputDirectory);
    }

    @Test
    void detectsLookupThatIgnoresItsFloor(@TempDir Path outputDirectory) throws Exception {
        Mutation mutation = new Mutation("storage.lookup.LookupTask", "query.floor()", "CheckpointId.INITIAL");
        Mutation withoutClientCheck = new Mutation(
                "stateclient.lookup.LookupClient", "view != null && key.minimum.isAfter(view.getPosition())", "false");
        MutantRuns.assertViolation(
                "runLookupSeed", List.of(mutation, withoutClientCheck), "P2: A lookup with minimum.*", outputDirectory);
    }

    @Test
    void detectsFlushThatLeavesEntryCacheOutdated(@TempDir Path outputDirectory) throws Exception {
        Mutation mutation = new Mutation("store.lsm.write.Flusher", "CachedLookups.updateCells(", "List.of(");
        MutantRuns.assertViolation("runStoreSeed", List.of(mutation), "P1: .*", outputDirectory);
    }

    private static Arguments createCase(String name, String promisePattern, Mutation mutation) {
        return Arguments.of(named(name, mutation), promisePattern);
    }
}
