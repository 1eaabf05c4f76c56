package io.keylane.transfer.editor;

import io.keylane.engine.staging.EpochStager;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.EditMessage.EditDirective;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.protocol.message.EditMessage.EditRequest;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.message.EditMessage.StagedEdit;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.PageReader;
import io.keylane.stateclient.StateClient;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of a job's shards for one attempt, in the protocol of {@link EditMessage}. It retries until a step
 * succeeds or the coordinators end the edit, which fails all futures with an {@link EditException}.
 *
 * <p>Thread ownership: the environment's main loop, on which the futures complete.
 */
public final class StateEditor implements MessageHandler {
    private static final int CLIENT_INDEX = -3;
    private static final int FIRST_REPLICA_CLIENT_INDEX = -10;
    private static final long REQUEST_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final byte[] NO_BYTES = {};

    private final Environment environment;
    private final List<NodeEndpoint> coordinators;
    private final String jobName;
    private final @Nullable ImportPlan importPlan;
    private final ClientSettings settings;
    private final long editorId;
    private final CompletableFuture<EditGrant> granted = new CompletableFuture<>();
    private final CompletableFuture<CheckpointId> finished = new CompletableFuture<>();
    private final NavigableMap<Long, CompletableFuture<CheckpointId>> commitsByEpoch = new TreeMap<>();
    private final Map<Integer, PageReader> replicaReaders = new HashMap<>();
    private @Nullable Session session;
    private @Nullable StagedEdit staged;
    private long @Nullable [] finalWatermarks;
    private @Nullable CheckpointId replacedCheckpoint;
    private volatile String waitReason = "a leading coordinator";

    private static final class Session {
        final EditGrant grant;
        final PageReader reader;
        final ClientContext context;
        EpochStager stager;
        Placement placement;
        CheckpointId completed;
        long lastEpoch;

        Session(EditGrant grant, ClientContext context) {
            this.grant = grant;
            reader = new PageReader(context, grant.placement());
            this.context = context;
            placement = grant.placement();
            completed = grant.completed();
            lastEpoch = completed.epoch();
            stager = createStager();
        }

        EpochStager createStager() {
            int[] shards = IntStream.range(0, placement.getShardCount()).toArray();
            return new EpochStager(context, shards, completed, placement, new CompositeMeterRegistry());
        }

        void close() {
            reader.close();
            stager.close();
        }
    }

    /** Without an {@code importPlan}, the editor interrupts the job and changes its state in place. */
    public StateEditor(
            Environment environment,
            List<NodeEndpoint> coordinators,
            String jobName,
            @Nullable ImportPlan importPlan,
            ClientSettings settings) {
        this.environment = environment;
        this.coordinators = coordinators;
        this.jobName = jobName;
        this.importPlan = importPlan;
        this.settings = settings;
        this.editorId = environment.createRandom().nextLong();
    }

    /** Becomes the transport's handler and asks for an attempt. The methods below require the result. */
    public CompletableFuture<EditGrant> startEdit() {
        coordinators.forEach(environment.getTransport()::registerEndpoint);
        environment.getTransport().setHandler(this);
        sendPeriodicRequest();
        return granted;
    }

    /** Reads a page of the state at the start of the edit, or at a later commit. */
    public void scanEntries(ShardRange range, int maxEntryCount, StateClient.PageCallback callback) {
        Session current = getSession();
        current.reader.scanEntries(
                range.shard(),
                current.grant.completed(),
                false,
                range.fromKey(),
                range.toKey(),
                maxEntryCount,
                callback);
    }

    /** Reads the state at the last commit, or a later one. */
    public ErasureSearch.Source createSearchSource(StateCatalog catalog) {
        Session current = getSession();
        return new ErasureSearch.Source(current.reader, current.completed, catalog, current.placement);
    }

    /** Like {@link #scanEntries}, but only the shard's replica with {@code replicaIndex} answers. */
    void scanReplica(int replicaIndex, ShardRange range, int maxEntryCount, StateClient.PageCallback callback) {
        replicaReaders
                .computeIfAbsent(
                        FIRST_REPLICA_CLIENT_INDEX - replicaIndex,
                        clientIndex -> new PageReader(
                                createContext(getSession().grant, clientIndex),
                                selectReplica(getPlacement(), replicaIndex)))
                .scanEntries(
                        range.shard(),
                        getSession().grant.completed(),
                        false,
                        range.fromKey(),
                        range.toKey(),
                        maxEntryCount,
                        callback);
    }

    /**
     * Stages the next epoch, and returns the checkpoint that covers it.
     *
     * @param entriesByShard in the format of {@code Entries}; shards may be missing
     * @param progress null if the epoch must be committed only together with a later one
     */
    public CompletableFuture<CheckpointId> writeEpoch(Map<Integer, byte[]> entriesByShard, @Nullable String progress) {
        return writeEpoch(entriesByShard, progress, null);
    }

    /** Like {@link #writeEpoch(Map, String)}. The commit also lowers all watermarks to a non-null {@code maxWatermark}. */
    CompletableFuture<CheckpointId> writeEpoch(
            Map<Integer, byte[]> entriesByShard, @Nullable String progress, @Nullable Long maxWatermark) {
        if (finished.isDone()) {
            return finished;
        }
        Session current = getSession();
        long epoch = ++current.lastEpoch;
        List<Segment> segments = IntStream.range(0, current.placement.getShardCount())
                .mapToObj(shard -> new Segment(shard, entriesByShard.getOrDefault(shard, NO_BYTES), NO_BYTES))
                .toList();
        CompletableFuture<CheckpointId> commit = new CompletableFuture<>();
        commitsByEpoch.put(epoch, commit);
        current.stager.stageEpoch(epoch, Long.MIN_VALUE, segments, placementVersion -> {
            if (progress != null) {
                staged = new StagedEdit(epoch, placementVersion, progress, maxWatermark);
                sendRequest();
            }
        });
        return commit;
    }

    /**
     * Commits {@code epoch} as the first checkpoint of an import, although no replica has it. The caller then provides
     * the shards as snapshots, before it writes a further epoch.
     */
    public CompletableFuture<CheckpointId> commitWithoutSegments(long epoch, String progress) {
        if (finished.isDone()) {
            return finished;
        }
        CompletableFuture<CheckpointId> commit = new CompletableFuture<>();
        commitsByEpoch.put(epoch, commit);
        // A real placement version would complete shard moves.
        staged = new StagedEdit(epoch, 0, progress, null);
        sendRequest();
        return commit;
    }

    /** Ends the edit, whose epochs must all be committed. Only an import uses {@code keyGroupWatermarks}. */
    public CompletableFuture<CheckpointId> finishEdit(long[] keyGroupWatermarks) {
        finalWatermarks = keyGroupWatermarks;
        sendRequest();
        return finished;
    }

    /** Like {@link #finishEdit}, but is fenced unless {@code checkpoint} is null or still the last of the job that it replaces. */
    public CompletableFuture<CheckpointId> finishImport(long[] keyGroupWatermarks, @Nullable CheckpointId checkpoint) {
        replacedCheckpoint = checkpoint;
        return finishEdit(keyGroupWatermarks);
    }

    /** Fails {@code future} if the edit fails. */
    void propagateFailure(CompletableFuture<?> future) {
        var unused = finished.whenComplete((checkpoint, failure) -> {
            if (failure != null) {
                future.completeExceptionally(failure);
            }
        });
    }

    /** Like {@link #getPlacement}, but fails once the coordinators have ended the edit. */
    public CompletableFuture<Placement> readPlacement() {
        return finished.isDone()
                ? finished.thenApply(checkpoint -> getPlacement())
                : CompletableFuture.completedFuture(getPlacement());
    }

    /** Returns the progress of the last epoch that has a quorum. */
    public String getProgress() {
        return staged == null ? getSession().grant.progress() : staged.progress();
    }

    public Placement getPlacement() {
        return getSession().placement;
    }

    /** Returns what the current step waits for. Any thread may call it. */
    public String getWaitReason() {
        return waitReason;
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (finished.isDone()) {
            return;
        }
        if (message instanceof StorageMessage response && session != null) {
            if (response.client().jobId() == session.grant.jobId()
                    && response.client().attempt() == session.grant.attempt()) {
                PageReader replicaReader = replicaReaders.get(response.client().index());
                if (replicaReader == null) {
                    session.reader.handleResponse(response);
                    session.stager.handleResponse(senderName, response);
                } else {
                    replicaReader.handleResponse(response);
                }
            }
        } else if (message instanceof EditDirective directive && directive.editorId() == editorId) {
            handleDirective(directive);
        }
    }

    @Override
    public void handleDisconnect(String nodeName) {
        if (session != null) {
            session.reader.handleDisconnect(nodeName);
        }
    }

    private void handleDirective(EditDirective directive) {
        EditGrant grant = directive.grant();
        if (grant != null) {
            handleGrant(grant);
        } else if (directive.status() == EditStatus.WAITING) {
            waitReason = directive.reason();
        } else if (directive.status() == EditStatus.FINISHED && finalWatermarks != null) {
            getSession().close();
            finished.complete(getSession().completed);
        } else {
            var failure = new EditException(directive.reason(), directive.status() != EditStatus.REFUSED);
            if (session != null) {
                session.close();
            }
            finished.completeExceptionally(failure);
            granted.completeExceptionally(failure);
            List.copyOf(commitsByEpoch.values()).forEach(commit -> commit.completeExceptionally(failure));
        }
    }

    private void handleGrant(EditGrant grant) {
        waitReason = "a quorum of the storage nodes, or a leading coordinator";
        if (session == null) {
            session = openSession(grant);
            granted.complete(grant);
            return;
        }
        Session current = session;
        if (grant.jobId() != current.grant.jobId() || grant.attempt() != current.grant.attempt()) {
            return;
        }
        if (grant.placement().version() > current.placement.version()) {
            current.placement = grant.placement();
            grant.placement().nodes().forEach(environment.getTransport()::registerEndpoint);
            current.reader.updatePlacement(grant.placement());
            current.stager.updatePlacement(grant.placement());
            replicaReaders.forEach((clientIndex, reader) ->
                    reader.updatePlacement(selectReplica(grant.placement(), FIRST_REPLICA_CLIENT_INDEX - clientIndex)));
        }
        if (grant.completed().isAfter(current.completed)) {
            current.completed = grant.completed();
            if (current.completed.epoch() > current.lastEpoch) {
                // The commit has no segments.
                current.stager.close();
                current.stager = current.createStager();
                current.lastEpoch = current.completed.epoch();
            } else {
                current.stager.completeCheckpoint(grant.completed().epoch());
            }
            while (!commitsByEpoch.isEmpty()
                    && commitsByEpoch.firstKey() <= grant.completed().epoch()) {
                commitsByEpoch.pollFirstEntry().getValue().complete(grant.completed());
            }
        }
    }

    private Session openSession(EditGrant grant) {
        grant.placement().nodes().forEach(environment.getTransport()::registerEndpoint);
        return new Session(grant, createContext(grant, CLIENT_INDEX));
    }

    private ClientContext createContext(EditGrant grant, int clientIndex) {
        return new ClientContext(
                environment.getMainLoop(),
                environment.getTransport(),
                new StorageMessage.Client(grant.jobId(), grant.attempt(), clientIndex),
                settings);
    }

    /** Returns a placement in which each shard has only its replica with {@code replicaIndex}. */
    private static Placement selectReplica(Placement placement, int replicaIndex) {
        int[] replicas = new int[placement.replicas().length];
        Arrays.setAll(replicas, index -> placement.getReplica(index / Placement.REPLICA_COUNT, replicaIndex));
        return new Placement(placement.version(), placement.nodes(), replicas, List.of());
    }

    private Session getSession() {
        return Objects.requireNonNull(session, "The edit has not been granted");
    }

    private void sendPeriodicRequest() {
        if (!finished.isDone()) {
            sendRequest();
            environment.getMainLoop().schedule(REQUEST_INTERVAL_NANOS, this::sendPeriodicRequest);
        }
    }

    private void sendRequest() {
        var request = new EditRequest(
                jobName,
                editorId,
                importPlan,
                session == null ? 0 : session.grant.jobId(),
                session == null ? 0 : session.grant.attempt(),
                staged,
                finalWatermarks,
                replacedCheckpoint);
        coordinators.forEach(coordinator -> environment.getTransport().sendMessage(coordinator.name(), request));
    }
}
