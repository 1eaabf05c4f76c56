package io.keylane.simulation.fullsize;

import io.keylane.coordinator.Coordinator;
import io.keylane.coordinator.CoordinatorConfiguration;
import io.keylane.coordinator.CoordinatorRole;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.ConfigurationFile;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.storage.StorageNode;
import io.keylane.storage.latency.LatencyEnvironment;
import io.keylane.storage.latency.LatencyProfile;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.worker.WorkerConfiguration;
import io.keylane.worker.WorkerRole;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;

/** The production code of all nodes on {@link Machine}s, with the product's settings. Kafka and Raft are models. */
final class FullSizeCluster {
    private static final NetworkConditions NETWORK = new NetworkConditions(300_000, 1_500_000, 0, 0, 0, 0);
    private static final Duration MAX_RAFT_DELAY = Duration.ofMillis(10);

    record WorkerProcess(Machine machine, Worker worker, MeterRegistry meters) {}

    final FullSizeOptions options;
    final SimulatedCluster simulation;
    final PaymentTopic payments;
    final ScoreTopic scores;
    final List<WorkerProcess> workers = new ArrayList<>();
    private final List<Machine> machines = new ArrayList<>();
    private final Map<String, Coordinator> coordinatorsByName = new HashMap<>();
    private final SimulatedLog log;

    /** Returns after the first checkpoint. */
    FullSizeCluster(FullSizeOptions options) {
        this.options = options;
        Configuration configuration = loadConfiguration(options);
        simulation = new SimulatedCluster(options.seed);
        simulation.setDefersEffects(true);
        simulation.getNetwork().setConditions(NETWORK);
        var brokers = new Brokers(addMachines(MachineRole.BROKER, options.getBrokerCount()), simulation.createRandom());
        payments = new PaymentTopic(simulation, options, brokers);
        scores = new ScoreTopic(simulation, options, brokers, payments);
        List<Machine> coordinators = addMachines(MachineRole.COORDINATOR, 3);
        List<NodeEndpoint> endpoints =
                coordinators.stream().map(Machine::getEndpoint).toList();
        log = new SimulatedLog(
                simulation, endpoints.stream().map(NodeEndpoint::name).toList());
        log.setConditions(
                new SimulatedLog.Conditions(0, MAX_RAFT_DELAY, MAX_RAFT_DELAY, Duration.ofMillis(400), Duration.ZERO));
        coordinators.forEach(machine -> coordinatorsByName.put(
                machine.getEndpoint().name(),
                log.startCoordinator(machine.node, machine, CoordinatorConfiguration.createSettings(configuration))));
        addMachines(MachineRole.STORAGE, options.getStorageNodeCount())
                .forEach(machine -> startStorageNode(machine, endpoints));
        addMachines(MachineRole.WORKER, options.workerCount)
                .forEach(machine -> startWorker(machine, endpoints, configuration));
        simulation.runUntil(this::isJobRunning, Duration.ofMinutes(1));
    }

    List<Machine> listMachines(MachineRole role) {
        return machines.stream().filter(machine -> machine.role == role).toList();
    }

    Machine getLeader() {
        return machines.stream()
                .filter(machine -> machine.getEndpoint().name().equals(log.getLeaderName()))
                .findFirst()
                .orElseThrow();
    }

    StatusResponse getStatus() {
        return coordinatorsByName.get(log.getLeaderName()).getLeader().getStatus(null, false);
    }

    void scheduleStalls(int secondCount) {
        var recordedStalls = new RecordedStalls(simulation.createRandom());
        // The coordinators lost almost no time, and SimulatedLog would drop a proposal during a stall.
        for (Machine machine : machines.stream()
                .filter(other -> other.role != MachineRole.COORDINATOR)
                .toList()) {
            recordedStalls.scheduleStalls(machine, listMachines(machine.role).indexOf(machine), secondCount);
        }
    }

    private boolean isJobRunning() {
        JobRecord job = log.getCommittedState().findJob(ScoringJob.NAME);
        return job != null && job.hasAttemptCompletedCheckpoint();
    }

    private static Configuration loadConfiguration(FullSizeOptions options) {
        Stream<String> size = Stream.of(
                "cluster.expected-workers=" + options.workerCount,
                "cluster.expected-storage-nodes=" + options.getStorageNodeCount(),
                "worker.tasks=10",
                "worker.threads=" + MachineRole.WORKER.coreCount);
        return ConfigurationFile.fromOverrides(
                Stream.concat(size, options.settings.stream()).toList(),
                Stream.concat(new CoordinatorRole().getSettings().stream(), new WorkerRole().getSettings().stream())
                        .toList());
    }

    private List<Machine> addMachines(MachineRole role, int count) {
        IntStream.range(0, count)
                .forEach(index -> machines.add(new Machine(
                        simulation,
                        role,
                        "%s-%03d".formatted(role.getLabel(), index),
                        role == MachineRole.COORDINATOR ? options.leaderCostFactor : 1)));
        return listMachines(role);
    }

    private void startStorageNode(Machine machine, List<NodeEndpoint> coordinators) {
        // An epoch has fewer reads than at the full rate, but as often one whose first attempt and hedge are both slow.
        var profile = LatencyProfile.parse(String.format(
                Locale.ROOT, "uniform:2ms-10ms,%.1f%%=uniform:50ms-60ms", 1.2 * Math.sqrt(options.scale)));
        var disk = new SimulatedDisk();
        var storageNode = new StorageNode(
                new LatencyEnvironment(machine, StorageSettings.DEFAULT, profile),
                coordinators,
                "",
                StorageSettings.DEFAULT,
                disk,
                disk,
                new SimpleMeterRegistry());
        machine.getMainLoop().execute(storageNode::start);
    }

    private void startWorker(Machine machine, List<NodeEndpoint> coordinators, Configuration configuration) {
        WorkerSettings configured = WorkerConfiguration.createWorkerSettings(configuration);
        WorkerSettings settings =
                configured.withExchange(configured.exchange().withMaxPushingLaneCount(options.maxPushingLaneCount));
        Supplier<PreparedJob> prepareJob = () -> PreparedJob.prepareJob(
                new ScoringJob(payments, scores, machine, options.scale, options.shufflesCards),
                List.of(),
                WorkerConfiguration.countExecutionUnits(configuration));
        var meters = new SimpleMeterRegistry();
        var worker = new Worker(
                machine,
                coordinators,
                prepareJob.get(),
                configuration.get(WorkerConfiguration.LOCAL_RECOVERY) ? prepareJob.get() : null,
                settings,
                meters,
                Assertions::fail);
        workers.add(new WorkerProcess(machine, worker, meters));
        machine.getMainLoop().execute(worker::start);
    }
}
