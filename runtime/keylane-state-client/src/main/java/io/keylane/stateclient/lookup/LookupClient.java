package io.keylane.stateclient.lookup;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.LoggedInput.AppliedOffset;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.LookupResponse;
import io.keylane.protocol.message.LookupMessage.RelayedNotice;
import io.keylane.protocol.message.LookupMessage.TermReport;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.HedgeBudget;
import io.keylane.stateclient.HedgePolicy;
import io.keylane.stateclient.lookup.Lookup.InputRule;
import io.keylane.stateclient.lookup.LookupException.Reason;
import io.keylane.stateclient.lookup.PendingLookup.PendingKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads a job's committed state by key, without an attempt or a pin. Each key goes to its shard's first replica, which has the
 * shard's filters in memory, and to the next one if that refuses or is slow.
 *
 * <p>Invariant: a result is accepted only at a checkpoint that a leader has announced as the shard's commit. That notice has the
 * formats, expiry watermarks and applied input of exactly this checkpoint. While the leader is silent, two of the three replicas must give a final
 * result instead: one of them has each later segment that is committed, or knows of the move that has replaced it.
 *
 * <p>Thread ownership: the main loop, on which results also complete. Any thread may call the methods that do not handle messages.
 */
public final class LookupClient implements MessageHandler {
    public static final int MAX_KEY_COUNT = 1000;

    private static final int MAX_PENDING_KEY_COUNT = 65_536;
    private static final long MAX_RESULT_BYTES = 16 << 20;
    private static final long MAX_PENDING_BYTES = 128 << 20;

    /** The shortest hedge delay is what a collection pause of a storage node adds to a lookup. */
    private static final ClientSettings RETRY_SETTINGS = new ClientSettings(
            MAX_PENDING_KEY_COUNT,
            true,
            TimeUnit.MILLISECONDS.toNanos(1),
            ClientSettings.DEFAULT.retryTimeoutNanos(),
            TimeUnit.MILLISECONDS.toNanos(50),
            ClientSettings.DEFAULT.probeIntervalNanos(),
            ClientSettings.DEFAULT.maxRequestBytes());

    /** If all lookups adjusted the hedge delay, one collection pause of a storage node would multiply it. */
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final Duration timeout;
    private final JobFollower follower;
    private final QueryBatcher batcher;
    private final HedgePolicy hedgePolicy = new HedgePolicy(RETRY_SETTINGS);
    private final HedgeBudget hedgeBudget;
    private final Map<Long, PendingLookup> pendingLookups = new HashMap<>();
    private final Set<PendingLookup> lookupsAwaitingNotice = new LinkedHashSet<>();
    private final AtomicLong repeatedKeyCount = new AtomicLong();
    private final AtomicLong lookupCount = new AtomicLong();
    private int pendingKeyCount;
    private long pendingBytes;
    private long nextSampleNanos;

    private LookupClient(Environment environment, JobFollower follower, Duration timeout) {
        this.loop = environment.getMainLoop();
        this.timeout = timeout;
        this.follower = follower;
        this.batcher = new QueryBatcher(environment);
        this.hedgeBudget = new HedgeBudget(RETRY_SETTINGS, loop.getNanos());
        this.nextSampleNanos = loop.getNanos();
    }

    /**
     * Starts a client that receives all messages of {@code environment}.
     *
     * @param maxStaleness how long a checkpoint may be read from a single replica after it was last confirmed as the latest
     */
    public static LookupClient startClient(
            Environment environment,
            List<NodeEndpoint> coordinators,
            String jobName,
            Duration timeout,
            Duration maxStaleness) {
        var follower = new JobFollower(environment, coordinators, jobName, maxStaleness);
        var client = new LookupClient(environment, follower, timeout);
        environment.getTransport().setHandler(client);
        environment.getMainLoop().execute(follower::renewSubscription);
        return client;
    }

    /** Throws {@link LookupException} if the job is unknown. */
    public JobView getLatestView() {
        return follower.getLatestView();
    }

    /** Returns the time since a leading coordinator last described the job. */
    public long getNoticeAgeNanos() {
        return follower.getNoticeAgeNanos();
    }

    /** Returns whether the client has been connected to no coordinator and no storage node for several seconds. */
    public boolean isIsolated() {
        return follower.isIsolated();
    }

    /** Returns the number of hedges and retries. */
    public long getRepeatedKeyCount() {
        return repeatedKeyCount.get();
    }

    /** Returns the states in the order of the keys, or fails with a {@link LookupException} within the timeout. */
    public CompletableFuture<List<KeyState>> readKeys(Lookup lookup) {
        if (lookup.keys().size() > MAX_KEY_COUNT) {
            throw new IllegalArgumentException(
                    "keyCount=%d must not exceed %d".formatted(lookup.keys().size(), MAX_KEY_COUNT));
        } else if (lookup.keys().isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        var pending = new PendingLookup(lookupCount.getAndIncrement(), lookup, loop.getNanos());
        loop.execute(() -> startLookup(pending));
        return pending.future;
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof LookupResponse response) {
            long nowNanos = loop.getNanos();
            response.results().forEach(result -> handleResult(senderName, result, nowNanos));
        } else if (message instanceof TermReport report) {
            follower.handleReport(senderName, report);
        } else if (message instanceof JobNotice notice) {
            follower.handleNotice(notice);
            recheckWaitingLookups();
        } else if (message instanceof RelayedNotice relayed) {
            follower.handleRelayedNotice(relayed.notice());
            recheckWaitingLookups();
        }
    }

    private void recheckWaitingLookups() {
        List<PendingLookup> waitingLookups = List.copyOf(lookupsAwaitingNotice);
        lookupsAwaitingNotice.clear();
        for (PendingLookup pending : waitingLookups) {
            for (PendingKey key : pending.keys) {
                if (key.state == null && key.earlyResult != null && verifyJob(pending)) {
                    recheckEarlyResult(pending, key, key.earlyResult);
                }
            }
        }
    }

    /** An unconfirmed notice does not make one replica's result current, so the key is then read again. */
    private void recheckEarlyResult(PendingLookup pending, PendingKey key, KeyResult result) {
        if (needsQuorum(key, result)) {
            pending.resultBytes -= result.countBytes();
            pendingBytes -= result.countBytes();
            key.earlyResult = null;
        } else {
            tryAcceptResult(pending, key, result);
        }
    }

    private void startLookup(PendingLookup pending) {
        pendingLookups.put(pending.number, pending);
        pendingKeyCount += pending.keys.size();
        if (pendingKeyCount > MAX_PENDING_KEY_COUNT) {
            failLookup(pending, Reason.OVERLOADED, "More than %d keys are being read".formatted(MAX_PENDING_KEY_COUNT));
        } else if (verifyJob(pending)) {
            if (pending.lookup.inputRule() == InputRule.ALL_INPUT) {
                follower.requestAlignedEpochs();
            }
            if (pending.startNanos - nextSampleNanos >= 0) {
                pending.isSampled = true;
                nextSampleNanos = pending.startNanos + SAMPLE_INTERVAL_NANOS;
            }
            for (int index = 0; index < pending.keys.size(); index++) {
                hedgeBudget.recordRequest();
                sendQuery(pending, index);
            }
            scheduleTimer(pending);
        }
    }

    /** Returns whether the lookup continues. It fails if its job no longer has the name. */
    private boolean verifyJob(PendingLookup pending) {
        if (follower.findLatestView(pending.lookup.view().getVersion()) == null) {
            failLookup(pending, Reason.JOB_REPLACED, "The job was deleted or replaced during the lookup");
        }
        return !pending.isEnded;
    }

    /** Returns the query id: the numbers of the lookup and the key, and a lowest bit that marks a repetition. */
    private long sendQuery(PendingLookup pending, int keyIndex) {
        PendingKey key = pending.keys.get(keyIndex);
        long queryId = (pending.number * MAX_KEY_COUNT + keyIndex) * 2;
        if (key.transmissionCount++ > 0) {
            queryId++;
            repeatedKeyCount.incrementAndGet();
        }
        CheckpointId oldestCommit = follower.getOldestView(key.minimum).getCommit(key.shard);
        CheckpointId floor = oldestCommit.isAfter(key.floor) ? oldestCommit : key.floor;
        int placementVersion = follower.getLatestView().getVersion().placementVersion();
        var query = new KeyQuery(
                queryId,
                key.shard,
                floor,
                key.key,
                pending.lookup.selection(),
                follower.isLeaderSilent(),
                placementVersion);
        key.nextReplicaIndex = batcher.addQuery(follower.getLatestView(), query, key.nextReplicaIndex) + 1;
        return queryId;
    }

    private void handleResult(String nodeName, KeyResult result, long nowNanos) {
        hedgePolicy.recordResponse(result.queryId(), nowNanos);
        boolean isRepetition = result.queryId() % 2 != 0;
        int keyIndex = (int) (result.queryId() / 2 % MAX_KEY_COUNT);
        PendingLookup pending = pendingLookups.get(result.queryId() / 2 / MAX_KEY_COUNT);
        if (pending == null || pending.keys.get(keyIndex).state != null || !verifyJob(pending)) {
            return;
        }
        PendingKey key = pending.keys.get(keyIndex);
        key.responseCount++;
        if (result.status() == KeyStatus.OK && key.responseCount == 1) {
            if (pending.isSampled) {
                hedgePolicy.recordLatency(nowNanos - pending.startNanos);
            }
            if (isRepetition) {
                hedgeBudget.refundHedge();
            }
        }
        if (result.status() == KeyStatus.OK) {
            if (needsQuorum(key, result)) {
                handleQuorumResult(pending, keyIndex, nodeName, result);
            } else {
                tryAcceptResult(pending, key, result);
            }
        } else if (result.status() == KeyStatus.QUOTA_EXCEEDED && !isRepetition) {
            // Another replica would spend more on the key, and take that memory from the job.
            failLookup(
                    pending, Reason.OVERLOADED, "Lookups exceed storage.lookup-rate on node '%s'".formatted(nodeName));
        } else if (key.transmissionCount < Placement.REPLICA_COUNT) {
            sendQuery(pending, keyIndex);
        }
    }

    /** Without its notice, a later checkpoint is usable only if it has the known catalog, its shard's epoch identifies it, and the result depends on no watermark. */
    private boolean needsQuorum(PendingKey key, KeyResult result) {
        if (!follower.isLeaderSilent()) {
            return false;
        }
        JobView view = follower.getLatestView();
        CheckpointId commit = view.getCommit(key.shard);
        return (result.checkpoint().equals(commit) && !key.minimum.isAfter(view.getPosition()))
                || (result.checkpoint().isAfter(commit)
                        && !view.mayLogInput()
                        && result.checkpoint().attempt() == commit.attempt()
                        && !result.hasExpiringCell());
    }

    /** Accepts the result of a second replica, unless another result has shown that a later checkpoint is complete. */
    private void handleQuorumResult(PendingLookup pending, int keyIndex, String nodeName, KeyResult result) {
        PendingKey key = pending.keys.get(keyIndex);
        JobView view = follower.getLatestView();
        if (key.earlyResult != null || key.floor.isAfter(result.checkpoint())) {
            return;
        } else if (result.checkpoint().isAfter(key.floor) && result.checkpoint().isAfter(view.getCommit(key.shard))) {
            // One replica alone may be between two checkpoints.
            key.floor = result.checkpoint();
            key.unconfirmedNodeName = null;
        }
        if (!result.isFinal() || view.isMoving(key.shard)) {
            key.hasOpenResult = true;
            if (key.transmissionCount < Placement.REPLICA_COUNT) {
                sendQuery(pending, keyIndex);
            }
        } else if (key.unconfirmedNodeName == null) {
            key.unconfirmedNodeName = nodeName;
            hedgeBudget.recordRequest();
            sendQuery(pending, keyIndex);
        } else if (!key.unconfirmedNodeName.equals(nodeName)) {
            if (key.responseCount < key.transmissionCount) {
                hedgeBudget.refundHedge();
            }
            retainResult(pending, key, result, view, false);
        }
    }

    private void tryAcceptResult(PendingLookup pending, PendingKey key, KeyResult result) {
        JobView view = follower.findView(key.shard, result.checkpoint());
        view = view != null && key.minimum.isAfter(view.getPosition()) ? null : view;
        // A later partial checkpoint may leave the shard where it is.
        boolean isEarly =
                view == null && !follower.getLatestView().getCommit(key.shard).isAfter(result.checkpoint());
        retainResult(pending, key, result, view, isEarly);
    }

    /** Accepts {@code result} if a {@code view} describes input that the lookup accepts, keeps it for its notice if {@code isEarly}, and otherwise drops it. */
    private void retainResult(
            PendingLookup pending, PendingKey key, KeyResult result, @Nullable JobView view, boolean isEarly) {
        List<AppliedOffset> offsets = view == null ? null : view.findAppliedOffsets(key.shard, key.key);
        if (view != null && offsets != null && !offsets.isEmpty() && !acceptsLoggedInput(pending, key, view)) {
            offsets = null;
        }
        key.hasUnknownInput = view != null && offsets == null;
        long addedBytes = (offsets != null || isEarly ? result.countBytes() : 0)
                - (key.earlyResult == null ? 0 : key.earlyResult.countBytes());
        pending.resultBytes += addedBytes;
        pendingBytes += addedBytes;
        key.earlyResult = isEarly ? result : null;
        if (pendingBytes > MAX_PENDING_BYTES) {
            failLookup(
                    pending, Reason.OVERLOADED, "More than %d MiB are being read".formatted(MAX_PENDING_BYTES >> 20));
        } else if (isEarly) {
            lookupsAwaitingNotice.add(pending);
        } else if (view != null && offsets != null) {
            finishKey(pending, key, new KeyState(view, key.shard, pending.lookup.selection(), result, offsets));
        }
    }

    private boolean acceptsLoggedInput(PendingLookup pending, PendingKey key, JobView view) {
        return switch (pending.lookup.inputRule()) {
            case LANE_CHECKPOINT ->
                follower.hasAppliedInput(view, key.shard, new LaneCheckpoint(key.minimum, key.minimumLane));
            case APPLIED_OFFSETS -> true;
            case ALL_INPUT -> false;
        };
    }

    private void finishKey(PendingLookup pending, PendingKey key, KeyState state) {
        key.state = state;
        // Smaller results cannot reach the limit together, which saves decoding them.
        pending.liveBytes +=
                state.result().countBytes() > MAX_RESULT_BYTES / MAX_KEY_COUNT ? state.countLiveBytes() : 0;
        if (state.lacksLiveValue()) {
            failLookup(
                    pending,
                    Reason.TOO_LARGE,
                    "keys[%d] has a value of 1 MiB or more; read it with keylane state get"
                            .formatted(pending.keys.indexOf(key)));
        } else if (pending.liveBytes > MAX_RESULT_BYTES) {
            failLookup(
                    pending,
                    Reason.TOO_LARGE,
                    "The results exceed %d MiB; request fewer keys, states or entries"
                            .formatted(MAX_RESULT_BYTES >> 20));
        } else if (++pending.finishedKeyCount == pending.keys.size()) {
            endLookup(pending);
            pending.future.complete(pending.keys.stream()
                    .map(finished -> Objects.requireNonNull(finished.state))
                    .toList());
        }
    }

    private void scheduleTimer(PendingLookup pending) {
        long remainingNanos = pending.startNanos + timeout.toNanos() - loop.getNanos();
        long delayNanos = hedgePolicy.getTimeoutNanos(Math.min(pending.timeoutCount, Byte.SIZE));
        pending.timer = loop.schedule(Math.max(0, Math.min(delayNanos, remainingNanos)), () -> handleTimer(pending));
    }

    private void handleTimer(PendingLookup pending) {
        long nowNanos = loop.getNanos();
        long ageNanos = nowNanos - pending.startNanos;
        for (int index = 0; index < pending.keys.size() && verifyJob(pending); index++) {
            PendingKey key = pending.keys.get(index);
            if (key.state == null && ageNanos >= timeout.toNanos()) {
                failLookup(
                        pending,
                        Reason.UNAVAILABLE,
                        "keys[%d] was not read within %d ms: %s"
                                .formatted(index, timeout.toMillis(), describeDelay(key)));
            } else if (key.state == null && key.earlyResult == null && admitRepetition(pending, key, nowNanos)) {
                hedgePolicy.recordRepetition(sendQuery(pending, index), nowNanos);
                // A lookup waits for its slowest key, so the latency of hedges determines its 99th percentile.
                if (key.transmissionCount == 2 && key.responseCount == 0 && hedgeBudget.admitSecondHedge()) {
                    sendQuery(pending, index);
                }
            }
        }
        if (!pending.isEnded) {
            pending.timeoutCount++;
            scheduleTimer(pending);
        }
    }

    /** A key whose queries have all been answered adds no load, and needs no budget. */
    private boolean admitRepetition(PendingLookup pending, PendingKey key, long nowNanos) {
        if (key.responseCount == key.transmissionCount) {
            return true;
        }
        return nowNanos - pending.startNanos < hedgePolicy.getRetryTimeoutNanos()
                ? hedgeBudget.admitHedge()
                : hedgeBudget.admitRetry(false, nowNanos);
    }

    private String describeDelay(PendingKey key) {
        CheckpointId commit = follower.getLatestView().getCommit(key.shard);
        if (key.earlyResult != null) {
            return "no leading coordinator has confirmed checkpoint %s".formatted(key.earlyResult.checkpoint());
        } else if (key.hasUnknownInput) {
            return "checkpoint %s may have only logged records of the key, and no worker has applied them yet"
                    .formatted(follower.getLatestView().getPosition());
        } else if (key.hasOpenResult) {
            return "no leading coordinator is reachable, and a checkpoint after %s may have completed and changed the key, or its shard may have moved"
                    .formatted(commit);
        } else if (key.unconfirmedNodeName != null) {
            return "no leading coordinator is reachable, and only replica '%s' of shard %d has answered; 2 are required"
                    .formatted(key.unconfirmedNodeName, key.shard);
        } else if (key.floor.isAfter(commit)) {
            return "its shard is at checkpoint %s, before the requested %s".formatted(commit, key.floor);
        }
        return "no replica of shard %d is reachable and current".formatted(key.shard);
    }

    private void failLookup(PendingLookup pending, Reason reason, String message) {
        if (!pending.isEnded) {
            endLookup(pending);
            pending.future.completeExceptionally(new LookupException(reason, message));
        }
    }

    private void endLookup(PendingLookup pending) {
        pending.isEnded = true;
        pending.timer.cancel();
        pendingLookups.remove(pending.number);
        lookupsAwaitingNotice.remove(pending);
        pendingKeyCount -= pending.keys.size();
        pendingBytes -= pending.resultBytes;
    }
}
