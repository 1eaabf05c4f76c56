package io.keylane.worker;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.keylane.api.JobGraph;
import io.keylane.engine.exchange.ExchangeSettings;
import io.keylane.engine.output.PublisherSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.MembershipSettings;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.node.StartupException;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.node.config.SettingParsers;
import io.keylane.stateclient.ClientSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The {@code worker.*} settings. */
public final class WorkerConfiguration {
    private static final int MAX_AUTOMATIC_TASK_COUNT = 24;
    private static final long MIN_TASK_CACHE_BYTES = 64 << 10;

    /** An uncommitted write is in the cache, a segment and a request, and these copies may fill half of the heap. */
    private static final int HEAP_BYTES_PER_EFFECT_BYTE = 6;

    private static final int HEAP_BYTES_PER_PENDING_BYTE = 4;
    private static final TaskLimits DEFAULT_LIMITS = TaskLimits.createDefault(MIN_TASK_CACHE_BYTES);

    public static final Setting<String> JOB = new Setting<>(
            "worker.job", null, "The name of a job on the class path.", SettingParsers::parseNonEmptyText);
    public static final Setting<Optional<String>> JOB_NAME = new Setting<>(
            "worker.job-name",
            "auto",
            "The name under which the cluster keeps this job and its state. With auto, that of worker.job. Set it to run one job twice.",
            SettingParsers.createOptionalParser("auto", SettingParsers::parseNonEmptyText));
    public static final Setting<List<String>> JOB_ARGUMENTS = new Setting<>(
            "worker.job-arguments",
            "[]",
            "The job's arguments, as a JSON array of strings.",
            WorkerConfiguration::parseArguments,
            true);
    public static final Setting<List<String>> CONFIRMED_REMOVALS = new Setting<>(
            "worker.confirmed-removals",
            "",
            "The sources, operators and OPERATOR/STATE names that this version of the job may lack, separated by commas.",
            WorkerConfiguration::parseNames);
    public static final Setting<List<String>> REPEAT_OUTPUT_OF = new Setting<>(
            "worker.repeat-output-of",
            "",
            "The ids of other instances of this job whose output it may publish again, separated by commas. The job's error names them.",
            WorkerConfiguration::parseNames);
    public static final Setting<Boolean> SHOW_EXCEPTION_MESSAGES = new Setting<>(
            "worker.show-exception-messages",
            "false",
            "Whether logs and status show the messages of the job's exceptions, which may quote records, and the values of its arguments in them.",
            SettingParsers::parseBoolean);
    public static final Setting<Integer> TASKS = new Setting<>(
            "worker.tasks",
            "auto",
            "The number of tasks. Those of one thread run as one execution unit. With auto, three quarters of the available cores, and at most 24.",
            text -> parseCount(text).orElseGet(WorkerConfiguration::selectTaskCount));
    public static final Setting<Integer> THREADS = new Setting<>(
            "worker.threads",
            "auto",
            "The most threads, and so execution units, that run the tasks. With auto, the available cores. Set it to worker.tasks if the functions of the job block.",
            text -> parseCount(text).orElseGet(Runtime.getRuntime()::availableProcessors));
    public static final Setting<Duration> WARM_UP = new Setting<>(
            "worker.warm-up",
            "5s",
            "The time for which a new process executes input and discards the results before it joins a loaded job.",
            SettingParsers.createDurationParser("0", "30s"));
    public static final Setting<Long> STATE_CACHE = new Setting<>(
            "worker.state-cache",
            "128MiB",
            "The state cache, which is divided equally among the execution units.",
            SettingParsers.createByteSizeParser("64KiB", "1TiB"));
    public static final Setting<Long> PENDING_RECORD_BUFFER = createBufferSetting(
            "worker.pending-record-buffer",
            DEFAULT_LIMITS.pendingRecordBytes(),
            "The most unfinished records of one execution unit, above which its input pauses. A small heap lowers it. For fault tests.");
    public static final Setting<Long> EPOCH_BUFFER = createBufferSetting(
            "worker.epoch-buffer",
            DEFAULT_LIMITS.epochBytes(),
            "The most writes and output of one execution unit and epoch, above which it pauses and requests a checkpoint. For fault tests.");
    public static final Setting<Long> OUTPUT_BUFFER = createBufferSetting(
            "worker.output-buffer",
            PublisherSettings.DEFAULT.maxUnpublishedBytes(),
            "The unpublished output of the worker, above which its tasks pause.");
    public static final Setting<Integer> TIMER_RATE = new Setting<>(
            "worker.timer-rate",
            Integer.toString(DEFAULT_LIMITS.timersPerSecond()),
            "The timers per second and task of a burst that is too large to end within 700 ms, beyond those that are being set. Smaller bursts fire at up to 6 times this rate, and all at 64 times while the sources have a backlog.",
            SettingParsers.createIntParser(1, Integer.MAX_VALUE));
    public static final Setting<Integer> MAX_READS_IN_FLIGHT = new Setting<>(
            "worker.max-reads-in-flight",
            Integer.toString(ClientSettings.DEFAULT.maxReadsInFlight()),
            "The unanswered reads of one task.",
            SettingParsers.createIntParser(1, ClientSettings.MAX_READS_IN_FLIGHT));
    public static final Setting<Boolean> HEDGING = new Setting<>(
            "worker.hedging",
            "true",
            "Whether a slow read is repeated on another replica. Turn it off only to measure what it gains.",
            SettingParsers::parseBoolean);
    /**
     * It removes the gap of all other keys after the loss of a worker. It is off, because one survivor then runs twice its tasks, and because it has
     * not passed the long fault tests. Turn it on if workers use under half of their cores and heap; see journal/local-recovery.md.
     */
    public static final Setting<Boolean> LOCAL_RECOVERY = new Setting<>(
            "worker.local-recovery",
            "false",
            "Whether the tasks of a lost or excluded worker move to one other worker while all others continue."
                    + " It is experimental, and needs elastic checkpoints and this setting on all workers.",
            SettingParsers::parseBoolean);

    public static final Setting<Duration> BATCH_DELAY = new Setting<>(
            "worker.batch-delay",
            DEFAULT_LIMITS.batchDelayNanos() / 1000 + "us",
            "The shortest time between two reads of a source that had run empty. A longer one saves CPU and adds latency.",
            SettingParsers.createDurationParser("0", "100ms"));

    public static final Setting<Duration> PREFETCH_WINDOW = new Setting<>(
            "worker.prefetch-window",
            DEFAULT_LIMITS.prefetchWindowNanos() / 1_000_000 + "ms",
            "The longest time for which a task batches records while their reads are in flight. The batching ends earlier, after 2.5 times the delay of hedged reads.",
            SettingParsers.createDurationParser("0", "1s"));

    public static final Setting<Duration> MAX_DRAIN_TIME = new Setting<>(
            "worker.max-drain-time",
            DEFAULT_LIMITS.drainTimeNanos() / 1_000_000 + "ms",
            "The work that a task or a slow key may have queued, which a checkpoint waits for. Above it, input pauses.",
            SettingParsers.createDurationParser("1ms", "60s"));

    public static final Setting<Boolean> PREFETCH = new Setting<>(
            "worker.prefetch",
            "true",
            "Whether a record requests state while earlier records of its key are pending. Turn it off only to measure what it gains.",
            SettingParsers::parseBoolean);

    static final List<Setting<?>> ALL = List.of(
            JOB,
            JOB_NAME,
            JOB_ARGUMENTS,
            CONFIRMED_REMOVALS,
            REPEAT_OUTPUT_OF,
            SHOW_EXCEPTION_MESSAGES,
            TASKS,
            THREADS,
            WARM_UP,
            STATE_CACHE,
            PENDING_RECORD_BUFFER,
            EPOCH_BUFFER,
            OUTPUT_BUFFER,
            TIMER_RATE,
            MAX_READS_IN_FLIGHT,
            HEDGING,
            LOCAL_RECOVERY,
            BATCH_DELAY,
            MAX_DRAIN_TIME,
            PREFETCH,
            PREFETCH_WINDOW);

    private WorkerConfiguration() {}

    public static String getJobName(Configuration configuration) {
        return configuration.get(JOB_NAME).orElseGet(() -> configuration.get(JOB));
    }

    /** Like {@link #getJobName(Configuration)}, for {@code settings} that are not validated yet. {@code job} is the value of {@link #JOB}. */
    public static String getJobName(Map<String, String> settings, String job) {
        return Optional.ofNullable(settings.get(JOB_NAME.name()))
                .flatMap(JOB_NAME.parser())
                .orElse(job);
    }

    public static JobGraph confirmRemovals(Configuration configuration, JobGraph graph) {
        configuration.get(CONFIRMED_REMOVALS).forEach(graph::confirmRemoval);
        return graph;
    }

    /** Returns the value of {@link #SHOW_EXCEPTION_MESSAGES} in {@code settings}, which are not validated yet. */
    public static boolean showsExceptionMessages(Map<String, String> settings) {
        return Boolean.parseBoolean(settings.get(SHOW_EXCEPTION_MESSAGES.name()));
    }

    /** The tasks of one thread run as one execution unit, whose batches are larger than theirs (journal/execution-units.md). */
    public static int countExecutionUnits(Configuration configuration) {
        return Math.min(configuration.get(TASKS), configuration.get(THREADS));
    }

    public static WorkerSettings createWorkerSettings(Configuration configuration) {
        long cacheBytes = configuration.get(STATE_CACHE);
        int taskCount = configuration.get(TASKS);
        if (cacheBytes / taskCount < MIN_TASK_CACHE_BYTES) {
            throw new StartupException("%s=%dB must leave at least %d bytes for each of %s=%d"
                    .formatted(STATE_CACHE.name(), cacheBytes, MIN_TASK_CACHE_BYTES, TASKS.name(), taskCount));
        }
        int unitCount = countExecutionUnits(configuration);
        double mergedTaskCount = (double) taskCount / unitCount;
        long heapBytes = Runtime.getRuntime().maxMemory();
        var taskLimits = new TaskLimits(
                cacheBytes / unitCount,
                Math.min(configuration.get(PENDING_RECORD_BUFFER), heapBytes / HEAP_BYTES_PER_PENDING_BYTE / unitCount),
                configuration.get(EPOCH_BUFFER),
                DEFAULT_LIMITS.outputCreditBytes(),
                (int) (configuration.get(TIMER_RATE) * mergedTaskCount),
                configuration.get(BATCH_DELAY).toNanos(),
                configuration.get(PREFETCH_WINDOW).toNanos(),
                configuration.get(MAX_DRAIN_TIME).toNanos(),
                configuration.get(PREFETCH),
                mergedTaskCount);
        int maxReadCount = (int)
                Math.min(ClientSettings.MAX_READS_IN_FLIGHT, configuration.get(MAX_READS_IN_FLIGHT) * mergedTaskCount);
        return new WorkerSettings(
                        taskLimits,
                        ClientSettings.DEFAULT.withReads(maxReadCount, configuration.get(HEDGING)),
                        ExchangeSettings.DEFAULT,
                        new PublisherSettings(
                                PublisherSettings.DEFAULT.maxTransactionBytes(),
                                configuration.get(OUTPUT_BUFFER),
                                configuration.get(REPEAT_OUTPUT_OF)))
                .withResources(configuration.get(THREADS), heapBytes / HEAP_BYTES_PER_EFFECT_BYTE)
                .withMembership(MembershipSettings.DEFAULT.withWarmUp(configuration.get(WARM_UP)));
    }

    private static List<String> parseNames(String text) {
        return Arrays.stream(text.split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .toList();
    }

    private static Optional<Integer> parseCount(String text) {
        return SettingParsers.createOptionalParser("auto", SettingParsers.createIntParser(1, 1024))
                .apply(text);
    }

    /** The other cores serve the main loop, which all tasks share, the connectors' threads and the garbage collector. */
    private static int selectTaskCount() {
        return Math.max(
                1, Math.min(MAX_AUTOMATIC_TASK_COUNT, Runtime.getRuntime().availableProcessors() * 3 / 4));
    }

    private static Setting<Long> createBufferSetting(String name, long defaultBytes, String description) {
        return new Setting<>(
                name, (defaultBytes >> 20) + "MiB", description, SettingParsers.createByteSizeParser("1KiB", "1GiB"));
    }

    private static List<String> parseArguments(String text) {
        String constraint =
                "expected a JSON array of strings, such as [\"--window-ms\", \"10000\"]. In a file, write each backslash twice";
        JsonNode array;
        try {
            array = new ObjectMapper()
                    .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(text);
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException(constraint, exception);
        }
        if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isTextual)) {
            throw new IllegalArgumentException(constraint);
        }
        return array.valueStream().map(JsonNode::textValue).toList();
    }
}
