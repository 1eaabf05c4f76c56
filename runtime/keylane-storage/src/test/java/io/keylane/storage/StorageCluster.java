package io.keylane.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.StorageDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.SealMessage.FenceRequest;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.latency.LatencyEnvironment;
import io.keylane.storage.latency.LatencyProfile;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.runtime.StoreProvider;
import io.keylane.storage.testing.SimulatedDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Four simulated storage nodes and a scripted coordinator. Nodes a, b and c start as the replicas of all shards. */
final class StorageCluster {
    static final List<String> NODES = List.of("a", "b", "c", "d");
    static final List<String> REPLICAS = NODES.subList(0, 3);
    static final List<String> FOLLOWERS = List.of("follower-1", "follower-2");
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Small enough that a few epochs rotate and trim the log, spill staged segments and page each transfer. */
    static final StorageSettings SMALL_SETTINGS = StorageSettings.DEFAULT
            .withLog(new StorageSettings.Log(8 << 10, 24 << 10, 24 << 10))
            .withStaging(new StorageSettings.Staging(256, 32 << 10, 1 << 20, MILLISECONDS.toNanos(1000)))
            .withReads(new StorageSettings.Reads(MILLISECONDS.toNanos(2), MILLISECONDS.toNanos(50), 4, 1 << 20, 256))
            .withRepair(new StorageSettings.Repair(
                    MILLISECONDS.toNanos(40), MILLISECONDS.toNanos(500), MILLISECONDS.toNanos(200), 200, 1 << 20));

    /** What the coordinator has committed for one job. */
    static final class JobState {
        int attempt = 1;
        CheckpointId completed = CheckpointId.INITIAL;
        long publishedEpoch;
        int[] shardLeads = {};
        int[] shardFences = {};
        List<CheckpointId> pins = List.of();
        Placement placement;
    }

    final SimulatedCluster simulation;
    final Map<String, SimulatedDisk> disks = new TreeMap<>();
    final Map<String, StorageNode> nodes = new TreeMap<>();
    private final Map<String, LatencyEnvironment> environments = new TreeMap<>();
    final Map<String, StorageReport> reports = new TreeMap<>();

    /** The nodes to which the coordinator sends nothing. */
    final Set<String> uninformedNodes = new TreeSet<>();

    /** The coordinator leads term 1. A higher term here makes it a former leader. */
    final Map<String, Long> termsByFollower = new TreeMap<>();

    final List<SealMessage> sealResponses = new ArrayList<>();

    private final StorageSettings settings;
    private final BiFunction<SimulatedNode, SimulatedDisk, StoreProvider> storeFactory;
    private final SimulatedNode coordinator;
    private final Map<Integer, JobState> jobs = new TreeMap<>();
    private final Map<String, MeterRegistry> meters = new TreeMap<>();
    private long sequenceNumber;

    StorageCluster(long seed, StorageSettings settings) {
        this(seed, settings, (process, disk) -> disk);
    }

    StorageCluster(
            long seed, StorageSettings settings, BiFunction<SimulatedNode, SimulatedDisk, StoreProvider> storeFactory) {
        this.storeFactory = storeFactory;
        this.simulation = new SimulatedCluster(seed);
        this.settings = settings;
        coordinator = simulation.startNode("coordinator");
        coordinator.getTransport().setHandler(this::handleMessage);
        FOLLOWERS.forEach(this::startFollower);
        NODES.forEach(name -> startNode(name, new SimulatedDisk()));
    }

    static StorageSettings withRepairRate(StorageSettings settings, long bytesPerSecond) {
        StorageSettings.Repair repair = settings.repair();
        return settings.withRepair(new StorageSettings.Repair(
                repair.delayNanos(), repair.lagNanos(), repair.timeoutNanos(), repair.pageBytes(), bytesPerSecond));
    }

    JobState addJob(int jobId, int shardCount) {
        JobState job = new JobState();
        job.placement = createPlacement(1, shardCount, List.of(0, 1, 2), List.of());
        jobs.put(jobId, job);
        waitUntilHealthy();
        return job;
    }

    static Placement createPlacement(int version, int shardCount, List<Integer> nodeIndexes, List<ShardMove> moves) {
        int[] replicas = IntStream.range(0, shardCount * Placement.REPLICA_COUNT)
                .map(index -> nodeIndexes.get(index % Placement.REPLICA_COUNT))
                .toArray();
        return new Placement(
                version, NODES.stream().map(SimulatedNode::createEndpoint).toList(), replicas, moves);
    }

    void startNode(String name, SimulatedDisk disk) {
        SimulatedNode process = simulation.startNode(name);
        disks.put(name, disk);
        meters.put(name, new SimpleMeterRegistry());
        environments.put(name, new LatencyEnvironment(process, settings, LatencyProfile.NONE));
        StorageNode node = new StorageNode(
                environments.get(name),
                Stream.concat(
                                Stream.of(coordinator.getEndpoint()),
                                FOLLOWERS.stream().map(SimulatedNode::createEndpoint))
                        .toList(),
                "zone",
                settings,
                disk,
                storeFactory.apply(process, disk),
                meters.get(name));
        nodes.put(name, node);
        process.getMainLoop().execute(node::start);
    }

    void setLatency(String name, String spec) {
        environments.get(name).setProfile(LatencyProfile.parse(spec));
    }

    void cutPower(String name) {
        if (isRunning(name)) {
            simulation.findRunningNode(name).crashSilently();
            disks.get(name).simulatePowerLoss(simulation.createRandom());
        }
    }

    void restartNode(String name) {
        cutPower(name);
        startNode(name, disks.get(name));
    }

    void replaceDisk(String name, SimulatedDisk disk) {
        cutPower(name);
        startNode(name, disk);
    }

    boolean isRunning(String name) {
        return simulation.findRunningNode(name) != null;
    }

    double getCount(String name, String counterName) {
        return meters.get(name).counter("keylane.storage." + counterName).count();
    }

    double getGauge(String name, String gaugeName) {
        return meters.get(name).get("keylane.storage." + gaugeName).gauge().value();
    }

    void sendDirectives() {
        NODES.forEach(this::sendDirective);
    }

    void runFor(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, TIMEOUT);
    }

    /** Waits until each running node has had time to notice a gap, and reports none. */
    void waitUntilHealthy() {
        runFor(800);
        reports.clear();
        waitUntil(() -> NODES.stream().filter(this::isRunning).allMatch(this::isHealthy));
    }

    boolean isHealthy(String name) {
        StorageReport report = reports.get(name);
        return report != null
                && report.diskFailure().isEmpty()
                && report.jobs().size() == jobs.size()
                && report.jobs().stream().allMatch(job -> job.laggingShards().length == 0 && hasPlacement(job));
    }

    private boolean hasPlacement(StorageJobReport report) {
        return report.placementVersion() == jobs.get(report.jobId()).placement.version();
    }

    void sendSealRequest(String name, SealMessage request) {
        coordinator.getTransport().sendMessage(name, request);
    }

    private void startFollower(String name) {
        SimulatedNode follower = simulation.startNode(name);
        termsByFollower.put(name, 1L);
        follower.getTransport().setHandler((nodeName, message) -> {
            if (message instanceof FenceRequest request) {
                follower.getTransport()
                        .sendMessage(
                                nodeName,
                                new SealMessage.TermResponse(
                                        request.jobId(), request.requestId(), 0, termsByFollower.get(name)));
            }
        });
    }

    private void handleMessage(String name, Message message) {
        if (message instanceof StorageReport report) {
            handleReport(name, report);
        } else if (!(message instanceof FenceRequest request)) {
            sealResponses.add((SealMessage) message);
        } else if (!uninformedNodes.contains(name)) {
            JobState job = jobs.get(request.jobId());
            sendSealRequest(name, new SealMessage.TermResponse(request.jobId(), request.requestId(), 0, 1));
            sendSealRequest(
                    name,
                    new SealMessage.FenceResponse(
                            request.jobId(), request.requestId(), 0, 1, job.attempt, job.shardFences));
        }
    }

    private void handleReport(String name, StorageReport report) {
        reports.put(name, report);
        sendDirective(name);
        for (StorageJobReport job : report.jobs()) {
            if (!hasPlacement(job) && !uninformedNodes.contains(name)) {
                coordinator
                        .getTransport()
                        .sendMessage(name, new PlacementUpdate(job.jobId(), jobs.get(job.jobId()).placement));
            }
        }
    }

    private void sendDirective(String name) {
        if (!uninformedNodes.contains(name)) {
            List<StorageJobDirective> directives = jobs.entrySet().stream()
                    .map(entry -> {
                        JobState job = entry.getValue();
                        return new StorageJobDirective(
                                entry.getKey(),
                                job.attempt,
                                job.completed,
                                job.publishedEpoch,
                                job.pins,
                                Long.MIN_VALUE,
                                job.shardLeads,
                                job.shardFences);
                    })
                    .toList();
            coordinator.getTransport().sendMessage(name, new StorageDirective(1, ++sequenceNumber, directives, 0));
        }
    }
}
