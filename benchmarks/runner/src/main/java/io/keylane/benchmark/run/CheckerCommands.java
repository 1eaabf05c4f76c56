package io.keylane.benchmark.run;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.Phase;
import fraudchecker.verify.VerifyReport;
import fraudchecker.watch.ManifestReader;
import fraudchecker.watch.WatchReport;
import io.keylane.benchmark.process.ChildProcess;
import io.keylane.benchmark.process.ProcessGroup;
import io.keylane.benchmark.scenario.Load;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the broker and the checker's commands for one run. */
final class CheckerCommands {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String JAVA_OPTIONS_VARIABLE = "CHECKER_JAVA_OPTIONS";
    private static final long MIN_VERIFY_HEAP_GIBIBYTES = 16;
    private static final long SAMPLED_EVENTS_PER_GIBIBYTE = 12_000_000;

    private final Path script;
    private final ProcessGroup processes;
    private final Slot slot;
    private final Load load;
    private @Nullable ChildProcess broker;

    CheckerCommands(Path script, ProcessGroup processes, Slot slot, Load load) {
        this.script = script;
        this.processes = processes;
        this.slot = slot;
        this.load = load;
    }

    String getBootstrapServers() {
        return "127.0.0.1:" + slot.getBrokerPort();
    }

    int getCardCount() {
        return load.workload().cardCount();
    }

    long getBrokerPid() {
        return Objects.requireNonNull(broker).process().pid();
    }

    /** Returns when the broker accepts clients and has the job's topics. */
    void startBroker() throws InterruptedException {
        ChildProcess process = processes.startProcess(
                "broker",
                slot.clientCores(),
                List.of(
                        script.toString(),
                        "broker",
                        "--port=" + slot.getBrokerPort(),
                        "--data=" + slot.getDataDirectory().resolve("kafka")));
        broker = process;
        if (!process.waitForReportLine().contains("\"ready\"")) {
            throw process.createFailure();
        }
        startProducer("--topics-only").waitForSuccess();
    }

    void stopBroker() throws InterruptedException {
        Process process = Objects.requireNonNull(broker).process();
        process.destroy();
        process.waitFor();
    }

    /** Returns when the running job has committed the whole preload phase. A {@code rate} of 0 is unlimited. */
    void completePreload(long rate) throws IOException, InterruptedException {
        ChildProcess producer = startProducer("--phase=preload", "--rate=" + rate);
        ChildProcess watcher = startWatcher(List.of("--phase=preload"));
        producer.waitForSuccess();
        WatchReport report = watcher.waitForReport(WatchReport.class);
        if (!report.complete()) {
            throw new StartupException("The preload stalled at %d of %d scores"
                    .formatted(report.eventCount(), report.expectedEventCount()));
        }
    }

    ChildProcess startProducer(String... options) {
        return startCommand("produce", Stream.concat(streamWorkloadOptions(), Stream.of(options)));
    }

    ChildProcess startWatcher(List<String> options) {
        return startCommand("watch", options.stream());
    }

    /** Returns the time at which the first event of the measured phase is scheduled, once the producer has set it. */
    long waitForScheduleStartMs() throws ExecutionException, InterruptedException {
        Topics topics = new Topics(getBootstrapServers(), "");
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            return ManifestReader.waitForManifest(admin, topics, Phase.MEASURED, TIMEOUT)
                            .startEpochMicros()
                    / 1000;
        }
    }

    /** Uses all cores of the slot, because the measurement is over. */
    VerifyReport verifyOutput(Path observationFile, double sampleShare) throws IOException, InterruptedException {
        Stream<String> options =
                Stream.of("--observation=" + observationFile, "--sample=" + sampleShare, "--timeout=900", "--settle=2");
        long heapGibibytes =
                Math.max(MIN_VERIFY_HEAP_GIBIBYTES, load.getTotalEventCount() / SAMPLED_EVENTS_PER_GIBIBYTE);
        String javaOptions = "-Xms%dg -Xmx%dg %s"
                .formatted(heapGibibytes, heapGibibytes, System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""));
        List<String> command = new ArrayList<>(List.of("env", JAVA_OPTIONS_VARIABLE + "=" + javaOptions));
        command.addAll(createCommand("verify", Stream.concat(streamWorkloadOptions(), options)));
        return processes
                .startProcess("verify", slot.clientCores().addCores(slot.systemCores()), command)
                .waitForReport(VerifyReport.class);
    }

    private Stream<String> streamWorkloadOptions() {
        return Stream.concat(
                Stream.of("--workload=" + load.workloadFile()),
                load.overrides().entrySet().stream().map(entry -> "--set=" + entry.getKey() + "=" + entry.getValue()));
    }

    private ChildProcess startCommand(String name, Stream<String> options) {
        return processes.startProcess(name, slot.clientCores(), createCommand(name, options));
    }

    private List<String> createCommand(String name, Stream<String> options) {
        return Stream.concat(
                        Stream.of(script.toString(), name, "--bootstrap-servers=" + getBootstrapServers()), options)
                .toList();
    }
}
