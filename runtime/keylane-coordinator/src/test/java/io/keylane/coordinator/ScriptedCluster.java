package io.keylane.coordinator;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.leader.Leader;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.protocol.message.EditMessage.EditDirective;
import io.keylane.protocol.message.EditMessage.EditRequest;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.runtime.Transport;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Three simulated coordinators with default timeouts, and scripted storage nodes and workers. */
final class ScriptedCluster {
    static final List<String> COORDINATOR_NAMES = List.of("coordinator-0", "coordinator-1", "coordinator-2");
    static final List<String> WORKER_NAMES = List.of("worker-0", "worker-1");

    final SimulatedCluster simulation;
    final List<ScriptedStorageNode> storageNodes = new ArrayList<>();
    SimulatedLog log;

    private final CoordinatorSettings settings;
    private final Map<String, Coordinator> coordinators = new TreeMap<>();

    ScriptedCluster(long seed, int storageNodeCount) {
        this(seed, storageNodeCount, CoordinatorSettings.Timeouts.DEFAULTS.shardMoveDelay());
    }

    ScriptedCluster(long seed, int storageNodeCount, Duration shardMoveDelay) {
        this(seed, storageNodeCount, shardMoveDelay, 16);
    }

    ScriptedCluster(long seed, int storageNodeCount, Duration shardMoveDelay, int keyGroupCount) {
        CoordinatorSettings.Timeouts defaults = CoordinatorSettings.Timeouts.DEFAULTS;
        simulation = new SimulatedCluster(seed);
        settings = new CoordinatorSettings(
                keyGroupCount,
                WORKER_NAMES.size(),
                storageNodeCount,
                CoordinatorSettings.Checkpoints.DEFAULTS,
                defaults.withFailureDetection(defaults.silence(), shardMoveDelay));
        startCoordinatorsWithEmptyLog();
        for (int index = 0; index < storageNodeCount; index++) {
            storageNodes.add(new ScriptedStorageNode(simulation.startNode("storage-" + index), COORDINATOR_NAMES));
        }
    }

    void startCoordinatorsWithEmptyLog() {
        log = new SimulatedLog(simulation, COORDINATOR_NAMES);
        COORDINATOR_NAMES.forEach(this::startCoordinator);
    }

    void startCoordinator(String name) {
        crashNode(name);
        coordinators.put(name, log.startCoordinator(simulation.startNode(name), settings));
    }

    /** Starts a new process under {@code name}, after crashing the old one. */
    ScriptedWorker startWorker(String name) {
        crashNode(name);
        return new ScriptedWorker(simulation.startNode(name), COORDINATOR_NAMES);
    }

    /** Replaces both workers. The new processes take longer to start than the disconnect hints take to arrive. */
    List<ScriptedWorker> startWorkers() {
        crashWorkers();
        runForMillis(10);
        return WORKER_NAMES.stream().map(this::startWorker).toList();
    }

    void crashWorkers() {
        WORKER_NAMES.forEach(this::crashNode);
    }

    /** Imports no entries, and returns the last directive. */
    EditDirective runImport(ImportPlan plan, long[] keyGroupWatermarks) {
        return runImport("job", plan, keyGroupWatermarks);
    }

    EditDirective runImport(String jobName, ImportPlan plan, long[] keyGroupWatermarks) {
        List<EditDirective> directives = new ArrayList<>();
        Transport tool = simulation.startNode("tool").getTransport();
        tool.setHandler((senderName, message) -> directives.add((EditDirective) message));
        var request = new EditRequest(jobName, 1, plan, 0, 0, null, null, null);
        runForMillis(2000);
        for (int requestCount = 0; requestCount < 30; requestCount++) {
            tool.sendMessage(log.getLeaderName(), request);
            runForMillis(100);
            var grant = directives.get(directives.size() - 1).grant();
            if (grant != null) {
                request = new EditRequest(
                        jobName, 1, plan, grant.jobId(), grant.attempt(), null, keyGroupWatermarks, null);
            }
        }
        return directives.get(directives.size() - 1);
    }

    void crashNode(String name) {
        SimulatedNode node = simulation.findRunningNode(name);
        if (node != null) {
            node.crash();
        }
    }

    Coordinator getCoordinator(String name) {
        return coordinators.get(name);
    }

    Leader getLeader() {
        return coordinators.get(log.getLeaderName()).getLeader();
    }

    JobRecord getJob() {
        return log.getCommittedState().findJob("job");
    }

    StatusResponse getStatus() {
        return getLeader().getStatus("job");
    }

    List<CheckpointSummary> getCheckpoints() {
        return getLeader().listCheckpoints("job", null, Integer.MAX_VALUE).checkpoints();
    }

    void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    void runUntil(BooleanSupplier condition, long timeoutMillis) {
        simulation.runUntil(condition, Duration.ofMillis(timeoutMillis));
    }

    void runUntilState(JobState state, int attempt) {
        runUntil(
                () -> getJob() != null
                        && getJob().attempt().number() == attempt
                        && coordinators.get(log.getLeaderName()).isLeader()
                        && getStatus().attempt() == attempt
                        && getStatus().jobState() == state,
                20_000);
    }
}
