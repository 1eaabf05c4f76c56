package io.keylane.benchmark.lookup;

import com.fasterxml.jackson.databind.JsonNode;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.lookup.CheckpointOffsets;
import fraudchecker.lookup.ProfileAnswer;
import fraudchecker.lookup.ProfileCheck;
import fraudchecker.produce.Manifest;
import fraudchecker.produce.Phase;
import fraudchecker.util.Clocks;
import fraudchecker.watch.ManifestReader;
import fraudchecker.workload.Identifiers;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.benchmark.report.Metric;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import io.keylane.node.admin.AdminJson;
import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ClusterCredentials;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** The process that sends the lookups of one run, verifies every answer, and prints a {@link Report}. */
public final class LookupLoad {
    /** {@code defect} describes a wrong answer, or is empty. */
    public record Report(Map<Metric, Double> figures, String defect) {}

    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_CHECKPOINTS_PER_POLL = 4096;

    private final Topics topics;
    private final Manifest manifest;
    private final ClusterClient cluster;
    private final ProcessHandle gateway;
    private final Path answerFile;
    private final List<CheckpointSummary> checkpoints = new ArrayList<>();
    private final Map<Metric, Double> figures = new EnumMap<>(Metric.class);

    /** By the epoch microseconds of each sample. */
    private final TreeMap<Long, Duration> gatewayCpuTimes = new TreeMap<>();

    private LookupLoad(Path clusterDirectory, Topics topics, long gatewayPid)
            throws ExecutionException, InterruptedException {
        this.topics = topics;
        this.cluster = new LocalCluster(Installation.getCurrent(), clusterDirectory).createClient(null);
        this.gateway = ProcessHandle.of(gatewayPid).orElseThrow();
        this.answerFile = clusterDirectory.resolveSibling("lookup-answers");
        pollCheckpoints();
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            this.manifest = ManifestReader.waitForManifest(admin, topics, Phase.MEASURED, START_TIMEOUT);
        }
    }

    /** The arguments are the cluster's directory, Kafka's address, the gateway's pid and the line that it has printed. */
    public static void main(String[] arguments) throws Exception {
        var load = new LookupLoad(Path.of(arguments[0]), new Topics(arguments[1], ""), Long.parseLong(arguments[2]));
        JsonNode line = AdminJson.MAPPER.readTree(arguments[3]);
        long answerCount = load.sendLookups(
                URI.create(line.path("url").asText()),
                ClusterCredentials.readToken(Path.of(line.path("token_file").asText())));
        String defect = load.verifyAnswers(answerCount);
        System.out.println(
                AdminJson.MAPPER.valueToTree(new Report(load.figures, defect)).toString());
    }

    private long sendLookups(URI url, String token) throws IOException {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        try (var answers = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(answerFile)));
                var loop = new SocketLoop("lookups", completion::completeExceptionally)) {
            var sender =
                    new LookupSender(loop, new GatewayConnections(loop, url, token), manifest, answers, completion);
            loop.execute(sender::sendDueRequests);
            while (!completion.isDone()) {
                gatewayCpuTimes.put(
                        Clocks.getEpochMicros(),
                        gateway.info().totalCpuDuration().orElseThrow());
                pollCheckpoints();
                Polling.sleepFor(POLL_INTERVAL);
            }
            completion.join();
            pollCheckpoints();
            addFigures(sender);
            System.err.println("p99 in microseconds by second: "
                    + sender.latenciesBySecond.values().stream()
                            .map(latencies -> latencies.getValueAtPercentile(99))
                            .toList());
            return sender.answerCount;
        }
    }

    private void pollCheckpoints() {
        String after = checkpoints.isEmpty()
                ? "0-0"
                : checkpoints.get(checkpoints.size() - 1).identifier();
        checkpoints.addAll(
                cluster.getCheckpoints(MAX_CHECKPOINTS_PER_POLL, after).checkpoints());
    }

    private void addFigures(LookupSender sender) {
        long phaseMicros = manifest.getScheduledEpochMicros(manifest.endIndex()) - manifest.startEpochMicros();
        double keysPerSecond =
                1e6 * LookupSender.KEYS_PER_REQUEST * sender.latencies.getTotalCount() / (0.8 * phaseMicros);
        figures.put(Metric.LOOKUP_KEYS_PER_SECOND, keysPerSecond);
        figures.put(Metric.LOOKUP_P50_MS, sender.latencies.getValueAtPercentile(50) / 1000.0);
        figures.put(Metric.LOOKUP_P99_MS, sender.latencies.getValueAtPercentile(99) / 1000.0);
        figures.put(Metric.LOOKUP_ERRORS, (double) sender.errorCount);
        var steadyTimes = gatewayCpuTimes.subMap(
                manifest.startEpochMicros() + phaseMicros / 10,
                true,
                manifest.startEpochMicros() + phaseMicros * 9 / 10,
                true);
        if (steadyTimes.size() > 1) {
            Duration cpuTime = steadyTimes
                    .lastEntry()
                    .getValue()
                    .minus(steadyTimes.firstEntry().getValue());
            figures.put(
                    Metric.GATEWAY_CORES,
                    cpuTime.toNanos() / 1000.0 / (steadyTimes.lastKey() - steadyTimes.firstKey()));
        }
    }

    private String verifyAnswers(long answerCount) throws IOException, ExecutionException, InterruptedException {
        List<ProfileAnswer> answers = new ArrayList<>();
        try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(answerFile)))) {
            while (answers.size() < answerCount) {
                answers.add(ProfileAnswer.readAnswer(input));
            }
        }
        AtomicReference<String> firstDefect = new AtomicReference<>(answers.isEmpty() ? "no lookup succeeded" : "");
        Histogram ages = new SynchronizedHistogram(3);
        ProfileCheck.checkAnswers(
                topics,
                manifest.workload(),
                answers,
                new CheckpointOffsets(AdminJson.MAPPER.valueToTree(checkpoints)),
                new ProfileCheck.Listener() {
                    @Override
                    public void reportDefect(String description) {
                        firstDefect.updateAndGet(earlier -> earlier.isEmpty() ? description : earlier);
                    }

                    @Override
                    public void reportNextEvent(ProfileAnswer answer, String nextEventId) {
                        long eventIndex = Long.parseLong(nextEventId.substring(Identifiers.EVENT_ID_PREFIX.length()));
                        long ageMicros = manifest.computeLatencyMicros(eventIndex, answer.responseEpochMicros());
                        if (ageMicros > 0) {
                            ages.recordValue(ageMicros);
                        }
                    }
                });
        figures.put(Metric.LOOKUP_AGE_P99_MS, ages.getValueAtPercentile(99) / 1000.0);
        return Objects.requireNonNull(firstDefect.get());
    }
}
