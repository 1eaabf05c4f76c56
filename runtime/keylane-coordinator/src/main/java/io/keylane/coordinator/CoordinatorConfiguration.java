package io.keylane.coordinator;

import io.keylane.coordinator.raft.RaftSettings;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.node.config.SettingParsers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The settings of the coordinator role. Give all coordinators the same values; the leader's apply. */
public final class CoordinatorConfiguration {
    public static final Setting<Optional<Duration>> CHECKPOINT_INTERVAL = new Setting<>(
            "checkpoint.interval",
            "auto",
            "The time between two checkpoints. Output becomes visible once per checkpoint. With auto, 30 to"
                    + " 100 ms: shorter while checkpoints take longer, for a p99 latency of 250 ms.",
            SettingParsers.createOptionalParser("auto", SettingParsers.createDurationParser("5ms", "10m")));
    /** auto keeps a slow worker from delaying the others. Make it the default when it has passed the checks of journal/elastic-by-default.md. */
    public static final Setting<CheckpointMode> CHECKPOINT_MODE = new Setting<>(
            "checkpoint.mode",
            "aligned",
            "With aligned, each checkpoint waits for all workers. With elastic, each worker commits by itself."
                    + " auto is elastic unless all workers have a backlog. A change applies from the next attempt.",
            CheckpointMode::parseMode);

    public static final Setting<Duration> CHECKPOINT_TIMEOUT = new Setting<>(
            "checkpoint.timeout",
            "5s",
            "The time after which an incomplete checkpoint is declined.",
            SettingParsers.createDurationParser("100ms", "60m"));
    public static final Setting<Integer> MAX_CHECKPOINTS_IN_PROGRESS = new Setting<>(
            "checkpoint.max-in-progress",
            "8",
            "The number of checkpoints that may overlap.",
            SettingParsers.createIntParser(1, 64));
    public static final Setting<Integer> EXPECTED_WORKERS = new Setting<>(
            "cluster.expected-workers",
            "1",
            "A job without running workers waits for this many, until none has arrived for 10 s, and at most 60 s.",
            SettingParsers.createIntParser(1, 10_000));
    public static final Setting<Duration> FAILURE_TIMEOUT = new Setting<>(
            "coordinator.failure-timeout",
            "1500ms",
            "The time without a report after which a worker or storage node is dead.",
            SettingParsers.createDurationParser("500ms", "10m"));
    public static final Setting<Duration> SHARD_MOVE_DELAY = new Setting<>(
            "coordinator.shard-move-delay",
            "10m",
            "The time for which a storage node is dead before its shards move. A whole zone gets 12 times as long, and a failed disk at most 30 s.",
            SettingParsers.createDurationParser("1s", "1440m"));
    public static final Setting<Integer> SHARD_MOVES_PER_NODE = new Setting<>(
            "coordinator.shard-moves-per-node",
            "32",
            "The shards of one job that a storage node copies at a time when nodes are added or decommissioned.",
            SettingParsers.createIntParser(1, 32_768));
    public static final Setting<Optional<Duration>> REBALANCE_DELAY = new Setting<>(
            "coordinator.rebalance-delay",
            "30s",
            "The time for which a task is saturated before its work moves to other tasks. With off, assignments ignore the load.",
            SettingParsers.createOptionalParser("off", SettingParsers.createDurationParser("3s", "1440m")));
    public static final Setting<Duration> ELECTION_TIMEOUT = new Setting<>(
            "coordinator.election-timeout",
            "400ms",
            "The shortest time without a leader's message after which a coordinator stands for election.",
            SettingParsers.createDurationParser("200ms", "60s"));

    static final List<Setting<?>> ALL = List.of(
            CHECKPOINT_INTERVAL,
            CHECKPOINT_MODE,
            CHECKPOINT_TIMEOUT,
            MAX_CHECKPOINTS_IN_PROGRESS,
            CommonSettings.KEY_GROUPS,
            EXPECTED_WORKERS,
            CommonSettings.EXPECTED_STORAGE_NODES,
            FAILURE_TIMEOUT,
            SHARD_MOVE_DELAY,
            SHARD_MOVES_PER_NODE,
            REBALANCE_DELAY,
            ELECTION_TIMEOUT);

    private CoordinatorConfiguration() {}

    public static CoordinatorSettings createSettings(Configuration configuration) {
        return new CoordinatorSettings(
                configuration.get(CommonSettings.KEY_GROUPS).orElse(CoordinatorSettings.AUTOMATIC_KEY_GROUP_COUNT),
                configuration.get(EXPECTED_WORKERS),
                configuration.get(CommonSettings.EXPECTED_STORAGE_NODES),
                new CoordinatorSettings.Checkpoints(
                        configuration
                                .get(CHECKPOINT_INTERVAL)
                                .orElse(CoordinatorSettings.Checkpoints.DEFAULTS.interval()),
                        configuration.get(CHECKPOINT_TIMEOUT),
                        configuration.get(MAX_CHECKPOINTS_IN_PROGRESS),
                        configuration.get(CHECKPOINT_INTERVAL).isEmpty(),
                        configuration.get(CHECKPOINT_MODE)),
                CoordinatorSettings.Timeouts.DEFAULTS.withFailureDetection(
                        configuration.get(FAILURE_TIMEOUT), configuration.get(SHARD_MOVE_DELAY)),
                CoordinatorSettings.Balancing.DEFAULTS.withLimits(
                        configuration.get(REBALANCE_DELAY).orElse(Duration.ZERO),
                        configuration.get(SHARD_MOVES_PER_NODE)));
    }

    static RaftSettings createRaftSettings(Configuration configuration) {
        RaftSettings defaults = RaftSettings.DEFAULTS;
        return new RaftSettings(
                configuration.get(ELECTION_TIMEOUT), defaults.snapshotEntryCount(), defaults.segmentBytes());
    }
}
