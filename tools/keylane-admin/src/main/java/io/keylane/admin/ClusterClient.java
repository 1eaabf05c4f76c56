package io.keylane.admin;

import io.keylane.coordinator.admin.CheckpointsResponse;
import io.keylane.coordinator.admin.ClusterResponse;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminClient;
import io.keylane.node.admin.AdminException;
import io.keylane.node.admin.AdminTarget;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SkippedRecord;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends admin requests to the leading coordinator, and retries them through a change of leader. A request that a node
 * refuses as invalid throws {@link StartupException}; any other failure {@link ClusterUnavailableException}. Immutable.
 */
public final class ClusterClient {
    private static final int MAX_SHARD_COUNT_IN_URL = 16_384;
    private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(35);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private static final ExecutorService PROBE_EXECUTOR = Executors.newCachedThreadPool(action -> {
        Thread thread = new Thread(action, "leader-probe");
        thread.setDaemon(true);
        return thread;
    });

    private record Leader<R>(AdminTarget target, R response) {}

    private interface Request<T> {
        T sendRequest() throws IOException;
    }

    private interface LeaderRequest<T> {
        T sendRequest(Leader<StatusResponse> leader) throws IOException;
    }

    private final ClusterAccess access;
    private final AdminClient client;
    private final Map<String, String> jobParameters;
    private final Duration retryTimeout;
    private final Consumer<ClusterClient> replayer;

    /** {@code jobName} may be null if the cluster has one job. */
    public ClusterClient(ClusterAccess access, @Nullable String jobName) {
        this(
                access,
                AdminClient.create(access.securityDirectory(), access.isTlsEnabled()),
                jobName == null ? Map.of() : Map.of("job", jobName),
                DEFAULT_RETRY_TIMEOUT,
                unused -> {});
    }

    private ClusterClient(
            ClusterAccess access,
            AdminClient client,
            Map<String, String> jobParameters,
            Duration retryTimeout,
            Consumer<ClusterClient> replayer) {
        this.replayer = replayer;
        this.access = access;
        this.client = client;
        this.jobParameters = jobParameters;
        this.retryTimeout = retryTimeout;
    }

    /** Returns a client that retries for {@code timeout}, instead of 10 s. */
    public ClusterClient withRetryTimeout(Duration timeout) {
        return new ClusterClient(access, client, jobParameters, timeout, replayer);
    }

    /** Returns a client that passes itself to {@code newReplayer} in {@link #alignState}. */
    public ClusterClient withReplayer(Consumer<ClusterClient> newReplayer) {
        return new ClusterClient(access, client, jobParameters, retryTimeout, newReplayer);
    }

    /** Has the logged records of a crashed job applied, or else its output published. A pin needs the former, and an edit both. */
    public void alignState() {
        replayer.accept(this);
    }

    /** Returns the last commit, without pinning it. */
    public PinnedCheckpoint describeRecoveryPoint() {
        return callLeader(
                leader -> client.getJson(leader.target(), "/recovery-point", jobParameters, PinnedCheckpoint.class));
    }

    public ClusterAccess getAccess() {
        return access;
    }

    public StatusResponse getStatus() {
        return callLeader(Leader::response);
    }

    public StatusResponse getStatusWithKeys() {
        Map<String, String> parameters = new HashMap<>(jobParameters);
        parameters.put("keys", "true");
        return callLeader(leader -> client.getJson(leader.target(), "/status", parameters, StatusResponse.class));
    }

    /** Returns the leader's answer to a request that need not name a job. */
    public String forwardRequest(String path, Map<String, String> parameters) {
        return retryRequest(() -> client.sendRequest("GET", findLeaderAddress(), path, parameters));
    }

    /** Returns the newest checkpoints, or with {@code afterIdentifier} the oldest ones after it. */
    public CheckpointsResponse getCheckpoints(int limit, @Nullable String afterIdentifier) {
        Map<String, String> parameters = new HashMap<>(jobParameters);
        parameters.put("limit", Integer.toString(limit));
        if (afterIdentifier != null) {
            parameters.put("after", afterIdentifier);
        }
        return callLeader(
                leader -> client.getJson(leader.target(), "/checkpoints", parameters, CheckpointsResponse.class));
    }

    /** Returns when a last checkpoint is complete and published. After {@code timeout}, the leader cancels the stop. */
    public StopResponse stopJob(Duration timeout) {
        return requestStop("/stop", timeout);
    }

    /** Like {@link #stopJob}, but the job resumes if the import that this process runs does not replace it. */
    public void stopJobForImport(Duration timeout) {
        requestStop("/imports/stop-job", timeout);
    }

    /** Like {@link #describeOutput}, but first ends the commits of the job's lanes, which the result would otherwise omit. */
    public OutputResponse sealJobForImport() {
        return withRetryTimeout(retryTimeout.plus(BACKUP_TIMEOUT))
                .callLeader(leader ->
                        client.postJson(leader.target(), "/imports/seal-job", jobParameters, OutputResponse.class));
    }

    /** Waits for as long as a leader may wait for a backup of the job. */
    public OutputResponse describeOutput() {
        return withRetryTimeout(retryTimeout.plus(BACKUP_TIMEOUT))
                .retryRequest(() -> findLeader("/output", OutputResponse.class).response());
    }

    private StopResponse requestStop(String path, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        return withRetryTimeout(timeout).callLeader(leader -> {
            Duration remaining = Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
            Map<String, String> parameters = new HashMap<>(jobParameters);
            parameters.put("timeout_millis", Long.toString(remaining.toMillis()));
            return client.withTimeout(remaining.plus(PROBE_TIMEOUT))
                    .postJson(leader.target(), path, parameters, StopResponse.class);
        });
    }

    /** Returns when the coordinators have stored the decision. {@code logVersion} is that of an exchange log that holds the record, or empty. With {@code keepsCommittedEffects}, the log need not hold all of its effects. */
    public SkippedRecord skipRecord(
            String source, int partition, long offset, String logVersion, boolean keepsCommittedEffects) {
        Map<String, String> parameters = new HashMap<>(jobParameters);
        parameters.putAll(Map.of(
                "source",
                source,
                "partition",
                Integer.toString(partition),
                "offset",
                Long.toString(offset),
                "log_version",
                logVersion,
                "keeps_committed_effects",
                Boolean.toString(keepsCommittedEffects)));
        return callLeader(leader -> client.postJson(leader.target(), "/skip", parameters, SkippedRecord.class));
    }

    public ClusterResponse describeCluster() {
        return retryRequest(() -> findLeader("/cluster", ClusterResponse.class).response());
    }

    /** Returns when the coordinators have stored the decision. The shards move afterwards. */
    public ClusterResponse decommissionNode(String nodeName, boolean isDecommissioned) {
        String path = isDecommissioned ? "/decommission" : "/decommission/cancel";
        return retryRequest(
                () -> client.postJson(findLeaderAddress(), path, Map.of("node", nodeName), ClusterResponse.class));
    }

    /** Returns when the coordinators have stored that the decommissioned node's disk holds no entry. */
    public void markNodeWiped(String nodeName) {
        retryRequest(() ->
                client.postJson(findLeaderAddress(), "/decommission/wiped", Map.of("node", nodeName), Boolean.class));
    }

    /** Returns whether the coordinators know the holders of all deleted jobs. If not, they begin to store {@code nodeNames} as those. */
    public boolean tryRecordFormerHolders(List<String> nodeNames) {
        return retryRequest(() -> client.postJson(
                findLeaderAddress(), "/former-holders", Map.of("nodes", String.join(",", nodeNames)), Boolean.class));
    }

    public ErasureScope describeErasureScope(String jobName) {
        return retryRequest(() ->
                client.getJson(findLeaderAddress(), "/erasure-scope", Map.of("job", jobName), ErasureScope.class));
    }

    /** Returns whether the job had an unfinished import. */
    public boolean discardImport() {
        return callLeader(leader -> client.postJson(leader.target(), "/imports/delete", jobParameters, Boolean.class));
    }

    public void deleteJob() {
        callLeader(leader -> client.sendRequest("POST", leader.target(), "/jobs/delete", jobParameters));
    }

    /** With {@code acceptsBlockedReplay}, the state may lack logged records, if one of them fails the job. */
    public PinnedCheckpoint pinCheckpoint(boolean acceptsBlockedReplay) {
        Map<String, String> parameters = new HashMap<>(jobParameters);
        parameters.put("accepts_blocked_replay", Boolean.toString(acceptsBlockedReplay));
        return callLeader(leader -> client.postJson(leader.target(), "/pins", parameters, PinnedCheckpoint.class));
    }

    public void renewPin(CheckpointId checkpoint) {
        sendPinRequest("/pins/renew", checkpoint);
    }

    public void releasePin(CheckpointId checkpoint) {
        sendPinRequest("/pins/release", checkpoint);
    }

    public List<SavepointLocation> listSavepoints(String jobName) {
        return retryRequest(() -> List.of(
                client.getJson(findLeaderAddress(), "/savepoints", Map.of("job", jobName), SavepointLocation[].class)));
    }

    /** Returns when the coordinators have stored {@code location}, or have removed it unless {@code isRegistered}. */
    public void registerSavepoint(SavepointLocation location, boolean isRegistered) {
        postUntilCommitted(
                isRegistered ? "/savepoints" : "/savepoints/forget", createSavepointParameters(location), "savepoints");
    }

    /** Has the coordinators purge the entries that were deleted in {@code shards}, or in all if there is none, through {@code checkpoint}. */
    public void addErasure(String erasureId, String jobName, int jobId, CheckpointId checkpoint, int[] shards) {
        BitSet shardSet = new BitSet();
        Arrays.stream(shards).forEach(shardSet::set);
        Map<String, String> parameters = createPinParameters(checkpoint);
        parameters.putAll(Map.of("id", erasureId, "job", jobName, "job-id", Integer.toString(jobId)));
        if (shardSet.length() <= MAX_SHARD_COUNT_IN_URL) {
            parameters.put("shards", Base64.getUrlEncoder().encodeToString(shardSet.toByteArray()));
        }
        postUntilCommitted("/erasures", parameters, "erasures");
    }

    /** Records that the savepoint at {@code location} has no byte of an erasure any more. */
    public void recordRewrite(String erasureId, SavepointLocation location) {
        Map<String, String> parameters = createSavepointParameters(location);
        parameters.put("id", erasureId);
        postUntilCommitted("/erasures/rewritten", parameters, "erasures");
    }

    private Map<String, String> createSavepointParameters(SavepointLocation location) {
        Map<String, String> parameters = createPinParameters(location.checkpoint());
        parameters.putAll(Map.of("job", location.job(), "instance", location.jobInstanceId()));
        parameters.putAll(
                Map.of("host", location.host(), "path", location.path(), "directory-id", location.directoryId()));
        parameters.put("security-directory", location.securityDirectory());
        return parameters;
    }

    private void postUntilCommitted(String path, Map<String, String> parameters, String listName) {
        retryRequest(() -> {
            if (!client.postJson(findLeaderAddress(), path, parameters, Boolean.class)) {
                throw new IOException("The coordinators have not committed the change of their list of " + listName);
            }
            return true;
        });
    }

    /** Returns whether {@code node} has started its role. */
    public boolean isHealthy(AdminTarget node) {
        return client.isHealthy(node);
    }

    /** Sends one request to one node of any role, without a retry, and returns the body of the response. */
    public String callNode(String method, AdminTarget node, String path, Map<String, String> parameters) {
        try {
            return client.sendRequest(method, node, path, parameters);
        } catch (IOException exception) {
            throwIfInvalid(exception);
            throw new ClusterUnavailableException(String.valueOf(exception.getMessage()));
        }
    }

    private AdminTarget findLeaderAddress() throws IOException {
        return findLeader("/cluster", ClusterResponse.class).target();
    }

    private void sendPinRequest(String path, CheckpointId checkpoint) {
        callLeader(leader -> client.sendRequest("POST", leader.target(), path, createPinParameters(checkpoint)));
    }

    private Map<String, String> createPinParameters(CheckpointId checkpoint) {
        Map<String, String> parameters = new HashMap<>(jobParameters);
        parameters.put("attempt", Integer.toString(checkpoint.attempt()));
        parameters.put("epoch", Long.toString(checkpoint.epoch()));
        return parameters;
    }

    private <T> T callLeader(LeaderRequest<T> request) {
        return retryRequest(() -> request.sendRequest(findLeader("/status", StatusResponse.class)));
    }

    private <T> T retryRequest(Request<T> request) {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        while (true) {
            try {
                return request.sendRequest();
            } catch (IOException exception) {
                throwIfInvalid(exception);
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new ClusterUnavailableException(String.valueOf(exception.getMessage()));
                }
            }
            Polling.sleepFor(RETRY_INTERVAL);
        }
    }

    /** Asks all coordinators at once, so that a paused one causes no delay. */
    private <R> Leader<R> findLeader(String path, Class<R> type) throws IOException {
        Map<String, IOException> failures = new ConcurrentHashMap<>();
        List<Callable<Leader<R>>> probes = access.adminEndpoints().stream()
                .<Callable<Leader<R>>>map(endpoint -> () -> probeCoordinator(endpoint, path, type, failures))
                .toList();
        try {
            return PROBE_EXECUTOR.invokeAny(probes);
        } catch (ExecutionException exception) {
            failures.values().forEach(ClusterClient::throwIfInvalid);
            String reasons = new TreeMap<>(failures)
                    .entrySet().stream()
                            .map(failure -> describeFailure(failure.getKey(), failure.getValue()))
                            .collect(Collectors.joining("; "));
            throw new IOException("No coordinator answers as the leader: " + reasons, exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The thread was interrupted");
        }
    }

    private <R> Leader<R> probeCoordinator(
            NodeEndpoint endpoint, String path, Class<R> type, Map<String, IOException> failures) throws IOException {
        AdminTarget target = AdminTarget.forCoordinator(endpoint);
        try {
            return new Leader<>(target, client.withTimeout(PROBE_TIMEOUT).getJson(target, path, jobParameters, type));
        } catch (IOException exception) {
            failures.put(endpoint.name(), exception);
            throw exception;
        }
    }

    private static String describeFailure(String nodeName, IOException failure) {
        String message = String.valueOf(failure.getMessage());
        if (failure instanceof AdminException) {
            return message.contains("'" + nodeName + "'") ? message : "'%s': %s".formatted(nodeName, message);
        }
        return "'%s' is unreachable (%s)".formatted(nodeName, message);
    }

    private static void throwIfInvalid(IOException failure) {
        if (failure instanceof AdminException response
                && response.getStatusCode() == HttpURLConnection.HTTP_BAD_REQUEST) {
            throw new StartupException(String.valueOf(failure.getMessage()), failure);
        }
    }
}
