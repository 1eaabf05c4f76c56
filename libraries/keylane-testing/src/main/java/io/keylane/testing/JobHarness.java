package io.keylane.testing;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.function.RecordOutcome;
import io.keylane.protocol.RecordCount;
import io.micrometer.core.instrument.Statistic;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job on a simulated cluster on the calling thread, with its sources and sinks replaced by memory. The workers,
 * storage nodes and coordinator are the real ones. A seed determines the delay of each storage response and the
 * interleaving of tasks, so a run replays exactly.
 *
 * <pre>{@code
 * JobHarness harness = JobHarness.builder(new AlertJob(), "in", "out").setSeed(seed).start();
 * harness.addRecords("payments", first, second);
 * harness.crashAndRestore();
 * harness.endInput();
 * assertEquals(expected, harness.getOutput(Alert.class));
 * }</pre>
 *
 * <p>A method that runs the job throws {@link AssertionError} if the job fails, or if the body of a keyed function is
 * not a pure function of its arguments. The harness holds no resources. Not thread-safe.
 */
public final class JobHarness {
    private final MemoryConnectors connectors;
    private final HarnessCluster cluster;

    private JobHarness(Builder builder) {
        JobErrors errors = new JobErrors(builder.seed);
        // The default clock starts at 0, which stands for the present.
        connectors = new MemoryConnectors(
                builder.partitionCount, builder.hasProcessingTime ? 0 : System.currentTimeMillis(), errors);
        cluster = new HarnessCluster(builder.seed, builder.processingTimeMillis, connectors, errors);
        restartJob(builder.job, builder.arguments);
    }

    /** {@code arguments} go to {@link Job#defineGraph}. No source or sink that they name is opened. */
    public static Builder builder(Job job, String... arguments) {
        return new Builder(job, List.of(arguments));
    }

    /** Appends records, of the type that the source emits, to its first partition. It does not run the job. */
    public void addRecords(String sourceName, Object... records) {
        addRecords(sourceName, List.of(records));
    }

    public void addRecords(String sourceName, List<?> records) {
        addPartitionRecords(sourceName, 0, records);
    }

    public void addPartitionRecords(String sourceName, int partition, List<?> records) {
        connectors.getSource(sourceName).appendRecords(partition, records);
    }

    void skipRecord(String sourceName, int partition, long offset) {
        cluster.skipRecord(sourceName, partition, offset);
    }

    /** Like {@link #updateBroadcast(String, long, Map)} with one entry. A null {@code value} removes {@code key}. */
    public void updateBroadcast(String stateName, long activationTimeMillis, Object key, @Nullable Object value) {
        updateBroadcast(stateName, activationTimeMillis, Collections.singletonMap(key, value));
    }

    /**
     * Processes the records so far, and then changes a broadcast state for reads from {@code activationTimeMillis} on. That time must be
     * later than each read so far, as it is on a cluster.
     */
    public void updateBroadcast(String stateName, long activationTimeMillis, Map<?, ?> entries) {
        MemorySource source = connectors.getBroadcastSource(stateName);
        runUntilIdle();
        source.appendRecords(
                0,
                entries.entrySet().stream()
                        .map(entry -> new BroadcastUpdate<Object, Object>(
                                entry.getKey(), entry.getValue(), activationTimeMillis))
                        .toList());
        runUntilIdle();
        if (cluster.countLateUpdates() > 0) {
            throw new IllegalArgumentException(
                    "activationTimeMillis=%d must be later than each earlier read of broadcast state '%s'"
                            .formatted(activationTimeMillis, stateName));
        }
    }

    /** Processes the records so far, raises the watermark of all partitions, and fires the timers that become due. */
    public void advanceEventTime(long watermarkMillis) {
        runUntilIdle();
        connectors.getSources().forEach(source -> source.appendWatermark(watermarkMillis));
        runUntilIdle();
    }

    /** Processes the records so far, advances the job's clock, and fires the timers that become due. */
    public void advanceProcessingTime(Duration duration) {
        if (duration.isNegative()) {
            throw new IllegalArgumentException("duration=%s must not be negative".formatted(duration));
        }
        runUntilIdle();
        cluster.advanceClock(duration.toMillis());
        connectors.getSources().forEach(source -> source.advanceClock(duration.toMillis()));
        runUntilIdle();
    }

    /** Ends the partitions of one source, and runs until idle. */
    public void endSource(String sourceName) {
        connectors.getSource(sourceName).endPartitions();
        runUntilIdle();
    }

    /** Ends all partitions, and runs until the job has finished: all timers have fired and all output is visible. */
    public void endInput() {
        connectors.getSources().forEach(MemorySource::endPartitions);
        cluster.runUntilFinished();
    }

    /** Runs until a checkpoint covers all input and all due timers, and its output is visible. */
    public void runUntilIdle() {
        cluster.runUntilIdle();
    }

    /**
     * Runs for a time that the seed chooses, so that recently added records may be unread, in flight, checkpointed or
     * published. Then all workers and storage nodes lose power, and restart from the last completed checkpoint.
     */
    public void crashAndRestore() {
        cluster.crashAndRestore();
    }

    /** Like {@link #crashAndRestore}, but the two workers restart with 1 to 4 tasks each. They start with 2. */
    public void rescaleWorkers(int tasksPerWorker) {
        cluster.rescaleWorkers(tasksPerWorker);
    }

    /** Processes the records so far, and continues on the stored state with another version of the job. */
    public void upgradeJob(Job job, String... arguments) {
        runUntilIdle();
        restartJob(job, List.of(arguments));
    }

    /**
     * Runs until idle, and returns all records of {@code recordClass} that any sink has published since the start. The
     * records of one key are in order. The order between keys depends on the seed.
     */
    public <T> List<T> getOutput(Class<T> recordClass) {
        runUntilIdle();
        return connectors.getDestination().selectRecords(sinkIndex -> true, recordClass);
    }

    /** Like {@link #getOutput(Class)} for one sink. The sink of the job's first {@code writeTo} call has index 0. */
    public <T> List<T> getOutput(int sinkIndex, Class<T> recordClass) {
        Objects.checkIndex(sinkIndex, connectors.getSinkCount());
        runUntilIdle();
        return connectors.getDestination().selectRecords(index -> index == sinkIndex, recordClass);
    }

    /** Runs until idle, and returns the number of records with {@code outcome} since the start, as {@code status} does. */
    public long getRecordCount(RecordOutcome outcome) {
        runUntilIdle();
        return cluster.getRecordCounts().stream()
                .filter(count -> count.outcome() == outcome)
                .mapToLong(RecordCount::count)
                .sum();
    }

    /**
     * Runs until idle, and returns the value of the functions' counter {@code name}, or the number of values in their histogram. It
     * covers all tasks and attempts, so a record that is replayed after a crash counts again.
     */
    public long getMetricCount(String name) {
        runUntilIdle();
        return (long) cluster.sumFunctionMeters(name, Statistic.COUNT);
    }

    /** Like {@link #getMetricCount}, for the sum of the values in a histogram. */
    public double getHistogramSum(String name) {
        runUntilIdle();
        return cluster.sumFunctionMeters(name, Statistic.TOTAL);
    }

    private void restartJob(Job job, List<String> arguments) {
        // The replaced sinks would hide a graph that a cluster refuses.
        JobGraph.buildGraph(job, arguments);
        cluster.startWorkers(connectors.replaceConnectors(job), arguments);
        runUntilIdle();
    }

    /** Collects the settings of a {@link JobHarness}. */
    public static final class Builder {
        private final Job job;
        private final List<String> arguments;
        private long seed;
        private int partitionCount = 1;
        private long processingTimeMillis;
        private boolean hasProcessingTime;

        private Builder(Job job, List<String> arguments) {
            this.job = job;
            this.arguments = arguments;
        }

        /** The default is 0. */
        public Builder setSeed(long newSeed) {
            seed = newSeed;
            return this;
        }

        /** Sets the number of partitions of each source. The default is 1. */
        public Builder setPartitionCount(int newPartitionCount) {
            if (newPartitionCount < 1) {
                throw new IllegalArgumentException("partitionCount=%d must be at least 1".formatted(newPartitionCount));
            }
            partitionCount = newPartitionCount;
            return this;
        }

        /**
         * Sets the job's clock at the start. Only {@link #advanceProcessingTime} changes it. Without this call it is 0, and
         * a record is future-dated only if it is also ahead of the real time.
         */
        public Builder setProcessingTime(long epochMillis) {
            processingTimeMillis = epochMillis;
            hasProcessingTime = true;
            return this;
        }

        public JobHarness start() {
            return new JobHarness(this);
        }
    }
}
