package io.keylane.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.LookupMessage.LookupResponse;
import io.keylane.protocol.message.LookupMessage.OmittedValue;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.runtime.StoreProvider;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LookupTest {
    /** The storage keys of value state 0, and of one entry of map state 1, for the key "k". */
    private static final String VALUE_KEY = "\1\1k";

    private static final String MAP_KEY = "\2\1km";
    private static final StateSelection SELECTION = new StateSelection(new int[] {0}, new int[] {1}, 10, new byte[0]);

    /** Each runs once, before the next call of a method of node a's store. */
    private final Map<String, Consumer<StateStore>> storeHooks = new HashMap<>();

    private final StorageCluster cluster = new StorageCluster(
            1,
            StorageSettings.DEFAULT.withLookups(new StorageSettings.Lookups(900, 2)),
            (process, disk) -> process.getEndpoint().name().equals("a") ? createHookedProvider(disk) : disk);
    private final StorageCluster.JobState job = cluster.addJob(1, 1);
    private final StorageProbe probe = new StorageProbe(cluster, 1);
    private final SimulatedNode reader = cluster.simulation.startNode("reader");
    private final List<KeyResult> results = new ArrayList<>();

    @BeforeEach
    void commitFirstEpoch() {
        reader.getTransport().setHandler((sender, message) -> results.addAll(((LookupResponse) message).results()));
        commitEpoch(stageEpoch("old"));
    }

    @Test
    void showsNoStagedSegmentEvenIfFloorNamesIt() {
        CheckpointId staged = stageEpoch("new");

        assertThat(lookUpKey(staged)).isEqualTo("UNAVAILABLE");
        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-1 old old");
        commitEpoch(staged);
        assertThat(lookUpKey(staged)).isEqualTo("1-2 new new");
    }

    @ParameterizedTest
    @CsvSource({"k,false", "other,true"})
    void marksResultAsFinalUnlessStagedSegmentHasItsKey(String stagedKey, boolean isFinal) {
        String storageKey = "\2" + (char) stagedKey.length() + stagedKey + "n";
        probe.sendSegments(
                "a",
                new CheckpointId(1, 2),
                job.completed,
                List.of(StorageProbe.createSegment(0, Map.of(storageKey, "new"), "")));
        cluster.runFor(200);

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-1 old old");
        assertThat(results.get(0).isFinal()).isEqualTo(isFinal);
    }

    @ParameterizedTest
    @CsvSource({"k,false", "other,true"})
    void marksResultAsFinalUnlessStagedSegmentClearsItsCollection(String clearedKey, boolean isFinal) {
        byte[] entries = StorageProbe.encodePrefixDelete("\2" + (char) clearedKey.length() + clearedKey);
        probe.sendSegments("a", new CheckpointId(1, 2), job.completed, List.of(new Segment(0, entries, new byte[0])));
        cluster.runFor(200);

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-1 old old");
        assertThat(results.get(0).isFinal()).isEqualTo(isFinal);
    }

    @ParameterizedTest
    @CsvSource({"LANE,2,true", "LANE,200,false", "JOB_WIDE,200,true"})
    void searchesLimitedBacklogOfLaneForFinalResult(EpochKind kind, int epochCount, boolean isFinal) {
        Segment segment = StorageProbe.createSegment(0, Map.of("\2\1on", "x".repeat(1000)), "");
        for (int epoch = 2; epoch < 2 + epochCount; epoch++) {
            probe.sendLaneEpoch("a", new CheckpointId(1, epoch), new CheckpointId(1, epoch - 1), kind, null, segment);
        }
        cluster.runFor(200);

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-1 old old");
        assertThat(results.get(0).isFinal()).isEqualTo(isFinal);
    }

    @Test
    void refusesKeyWhileSegmentIsPartlyApplied() {
        List<String> answers = new ArrayList<>();
        storeHooks.put("applySegment", store -> {
            applyWrites(store, 1, Map.of(VALUE_KEY, "new"));
            answers.add(lookUpKey(CheckpointId.INITIAL));
        });
        commitEpoch(stageEpoch("new"));

        assertThat(answers).containsExactly("UNAVAILABLE");
        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-2 new new");
    }

    @Test
    void readsKeyAgainIfSegmentIsAppliedBetweenItsStates() {
        storeHooks.put("scanEntries", store -> applyWrites(store, 2, Map.of(VALUE_KEY, "new", MAP_KEY, "new")));

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-2 new new");
    }

    @Test
    void refusesKeyOnWipedReplica() {
        cluster.simulation.getNetwork().partition(List.of("a"), List.of("b", "c"));
        cluster.replaceDisk("a", new SimulatedDisk());
        cluster.runFor(1000);

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("UNAVAILABLE");
    }

    @Test
    void refusesKeyWhoseShardMovesAwayAfterAdmission() {
        cluster.simulation
                .findRunningNode("a")
                .setLoopDelay(loop -> loop.startsWith("storage-lookup") ? 300_000_000 : 0);
        sendQuery(CheckpointId.INITIAL);
        cluster.runFor(20);
        job.placement = StorageCluster.createPlacement(2, 1, List.of(1, 2, 3), List.of());
        cluster.runFor(1000);

        assertThat(results).map(KeyResult::status).containsExactly(KeyStatus.UNAVAILABLE);
    }

    @Test
    void limitsLookupsToQuotaWithoutRefusingReadsOfJob() {
        for (int index = 0; index < 1000; index++) {
            sendQuery(CheckpointId.INITIAL);
            cluster.runFor(1);
        }

        assertThat(probe.readKey("a", job.completed, 0, VALUE_KEY).value()).isEqualTo("old");
        assertThat(results)
                .filteredOn(result -> result.status() == KeyStatus.OK)
                .hasSizeBetween(100, 112);
        assertThat(results).map(KeyResult::status).containsOnly(KeyStatus.OK, KeyStatus.QUOTA_EXCEEDED);
    }

    @Test
    void returnsValueAboveCellLimitOfReads() {
        String value = "v".repeat(200_000);
        commitEpoch(stageEpoch(value));

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-2 " + value + " " + value);
    }

    @Test
    void omitsValuesOfOneMebibyte() {
        commitEpoch(stageEpoch("v".repeat(1 << 20)));

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-2  ");
        assertThat(results.get(0).omittedValues()).map(OmittedValue::stateId).containsExactly(0, 1);
    }

    @ParameterizedTest
    @CsvSource({"1000, true", "900000, false"})
    void endsPageBeforeEntryThatExceedsItsSize(int secondValueBytes, boolean isLast) {
        commitEpoch(stageWrites(Map.of(MAP_KEY, "v".repeat(60_000), MAP_KEY + "2", "v".repeat(secondValueBytes))));

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-2 old " + "v".repeat(60_000));
        assertThat(results.get(0).pages().get(0).entries().length).isLessThan(64 << 10);
        assertThat(results.get(0).pages().get(0).isLast()).isEqualTo(isLast);
    }

    @Test
    void givesNoFinalResultToReaderWithEarlierPlacement() {
        job.placement = StorageCluster.createPlacement(2, 1, List.of(0, 1, 2), List.of());
        cluster.runFor(1000);

        assertThat(lookUpKey(CheckpointId.INITIAL)).isEqualTo("1-1 old old");
        assertThat(results.get(0).isFinal()).isFalse();
    }

    private CheckpointId stageEpoch(String value) {
        return stageWrites(Map.of(VALUE_KEY, value, MAP_KEY, value));
    }

    private CheckpointId stageWrites(Map<String, String> writes) {
        CheckpointId next = new CheckpointId(1, job.completed.epoch() + 1);
        for (String name : StorageCluster.REPLICAS) {
            probe.sendSegments(name, next, job.completed, List.of(StorageProbe.createSegment(0, writes, "")));
        }
        cluster.runFor(200);
        return next;
    }

    private void commitEpoch(CheckpointId checkpoint) {
        job.completed = checkpoint;
        cluster.sendDirectives();
        cluster.runFor(500);
    }

    private static void applyWrites(StateStore store, long epoch, Map<String, String> writes) {
        store.applySegment(
                ShardReplica.toStoreShard(1, 0),
                new ShardPosition(new CheckpointId(1, epoch), 0),
                StorageProbe.createSegment(0, writes, "").entries());
    }

    private void sendQuery(CheckpointId floor) {
        reader.getTransport()
                .sendMessage(
                        "a",
                        new LookupRequest(
                                0, 1, List.of(new KeyQuery(0, 0, floor, new byte[] {'k'}, SELECTION, true, 1))));
    }

    /** Returns the checkpoint and the values of both states, or the status of a refusal. */
    private String lookUpKey(CheckpointId floor) {
        results.clear();
        sendQuery(floor);
        cluster.waitUntil(() -> !results.isEmpty());
        KeyResult result = results.get(0);
        if (result.status() != KeyStatus.OK) {
            return result.status().toString();
        }
        ByteReader entry = new ByteReader(result.pages().get(0).entries());
        entry.readSizedBytes();
        return result.checkpoint() + " " + readValue(new ByteReader(result.cells())) + " " + readValue(entry);
    }

    private static String readValue(ByteReader cell) {
        EntryCursor cursor = new EntryCursor();
        cursor.readCell(cell);
        return new String(cell.getArray(), cursor.getValueOffset(), cursor.getValueLength(), UTF_8);
    }

    private StoreProvider createHookedProvider(SimulatedDisk disk) {
        return new StoreProvider() {
            @Override
            public StateStore openStore() {
                StateStore store = disk.openStore();
                return (StateStore) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {StateStore.class}, (proxy, method, arguments) -> {
                            Optional.ofNullable(storeHooks.remove(method.getName()))
                                    .ifPresent(hook -> hook.accept(store));
                            return method.invoke(store, arguments);
                        });
            }

            @Override
            public void quarantineStore() {
                disk.quarantineStore();
            }
        };
    }
}
