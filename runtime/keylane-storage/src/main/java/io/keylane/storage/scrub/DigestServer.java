package io.keylane.storage.scrub;

import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.protocol.message.ScrubMessage.AgreementNotice;
import io.keylane.protocol.message.ScrubMessage.DigestRequest;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.protocol.message.ScrubMessage.DivergenceNotice;
import io.keylane.storage.replica.EpochSnapshots;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.StorageMetrics;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the digests of this node's replicas, at a limited rate in total, and hands a damaged or divergent replica to
 * repair.
 *
 * <p>The scrub and the copies of peers each have an instance, so that no repair waits for the scrub.
 *
 * <p>Thread ownership: the main loop. Steps run on the digest loop, one at a time.
 */
final class DigestServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(DigestServer.class);

    /** Bounds the disk space of the obsolete runs that the sessions' snapshots hold. */
    private static final int MAX_BATCH_COUNT = 6;

    private static final int STEP_BYTES = 256 << 10;

    /** A step that starts late by up to this time does not postpone the next, so that timer latency does not lower the rate. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record SessionKey(String initiator, long batchId, int shard) {}

    private final class Session {
        final SessionKey key;
        final int attempt;
        final long expiryLimit;
        final boolean isForCopy;
        final boolean isUnverified;
        final JobReplica job;
        final ShardReplica shard;
        final long generation;
        final EpochSnapshots.Request snapshotRequest;

        @Nullable
        ShardSnapshot snapshot;

        @Nullable
        SnapshotDigest computation;

        @Nullable
        DigestScope scope;

        @Nullable
        List<RunSummary> runs;

        int round;
        String digest = "";
        long readBytes;
        long lastRequestNanos;
        boolean isClosed;

        Session(SessionKey key, DigestRequest request, JobReplica job, ShardReplica shard) {
            this.key = key;
            this.attempt = request.attempt();
            this.expiryLimit = request.expiryLimit();
            this.isForCopy = request.isForCopy();
            this.isUnverified = context.getStore().isUnverified(shard.getStoreShard());
            this.round = request.round();
            this.scope = request.scope();
            this.job = job;
            this.shard = shard;
            this.generation = shard.getGeneration();
            this.snapshotRequest =
                    new EpochSnapshots.Request(shard.getStoreShard(), request.epoch(), this::setSnapshot);
        }

        /** Returns whether the snapshot describes the replica that the node serves now. */
        boolean isValid() {
            return !isClosed && shard.getGeneration() == generation && shard.isOwned() && job.isServing(shard);
        }

        void setSnapshot(Optional<ShardSnapshot> result) {
            snapshot = result.orElse(null);
            if (snapshot == null
                    || isClosed
                    || snapshot.getPosition().checkpoint().attempt() != attempt) {
                close();
                sendResult();
            } else {
                startRound(snapshot);
            }
        }

        void handleRepetition(DigestRequest request) {
            lastRequestNanos = context.getNanos();
            if (request.round() > round) {
                round = request.round();
                scope = request.scope();
                digest = "";
                if (snapshot != null) {
                    startRound(snapshot);
                }
            }
        }

        private void startRound(ShardSnapshot openSnapshot) {
            if (scope != null) {
                computation = new SnapshotDigest(openSnapshot, scope, expiryLimit, !isForCopy);
                startStep();
                return;
            }
            context.computeResult(context.getDigestLoop(), () -> tryRead(openSnapshot::listRuns), listing -> {
                runs = listing.orElse(null);
                if (runs == null) {
                    replaceReplica();
                }
                sendResult();
            });
        }

        DigestResponse createResponse() {
            return new DigestResponse(
                    key.batchId,
                    !isValid(),
                    isValid() ? digest : "",
                    key.shard,
                    readBytes,
                    isUnverified,
                    round,
                    scope == null ? runs : null);
        }

        /** A copy does not wait for its next request. */
        void sendResult() {
            if (isForCopy) {
                context.sendMessage(key.initiator, createResponse());
            }
        }

        void replaceReplica() {
            if (isValid()) {
                context.getMetrics().scrubRepairs.increment();
                job.markDamaged(shard);
            }
            close();
        }

        void closeSnapshot() {
            ShardSnapshot openSnapshot = snapshot;
            if (openSnapshot != null) {
                // A step may still be reading it.
                context.runTask(context.getDigestLoop(), () -> context.closeSnapshot(openSnapshot));
            }
            snapshot = null;
            computation = null;
        }

        void close() {
            isClosed = true;
            job.getApplier().getEpochSnapshots().cancelRequest(snapshotRequest);
            closeSnapshot();
        }
    }

    private final StorageContext context;
    private final LongUnaryOperator pacer;
    private final Map<SessionKey, Session> sessions = new LinkedHashMap<>();
    private boolean isStepPending;

    /** When the running step was due, or else when the next one is. */
    private long stepDueNanos;

    /** {@code pacer} gets the bytes of a step, and returns the time from its start to that of the next. */
    DigestServer(StorageContext context, LongUnaryOperator pacer) {
        this.pacer = pacer;
        this.context = context;
        this.stepDueNanos = context.getNanos();
    }

    /** A scrub's request of a new batch ends the earlier batch of {@code initiator}. */
    DigestResponse answerRequest(String initiator, DigestRequest request, @Nullable JobReplica job) {
        SessionKey key = new SessionKey(initiator, request.batchId(), request.shard());
        Session session = sessions.get(key);
        if (session == null) {
            if (!request.isForCopy()) {
                closeSessions(other -> other.key.initiator.equals(initiator) && other.key.batchId != key.batchId);
            }
            ShardReplica shard = job == null ? null : job.findShard(request.shard());
            // A snapshot needs a flush, whose failure on a full disk would close the store before the log is trimmed.
            if (job == null
                    || shard == null
                    || !job.isServing(shard)
                    || !job.getLog().getFailure().isEmpty()
                    || (!request.isForCopy() && countOtherBatches(initiator) >= MAX_BATCH_COUNT)) {
                return new DigestResponse(key.batchId, true, "", key.shard, 0, false, request.round(), null);
            }
            session = new Session(key, request, job, shard);
            sessions.put(key, session);
            job.getApplier().getEpochSnapshots().addRequest(session.snapshotRequest);
        }
        session.handleRepetition(request);
        return session.createResponse();
    }

    void handleAgreement(String initiator, AgreementNotice notice) {
        Session session = sessions.get(new SessionKey(initiator, notice.batchId(), notice.shard()));
        if (session != null && session.isValid()) {
            long storeShard = session.shard.getStoreShard();
            context.runTask(context.getApplyLoop(), () -> context.getStore().markVerified(storeShard));
        }
    }

    void handleDivergence(String initiator, DivergenceNotice notice) {
        Session session = sessions.get(new SessionKey(initiator, notice.batchId(), notice.shard()));
        if (session != null && session.isValid()) {
            LOGGER.error(
                    session.isUnverified
                            ? "Shard {} of job {} is an unverified copy that another replica contradicts, and is discarded"
                            : "Shard {} of job {} differs from its other two replicas, and will be copied from them",
                    session.shard.getIndex(),
                    session.job.getJobId());
            context.getMetrics().scrubDivergences.increment();
            // A read finds a wrong checksum again after a restart, but not a wrong entry.
            long storeShard = session.shard.getStoreShard();
            context.runTask(context.getApplyLoop(), () -> context.getStore().markDivergent(storeShard));
            session.replaceReplica();
        }
    }

    /** Closes the sessions that have had no request for {@code timeoutNanos}. */
    void closeIdleSessions(long timeoutNanos) {
        closeSessions(session -> context.getNanos() - session.lastRequestNanos >= timeoutNanos);
    }

    /** Counts the batches that are being computed for initiators other than {@code initiator}. */
    private long countOtherBatches(String initiator) {
        return sessions.values().stream()
                .filter(session -> !session.isClosed && session.digest.isEmpty())
                .map(session -> session.key.initiator)
                .filter(name -> !name.equals(initiator))
                .distinct()
                .count();
    }

    private void closeSessions(Predicate<Session> condition) {
        for (Session session : sessions.values().stream().filter(condition).toList()) {
            session.close();
            sessions.remove(session.key);
        }
    }

    /** Advances the oldest session, so that each snapshot is open for the shortest time. */
    private void startStep() {
        for (Session session : sessions.values()) {
            SnapshotDigest computation = session.computation;
            if (computation != null && !isStepPending) {
                isStepPending = true;
                stepDueNanos += Math.max(0, context.getNanos() - stepDueNanos - MAX_CREDIT_NANOS);
                context.computeResult(
                        context.getDigestLoop(),
                        () -> tryRead(() -> computation.runStep(STEP_BYTES)),
                        byteCount -> completeStep(session, computation, byteCount));
            }
        }
    }

    /** Returns nothing if the stored data is damaged. */
    private <T> Optional<T> tryRead(Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return Optional.empty();
        }
    }

    private void completeStep(Session session, SnapshotDigest computation, Optional<Long> byteCount) {
        if (byteCount.isEmpty()) {
            session.replaceReplica();
        } else if (computation.equals(session.computation)
                && !computation.getDigest().isEmpty()) {
            session.digest = computation.getDigest();
            session.computation = null;
            // No further round follows a digest of all runs.
            if (DigestScope.ALL_RUNS.equals(session.scope)) {
                session.closeSnapshot();
            }
            session.sendResult();
        }
        long readBytes = byteCount.orElse(0L);
        session.readBytes += readBytes;
        StorageMetrics metrics = context.getMetrics();
        (session.isForCopy ? metrics.digestedBytes : metrics.scrubbedBytes).increment((double) readBytes);
        stepDueNanos += pacer.applyAsLong(readBytes);
        context.schedule(Math.max(0, stepDueNanos - context.getNanos()), () -> {
            isStepPending = false;
            startStep();
        });
    }
}
