package io.keylane.coordinator;

import io.keylane.protocol.Placement;
import java.time.Duration;

/**
 * The timeouts and limits of a coordinator.
 *
 * @param keyGroupCount the key group count of a new job, or {@link #AUTOMATIC_KEY_GROUP_COUNT}
 * @param expectedWorkerCount a job without running workers waits for this many, or for the startup grace period
 * @param expectedStorageNodeCount a new job waits for this many, or for the startup grace period and three
 */
public record CoordinatorSettings(
        int keyGroupCount,
        int expectedWorkerCount,
        int expectedStorageNodeCount,
        Checkpoints checkpoints,
        Timeouts timeouts,
        Balancing balancing) {
    public static final int AUTOMATIC_KEY_GROUP_COUNT = 0;
    public static final CoordinatorSettings DEFAULTS = new CoordinatorSettings(
            AUTOMATIC_KEY_GROUP_COUNT, 1, Placement.REPLICA_COUNT, Checkpoints.DEFAULTS, Timeouts.DEFAULTS);

    public CoordinatorSettings(
            int keyGroupCount,
            int expectedWorkerCount,
            int expectedStorageNodeCount,
            Checkpoints checkpoints,
            Timeouts timeouts) {
        this(keyGroupCount, expectedWorkerCount, expectedStorageNodeCount, checkpoints, timeouts, Balancing.DEFAULTS);
    }

    public boolean isKeyGroupCountAutomatic() {
        return keyGroupCount == AUTOMATIC_KEY_GROUP_COUNT;
    }

    /**
     * @param period the time that one load profile covers
     * @param periodCount the consecutive periods in which a task must be saturated, and a new layout better; with 0,
     *     assignments ignore the load
     * @param minUtilization the fraction of time above which a running task is saturated
     * @param minGain the fraction by which a new layout must lower the load of the busiest task
     * @param minWarmUpRate the keyed records per task and second above which a cold worker warms up before it joins
     * @param maxMovesPerNode the shards that one storage node copies at a time, unless it replaces a lost replica
     */
    public record Balancing(
            Duration period,
            int periodCount,
            double minUtilization,
            double minGain,
            double minWarmUpRate,
            int maxMovesPerNode) {
        public static final Balancing DEFAULTS = new Balancing(Duration.ofSeconds(5), 6, 0.6, 0.15, 1000, 32);

        /** A zero {@code delay} turns rebalancing off. */
        public Balancing withLimits(Duration delay, int newMaxMovesPerNode) {
            return new Balancing(
                    delay.dividedBy(periodCount),
                    delay.isZero() ? 0 : periodCount,
                    minUtilization,
                    minGain,
                    minWarmUpRate,
                    newMaxMovesPerNode);
        }
    }

    /**
     * @param timeout the time after which a checkpoint is declined, if a later one has been triggered
     * @param maxInProgressCount the limit of triggered checkpoints without an outcome; with declined ones, at most
     *     twice as many epochs are open
     * @param isIntervalAdaptive whether {@code interval} is only the initial value
     */
    public record Checkpoints(
            Duration interval,
            Duration timeout,
            int maxInProgressCount,
            boolean isIntervalAdaptive,
            CheckpointMode mode) {
        public static final Checkpoints DEFAULTS = new Checkpoints(Duration.ofMillis(50), Duration.ofSeconds(5), 8);

        public Checkpoints(Duration fixedInterval, Duration timeout, int maxInProgressCount) {
            this(fixedInterval, timeout, maxInProgressCount, false, CheckpointMode.ALIGNED);
        }

        public Checkpoints withMode(CheckpointMode newMode) {
            return new Checkpoints(interval, timeout, maxInProgressCount, isIntervalAdaptive, newMode);
        }
    }

    /**
     * @param tick the period of all checks that depend on time, except the checkpoint interval
     * @param silence the time without a report after which a node is dead
     * @param disconnect the time without a report after a disconnect hint, after which a node is dead
     * @param proposal the time after which the leader assumes that its proposal is lost
     * @param startupGrace the longest wait for the expected workers or storage nodes
     * @param joinDelay the time without a further joining or leaving worker, after which the assignment changes
     * @param initialBackoff the delay of the restart after a first failure; it doubles with each further one
     * @param maxBackoff the limit of that delay; three times as long without a failure resets it
     * @param shardMoveDelay the time for which a storage node is unavailable before its shards move
     */
    public record Timeouts(
            Duration tick,
            Duration silence,
            Duration disconnect,
            Duration proposal,
            Duration startupGrace,
            Duration joinDelay,
            Duration initialBackoff,
            Duration maxBackoff,
            Duration shardMoveDelay,
            Duration pinLease) {
        public static final Timeouts DEFAULTS = new Timeouts(
                Duration.ofMillis(50),
                Duration.ofMillis(1500),
                Duration.ofMillis(400),
                Duration.ofSeconds(1),
                Duration.ofSeconds(10),
                Duration.ofSeconds(1),
                Duration.ofMillis(100),
                Duration.ofSeconds(10),
                Duration.ofMinutes(10),
                Duration.ofSeconds(60));

        public Timeouts withFailureDetection(Duration newSilence, Duration newShardMoveDelay) {
            return new Timeouts(
                    tick,
                    newSilence,
                    disconnect,
                    proposal,
                    startupGrace,
                    joinDelay,
                    initialBackoff,
                    maxBackoff,
                    newShardMoveDelay,
                    pinLease);
        }
    }
}
