package io.keylane.benchmark.system;

import io.keylane.admin.Polling;
import io.keylane.benchmark.process.ChildProcess;
import io.keylane.benchmark.process.MemoryCgroup;
import io.keylane.benchmark.report.Figures;
import io.keylane.benchmark.report.Metric;
import java.io.IOException;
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
    /** The share of limited memory for RocksDB's block cache and memtables. The page cache has the rest. */
    private static final double BLOCK_CACHE_SHARE = 0.8;

    /** The process may grow after the preload. What it does not use is additional page cache. */
    private static final long GROWTH_RESERVE_BYTES = 128 << 20;

    private static final Pattern CHECKPOINT = Pattern.compile("checkpointDuration=(\\d+) ms");
    private static final Pattern COUNTER = Pattern.compile("(\\w+_reads|write_requests)=(\\d+)");

    private final Path script;
    private final boolean isRemote;
    private final Deployment deployment;
    private @Nullable ChildProcess peer;
    private @Nullable MemoryCgroup cgroup;
    private long stateMemoryBytes;

    public FlinkSystem(Path script, boolean isRemote, Deployment deployment) {
        this.script = script;
        this.isRemote = isRemote;
        this.deployment = deployment;
    }

    /** Precedes {@link #startJob}. The JVM's heap and network buffers do not count toward {@code newStateMemoryBytes}. */
    public void limitStateMemory(MemoryCgroup newCgroup, long newStateMemoryBytes) {
        cgroup = newCgroup;
        stateMemoryBytes = newStateMemoryBytes;
        deployment.processes().addCleanup(newCgroup::deleteGroup);
    }

    /** Follows the preload, which an unlimited page cache shortens. */
    public void limitPageCache() throws IOException {
        // The first limit also frees the kernel's metadata of the cached pages.
        for (int round = 0; cgroup != null && round < 2; round++) {
            cgroup.setLimit(cgroup.readUnreclaimableBytes()
                    + GROWTH_RESERVE_BYTES
                    + (long) ((1 - BLOCK_CACHE_SHARE) * stateMemoryBytes));
        }
    }

    @Override
    public void startJob(List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                script.toString(),
                "--mode=" + (isRemote ? "remote" : "local"),
                "--data-directory=" + deployment.directory()));
        command.addAll(deployment.jobArguments());
        command.addAll(arguments);
        if (cgroup != null) {
            command.add("-Dstate.backend.rocksdb.memory.fixed-per-tm=" + (long) (BLOCK_CACHE_SHARE * stateMemoryBytes));
            // Whole filters of a state that is far larger than the cache would be read again for each lookup.
            command.add("-Dstate.backend.rocksdb.memory.partitioned-index-filters=true");
            String javaOptions = "-XX:+AlwaysPreTouch " + System.getenv().getOrDefault("FLINK_PEER_JAVA_OPTIONS", "");
            command.addAll(0, List.of("env", "FLINK_PEER_JAVA_OPTIONS=" + javaOptions));
            command = cgroup.wrapCommand(command);
        }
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
