package io.keylane.storage;

import io.keylane.node.NodeContext;
import io.keylane.node.NodeRole;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.node.config.SettingParsers;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.storage.latency.LatencyEnvironment;
import io.keylane.storage.latency.LatencyProfile;
import io.keylane.storage.object.ObjectStoreAccess;
import io.keylane.storage.object.ObjectStoreSettings;
import io.keylane.storage.runtime.FileDisk;
import io.keylane.storage.runtime.StorageSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs a {@link StorageNode} on the node's data directory. */
public final class StorageRole implements NodeRole {
    public static final Setting<Optional<Long>> CACHE = new Setting<>(
            "storage.cache",
            "auto",
            "Heap memory for memtables, and for the filters and indexes of a small store; auto is 680MiB, or less with under 7 GiB of memory.",
            SettingParsers.createOptionalParser("auto", SettingParsers.createByteSizeParser("16MiB", "4096GiB")));
    public static final Setting<Optional<Long>> OFF_HEAP_CACHE = new Setting<>(
            "storage.off-heap-cache",
            "auto",
            "The most memory outside the heap for entries, filters and indexes; auto is 90% of what the JVM leaves of the memory limit.",
            SettingParsers.createOptionalParser("auto", SettingParsers.createByteSizeParser("16MiB", "4096GiB")));
    public static final Setting<LatencyProfile> LATENCY = new Setting<>(
            "storage.latency",
            "none",
            "Injected latency: none, remote, fixed:50ms, uniform:2ms-10ms or a mixture.",
            LatencyProfile::parse);
    public static final Setting<Duration> LATENCY_TICK = new Setting<>(
            "storage.latency-tick",
            LatencyEnvironment.DEFAULT_TICK.toMillis() + "ms",
            "Injected delays are rounded up to this; a task gets one read response per tick.",
            SettingParsers.createDurationParser("1ms", "100ms"));
    public static final Setting<Integer> READER_THREADS = new Setting<>(
            "storage.reader-threads",
            "16",
            "The most threads that read the store at once. One runs while reads do not block.",
            SettingParsers.createIntParser(1, 1024));
    public static final Setting<Integer> LOOKUP_RATE = new Setting<>(
            "storage.lookup-rate",
            "200000",
            "The most reads per second for gateways. A value counts as 1, a page of a map or list as 8, and each KiB as 1 more.",
            SettingParsers.createIntParser(1, 100_000_000));
    public static final Setting<Integer> LOOKUP_THREADS = new Setting<>(
            "storage.lookup-threads",
            "4",
            "The most threads that read the store for gateways.",
            SettingParsers.createIntParser(1, 1024));
    public static final Setting<Long> LOG_FLUSH_SIZE = new Setting<>(
            "storage.log-flush-size",
            "1536MiB",
            "The size of a job's log beyond the store's flushed position at which a flush is forced.",
            SettingParsers.createByteSizeParser("1MiB", "64GiB"));
    public static final Setting<Long> LOG_RETENTION_SIZE = new Setting<>(
            "storage.log-retention-size",
            "1GiB",
            "The size of a job's log that is kept so that peers can catch up without a snapshot.",
            SettingParsers.createByteSizeParser("1MiB", "64GiB"));
    public static final Setting<Long> REPAIR_RATE = new Setting<>(
            "storage.repair-rate",
            "128MiB",
            "Bytes per second that repairs and moves copy to this node, and from it. A shard without a quorum has no limit while checkpoints have stopped. A savepoint has this rate separately.",
            SettingParsers.createByteSizeParser("1MiB", "64GiB"));

    public static final Setting<Long> SCRUB_RATE = new Setting<>(
            "storage.scrub-rate",
            "8MiB",
            "The most bytes per second that this node reads to verify checksums and compare replicas.",
            SettingParsers.createByteSizeParser("64KiB", "64GiB"));
    public static final Setting<Duration> SCRUB_INTERVAL = new Setting<>(
            "storage.scrub-interval",
            "1h",
            "The shortest time between the starts of two scrub passes. A pass that needs less is spread over it.",
            SettingParsers.createDurationParser("1s", "30d"));
    public static final Setting<Boolean> COPY_RUNS = new Setting<>(
            "storage.copy-runs",
            "true",
            "Whether one replica merges runs, and the others copy its files and compare them with their own entries; false saves that network traffic.",
            SettingParsers::parseBoolean);

    static final String STORE_DIRECTORY_NAME = "store";

    private static final long STOP_TIMEOUT_SECONDS = 60;

    @Override
    public String getName() {
        return "storage";
    }

    @Override
    public List<Setting<?>> getSettings() {
        return List.of(
                CACHE,
                OFF_HEAP_CACHE,
                LATENCY,
                LATENCY_TICK,
                READER_THREADS,
                LOOKUP_RATE,
                LOOKUP_THREADS,
                LOG_FLUSH_SIZE,
                LOG_RETENTION_SIZE,
                REPAIR_RATE,
                SCRUB_RATE,
                SCRUB_INTERVAL,
                COPY_RUNS,
                ObjectStoreSettings.ENDPOINT,
                ObjectStoreSettings.REGION,
                ObjectStoreSettings.CREDENTIALS_FILE);
    }

    @Override
    public AutoCloseable start(NodeContext context) throws IOException {
        Configuration configuration = context.getConfiguration();
        EventLoop mainLoop = context.getEnvironment().getMainLoop();
        FileDisk disk = new FileDisk(context.getDataDirectory().resolve("log"));
        StorageMemory memory = StorageMemory.create(configuration);
        memory.warnIfInsufficient();
        StorageSettings settings = createSettings(configuration, memory);
        Environment environment = configureLatency(context, settings);
        StorageNode node = CompletableFuture.supplyAsync(
                        () -> startNode(context, environment, settings, memory, disk), mainLoop)
                .join();
        context.addReadinessCheck(node::findUnreadyReason);
        return () -> {
            CompletableFuture.completedFuture(node)
                    .thenComposeAsync(StorageNode::stop, mainLoop)
                    .get(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            disk.close();
        };
    }

    /** Returns the node's own environment, unless latency is injected or the admin API may inject it. */
    private static Environment configureLatency(NodeContext context, StorageSettings settings) {
        Configuration configuration = context.getConfiguration();
        LatencyProfile initialProfile = configuration.get(LATENCY);
        var environment = new LatencyEnvironment(
                context.getEnvironment(), settings, initialProfile, configuration.get(LATENCY_TICK));
        context.addAdminRoute("POST", "/latency", parameters -> {
            CommonSettings.requireFaultInjection(configuration);
            LatencyProfile profile = LatencyProfile.parse(parameters.getOrDefault("spec", ""));
            environment.setProfile(profile);
            return Map.of("latency", profile.toString());
        });
        boolean injectsLatency = configuration.get(CommonSettings.FAULT_INJECTION) || !initialProfile.isZero();
        return injectsLatency ? environment : context.getEnvironment();
    }

    private static StorageNode startNode(
            NodeContext context,
            Environment environment,
            StorageSettings settings,
            StorageMemory memory,
            FileDisk disk) {
        StorageNode node = new StorageNode(
                environment,
                context.getCoordinators(),
                context.getConfiguration().get(CommonSettings.ZONE),
                settings,
                disk,
                new DirectoryStoreProvider(
                        context.getDataDirectory().resolve(STORE_DIRECTORY_NAME),
                        memory.planStoreMemory(Runtime.getRuntime().maxMemory()),
                        memory.getMaxShardCount(),
                        UUID.nameUUIDFromBytes(context.getClusterId().getBytes(StandardCharsets.UTF_8))
                                .getLeastSignificantBits(),
                        context.getMeterRegistry()),
                context.getMeterRegistry());
        node.setObjectStore(ObjectStoreAccess.fromConfiguration(context.getConfiguration()));
        node.setRefusalHandler(context::exitWithError);
        if (context.isDataFromEarlierRelease()) {
            node.markDataFromEarlierRelease();
        }
        node.start();
        return node;
    }

    private static StorageSettings createSettings(Configuration configuration, StorageMemory memory) {
        StorageSettings defaults = StorageSettings.DEFAULT;
        long flushBytes = configuration.get(LOG_FLUSH_SIZE);
        StorageSettings.Staging staging = defaults.staging();
        StorageSettings.Reads reads = defaults.reads();
        StorageSettings.Repair repair = defaults.repair();
        return defaults.withLog(new StorageSettings.Log(
                        Math.min(defaults.log().fileBytes(), flushBytes / 4),
                        flushBytes,
                        configuration.get(LOG_RETENTION_SIZE)))
                .withStaging(new StorageSettings.Staging(
                        memory.scaleBufferBudget(staging.memoryBytes()),
                        memory.scaleBufferBudget(staging.orphanBytes()),
                        memory.scaleBufferBudget(staging.backlogBytes()),
                        staging.pinWaitNanos()))
                .withScrub(new StorageSettings.Scrub(
                        configuration.get(SCRUB_INTERVAL).toNanos(), configuration.get(SCRUB_RATE)))
                .withLookups(
                        new StorageSettings.Lookups(configuration.get(LOOKUP_RATE), configuration.get(LOOKUP_THREADS)))
                .withRunCopies(configuration.get(COPY_RUNS))
                .withReads(new StorageSettings.Reads(
                        reads.tickNanos(),
                        reads.floorWaitNanos(),
                        configuration.get(READER_THREADS),
                        memory.scaleBufferBudget(reads.queuedBytes()),
                        reads.responseBytes()))
                .withRepair(new StorageSettings.Repair(
                        repair.delayNanos(),
                        repair.lagNanos(),
                        repair.timeoutNanos(),
                        repair.pageBytes(),
                        configuration.get(REPAIR_RATE)));
    }
}
