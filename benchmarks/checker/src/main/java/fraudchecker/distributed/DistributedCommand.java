package fraudchecker.distributed;

import fraudchecker.distributed.load.HostSampler;
import fraudchecker.distributed.load.ReplicaPlanner;
import fraudchecker.distributed.load.ShareGenerator;
import fraudchecker.distributed.load.ShareModel;
import fraudchecker.distributed.load.ShareRelay;
import fraudchecker.distributed.load.ShareWatcher;
import fraudchecker.distributed.load.StageTopic;
import fraudchecker.distributed.log.HostEntry;
import fraudchecker.distributed.log.LogFile;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.Stage;
import fraudchecker.distributed.report.DigestComparison;
import fraudchecker.distributed.report.IntervalSummary;
import fraudchecker.distributed.report.IntervalTable;
import fraudchecker.distributed.report.RunLogs;
import fraudchecker.distributed.report.TimeTable;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.TopicOptions;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.PhaseProducer;
import fraudchecker.util.Clocks;
import fraudchecker.util.Json;
import fraudchecker.workload.Workload;
import fraudchecker.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "distributed", description = "Loads, measures and verifies a job from many hosts.")
public final class DistributedCommand {
    @Command(
            name = "create-topics",
            description = "Creates the topics, with a retention time that bounds Kafka's disk usage.")
    int createTopics(
            @Mixin TopicOptions topicOptions,
            @Mixin WorkloadOptions workloadOptions,
            @Option(
                            names = "--input-retention",
                            defaultValue = "600",
                            description = "In seconds. The job must never lag more.")
                    long inputSeconds,
            @Option(
                            names = "--output-retention",
                            defaultValue = "120",
                            description = "In seconds. No watcher may lag more.")
                    long outputSeconds,
            @Option(names = "--broker-count", defaultValue = "1", description = "The brokers that must be running.")
                    int brokerCount,
            @Option(names = "--output-set", paramLabel = "NAME=VALUE", description = "A setting of the output topics.")
                    @Nullable
                    Map<String, String> outputSettings)
            throws Exception {
        Topics topics = topicOptions.getTopics();
        Map<String, Map<String, String>> configs = new HashMap<>();
        for (String topic : topics.getJobTopics()) {
            long retentionMs = (topic.equals(topics.getPayments()) ? inputSeconds : outputSeconds) * 1000;
            // Only closed segments are deleted. The jitter keeps the partitions from closing theirs at the same time.
            Map<String, String> config = new HashMap<>(Map.of(
                    "retention.ms",
                    Long.toString(retentionMs),
                    "segment.ms",
                    Long.toString(retentionMs / 2),
                    "segment.jitter.ms",
                    Long.toString(retentionMs / 4)));
            if (topic.equals(topics.getPayments())) {
                config.put("max.message.bytes", Integer.toString(ShareGenerator.MAX_BATCH_BYTES));
            } else if (outputSettings != null) {
                config.putAll(outputSettings);
            }
            configs.put(topic, config);
        }
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            Workload workload = workloadOptions.loadWorkload();
            admin.createTopics(
                    workload.partitionCount(),
                    configs,
                    ReplicaPlanner.assignReplicas(admin.waitForBrokers(brokerCount), topics, workload));
        }
        Json.printLine(Map.of("topics", topics.getJobTopics()));
        return 0;
    }

    @Command(name = "check", description = "Checks a workload and its stages, and prints the index at which they end.")
    int checkStages(
            @Mixin WorkloadOptions workloadOptions,
            @Option(names = "--stage-events", required = true, description = "As for generate; once per stage.")
                    List<Long> eventCounts)
            throws IOException {
        Workload workload = workloadOptions.loadWorkload();
        long endIndex = 0;
        for (long eventCount : eventCounts) {
            endIndex = StageTopic.computeEndIndex(workload, endIndex, eventCount);
        }
        System.out.println(endIndex);
        return 0;
    }

    @Command(
            name = "generate",
            description = "Sends one share of a stage. Start all shares together; share 0 sets the schedule.")
    int generateStage(
            @Mixin TopicOptions topicOptions,
            @Mixin WorkloadOptions workloadOptions,
            @Mixin ShareOptions shareOptions,
            @Option(names = "--stage", required = true, description = "A new name.") String name,
            @Option(
                            names = "--stage-events",
                            defaultValue = "0",
                            description =
                                    "Measured events over all shares. The first stage sends the preload before them.")
                    long eventCount,
            @Option(names = "--rate", required = true, description = "Events per second over all shares.") long rate,
            @Option(
                            names = "--start-delay",
                            defaultValue = "8",
                            description = "The seconds in which all shares must be ready.")
                    long delaySeconds,
            @Option(
                            names = "--linger-ms",
                            defaultValue = "10",
                            description = "The producer's batching delay, which counts as latency.")
                    int lingerMs)
            throws Exception {
        Workload workload = workloadOptions.loadWorkload();
        Share share = shareOptions.getShare();
        Stage stage;
        try (StageTopic stages = new StageTopic(topicOptions.getTopics())) {
            if (share.index() == 0) {
                stages.announceStage(workload, name, eventCount, rate, Duration.ofSeconds(delaySeconds));
            }
            stage = stages.waitForStage(name);
        }
        Json.printLine(new ShareGenerator(topicOptions.getTopics(), workload, share, lingerMs).sendStage(stage));
        return 0;
    }

    @Command(
            name = "watch",
            description = "Logs the latencies and digests of one share of the output, until it is killed.")
    int watchOutput(
            @Mixin TopicOptions topicOptions,
            @Mixin WorkloadOptions workloadOptions,
            @Mixin ShareOptions shareOptions,
            @Mixin DigestOptions digestOptions)
            throws Exception {
        new ShareWatcher(
                        topicOptions.getTopics(),
                        workloadOptions.loadWorkload(),
                        shareOptions.getShare(),
                        digestOptions.sampleShare)
                .writeLog(digestOptions.outputDirectory, () -> false);
        return 0;
    }

    @Command(name = "relay", description = "Copies one share of the payments to the scores, until it is killed.")
    int relayPayments(
            @Mixin TopicOptions topicOptions,
            @Mixin WorkloadOptions workloadOptions,
            @Mixin ShareOptions shareOptions,
            @Option(names = "--linger-ms", defaultValue = "10", description = "The producer's batching delay.")
                    int lingerMs)
            throws IOException {
        new ShareRelay(topicOptions.getTopics(), workloadOptions.loadWorkload(), shareOptions.getShare(), lingerMs)
                .copyRecords();
        return 0;
    }

    @Command(name = "await", description = "Waits until the topics exist, and a generator has announced a stage.")
    int awaitStage(
            @Mixin TopicOptions topicOptions,
            @Option(names = "--stage", description = "Its name. Default: waits only for the topics.") @Nullable
                    String name) {
        try (StageTopic stages = new StageTopic(topicOptions.getTopics())) {
            stages.waitUntilTopicsExist();
            if (name != null) {
                stages.waitUntilAnnounced(name);
            }
        }
        return 0;
    }

    @Command(name = "model", description = "Logs the digests of the output that one share of the input must cause.")
    int runModel(
            @Mixin WorkloadOptions workloadOptions,
            @Mixin ShareOptions shareOptions,
            @Mixin DigestOptions digestOptions)
            throws IOException {
        new ShareModel(workloadOptions.loadWorkload(), shareOptions.getShare(), digestOptions.sampleShare)
                .writeLog(digestOptions.outputDirectory);
        return 0;
    }

    @Command(
            name = "sample",
            description = "Logs this host's CPU time, stalls, traffic and disk operations, until it is killed.")
    int sampleHost(
            @Option(names = "--host", required = true, description = "A name that no other host has.") String host,
            @Option(names = "--role", required = true, description = "The group of hosts in the report.") String role,
            @Option(
                            names = "--pid-directory",
                            required = true,
                            description = "Has a file NAME.pid or NAME.SUFFIX.pid per process.")
                    Path pidDirectory,
            @Option(names = "--output-directory", required = true, description = "Receives the log.")
                    Path outputDirectory)
            throws IOException {
        HostSampler sampler = new HostSampler(host, role, pidDirectory);
        sampler.startStallProbe();
        long epochSecond = Clocks.getEpochMicros() / 1_000_000;
        try (var log = new LogFile<>(outputDirectory, HostEntry.class, host + "-" + epochSecond)) {
            for (; ; epochSecond++) {
                PhaseProducer.waitUntil((epochSecond + 1) * 1_000_000);
                log.appendEntry(sampler.takeSample(epochSecond));
            }
        }
    }

    @Command(name = "report", description = "Merges the logs of all hosts, and compares the output with the model.")
    int reportRun(
            @Mixin WorkloadOptions workloadOptions,
            @Option(
                            names = "--interval",
                            paramLabel = "STAGE:START-END",
                            description = "In seconds. Default: each stage, divided by --every.")
                    @Nullable
                    List<String> intervals,
            @Option(
                            names = "--every",
                            defaultValue = "180",
                            paramLabel = "SECONDS",
                            description = "The length of the default intervals.")
                    int intervalSeconds,
            @Option(
                            names = "--warm-up",
                            defaultValue = "0",
                            paramLabel = "SECONDS",
                            description = "The start of each stage, which is reported separately.")
                    int warmUpSeconds,
            @Option(names = "--table", description = "Prints the figures as a table instead of JSON.")
                    boolean printsTable,
            @Option(names = "--relay", description = "Skips the verification, because the output is the relay's.")
                    boolean isRelay,
            @Option(names = "--timeline", description = "A CSV file that receives one row per second.") @Nullable
                    Path timelineFile,
            @Parameters(arity = "1..*", paramLabel = "DIRECTORY", description = "Searched for logs.")
                    List<Path> directories)
            throws IOException {
        RunLogs logs = new RunLogs(directories);
        Map<String, IntervalSummary> summaries = new LinkedHashMap<>();
        for (String interval :
                intervals != null ? intervals : logs.listStageIntervals(warmUpSeconds, intervalSeconds)) {
            summaries.put(interval, logs.summarizeInterval(interval));
        }
        if (timelineFile != null) {
            Files.write(timelineFile, logs.formatTimeline());
        }
        Workload workload = workloadOptions.loadWorkload();
        Map<String, Object> report = new LinkedHashMap<>();
        if (printsTable) {
            IntervalTable table = new IntervalTable(logs, workload);
            summaries.keySet().forEach(table::addColumn);
            System.out.println(table.formatText());
            for (String interval :
                    intervals != null ? intervals : logs.listMeasuredIntervals(workload, warmUpSeconds)) {
                System.out.println("\n" + new TimeTable(logs, interval).formatText() + "\n");
            }
        } else {
            report.put("intervals", summaries);
        }
        DigestComparison.Result verification = isRelay ? null : logs.verifyOutput(workload);
        report.put("verification", verification == null ? "skipped" : verification);
        Map<String, DigestComparison.Result> modelledStages = isRelay ? Map.of() : logs.verifyModelledStages(workload);
        if (!modelledStages.isEmpty()) {
            report.put("verification_through_stage", modelledStages);
        }
        Json.printLine(report);
        return verification == null || verification.passed() ? 0 : 1;
    }
}
