package io.keylane.coordinator;

import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.leader.Leader;
import io.keylane.coordinator.monitoring.DashboardAssets;
import io.keylane.coordinator.raft.RatisLog;
import io.keylane.coordinator.state.Change;
import io.keylane.node.NodeContext;
import io.keylane.node.admin.AdminHandler;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.PinnedCheckpoint;
import java.time.Duration;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Serves the admin API of a coordinator, by calling the leader on the main loop. */
final class AdminRoutes {
    private static final int DEFAULT_CHECKPOINT_LIMIT = 100;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration STATUS_BACKUP_TIMEOUT = Duration.ofMillis(500);

    /** Below the response timeout of a command, so that it can print the cause. */
    private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(5);

    private final NodeContext context;
    private final Coordinator coordinator;
    private final RatisLog log;

    AdminRoutes(NodeContext context, Coordinator coordinator, RatisLog log) {
        this.context = context;
        this.coordinator = coordinator;
        this.log = log;
    }

    void addRoutes() {
        for (boolean isImport : new boolean[] {true, false}) {
            context.addAdminRoute("POST", isImport ? "/imports/delete" : "/jobs/delete", query -> {
                Boolean isDeleted = awaitResult(callLeader(leader -> leader.deleteJob(query.get("job"), isImport)));
                // A repeated request would find no job.
                awaitBackup(Leader::awaitClusterBackup, REQUEST_TIMEOUT);
                return isDeleted;
            });
        }
        context.addAdminRoute("GET", "/cluster", query -> callLeader(Leader::describeCluster));
        for (boolean isDecommissioned : new boolean[] {true, false}) {
            addConfirmedRoute("POST", isDecommissioned ? "/decommission" : "/decommission/cancel", query -> {
                awaitResult(callLeader(
                        leader -> leader.decommissionNode(query.getOrDefault("node", ""), isDecommissioned)));
                return callLeader(Leader::describeCluster);
            });
        }
        context.addAdminRoute("GET", "/status", query -> {
            // Without a backup, the status shows an earlier checkpoint than the previous leader may have shown.
            awaitResult(callLeader(leader -> leader.awaitBackups(query.get("job")))
                    .completeOnTimeout(false, STATUS_BACKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
            return callLeader(leader -> leader.getStatus(query.get("job"), "true".equals(query.get("keys"))));
        });
        DashboardAssets.addRoutes(
                "Content of monitor.token", (path, handler) -> context.addAdminRoute("GET", path, handler));
        for (boolean showsKeys : new boolean[] {true, false}) {
            context.addAdminRoute(
                    "GET",
                    showsKeys ? DashboardAssets.UNMASKED_DATA_PATH : DashboardAssets.DATA_PATH,
                    query -> callLeader(leader -> leader.getDashboard(query.get("job"), showsKeys)));
        }
        addConfirmedRoute(
                "GET",
                "/savepoints",
                query -> callLeader(leader -> leader.listSavepoints(query.getOrDefault("job", ""))));
        addConfirmedRoute(
                "GET",
                "/erasure-scope",
                query -> callLeader(leader -> leader.describeErasureScope(query.getOrDefault("job", ""))));
        addConfirmedRoute(
                "POST",
                "/erasures",
                query -> callLeader(leader -> leader.getErasures()
                        .tryAddErasure(
                                query.getOrDefault("id", ""),
                                query.getOrDefault("job", ""),
                                parseNumber(query, "job-id", Integer::parseInt),
                                parsePin(query),
                                BitSet.valueOf(Base64.getUrlDecoder().decode(query.getOrDefault("shards", ""))))));
        addConfirmedRoute(
                "POST",
                "/erasures/rewritten",
                query -> callLeader(leader ->
                        leader.getErasures().tryRecordRewrite(query.getOrDefault("id", ""), parseSavepoint(query))));
        addConfirmedRoute(
                "POST",
                "/decommission/wiped",
                query -> awaitResult(callLeader(leader -> leader.markNodeWiped(query.getOrDefault("node", "")))));
        addConfirmedRoute(
                "POST",
                "/former-holders",
                query -> callLeader(leader -> leader.tryRecordFormerHolders(
                        List.of(query.getOrDefault("nodes", "").split(",", -1)))));
        for (boolean isRegistered : new boolean[] {true, false}) {
            addConfirmedRoute(
                    "POST",
                    isRegistered ? "/savepoints" : "/savepoints/forget",
                    query -> callLeader(leader -> leader.tryRegisterSavepoint(
                            new Change.RegisterSavepoint(parseSavepoint(query), isRegistered))));
        }
        addJobRoute("GET", "/checkpoints", query -> {
            HistoryPosition after = query.containsKey("after") ? parseIdentifier(query.get("after")) : null;
            int limit = query.containsKey("limit")
                    ? parseNumber(query, "limit", Integer::parseInt)
                    : DEFAULT_CHECKPOINT_LIMIT;
            awaitResult(callLeader(leader -> leader.awaitRecord(query.get("job"))), BACKUP_TIMEOUT);
            return callLeader(leader -> leader.listCheckpoints(query.get("job"), after, limit));
        });
        addJobRoute(
                "POST",
                "/skip",
                query -> awaitResult(callLeader(leader -> leader.skipRecord(
                        query.get("job"),
                        query.getOrDefault("source", ""),
                        parseNumber(query, "partition", Integer::parseInt),
                        parseNumber(query, "offset", Long::parseLong),
                        query.getOrDefault("log_version", ""),
                        Boolean.parseBoolean(query.get("keeps_committed_effects"))))));
        addJobRoute("POST", "/stop", query -> {
            // A stop that outlived its command would end the job later, with nobody to resume it.
            Duration timeout = query.containsKey("timeout_millis")
                    ? Duration.ofMillis(
                            Math.min(parseNumber(query, "timeout_millis", Long::parseLong), REQUEST_TIMEOUT.toMillis()))
                    : REQUEST_TIMEOUT;
            return awaitResult(callLeader(leader -> leader.stopJob(query.get("job"))), timeout);
        });
        addConfirmedRoute(
                "POST",
                "/imports/stop-job",
                query -> awaitResult(callLeader(leader -> leader.stopJobForImport(query.get("job")))));
        addJobRoute(
                "GET", "/recovery-point", query -> callLeader(leader -> leader.describeCheckpoint(query.get("job"))));
        addConfirmedRoute("GET", "/output", query -> callLeader(leader -> leader.describeOutput(query.get("job"))));
        addConfirmedRoute(
                "POST",
                "/imports/seal-job",
                query -> callLeader(leader -> leader.describeOutput(query.get("job"), true)));
        context.addAdminRoute("POST", "/pins", this::pinCheckpoint);
        addConfirmedRoute(
                "POST",
                "/pins/renew",
                query -> callLeader(leader -> {
                    leader.renewPin(query.get("job"), parsePin(query));
                    return Map.of();
                }));
        addConfirmedRoute(
                "POST",
                "/pins/release",
                query -> callLeader(leader -> {
                    leader.releasePin(query.get("job"), parsePin(query));
                    return Map.of();
                }));
    }

    private PinnedCheckpoint pinCheckpoint(Map<String, String> query) throws InterruptedException {
        String jobName = query.get("job");
        PinnedCheckpoint pin = awaitResult(callLeader(
                leader -> leader.pinCheckpoint(jobName, Boolean.parseBoolean(query.get("accepts_blocked_replay")))));
        try {
            awaitBackup(leader -> leader.awaitBackups(jobName), BACKUP_TIMEOUT);
        } catch (IllegalStateException exception) {
            // The client repeats its request, and this pin would delay erasures until its lease ends.
            callLeader(leader -> {
                leader.releasePin(jobName, pin.checkpoint());
                return true;
            });
            throw exception;
        }
        return pin;
    }

    /** Delays the response until the cluster's record has a backup. Monitoring routes answer without one. */
    private void addConfirmedRoute(String method, String path, AdminHandler handler) {
        context.addAdminRoute(method, path, query -> {
            Object response = handler.handleRequest(query);
            awaitBackup(Leader::awaitClusterBackup, BACKUP_TIMEOUT);
            return response;
        });
    }

    /** For a response that reveals a commit of its job. The routes that delete or replace a job work without its storage nodes. */
    private void addJobRoute(String method, String path, AdminHandler handler) {
        context.addAdminRoute(method, path, query -> {
            Object response = handler.handleRequest(query);
            awaitBackup(leader -> leader.awaitBackups(query.get("job")), BACKUP_TIMEOUT);
            return response;
        });
    }

    private void awaitBackup(Function<Leader, CompletableFuture<Boolean>> call, Duration timeout)
            throws InterruptedException {
        var isSynced = callLeader(call).completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS);
        if (!awaitResult(isSynced, timeout.multipliedBy(2))) {
            throw new IllegalStateException("Too few storage nodes have synced the coordinators' backup. Start those"
                    + " that are down, on an empty directory if their data is lost, and repeat the command");
        }
    }

    private <T> T callLeader(Function<Leader, T> call) throws InterruptedException {
        List<String> unansweredPeers = log.getUnansweredPeers();
        if (!unansweredPeers.isEmpty()) {
            String failure = log.describeFailure();
            throw new IllegalStateException("Coordinator '%s' %s"
                    .formatted(
                            context.getEnvironment().getEndpoint().name(),
                            failure.isEmpty()
                                    ? "has started, and joins once it has reached " + unansweredPeers
                                    : failure));
        }
        return awaitResult(CompletableFuture.supplyAsync(
                () -> call.apply(coordinator.getLeader()),
                context.getEnvironment().getMainLoop()));
    }

    private static <T> T awaitResult(CompletableFuture<T> result) throws InterruptedException {
        return awaitResult(result, REQUEST_TIMEOUT);
    }

    private static <T> T awaitResult(CompletableFuture<T> result, Duration timeout) throws InterruptedException {
        try {
            return result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } catch (TimeoutException e) {
            throw new IllegalStateException(
                    "The request did not finish within %d s; the status names what the job waits for"
                            .formatted(Math.round(timeout.toMillis() / 1000.0)),
                    e);
        } finally {
            result.cancel(false);
        }
    }

    private static SavepointLocation parseSavepoint(Map<String, String> query) {
        return new SavepointLocation(
                query.getOrDefault("job", ""),
                query.getOrDefault("host", ""),
                query.getOrDefault("path", ""),
                query.getOrDefault("instance", ""),
                parsePin(query),
                query.getOrDefault("directory-id", ""),
                query.getOrDefault("security-directory", ""));
    }

    private static CheckpointId parsePin(Map<String, String> query) {
        return new CheckpointId(
                parseNumber(query, "attempt", Integer::parseInt), parseNumber(query, "epoch", Long::parseLong));
    }

    private static HistoryPosition parseIdentifier(String text) {
        try {
            return HistoryPosition.parseIdentifier(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("after=" + e.getMessage(), e);
        }
    }

    private static <T> T parseNumber(Map<String, String> query, String name, Function<String, T> parser) {
        String text = query.getOrDefault(name, "");
        try {
            if (!text.startsWith("-")) {
                return parser.apply(text);
            }
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("%s='%s' must be a non-negative integer".formatted(name, text), e);
        }
        throw new IllegalArgumentException("%s='%s' must not be negative".formatted(name, text));
    }
}
