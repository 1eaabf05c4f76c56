package io.keylane.launcher.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.keylane.node.config.Configuration;
import io.keylane.storage.StorageMemory;
import io.keylane.worker.WorkerConfiguration;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Derives the JVM options of a node from its role, its settings and the machine. */
final class JvmOptions {
    private static final long MEBIBYTE = 1 << 20;
    private static final int FIRST_JDK_WITH_UNSAFE_WARNING = 24;
    private static final int FIRST_JDK_WITHOUT_REFINEMENT_ZONES = 20;
    private static final int MAX_REFINED_SHARD_COUNT = 2048;
    private static final int MAX_COLLECTOR_THREAD_COUNT = 4;
    /** Eight local nodes then use at most a tenth of the memory for their young generations. */
    private static final int MEMORY_PER_YOUNG_GENERATION = 48;

    private static final long WORKER_YOUNG_MEBIBYTES = 1024;

    private static final String TRIM_OPTION = "TrimNativeHeapInterval";

    private JvmOptions() {}

    /** Returns the options that every process needs. */
    static List<String> getCommonOptions() {
        List<String> options = new ArrayList<>(List.of(
                "-XX:+ExitOnOutOfMemoryError",
                // The default stack overflows for a polymorphic JSON value within the limit of 1,000 levels.
                "-Xss8m",
                // JsonFormat declares such a value invalid only if the error's stack trace is complete.
                "-XX:MaxJavaStackTraceDepth=16384",
                // Avoids full collections while classes are loaded.
                "-XX:MetaspaceSize=128m",
                // Sampled buffers would record stack traces.
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED"));
        String temporaryDirectory = System.getenv().getOrDefault("TMPDIR", "");
        if (!temporaryDirectory.isEmpty()) {
            options.add("-Djava.io.tmpdir=" + temporaryDirectory);
        }
        if (Runtime.version().feature() >= FIRST_JDK_WITH_UNSAFE_WARNING) {
            options.add("--sun-misc-unsafe-memory-access=allow");
        }
        return options;
    }

    /**
     * A collector or a maximum heap size in {@code userOptions} replaces the whole corresponding group of defaults.
     *
     * @param localNodeCount the nodes that are known to share this machine, including {@code node}
     */
    static List<String> selectOptions(NodeConfiguration node, int localNodeCount, List<String> userOptions) {
        List<String> options = new ArrayList<>();
        if (node.role() == Role.COORDINATOR) {
            // Saves a third of a coordinator's CPU time (journal/raft-transport.md).
            options.add("-XX:TieredStopAtLevel=1");
        } else {
            // Less inlining halves the compiler's CPU time and shortens each recompilation (journal/worker-cpu.md).
            options.addAll(List.of("-XX:InlineSmallCode=800", "-XX:FreqInlineSize=120"));
        }
        // An event loop is one long method call, which would stay interpreted for minutes (journal/fixed-costs.md).
        options.add("-XX:Tier3BackEdgeThreshold=4000");
        if (node.role() == Role.STORAGE && isOptionSupported(TRIM_OPTION)) {
            // The C library would keep about 30 MB that compilations and bursts have freed (journal/shard-capacity.md).
            options.add("-XX:" + TRIM_OPTION + "=10000");
        }
        if (userOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.addAll(selectCollector(node));
        }
        if (userOptions.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
            options.addAll(selectHeap(node.role(), node.loadConfiguration(), localNodeCount));
        }
        options.addAll(userOptions);
        return options;
    }

    /** Nodes run on the same JDK as this process. */
    private static boolean isOptionSupported(String name) {
        try {
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption(name);
            return System.getProperty("os.name", "").equals("Linux");
        } catch (IllegalArgumentException unknownOption) {
            return false;
        }
    }

    private static List<String> selectCollector(NodeConfiguration node) {
        Role role = node.role();
        if (role == Role.COORDINATOR) {
            return List.of("-XX:+UseSerialGC");
        }
        int threadCount =
                Math.min(MAX_COLLECTOR_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        // Caches and memtables keep replacing old objects, and a full parallel collection takes 140 to 440 ms
        // (journal/production-conditions.md). What survives two young collections belongs to one of them.
        List<String> options = new ArrayList<>(List.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=30",
                "-XX:MaxTenuringThreshold=1",
                "-XX:ParallelGCThreads=" + threadCount,
                "-XX:+UseTransparentHugePages"));
        boolean rewritesCards = role == Role.WORKER
                || StorageMemory.create(node.loadConfiguration()).shardCount() > MAX_REFINED_SHARD_COUNT;
        if (rewritesCards && Runtime.version().feature() < FIRST_JDK_WITHOUT_REFINEMENT_ZONES) {
            // Tasks, and the epochs of many shards, keep writing to the same cards, so refining those between two
            // pauses is wasted work.
            options.addAll(List.of("-XX:-G1UseAdaptiveConcRefinement", "-XX:G1ConcRefinementGreenZone=2048"));
        }
        return options;
    }

    private static List<String> selectHeap(Role role, Configuration configuration, int localNodeCount) {
        return switch (role) {
            case COORDINATOR -> List.of("-Xms128m", "-Xmx1g", "-Xmn48m");
            // With a fixed young generation, G1 keeps reusing the same
            // regions: the first access to a page can take longer than the rest of a pause.
            case STORAGE -> {
                StorageMemory memory = StorageMemory.create(configuration);
                List<String> options = new ArrayList<>(formatHeap(
                        memory.getOldGenerationBytes(), memory.getYoungGenerationBytes() / MEBIBYTE, localNodeCount));
                // An array of half a region or more, such as a table of 1 MB, would be allocated in the old generation.
                options.add("-XX:G1HeapRegionSize=4m");
                yield options;
            }
            // Beside the cache: evicted entries until they are collected, pending records, segments and outboxes.
            case WORKER ->
                sizeHeap(
                        3 * configuration.get(WorkerConfiguration.STATE_CACHE)
                                + (2L + configuration.get(WorkerConfiguration.TASKS)) * 192 * MEBIBYTE,
                        WORKER_YOUNG_MEBIBYTES,
                        localNodeCount);
        };
    }

    /**
     * A fixed size avoids a full collection at each expansion. Page faults would double the pauses while the old generation
     * grows (journal/latency.md), so the heap is made resident at the start if the machine has the memory.
     */
    private static List<String> sizeHeap(long oldGenerationBytes, long maxYoungMebibytes, int localNodeCount) {
        long youngMebibytes = Math.min(maxYoungMebibytes, getMemoryBytes() / MEMORY_PER_YOUNG_GENERATION / MEBIBYTE);
        return formatHeap(oldGenerationBytes, Math.max(64, youngMebibytes), localNodeCount);
    }

    private static long getMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    private static List<String> formatHeap(long oldGenerationBytes, long youngMebibytes, int localNodeCount) {
        long memoryBytes = getMemoryBytes();
        long heapMebibytes = youngMebibytes + Math.min(oldGenerationBytes, memoryBytes / 4 * 3) / MEBIBYTE;
        List<String> options = new ArrayList<>(
                List.of("-Xms" + heapMebibytes + "m", "-Xmx" + heapMebibytes + "m", "-Xmn" + youngMebibytes + "m"));
        if (heapMebibytes * MEBIBYTE * localNodeCount <= memoryBytes / 2) {
            options.add("-XX:+AlwaysPreTouch");
        }
        return options;
    }
}
