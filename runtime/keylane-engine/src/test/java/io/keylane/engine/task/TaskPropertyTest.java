package io.keylane.engine.task;

import static io.keylane.engine.model.Choices.chooseOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.engine.flow.OverloadException;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.engine.model.EncodingSink;
import io.keylane.engine.model.InputGenerator;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.model.InputRecord;
import io.keylane.engine.model.JobModel;
import io.keylane.engine.model.Observation;
import io.keylane.engine.model.Program;
import io.keylane.engine.model.ProgramJob;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.engine.model.Seeds;
import io.keylane.engine.model.SimulatedService;
import io.keylane.engine.model.StoredEntry;
import io.keylane.protocol.testing.SimulatedCluster;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskPropertyTest {
    private static final int SEED_COUNT = 340;

    /** Later seeds run with a worker's input windows. The earlier ones also cover input far above a task's limit. */
    private static final int FIRST_SEED_WITH_WINDOWS = 300;

    private static final int TIMER_BATCH_SEED_COUNT = 100;
    private static final int MAP_RANGE_SEED_COUNT = 100;
    private static final int TIMER_BATCH_SIZE = 60;
    private static final int STEP_COUNT = 40;
    private static final int MAX_TASK_COUNT = 4;
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(5);

    @Test
    void matchesSynchronousInterpreterOnRandomPrograms() {
        Seeds.runSeeds(SEED_COUNT, seed -> runRandomProgram(seed, UnaryOperator.identity(), false));
    }

    @Test
    void matchesSynchronousInterpreterWithDeferredTimers() {
        Seeds.runSeeds(
                TIMER_BATCH_SEED_COUNT,
                seed -> runRandomProgram(seed, program -> program.withTimerBatches(TIMER_BATCH_SIZE), false));
    }

    @Test
    void matchesSynchronousInterpreterWithMapRanges() {
        Seeds.runSeeds(MAP_RANGE_SEED_COUNT, seed -> runRandomProgram(seed, Program::withMapRanges, false));
    }

    /** These seeds have a slow key, which may cause a rollback. */
    @ParameterizedTest
    @ValueSource(longs = {720625, 773188, 991001, 991093, 991228})
    void matchesSynchronousInterpreterWithSlowKey(long seed) {
        runRandomProgram(seed, UnaryOperator.identity(), true);
    }

    /** These seeds have a slow key, which causes a rollback only without input windows. */
    @ParameterizedTest
    @ValueSource(longs = {424, 679})
    void needsNoRollbackWithInputWindows(long seed) {
        runRandomProgram(seed, Program::withMapRanges, false);
        runRandomProgram(seed, Program::withMapRanges, true);
    }

    private static void runRandomProgram(long seed, UnaryOperator<Program> variant, boolean permitsRollback) {
        SimulatedCluster simulation = new SimulatedCluster(seed);
        RandomGenerator random = simulation.createRandom();
        Program program = variant.apply(Program.createRandom(random));
        boolean hasTimerBatches = program.features().timerBatchSize() > 1;
        InputLog<InputRecord> input = new InputLog<>(chooseOne(random, 1, 2, 4));
        InputGenerator generator = new InputGenerator(input, random, simulation::getNanos);
        AtomicLong progressNanos = new AtomicLong();
        ProgramJob job = new ProgramJob(
                program,
                input,
                EncodingSink.NO_DESTINATION,
                () -> progressNanos.set(simulation.getNanos()),
                new SimulatedService(simulation));
        int keyGroupCount = chooseOne(random, 1, 4, 9);
        int maxTaskCount = Math.min(keyGroupCount, MAX_TASK_COUNT);
        TaskCluster cluster = new TaskCluster(
                simulation,
                () -> JobGraph.buildGraph(job, List.of()),
                keyGroupCount,
                RandomLimits.createLimits(random),
                TaskTiming.createRandom(random));
        JobModel model = new JobModel(program, generator, cluster.getPositions(), keyGroupCount);
        AtomicReference<List<Object>> lastContents = new AtomicReference<>();

        cluster.hasInputWindows = seed >= FIRST_SEED_WITH_WINDOWS && !permitsRollback;
        if (permitsRollback) {
            restartAfterOverload(cluster, program.features().isChained());
        }
        cluster.setCheckpointListener(checkpoint -> {
            boolean hasOutput = checkpoint.outboxes().stream().anyMatch(outbox -> outbox.length > 0);
            if (hasOutput) {
                progressNanos.set(simulation.getNanos());
            }

            // Most checkpoints of a slow run have no output and equal the previous one, which has passed.
            List<Object> contents = describeContents(cluster, checkpoint);
            if (!contents.equals(lastContents.getAndSet(contents)) || hasOutput) {
                checkCheckpoint(cluster, model, checkpoint);
            }
        });

        double restartProbability = chooseOne(random, 0.0, 0.05, 0.2);
        double pauseProbability = chooseOne(random, 0.0, 0.2);
        // A chain multiplies the timers of two operators. With the most timers and all records, one run would take
        // minutes.
        boolean isDenseChain = program.features().hasChainedOperator()
                && program.maxOperationCount() * program.timerProbability() >= 3;
        int maxRecordBound = isDenseChain ? 4 : Integer.MAX_VALUE;
        int maxStepMillis = chooseOne(random, 5, 30, 150);
        cluster.startAttempt(1 + random.nextInt(maxTaskCount));
        for (int step = 0; step < STEP_COUNT; step++) {
            generator.appendRecords(
                    random.nextInt(hasTimerBatches ? 2 : Math.min(maxRecordBound, chooseOne(random, 2, 10, 40))));
            for (TaskHost host : cluster.getHosts()) {
                boolean isPaused = random.nextDouble() < pauseProbability;
                host.callTask(task -> task.setPaused(isPaused));
            }
            simulation.runFor(Duration.ofMillis(1 + random.nextInt(maxStepMillis)));
            if (random.nextDouble() < restartProbability) {
                cluster.startAttempt(1 + random.nextInt(maxTaskCount));
            }
        }
        cluster.getHosts().forEach(host -> host.callTask(task -> task.setPaused(false)));

        long deadlineNanos = simulation.getNanos() + CATCH_UP_TIMEOUT.toNanos();
        while (!model.isCaughtUp()) {
            if (simulation.getNanos() > deadlineNanos
                    || simulation.getNanos() - progressNanos.get() > PROGRESS_TIMEOUT.toNanos()) {
                throw new PromiseViolation(
                        PromiseViolation.Promise.P5, "No progress: %s %s", model.describeProgress(), cluster.limits);
            }
            simulation.runFor(Duration.ofMillis(50));
        }
    }

    /**
     * Without input windows, an exchange can deliver all input to one slow key. That may cause one rollback
     * per keyed fragment. Any other failure fails the test.
     */
    private static void restartAfterOverload(TaskCluster cluster, boolean isChained) {
        ReplayMarks marks = new ReplayMarks();
        cluster.replayMarks = () -> marks;
        AtomicInteger rollbackCount = new AtomicInteger();
        cluster.setFailureListener(failure -> {
            int taskCount = cluster.getHosts().size();
            assertThat(failure.message()).contains(OverloadException.class.getName());
            assertThat(isChained || taskCount > 1)
                    .as("an exchange precedes %s", failure)
                    .isTrue();
            assertThat(rollbackCount.incrementAndGet()).as("rollbackCount").isLessThanOrEqualTo(isChained ? 2 : 1);
            cluster.simulation.schedule(0, () -> cluster.startAttempt(taskCount));
        });
    }

    private static List<Object> describeContents(TaskCluster cluster, TaskCluster.Checkpoint checkpoint) {
        return List.of(
                checkpoint.positions(),
                LongBuffer.wrap(checkpoint.keyGroupWatermarks()),
                cluster.storage.getWriteCount());
    }

    private static void checkCheckpoint(TaskCluster cluster, JobModel model, TaskCluster.Checkpoint checkpoint) {
        List<Observation> outputs = checkpoint.outboxes().stream()
                .flatMap(outbox -> EncodingSink.decodeOutbox(outbox, Observation::read).stream())
                .toList();
        List<JobModel.ShardState> shards = model.checkCheckpoint(
                checkpoint.positions(), checkpoint.keyGroupWatermarks(), checkpoint.eventTime(), outputs, true);
        for (int shard = 0; shard < shards.size(); shard++) {
            List<StoredEntry> entries =
                    StoredEntry.decodeEntries(cluster.storage.readLatestEntries(shard), cluster.catalog);
            shards.get(shard).checkEntries(entries, "shard=" + shard);
        }
    }
}
