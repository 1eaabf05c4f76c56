package io.keylane.simulation.cluster;

import static io.keylane.engine.model.PromiseViolation.Promise.P2;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.engine.model.Program;
import io.keylane.engine.model.ProgramJob;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.engine.model.StoredEntry;
import io.keylane.engine.model.WindowProgram;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.lookup.JobView;
import io.keylane.stateclient.lookup.KeyState;
import io.keylane.stateclient.lookup.LaneCheckpoint;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.stateclient.lookup.Lookup.InputRule;
import io.keylane.stateclient.lookup.LookupClient;
import io.keylane.stateclient.lookup.LookupException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up the first job's keys as a gateway does, and compares each result with the model at its checkpoint. */
public final class LookupReader {
    public static final String NODE_NAME = "reader";
    public static final Duration TIMEOUT = Duration.ofMillis(500);
    public static final Duration MAX_STALENESS = Duration.ofSeconds(1);

    public static final List<String> ALL_KEYS =
            IntStream.range(0, 10).mapToObj(Program::formatKey).toList();
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(40).toNanos();

    private final TestCluster cluster;
    private final SimulatedNode node;
    private final RandomGenerator random;
    private final LookupClient client;
    private Set<StateSchema.Kind> collectionKinds = Set.of(StateSchema.Kind.MAP, StateSchema.Kind.LIST);
    private List<String> keys = ALL_KEYS;
    private boolean omitsExpiringStates;
    private InputRule inputRule = InputRule.LANE_CHECKPOINT;
    private @Nullable KeyState previousState;

    public LookupReader(TestCluster cluster) {
        this.cluster = cluster;
        this.node = cluster.getSimulation().startNode(NODE_NAME);
        this.random = node.createRandom();
        this.client = LookupClient.startClient(
                node, TestCluster.COORDINATOR_ENDPOINTS, ProgramJob.NAME, TIMEOUT, MAX_STALENESS);
    }

    /** Starts overlapping lookups until the run ends. Half of them pass a checkpoint back. */
    public void startRandomLookups() {
        var unused = lookUpKeys(random.nextBoolean());
        node.getMainLoop().schedule(random.nextLong(MAX_PAUSE_NANOS), this::startRandomLookups);
    }

    /** Makes later lookups omit maps and lists, whose pages exhaust the quota at a high rate. */
    public void omitCollections() {
        collectionKinds = Set.of();
    }

    public void selectOnlyStatesWithoutTtl() {
        omitsExpiringStates = true;
    }

    /** Makes later lookups require all input up to the offsets of their checkpoint. */
    public void rejectAppliedOffsets() {
        inputRule = InputRule.ALL_INPUT;
    }

    public void selectKey(String key) {
        keys = List.of(key);
    }

    /** Starts one lookup. */
    public CompletableFuture<List<KeyState>> startLookup() {
        return lookUpKeys(false);
    }

    /** Starts one lookup that passes the checkpoint of an earlier result back. */
    public CompletableFuture<List<KeyState>> startLookupWithMinimum() {
        return lookUpKeys(true);
    }

    /** Runs the simulation until one lookup has ended. */
    public CompletableFuture<List<KeyState>> runLookup() {
        var lookup = startLookup();
        cluster.getSimulation().runUntil(lookup::isDone, TIMEOUT.multipliedBy(2));
        return lookup;
    }

    private CompletableFuture<List<KeyState>> lookUpKeys(boolean passesCheckpoint) {
        return CompletableFuture.completedFuture(client)
                .thenApply(LookupClient::getLatestView)
                .thenCompose(view -> lookUpKeys(view, passesCheckpoint))
                .whenComplete((states, failure) -> {
                    if (failure != null && !(failure.getCause() instanceof LookupException)) {
                        cluster.getSimulation().schedule(0, () -> {
                            throw new AssertionError(failure.getCause().getMessage(), failure.getCause());
                        });
                    }
                });
    }

    private CompletableFuture<List<KeyState>> lookUpKeys(JobView view, boolean passesCheckpoint) {
        List<StateSchema> schemas = view.getLayout().catalog().schemas();
        Function<Set<StateSchema.Kind>, int[]> selectIds = kinds -> IntStream.range(0, schemas.size())
                .filter(id -> kinds.contains(schemas.get(id).kind())
                        && !(omitsExpiringStates && schemas.get(id).state().startsWith("expiring"))
                        && !schemas.get(id).operator().equals(WindowProgram.OPERATOR))
                .toArray();
        var selection = new StateSelection(
                selectIds.apply(Set.of(StateSchema.Kind.VALUE)),
                selectIds.apply(collectionKinds),
                random.nextBoolean() ? 2 : 1000,
                new byte[0]);
        KeyState floorState = passesCheckpoint
                        && previousState != null
                        && previousState.view().getVersion().hasSameJob(view.getVersion())
                ? previousState
                : null;
        HistoryPosition minimum = floorState == null ? HistoryPosition.INITIAL : floorState.getPosition();
        var lookup = new Lookup(
                view,
                keys.stream().map(key -> key.getBytes(UTF_8)).toList(),
                selection,
                Collections.nCopies(
                        keys.size(), floorState == null ? LaneCheckpoint.INITIAL : floorState.getLaneCheckpoint()),
                floorState != null && inputRule == InputRule.LANE_CHECKPOINT && random.nextBoolean()
                        ? InputRule.APPLIED_OFFSETS
                        : inputRule);
        return client.readKeys(lookup).thenApply(states -> {
            if (lookup.inputRule() == InputRule.ALL_INPUT
                    && states.stream().anyMatch(state -> !state.appliedOffsets().isEmpty())) {
                throw new PromiseViolation(P2, "A lookup has returned appliedOffsets, which it did not accept");
            }
            IntStream.range(0, keys.size()).forEach(index -> checkState(keys.get(index), states.get(index), minimum));
            if (floorState != null) {
                states.forEach(state -> checkShardCommit(state, floorState));
            }
            if (floorState != null
                    && lookup.inputRule() != InputRule.APPLIED_OFFSETS
                    && cluster.getChecker().hasJobId(view.getVersion().jobId())) {
                states.forEach(state -> cluster.getChecker().checkMinimumInput(state, floorState));
            }
            previousState = states.get(random.nextInt(states.size()));
            return states;
        });
    }

    /** Does not depend on the identifiers that the client computes. */
    private static void checkShardCommit(KeyState state, KeyState floorState) {
        // A result without its notice is of an aligned checkpoint, which all shards have.
        CheckpointId minCommit =
                floorState.getCheckpoint().equals(floorState.view().getCommit(floorState.shard()))
                        ? floorState.view().getCommit(state.shard())
                        : floorState.getCheckpoint();
        if (minCommit.isAfter(state.getCheckpoint())) {
            throw new PromiseViolation(
                    P2,
                    "A lookup with minimum=%s returned commit=%s of its shard, which was at commit=%s",
                    floorState.getPosition(),
                    state.getCheckpoint(),
                    minCommit);
        }
    }

    private void checkState(String key, KeyState state, HistoryPosition minimum) {
        if (minimum.isAfter(state.getPosition())) {
            throw new PromiseViolation(
                    P2, "A lookup with minimum=%s returned checkpoint=%s", minimum, state.getPosition());
        }
        if (!cluster.getChecker().hasJobId(state.view().getVersion().jobId())) {
            // The model forgets a job that a restore has replaced.
            return;
        }
        cluster.getChecker().checkAppliedInput(key, state);
        int[] valueIds = state.selection().valueStateIds();
        for (int index = 0; index < valueIds.length; index++) {
            var elements =
                    Stream.ofNullable(state.findValue(index)).map(value -> new KeyState.Element(new byte[0], value));
            checkPage(key, state, valueIds[index], new KeyState.ElementPage(elements.toList(), null));
        }
        int[] collectionIds = state.selection().collectionStateIds();
        for (int index = 0; index < collectionIds.length; index++) {
            checkPage(key, state, collectionIds[index], state.getPage(index));
        }
    }

    private void checkPage(String key, KeyState state, int stateId, KeyState.ElementPage page) {
        StateSchema schema = state.view().getLayout().catalog().schemas().get(stateId);
        boolean isMap = schema.kind() == StateSchema.Kind.MAP;
        List<String> expected =
                cluster.getChecker().getExpectedState(state.shard(), state.getCheckpoint()).entries().stream()
                        .filter(entry -> entry.key().equals(key)
                                && entry.state().equals(schema.state())
                                && entry.operator().equals(schema.operator()))
                        .sorted(Comparator.comparing(StoredEntry::suffix))
                        .map(entry -> (isMap ? entry.suffix() : "") + "=" + entry.value())
                        .limit(
                                page.nextPageStart() == null
                                        ? Long.MAX_VALUE
                                        : page.elements().size())
                        .toList();
        List<String> actual = page.elements().stream()
                .map(element ->
                        (isMap ? new String(element.mapKey(), UTF_8) : "") + "=" + new String(element.value(), UTF_8))
                .toList();
        if (!actual.equals(expected)) {
            throw new PromiseViolation(
                    P2,
                    "A lookup of key='%s' in %s/%s at checkpoint=%s returned %s, expected %s",
                    key,
                    schema.operator(),
                    schema.state(),
                    state.getCheckpoint(),
                    actual,
                    expected);
        }
    }
}
