package fraudchecker.distributed.load;

import fraudchecker.distributed.log.HostEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Samples the counters of this Linux host, and the CPU time of each process that has a file NAME.pid in a directory. */
public final class HostSampler {
    private static final long MS_PER_CLOCK_TICK = 10;
    private static final long SECTOR_BYTES = 512;
    private static final int THREAD_SAMPLE_SECONDS = 5;

    private final String host;
    private final String role;
    private final Path pidDirectory;
    private final ThreadSampler threads = new ThreadSampler();
    private final StallProbe stalls = new StallProbe();
    private Map<String, Long> lastCounters = Map.of();
    private Map<ProcessHandle, Long> lastCpuMs = Map.of();

    public HostSampler(String host, String role, Path pidDirectory) {
        this.host = host;
        this.role = role;
        this.pidDirectory = pidDirectory;
    }

    public void startStallProbe() {
        stalls.start();
    }

    /** Returns the increase since the previous call. A counter or process that is new starts at its present value. */
    public HostEntry takeSample(long epochSecond) throws IOException {
        Map<String, Long> counters = readCounters();
        counters.put("stalled_ms", stalls.getStalledMs());
        Map<String, Long> increases = new TreeMap<>();
        counters.forEach((name, value) -> increases.put(name, value - lastCounters.getOrDefault(name, value)));
        lastCounters = counters;
        List<ProcessHandle> measuredProcesses = new ArrayList<>();
        Map<String, Long> processCpuMs = sampleProcesses(measuredProcesses);
        return new HostEntry(
                host,
                role,
                epochSecond,
                increases,
                processCpuMs,
                epochSecond % THREAD_SAMPLE_SECONDS == 0 ? threads.takeSample(measuredProcesses) : Map.of());
    }

    /** Adds the processes that are not those of the measurement itself to {@code measuredProcesses}. */
    private Map<String, Long> sampleProcesses(List<ProcessHandle> measuredProcesses) throws IOException {
        Map<ProcessHandle, Long> cpuMs = new HashMap<>();
        Map<String, Long> increases = new TreeMap<>();
        try (var files = Files.newDirectoryStream(pidDirectory, "*.pid")) {
            for (Path file : files) {
                // Processes NAME.1.pid and NAME.2.pid are summed.
                String name = String.valueOf(file.getFileName()).replaceFirst("\\..*", "");
                findProcess(file)
                        .ifPresent(process -> process.info().totalCpuDuration().ifPresent(time -> {
                            cpuMs.put(process, time.toMillis());
                            if (!name.equals("sample") && !name.equals("scrape")) {
                                measuredProcesses.add(process);
                            }
                            increases.merge(
                                    name,
                                    time.toMillis() - lastCpuMs.getOrDefault(process, time.toMillis()),
                                    Long::sum);
                        }));
            }
        }
        lastCpuMs = cpuMs;
        return increases;
    }

    /** A file may be incomplete or deleted while its process starts or stops. */
    private static Optional<ProcessHandle> findProcess(Path pidFile) throws IOException {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()));
        } catch (NoSuchFileException | NumberFormatException exception) {
            return Optional.empty();
        }
    }

    private static Map<String, Long> readCounters() throws IOException {
        Map<String, Long> counters = new HashMap<>();
        List<String[]> statistics = readRows("/proc/stat");
        statistics.stream()
                .filter(row -> row[0].equals("ctxt"))
                .forEach(row -> counters.put("context_switches", Long.parseLong(row[1])));
        // The first row has the names, and the second the values.
        List<String[]> tcp = readRows("/proc/net/snmp").stream()
                .filter(row -> row[0].equals("Tcp"))
                .toList();
        counters.put(
                "retransmitted_segments",
                Long.parseLong(tcp.get(1)[List.of(tcp.get(0)).indexOf("RetransSegs")]));
        String[] cpu = statistics.get(0);
        // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
        counters.put("busy_cpu_ms", sumCpuMs(cpu, 1, 2, 3, 6, 7));
        counters.put("user_cpu_ms", sumCpuMs(cpu, 1, 2));
        counters.put("kernel_cpu_ms", sumCpuMs(cpu, 3, 6, 7));
        counters.put("idle_cpu_ms", sumCpuMs(cpu, 4));
        counters.put("iowait_cpu_ms", sumCpuMs(cpu, 5));
        counters.put("stolen_cpu_ms", sumCpuMs(cpu, 8));
        // Tunnels and bridges count traffic twice, so only the busiest interface is used.
        for (String[] row : readRows("/proc/net/dev")) {
            if (row.length == 17 && row[1].matches("\\d+") && !row[0].equals("lo")) {
                counters.merge("received_bytes", Long.parseLong(row[1]), Math::max);
                counters.merge("sent_bytes", Long.parseLong(row[9]), Math::max);
                counters.merge("sent_packets", Long.parseLong(row[10]), Math::max);
            }
        }
        for (String[] row : readRows("/proc/diskstats")) {
            if (Files.exists(Path.of("/sys/block", row[2], "device"))) {
                counters.merge("disk_reads", Long.parseLong(row[3]), Long::sum);
                counters.merge("disk_read_bytes", Long.parseLong(row[5]) * SECTOR_BYTES, Long::sum);
                counters.merge("disk_writes", Long.parseLong(row[7]), Long::sum);
                counters.merge("disk_written_bytes", Long.parseLong(row[9]) * SECTOR_BYTES, Long::sum);
                counters.merge("disk_busy_ms", Long.parseLong(row[12]), Long::sum);
            }
        }
        return counters;
    }

    private static long sumCpuMs(String[] row, int... columns) {
        return IntStream.of(columns)
                        .mapToLong(column -> Long.parseLong(row[column]))
                        .sum()
                * MS_PER_CLOCK_TICK;
    }

    private static List<String[]> readRows(String file) throws IOException {
        return Files.readAllLines(Path.of(file)).stream()
                .map(line -> line.strip().split("[\\s:]+"))
                .toList();
    }
}
