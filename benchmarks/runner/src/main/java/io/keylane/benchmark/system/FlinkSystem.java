package io.keylane.benchmark.system;

import io.keylane.admin.Polling;
import io.keylane.benchmark.process.ChildProcess;
import io.keylane.benchmark.report.Figures;
import io.keylane.benchmark.report.Metric;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The Flink peer, which is one process. Its figures come from its log. */
public final class FlinkSystem implements MeasuredSystem {
    private static final int PARALLELISM = 8;
    private static final Pattern CHECKPOINT = Pattern.compile("checkpointDuration=(\\d+) ms");
    private static final Pattern COUNTER = Pattern.compile("(\\w+_reads|write_requests)=(\\d+)");

    private final Path script;
    private final boolean isRemote;
    private final Deployment deployment;
    private @Nullable ChildProcess peer;

    public FlinkSystem(Path script, boolean isRemote, Deployment deployment) {
        this.script = script;
        this.isRemote = isRemote;
        this.deployment = deployment;
    }

    @Override
    public void startJob(List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                script.toString(),
                "--mode=" + (isRemote ? "remote" : "local"),
                "--data-directory=" + deployment.directory()));
        command.addAll(deployment.jobArguments());
        command.addAll(arguments);
        ChildProcess process = deployment.processes().startProcess("flink", deployment.cores(), command);
        peer = process;
        boolean hasStarted = Polling.waitUntil(
                Duration.ofMinutes(2),
                () -> !process.process().isAlive()
                        || process.readLog().stream().anyMatch(line -> line.startsWith("submitted job")));
        if (!hasStarted || !process.process().isAlive()) {
            throw process.createFailure();
        }
    }

    @Override
    public Map<String, List<Long>> getProcessIds() {
        return Map.of("flink", List.of(Objects.requireNonNull(peer).process().pid()));
    }

    @Override
    public int getTaskCount() {
        return PARALLELISM;
    }

    @Override
    public Monitor startMonitor() {
        ChildProcess process = Objects.requireNonNull(peer);
        int startLine = process.readLog().size();
        return new Monitor() {
            @Override
            public void takeSample() {
                if (!process.process().isAlive()) {
                    throw process.createFailure();
                }
            }

            @Override
            public Map<Metric, Double> computeFigures(long eventCount) {
                return parseLog(process.readLog(), startLine, eventCount);
            }
        };
    }

    private Map<Metric, Double> parseLog(List<String> lines, int startLine, long eventCount) {
        CounterIncreases counters = new CounterIncreases();
        List<Double> durations = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            if (index == startLine) {
                counters.clearIncreases();
                durations.clear();
            }
            CHECKPOINT
                    .matcher(lines.get(index))
                    .results()
                    .forEach(match -> durations.add(Double.valueOf(match.group(1))));
            COUNTER.matcher(lines.get(index))
                    .results()
                    .forEach(match -> counters.addSample(
                            match.group(1).endsWith("_reads") ? "reads" : "writes",
                            match.group(1),
                            Double.parseDouble(match.group(2))));
        }
        Map<Metric, Double> figures = new EnumMap<>(Metric.class);
        figures.putAll(Figures.summarizeCheckpoints(durations));
        if (isRemote) {
            figures.put(Metric.REMOTE_READS_PER_EVENT, counters.getIncrease("reads") / eventCount);
            figures.put(Metric.REMOTE_WRITES_PER_EVENT, counters.getIncrease("writes") / eventCount);
        }
        return figures;
    }
}
