package io.keylane.store.lsm.transfer;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.StoreException;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.compaction.Pacer;
import io.keylane.store.lsm.compaction.RunComparison;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.ReadEpochs;
import io.keylane.store.lsm.core.RunPages;
import io.keylane.store.lsm.core.RunSpan;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCopy;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies merged runs from other replicas. Each copy replaces the runs of its {@link RunSpan}. Local
 * merges do not know of a copy in progress; one that no longer fits is dropped when it is complete. Each
 * copy must first pass a {@link RunComparison} with what it replaces.
 *
 * <p>Thread ownership: the caller of the {@link io.keylane.store.RunExchange}.
 */
public final class RunConsumer {
    private static final Logger LOG = LoggerFactory.getLogger(RunConsumer.class);

    /** A comparison advances by this many merge steps at once, because it does so only with each request. */
    private static final int COMPARISON_STEP_COUNT = 64;

    /** The time limit of those steps, because the same thread answers the peers' requests. */
    private static final long MAX_COMPARISON_NANOS = Duration.ofMillis(10).toNanos();

    private record Transfer(Shard shard, RunSpan span, long runId, RunCopy copy) {}

    /** A complete copy that waits for its comparison with {@code localRuns}. It holds a reference to each run. */
    private static final class UnconfirmedRun {
        final Run run;
        final List<Run> localRuns;

        @Nullable
        RunComparison comparison;

        UnconfirmedRun(Run run, List<Run> localRuns) {

            this.run = run;
            this.localRuns = localRuns;
            localRuns.forEach(Run::addReference);
        }
    }

    private final StoreContext context;

    private final Compactor compactor;
    private final Committer committer;
    private final Counter copiedBytes;
    private final Counter divergentCopies;
    private final List<Transfer> transfers = new ArrayList<>();
    private final Map<Transfer, UnconfirmedRun> unconfirmedRuns = new HashMap<>();
    private final ByteWriter buffer = new ByteWriter();

    private final Pacer pacer;

    public RunConsumer(StoreContext context, Compactor compactor, Committer committer) {
        this.context = context;

        this.compactor = compactor;
        this.committer = committer;
        pacer = compactor.getCopyPacer();
        copiedBytes = context.meters().counter("keylane.store.copied.bytes");
        divergentCopies = context.meters().counter("keylane.store.divergent.copies");
    }

    long[] listWaitingShards() {
        try (var unused = context.lock().acquire()) {
            return Stream.of(transfers.stream().map(Transfer::shard).toList(), compactor.listWaitingShards())
                    .flatMap(List::stream)
                    .mapToLong(shard -> shard.id)
                    .distinct()
                    .toArray();
        }
    }

    /** Also continues the comparison of the shard's complete copy. */
    Optional<RunQuery> createQuery(long shardId) {
        findTransfer(shardId).ifPresent(this::continueComparison);
        Optional<Transfer> openTransfer = findTransfer(shardId);
        try (var unused = context.lock().acquire()) {
            if (pacer.getDueNanos() > context.runtime().getNanos()) {
                return Optional.empty();
            }
            if (openTransfer.isPresent()) {
                return openTransfer
                        .filter(transfer -> !unconfirmedRuns.containsKey(transfer))
                        .map(transfer -> RunQuery.createForParts(
                                shardId, transfer.runId(), transfer.copy().getNextPartIndex()));
            }
            return Optional.ofNullable(context.shards().findShard(shardId))
                    .filter(compactor::postponeWaitingShard)
                    .map(shard -> new RunQuery(
                            shardId, RunSpan.listBoundaries(shard.view.runs(), compactor.countIdleRuns(shard)), 0, 0));
        }
    }

    private Optional<Transfer> findTransfer(long shardId) {
        return transfers.stream()
                .filter(transfer -> transfer.shard().id == shardId)
                .findFirst();
    }

    private Optional<Transfer> findTransfer(RunQuery query) {
        return findTransfer(query.shard())
                .filter(transfer -> transfer.runId() == query.runId() && !unconfirmedRuns.containsKey(transfer));
    }

    void acceptPage(RunQuery query, RunPage page) {
        if (page.availability() == Availability.PENDING) {
            return;
        }
        if (page.availability() == Availability.UNAVAILABLE && query.partIndex() > 0) {
            // The producer has merged the run, so the next query may find its successor.
            findTransfer(query).ifPresent(this::abortTransfer);

        } else if (page.availability() == Availability.UNAVAILABLE
                || page.parts().isEmpty()) {
            abandonCopies(query.shard());
        } else {
            try {
                copyParts(query, page);
            } catch (StoreException exception) {
                if (!exception.isCorruption() && !exception.isDiskFull()) {
                    throw exception;
                }
                LOG.warn("Refused another replica's run of shard={}: {}", query.shard(), exception.getMessage());
                abandonCopies(query.shard());
                context.file().truncateFreeSpace();
            }
        }
    }

    private void copyParts(RunQuery query, RunPage page) {
        Transfer transfer = query.partIndex() == 0
                ? startTransfer(query.shard(), page)
                : findTransfer(query).orElse(null);
        if (transfer == null) {
            return;
        }
        RunPages.listLaterParts(query, page).forEach(transfer.copy()::addPart);
        try (var unused = context.lock().acquire()) {
            pacer.recordWork(page.countBytes(), context.runtime().getNanos());
        }
        if (transfer.copy().isComplete()) {
            Run run = RunPages.finishCopy(
                    context, transfer.copy(), transfer.span().end());
            copiedBytes.increment((double) run.getStatistics().dataBytes());
            try (var unused = context.lock().acquire()) {
                // The runs of a deleted shard may be free.
                Run[] runs = transfer.shard().isDeleted
                        ? new Run[0]
                        : transfer.shard().view.runs();
                unconfirmedRuns.put(
                        transfer, new UnconfirmedRun(run, transfer.span().selectRuns(runs)));
            }
            continueComparison(transfer);
        }
    }

    /** Returns the watermark at which the newest entries of a span are reclaimed. */
    private static long getReclaimedExpiry(List<Run> localRuns) {
        return localRuns.isEmpty() ? Long.MIN_VALUE : localRuns.get(0).getReclaimedExpiry();
    }

    private void finishTransfer(Transfer transfer, UnconfirmedRun unconfirmed, boolean isAccepted) {
        Run run = unconfirmed.run;
        if (!isAccepted || !installRun(transfer.shard(), transfer.span(), run)) {
            context.runs().releaseRuns(List.of(run));
        }
        unconfirmedRuns.remove(transfer);
        context.runs().releaseRuns(unconfirmed.localRuns);
        removeTransfer(transfer);
    }

    private void continueComparison(Transfer transfer) {
        UnconfirmedRun unconfirmed = unconfirmedRuns.get(transfer);
        if (unconfirmed == null) {
            return;
        }
        RunComparison.Result result = RunComparison.Result.UNFINISHED;
        long startNanos = context.runtime().getNanos();
        // Each step has its own read epoch, because an open one keeps flushed memtables in memory.
        for (int count = 0; count < COMPARISON_STEP_COUNT && result == RunComparison.Result.UNFINISHED; count++) {
            result = compareNextKeys(transfer, unconfirmed);
            if (context.runtime().getNanos() - startNanos > MAX_COMPARISON_NANOS) {
                break;
            }
        }
        if (result != RunComparison.Result.UNFINISHED) {
            finishTransfer(transfer, unconfirmed, result == RunComparison.Result.EQUAL);
        }
        if (result == RunComparison.Result.DIFFERENT || result == RunComparison.Result.UNVERIFIED) {
            stopWaiting(transfer.shard().id);
        }
    }

    /** The local merge reports any damage that this finds. */
    private RunComparison.Result compareNextKeys(Transfer transfer, UnconfirmedRun unconfirmed) {
        Shard shard = transfer.shard();
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            List<Run> olderRuns;
            try (var unused = context.lock().acquire()) {

                if (shard.isDeleted || !hasBoundaries(shard, transfer.span())) {
                    return RunComparison.Result.UNVERIFIED;
                }
                olderRuns = new RunSpan(CheckpointId.INITIAL, transfer.span().start()).selectRuns(shard.view.runs());
                if (unconfirmed.comparison == null) {
                    unconfirmed.comparison = new RunComparison(
                            context.hasher(),
                            unconfirmed.localRuns,
                            unconfirmed.run,
                            getReclaimedExpiry(unconfirmed.localRuns));
                }
            }
            RunComparison.Result result =
                    unconfirmed.comparison.compareNextKeys(context.getSizes().stepEntryCount(), olderRuns);
            if (result == RunComparison.Result.DIFFERENT) {
                LOG.warn("Refused another replica's run of shard={}: its entries differ from the local ones", shard.id);
                divergentCopies.increment();
            }
            return result;
        } catch (StoreException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            return RunComparison.Result.UNVERIFIED;
        } finally {
            context.readEpochs().endRead(epoch);
        }
    }

    private @Nullable Transfer startTransfer(long shardId, RunPage page) {
        Shard shard = context.shards().findShard(shardId);
        if (shard == null || findTransfer(shardId).isPresent()) {
            return null;
        }
        RunCopy copy = RunPages.startCopy(
                context, page.runId(), page.directoryBytes(), page.parts().get(0), buffer);
        RunSpan span = new RunSpan(page.start(), page.end());
        Transfer transfer;
        try (var unused = context.lock().acquire()) {
            transfer = new Transfer(shard, span, page.runId(), copy);
            // After a purge, an older run may hold erased entries, so none of it must reach the disk.
            if (!hasBoundaries(shard, transfer.span())) {
                return null;
            }
            // A run's span grows when the producer drops the expired runs before it. This store will drop them too.
            if (compactor.isRemovingExpiredRuns(shard, transfer.span().selectRuns(shard.view.runs()))) {
                pacer.recordWork(page.countBytes(), context.runtime().getNanos());
                return null;
            }
            // The producer may be ahead, and have removed entries that are live at the position to which a restart
            // returns.
            if (getReclaimedExpiry(span.selectRuns(shard.view.runs())) < page.minWatermark()) {
                stopWaiting(shardId);
                return null;
            }
            shard.raiseReclaimedExpiry(page.minWatermark());
            shard.openCopyCount++;
        }
        transfers.add(transfer);
        return transfer;
    }

    private void removeTransfer(Transfer transfer) {
        transfers.remove(transfer);
        try (var unused = context.lock().acquire()) {
            transfer.shard().openCopyCount--;
        }
    }

    private static boolean hasBoundaries(Shard shard, RunSpan span) {
        return RunSpan.listBoundaries(shard.view.runs(), shard.view.runs().length)
                .containsAll(List.of(span.start(), span.end()));
    }

    /** Returns false if the shard no longer has both ends of {@code span} among its idle runs. */
    private boolean installRun(Shard shard, RunSpan span, Run run) {
        try (var unused = context.lock().acquire()) {
            context.lock().checkRunning();
            Run[] runs = shard.view.runs();
            List<Run> replacedRuns = span.selectRuns(runs);
            if (shard.isDeleted
                    || !hasBoundaries(shard, span)
                    || replacedRuns.stream().anyMatch(replacedRun -> compactor.isMerging(shard, replacedRun))) {
                return false;
            }
            context.requestMetadata(shard, run);
            run.raiseReclaimedExpiry(getReclaimedExpiry(replacedRuns));
            run.setBoundary(replacedRuns.get(0).getBoundary());
            shard.view = shard.view.replaceRuns(replacedRuns, run);
            shard.checkBoundaries();
            committer.recordChange(replacedRuns);
            compactor.addCandidate(shard);
            return true;
        }
    }

    void abandonCopies(long shardId) {
        findTransfer(shardId).ifPresent(this::abortTransfer);
        stopWaiting(shardId);
    }

    private void abortTransfer(Transfer transfer) {
        UnconfirmedRun unconfirmed = unconfirmedRuns.get(transfer);
        if (unconfirmed != null) {
            finishTransfer(transfer, unconfirmed, false);
        } else {
            transfer.copy().abortRun();
            removeTransfer(transfer);
        }
    }

    private void stopWaiting(long shardId) {
        try (var unused = context.lock().acquire()) {
            Shard shard = context.shards().findShard(shardId);
            if (shard != null) {
                compactor.stopWaiting(shard);
            }
        }
    }
}
