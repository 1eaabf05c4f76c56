package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Named.named;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the random runs detect bugs: each case breaks one line of production code. */
class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 1000;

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
                                "engine.task.TaskComponents",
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
        assertViolation("runSeed", mutation, promisePattern + ": .*", outputDirectory);
    }

    /** Runs that end at one checkpoint represent it only together, so a copy must not replace some of them. */
    @Test
    void detectsRunsThatKeepAnOutdatedEndCheckpoint(@TempDir Path outputDirectory) throws Exception {
        Mutation mutation = new Mutation(
                "store.lsm.Shard",
                "run.getEndCheckpoint().equals(oldEnd)",
                "run.getEndCheckpoint().equals(oldEnd) && (run == view.runs()[0] || oldEnd.equals(CheckpointId.INITIAL))");
        assertViolation("runStoreSeed", mutation, "P2: .*|.* found replicas that differ", outputDirectory);
    }

    @Test
    void detectsFlushThatLeavesEntryCacheOutdated(@TempDir Path outputDirectory) throws Exception {
        Mutation mutation = new Mutation("store.lsm.Flusher", "CachedLookups.updateCells(", "List.of(");
        assertViolation("runStoreSeed", mutation, "P1: .*", outputDirectory);
    }

    private static void assertViolation(
            String methodName, Mutation mutation, String messagePattern, Path outputDirectory) throws Exception {
        try (URLClassLoader loader = mutation.createClassLoader(outputDirectory)) {
            Method runSeed = loader.loadClass(RandomRun.class.getName()).getMethod(methodName, long.class);

            List<Callable<String>> runs = LongStream.range(0, MAX_SEED_COUNT)
                    .<Callable<String>>mapToObj(seed -> () -> {
                        String message = findViolation(runSeed, seed);
                        assertThat(message).matches("(?s)" + messagePattern);
                        return message;
                    })
                    .toList();
            // Unlike a parallel stream, this does not wait for the other running seeds, some of which take many
            // seconds.
            ExecutorService executor =
                    Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
            try {
                assertThatCode(() -> executor.invokeAny(runs))
                        .as("a seed fails with %s", messagePattern)
                        .doesNotThrowAnyException();
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Returns the message of the run's failure, or an empty string. */
    private static String findViolation(Method runSeed, long seed) {
        try {
            runSeed.invoke(null, seed);
            return "";
        } catch (InvocationTargetException exception) {

            return String.valueOf(exception.getCause().getMessage());
        } catch (IllegalAccessException exception) {
            throw new LinkageError("Cannot call " + runSeed, exception);
        }
    }

    private static Arguments createCase(String name, String promisePattern, Mutation mutation) {
        return Arguments.of(named(name, mutation), promisePattern);
    }
}
