package io.keylane.simulation.cluster;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.StorageNode;
import io.keylane.storage.latency.LatencyEnvironment;
import io.keylane.storage.latency.LatencyProfile;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StoreProvider;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.storage.testing.SimulatedStoreRuntime;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardImport;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import io.keylane.store.lsm.LsmStateStore;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link StorageNode} on a simulated disk. */
public final class StorageHost extends Host {
    private static final Set<String> WRITE_METHOD_NAMES = Set.of(
            "appendBytes",
            "writeData",
            "truncateFile",
            "syncFile",
            "deleteFile",
            "syncDirectory",
            "applySegment",
            "applySegmentParts",
            "requestFlush",
            "deleteShard",
            "openImport",
            "finishImports");
    private static final ScanRange ALL_ENTRIES =
            new ScanRange(new byte[0], new byte[0], Integer.MAX_VALUE, Integer.MAX_VALUE);

    private final TestCluster cluster;
    private final String zone;
    private final MeterRegistry storeMeters = new SimpleMeterRegistry();
    private final Counter divergentCopies = storeMeters.counter("keylane.store.divergent.copies");
    private SimulatedDisk disk = new SimulatedDisk();
    private LatencyProfile latency;
    private int writesUntilCrash;
    private @Nullable Counter divergences;
    private @Nullable Counter importedShards;
    private @Nullable LatencyEnvironment environment;
    private @Nullable StorageNode storageNode;

    StorageHost(TestCluster cluster, String name, String zone) {
        super(cluster.getSimulation(), name);
        this.zone = zone;
        this.cluster = cluster;
        addLoopDelay("storage-log", cluster.getConfiguration().maxSyncDelay());
        this.latency = LatencyProfile.parse(cluster.getConfiguration().latency());
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Kills the process. The next one starts on {@code newDisk}. */
    public void replaceDisk(SimulatedDisk newDisk) {
        kill();
        disk = newDisk;
    }

    public void setLatency(String spec) {
        latency = LatencyProfile.parse(spec);
        if (environment != null) {
            environment.setProfile(latency);
        }
    }

    /** Crashes the node within an action, after that many further writes to its log or store; never if it is 0. */
    public void setWritesUntilCrash(int writesUntilCrash) {
        this.writesUntilCrash = writesUntilCrash;
    }

    @Override
    void startProcess(SimulatedNode node) {
        MeterRegistry meters = new SimpleMeterRegistry();
        divergences = meters.counter("keylane.storage.scrub.divergences");
        importedShards = meters.counter("keylane.storage.imported.shards");
        environment = new LatencyEnvironment(node, cluster.getConfiguration().storage(), latency);
        storageNode = new StorageNode(
                environment,
                TestCluster.COORDINATOR_ENDPOINTS,
                zone,
                cluster.getConfiguration().storage(),
                observeCalls(Disk.class, disk, (methodName, arguments) -> handleDiskCall(methodName)),
                new ObservedStoreProvider(),
                meters);
        node.getMainLoop().execute(storageNode::start);
    }

    @Override
    void handleProcessEnd(boolean isPowerLoss) {
        if (isPowerLoss) {
            disk.simulatePowerLoss(random);
        } else {
            disk.simulateProcessCrash();
        }
    }

    private void handleDiskCall(String methodName) {
        if ((divergences != null && divergences.count() > 0) || divergentCopies.count() > 0) {
            throw new AssertionError(getName() + " found replicas that differ");
        }
        if (methodName.equals("syncFile") || methodName.equals("finishImports")) {
            cluster.getJobs().forEach(job -> job.getChecker().getStaging().recordSync(getName()));
        }
        if (writesUntilCrash > 0 && WRITE_METHOD_NAMES.contains(methodName) && --writesUntilCrash == 0) {
            if (random.nextBoolean()) {
                kill();
            } else {
                losePower();
            }
            throw new SimulatedNode.ProcessExit();
        }
    }

    /** Returns the snapshot copies that the latest process has finished. */
    public long countImportedShards() {
        return importedShards == null ? 0 : (long) importedShards.count();
    }

    /** Returns the meters of the production store, over all processes of this host. */
    public MeterRegistry getStoreMeters() {
        return storeMeters;
    }

    private StateStore openProductionStore(StoreConfiguration configuration) {
        SimulatedStoreDisk storeDisk = disk.getStoreDisk();
        storeDisk.setOperationObserver(() -> {});
        if (configuration.splitsRuns() && !storeDisk.hasInjectedDamage()) {
            splitRuns(configuration);
        }
        StateStore store = openLsmStore(configuration, new SimulatedStoreRuntime(findNode()));
        for (long shard : store.listShards()) {
            checkShard(store, shard);
        }
        storeDisk.setOperationObserver(() -> handleDiskCall("writeData"));
        return store;
    }

    /** Uses an opening of its own, because a store knows only of loaded runs that they may lack expired entries. */
    private void splitRuns(StoreConfiguration configuration) {
        SimulatedStoreRuntime runtime = new SimulatedStoreRuntime(findNode());
        try (StateStore store = openLsmStore(configuration, runtime)) {
            for (long shard : store.listShards()) {
                ByteWriter entries = new ByteWriter();
                store.scanEntries(shard, ALL_ENTRIES, entries);
                SplitRuns.rewriteShard(store, runtime, shard, entries.toByteArray(), random);
            }
        }
    }

    private StateStore openLsmStore(StoreConfiguration configuration, SimulatedStoreRuntime runtime) {
        return LsmStateStore.open(
                disk.getStoreDisk(),
                configuration.memory(),
                configuration.hashSeed(),
                configuration.sizes(),
                runtime,
                storeMeters);
    }

    private void checkShard(StateStore store, long storeShard) {
        ByteWriter entries = new ByteWriter();
        try {
            store.scanEntries(storeShard, ALL_ENTRIES, entries);
        } catch (StoreException exception) {
            if (store instanceof LsmStateStore && !disk.getStoreDisk().hasInjectedDamage()) {
                throw new AssertionError("P2: %s cannot read an undamaged disk".formatted(getName()), exception);
            }
            return;
        }
        CheckpointId checkpoint = store.getPosition(storeShard).checkpoint();
        cluster.getJobs().stream()
                .map(CheckedJob::getChecker)
                .filter(checker -> checker.hasJobId(ShardReplica.getJobId(storeShard)))
                .forEach(checker -> checker.checkShard(
                        getName(), ShardReplica.getIndex(storeShard), checkpoint, entries.toByteArray()));
    }

    /** Returns a view of {@code target} that passes the method name and arguments of each successful call to {@code observer}. */
    private static <T> T observeCalls(Class<T> type, T target, BiConsumer<String, Object[]> observer) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            try {
                Object result = method.invoke(target, arguments);
                observer.accept(method.getName(), arguments);
                return result;
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            }
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    /** Compares a shard with the model whenever a segment or an import moves it to a new position. */
    private final class ObservedStoreProvider implements StoreProvider {
        @Override
        public StateStore openStore() {
            StoreConfiguration configuration = cluster.findStoreConfiguration();
            StateStore store = configuration == null ? disk.openStore() : openProductionStore(configuration);
            return observeCalls(StateStore.class, store, (methodName, arguments) -> {
                if (methodName.startsWith("applySegment")) {
                    checkShard(store, (Long) arguments[0]);
                } else if (methodName.equals("finishImports")) {
                    ((List<?>) arguments[0])
                            .forEach(shardImport -> checkShard(store, ((ShardImport) shardImport).getShard()));
                }
                handleDiskCall(methodName);
            });
        }

        @Override
        public void quarantineStore() {
            disk.quarantineStore();
        }
    }
}
