package io.keylane.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.Source;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.LookupMessage.EntryPage;
import io.keylane.protocol.message.LookupMessage.JobLayout;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.LookupMessage.LookupResponse;
import io.keylane.protocol.message.LookupMessage.PageRange;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.lookup.LaneCheckpoint;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.stateclient.lookup.LookupClient;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Looks up one key, which has a record for each millisecond from 1 on. */
class RollingLookupsTest {
    private static final List<String> STORAGE_NODE_NAMES = List.of("storage-0", "storage-1", "storage-2");
    private static final int HEAD_STATE_ID = 1;
    private static final long WINDOW_MILLIS = 5000;
    private static final RollingState<Long> STATE = declareState(0, WINDOW_MILLIS);

    private final SimulatedCluster simulation = new SimulatedCluster(1);
    private final LookupClient client = LookupClient.startClient(
            simulation.startNode("gateway"), List.of(), "job", Duration.ofSeconds(1), Duration.ofSeconds(10));
    private final NavigableMap<byte[], byte[]> nodes = new TreeMap<>(Arrays::compareUnsigned);
    private byte[] head;
    private StateCatalog catalog = new StateCatalog(StateSchema.describeGraph(createGraph(STATE)));
    private long latestTime;
    private int epoch;

    /** A checkpoint with this many further records precedes each read. */
    private int recordsPerRead;

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 500})
    void readsBusyKeyAtOneCheckpoint(int recordCount) {
        storeRecords(10_000);
        recordsPerRead = recordCount;

        RollingValues values = lookUpValues(STATE);

        assertThat(values.getTimeMillis()).isEqualTo(latestTime);
        assertThat(values.getStatistics("time", Duration.ofMillis(WINDOW_MILLIS))
                        .sum())
                .isEqualTo(LongStream.rangeClosed(latestTime - WINDOW_MILLIS + 1, latestTime)
                        .sum());
    }

    @Test
    void endsWindowsAtWatermarkAfterLongerWindow() {
        storeRecords(10);
        RollingState<Long> longer = declareState(0, WINDOW_MILLIS, 100 * WINDOW_MILLIS);
        catalog = catalog.withSchemas(StateSchema.describeGraph(createGraph(longer)), operator -> 0);

        RollingValues values = lookUpValues(longer);

        assertThat(values.getTimeMillis()).isEqualTo(10);
        assertThat(values.getStatistics("time", Duration.ofMillis(WINDOW_MILLIS))
                        .count())
                .isEqualTo(10);
        assertThat(values.isComplete()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 9000", "0, 100", "100, 5000"})
    void refusesOtherWindowsOrLateness(long latenessMillis, long otherWindowMillis) {
        storeRecords(10);

        assertThatThrownBy(() -> lookUpValues(declareState(latenessMillis, WINDOW_MILLIS, otherWindowMillis)))
                .hasMessageContaining("Restart the gateway")
                .hasMessageContaining("windowMillis=[5000] and ttlMillis=5000 in the checkpoint");
    }

    private RollingValues lookUpValues(RollingState<Long> gatewayState) {
        for (String nodeName : STORAGE_NODE_NAMES) {
            SimulatedNode storage = simulation.startNode(nodeName);
            storage.getTransport().setHandler((sender, message) -> {
                if (message instanceof LookupRequest request) {
                    storage.getTransport()
                            .sendMessage(
                                    sender,
                                    new LookupResponse(request.queries().stream()
                                            .map(this::answerQuery)
                                            .toList()));
                }
            });
        }
        completeCheckpoint();
        var lookup = new Lookup(
                client.getLatestView(),
                List.of(new byte[] {1}),
                new StateSelection(new int[] {HEAD_STATE_ID}, new int[0], 1, new byte[0]),
                List.of(LaneCheckpoint.INITIAL),
                Lookup.InputRule.LANE_CHECKPOINT);
        var results = new RollingLookups(
                        client,
                        new StateFormats(createGraph(gatewayState)),
                        MemoryBudget.createForHeap().new Reservation(),
                        Runnable::run)
                .readKeys(lookup);
        simulation.runUntil(results::isDone, Duration.ofSeconds(5));
        return results.join().get(0).rollingValues().get(0);
    }

    /** Its watermark is 0. */
    private CheckpointId completeCheckpoint() {
        var checkpoint = new CheckpointId(1, ++epoch);
        var placement = new Placement(
                1,
                STORAGE_NODE_NAMES.stream().map(SimulatedNode::createEndpoint).toList(),
                new int[] {0, 1, 2},
                List.of());
        client.handleMessage(
                "leader",
                new JobNotice(
                        1,
                        epoch,
                        new LayoutVersion(0, 1, 1, 1),
                        new JobLayout("instance", catalog, placement),
                        ShardCommits.createEven(checkpoint),
                        Map.of("card", new byte[1]),
                        0,
                        0,
                        false,
                        null,
                        1,
                        0));
        return checkpoint;
    }

    private KeyResult answerQuery(KeyQuery query) {
        storeRecords(recordsPerRead);
        ByteWriter cell = new ByteWriter();
        Entries.writeCell(cell, head, 0, head.length, State.NO_EXPIRY);
        List<EntryPage> pages = IntStream.range(0, query.selection().countPages())
                .mapToObj(index -> readPage(query.key(), query.selection().getPage(index)))
                .toList();
        return new KeyResult(
                query.queryId(), KeyStatus.OK, completeCheckpoint(), cell.toByteArray(), pages, true, List.of());
    }

    private EntryPage readPage(byte[] key, PageRange range) {
        var remainder = new ArrayList<>(nodes.tailMap(range.start(), true).entrySet());
        ByteWriter entries = new ByteWriter();
        for (var node : remainder.subList(0, Math.min(range.size(), remainder.size()))) {
            ByteWriter prefix = new ByteWriter();
            StorageKeys.writeStatePrefix(prefix, range.stateId(), key);
            byte[] storageKey = StorageKeys.concatenate(prefix.toByteArray(), node.getKey());
            Entries.writeKey(entries, storageKey, 0, storageKey.length);
            Entries.writeCell(entries, node.getValue(), 0, node.getValue().length, State.NO_EXPIRY);
        }
        return new EntryPage(entries.toByteArray(), remainder.size() <= range.size());
    }

    @SuppressWarnings("unchecked") // The context emits nothing, and each state gets its own values.
    private void storeRecords(int recordCount) {
        var context = (KeyContext<Object>) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {KeyContext.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("continueWith")) {
                        ((Callback<Object>) arguments[0]).run((KeyContext<Object>) proxy);
                        return null;
                    }
                    return switch (method.getName()) {
                        case "isSpeculative" -> false;
                        case "getExpiryWatermark" -> 0L;
                        case "read" -> readValue((State<Object>) arguments[0], arguments);
                        default -> putValue((State<Object>) arguments[0], arguments);
                    };
                });
        for (int count = 0; count < recordCount; count++) {
            STATE.read(context).storeRecord(++latestTime, context, next -> {});
        }
    }

    private StateFuture<Object> readValue(State<Object> state, Object[] arguments) {
        byte[] bytes = arguments.length == 1 ? head : nodes.get(Serializers.LONG.toBytes((Long) arguments[1]));
        return () -> bytes == null ? null : state.getValueSerializer().fromBytes(bytes);
    }

    private Void putValue(State<Object> state, Object[] arguments) {
        byte[] bytes = state.getValueSerializer().toBytes(arguments[arguments.length - 1]);
        if (arguments.length == 2) {
            head = bytes;
        } else {
            nodes.put(Serializers.LONG.toBytes((Long) arguments[1]), bytes);
        }
        return null;
    }

    private static RollingState<Long> declareState(long latenessMillis, long... windowMillis) {
        return RollingState.<Long>builder("features", time -> time)
                .setWindows(
                        LongStream.of(windowMillis).mapToObj(Duration::ofMillis).toArray(Duration[]::new))
                .setAllowedLateness(Duration.ofMillis(latenessMillis))
                .addStatistics("time", time -> time)
                .build();
    }

    @SuppressWarnings("unchecked") // No test calls the source.
    private static JobGraph createGraph(RollingState<Long> state) {
        var source = (Source<Long>) Proxy.newProxyInstance(
                Source.class.getClassLoader(), new Class<?>[] {Source.class}, (proxy, method, arguments) -> null);
        JobGraph graph = new JobGraph();
        graph.readFrom("input", source)
                .keyBy(time -> "", Serializers.STRING, Serializers.LONG)
                .aggregateRolling("card", state, (time, values) -> time);
        return graph;
    }
}
