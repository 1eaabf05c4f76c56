package io.keylane.benchmarks.engine;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.call.CallSlots;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.collection.ScanBudget;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.flow.DrainBudget;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.keyed.BroadcastWaits;
import io.keylane.engine.keyed.FunctionServices;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.KeyMonitor;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.KeyedOperator;
import io.keylane.engine.keyed.OperatorKey;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.keyed.StoredLocations;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.TaskClock;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.testing.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;

/** The time for one record that reads and writes one value, from its arrival until its key is released. */
public class TrackerBenchmark extends EngineBenchmark {
    private static final int RECORDS_PER_EPOCH = 8192;
    private static final int KEY_GROUP_COUNT = 256;
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

    /** With one key, all records wait in one queue. With many, nearly every read misses the cache. */
    @Param({"1", "100000000"})
    public int keyCount;

    /** Whether reads return before their records reach the tracker, as most do within the prefetch window. */
    @Param({"true", "false"})
    public boolean areReadsEarly;

    private final SplittableRandom random = new SplittableRandom();
    private final EmptyStateClient client = new EmptyStateClient();
    private final long[] watermarks = new long[KEY_GROUP_COUNT];
    private final int[] shards = IntStream.range(0, KEY_GROUP_COUNT).toArray();
    private final StateCache cache = new StateCache(CACHE_BYTES, 0);
    private final TimerService timers = new TimerService(client, shards, watermarks, CheckpointId.INITIAL, 0, () -> {});
    private final OperatorWatermarks operatorWatermarks =
            new OperatorWatermarks(0, new int[KEY_GROUP_COUNT], watermarks, EventTimeState.INITIAL);
    private final EpochQueue epochs = new EpochQueue(
            0, shards, cache, timers, operatorWatermarks::getExpiryLimit, (epoch, watermark, segments, outbox) -> {});
    private final CountFunction function = new CountFunction();
    private final EffectBudget budget = new EffectBudget(Long.MAX_VALUE, 1);
    private final FunctionServices services = new FunctionServices(
            new CollectionCache(cache, client, CheckpointId.INITIAL, 0, new ScanBudget(0, 0)),
            new CallScheduler(new SimulatedCluster(0).startNode("task").getMainLoop(), false, new CallSlots(1)),
            new BroadcastWaits(
                    List.of(), new SimulatedCluster(0).startNode("task").getMainLoop(), () -> 0),
            new TaskClock(System::currentTimeMillis),
            operatorWatermarks,
            new RecordCounter(System::currentTimeMillis),
            budget,
            budget.startAttempt(0, 1, List.of()),
            false);
    private final KeyedExecutor executor = new KeyedExecutor(
            epochs,
            cache,
            timers,
            client,
            services,
            new OutboxTarget(Long.MAX_VALUE),
            new KeyMonitor(System::nanoTime, Long.MAX_VALUE, 2, (records, queueLength, drainNanos) -> {}),
            new InputFlows(1, 1, () -> new FlowController(1, 1, new DrainBudget(1, 0), 1, 0)),
            Long.MAX_VALUE,
            function);
    private final KeyedOperator operator = createOperator(function);

    @Benchmark
    @OperationsPerInvocation(RECORDS_PER_EPOCH)
    public void runEpoch() {
        Epoch epoch = epochs.getOpenEpoch();
        List<Invocation> records = new ArrayList<>(RECORDS_PER_EPOCH);
        for (int index = 0; index < RECORDS_PER_EPOCH; index++) {
            Integer key = random.nextInt(keyCount);
            byte[] keyBytes = Serializers.INTEGER.toBytes(key);
            int hash = KeyGroups.hashKey(keyBytes, 0, keyBytes.length);
            Invocation record = new Invocation(
                    new OperatorKey(operator, keyBytes, hash, KEY_GROUP_COUNT),
                    epoch,
                    key,
                    0,
                    index,
                    0,
                    keyBytes.length);
            executor.startRecord(record, key);
            records.add(record);
        }
        executor.startReads();
        if (areReadsEarly) {
            client.flushReads();
        }
        executor.submitRecords(epoch, records.toArray(new Invocation[0]));
        client.flushReads();
        executor.runReadyKeys(Integer.MAX_VALUE);
        if (executor.getFinishedRecordCount() != epoch.getNumber() * RECORDS_PER_EPOCH) {
            throw new IllegalStateException(
                    "Records are unfinished: finishedCount=" + executor.getFinishedRecordCount());
        }
        epochs.closeEpoch(epoch.getNumber());
        epochs.stageDrainedEpochs();
        epochs.completeCheckpoint(epoch.getNumber());
        timers.completeCheckpoint(new CheckpointId(1, epoch.getNumber()));
        cache.completeCheckpoint(epoch.getNumber());
        cache.evictPages(0);
    }

    @SuppressWarnings("unchecked")
    private KeyedOperator createOperator(CountFunction function) {
        Serializer<Object> serializer = (Serializer<Object>) (Serializer<?>) Serializers.INTEGER;
        StateCatalog catalog = new StateCatalog(List.of(
                new StateSchema("counter", "", StateSchema.Kind.TIMERS, "", "", ""),
                new StateSchema("counter", COUNT.getName(), StateSchema.Kind.VALUE, "", "", "")));
        var operation = new Operation.Process<Object, Object, Object>(
                "counter", record -> record, serializer, serializer, function, function.getStates(), null);
        return new KeyedOperator(
                operation,
                catalog,
                operatorWatermarks,
                List.of("input"),
                new StoredLocations(List.of(), List.of()),
                function);
    }

    /** Counts each key's records. It emits nothing, and is also the executor's listener. */
    private static final class CountFunction
            implements KeyedFunction<Object, Object, Object>, Output<Object>, KeyedExecutor.Listener {

        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Object> processRecord(Object key, Object record, StateReader reader) {
            StateFuture<Long> count = reader.read(COUNT);
            return context -> context.put(COUNT, count.getOrDefault(0L) + 1);
        }

        @Override
        public void handleProgress() {}

        @Override
        public void emit(Object record) {}

        @Override
        public <S> void emit(SideOutput<S> tag, S record) {}
    }
}
