package io.keylane.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.admin.Polling;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/**
 * Runs the fraud job's checker and its Kafka broker as separate processes, with heaps for workloads of a few million
 * events. {@link #close} ends them all. Thread-safe.
 */
public final class Checker implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final List<String> JVM_OPTIONS = List.of("-XX:+UseSerialGC", "-Xms256m", "-Xmx3g", "-Xmn96m");
    private static final List<String> JOB_PARAMETERS =
            List.of("max-out-of-orderness-ms", "hold-timeout-ms", "window-ms", "retention-ms");

    /** One process of the checker. */
    public record Run(String commandName, ProcessIdentity process, Path logFile) {
        /** Waits for the process to end, and returns the JSON object on its last line of output. */
        public JsonNode waitForReport() {
            if (!process.waitForExit(TIMEOUT)) {
                throw new StartupException("checker %s timed out (log: %s)".formatted(commandName, logFile));
            }
            JsonNode report = findReport();
            if (report.isMissingNode() || report.has("error")) {
                throw createFailure();
            }
            return report;
        }

        /** Kafka clients may log after the report. */
        private JsonNode findReport() {
            try {
                return AdminJson.MAPPER.readTree(Files.readAllLines(logFile).stream()
                        .filter(line -> line.startsWith("{") && line.endsWith("}"))
                        .reduce("", (previous, line) -> line));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        private StartupException createFailure() {
            return new StartupException("checker %s failed: %s (log: %s)"
                    .formatted(commandName, DetachedProcess.readLastLine(logFile), logFile));
        }
    }

    /** The topics with {@code topicPrefix} and their content. {@code options} override the workload's file. */
    public record Workload(String name, String topicPrefix, List<String> options) {}

    private final Installation installation;
    private final Path directory;
    private final int brokerPort;
    private final String bootstrapServers;
    private final List<Run> runs = new ArrayList<>();
    private boolean isClosed;

    /** Logs and the broker's data go to the existing {@code directory}. The broker also uses the next port. */
    public Checker(Installation installation, Path directory, int brokerPort) {
        this(installation, directory, brokerPort, "127.0.0.1:" + brokerPort);
    }

    /** Uses a Kafka that already runs. */
    public Checker(Installation installation, Path directory, String bootstrapServers) {
        this(installation, directory, 0, bootstrapServers);
    }

    private Checker(Installation installation, Path directory, int brokerPort, String bootstrapServers) {
        this.bootstrapServers = bootstrapServers;
        this.installation = installation;
        this.directory = directory;
        this.brokerPort = brokerPort;
    }

    /** Starts the broker on its existing data, if any, and returns when it accepts clients. */
    public ProcessIdentity startBroker() {
        Run broker = startRun(List.of(
                "broker",
                "--port",
                Integer.toString(brokerPort),
                "--data",
                directory.resolve("kafka").toString()));
        Polling.waitUntil(
                TIMEOUT,
                () -> !broker.process().isAlive() || broker.findReport().has("ready"));
        if (!broker.findReport().has("ready")) {
            throw broker.createFailure();
        }
        return broker.process();
    }

    /** Starts a command such as {@code produce} or {@code verify}. */
    public Run startCommand(String commandName, Workload workload, String... options) {
        List<String> arguments = new ArrayList<>(List.of(commandName));
        arguments.addAll(getTopicArguments(workload));
        arguments.addAll(List.of(
                "--workload", installation.getWorkloadFile(workload.name()).toString()));
        arguments.addAll(workload.options());
        arguments.addAll(List.of(options));
        return startRun(arguments);
    }

    /** Returns the arguments with which the fraud job processes {@code workload}. */
    public List<String> getJobArguments(Workload workload) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(installation.getWorkloadFile(workload.name()))) {
            properties.load(reader);
        }
        List<String> arguments = new ArrayList<>(getTopicArguments(workload));
        JOB_PARAMETERS.stream()
                .filter(properties::containsKey)
                .forEach(name -> arguments.addAll(List.of("--" + name, properties.getProperty(name))));
        return arguments;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        runs.forEach(run -> run.process().killProcess());
        runs.forEach(run -> run.process().waitForExit(TIMEOUT));
    }

    private List<String> getTopicArguments(Workload workload) {
        return List.of("--bootstrap-servers", bootstrapServers, "--topic-prefix", workload.topicPrefix());
    }

    private synchronized Run startRun(List<String> arguments) {
        if (isClosed) {
            throw new StartupException("The checker is closed");
        }
        List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
        jvmOptions.addAll(List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + directory));
        Path logFile = directory.resolve("checker-%d-%s.log".formatted(runs.size(), arguments.get(0)));
        Process process =
                DetachedProcess.startProcess(installation.createCheckerCommand(jvmOptions, arguments), logFile);
        Run run = new Run(arguments.get(0), ProcessIdentity.identifyProcess(process.pid()), logFile);
        runs.add(run);
        return run;
    }
}
