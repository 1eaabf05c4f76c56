package io.keylane.store.lsm;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.StoreException;
import io.keylane.store.lsm.FlushQueue.SealedMemtable;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCopy;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies runs from other replicas. Each copy replaces the memtable and runs of its {@link RunSpan}. Local
 * flushes and merges do not know of a copy in progress; one that no longer fits is dropped when it is complete. Each
 * copy must first pass a {@link RunComparison} with what it replaces.
 *
 * <p>Thread ownership: the caller of the {@link io.keylane.store.RunExchange}.
 */
final class RunConsumer {
    private static final Logger LOG = LoggerFactory.getLogger(RunConsumer.class);

    /** A comparison advances by this many merge steps at once, because it does so only with each request. */
    private static final int COMPARISON_STEP_COUNT = 64;

    /** The time limit of those steps, because the same thread answers the peers' requests. */
    private static final long MAX_COMPARISON_NANOS = Duration.ofMillis(10).toNanos();

    private record Transfer(Shard shard, RunSpan span, long runId, RunCopy copy) {
        /** The caller holds the lock. */
        boolean replacesMemtable() {
            return span.end().isAfter(shard.flushedPosition.checkpoint());
        }
    }

    /** A complete copy that waits for its comparison with {@code sealed} and {@code localRuns}. It holds a reference to each run. */
    private static final class UnconfirmedRun {
        final Run run;
        final List<Run> localRuns;
        final @Nullable SealedMemtable sealed;

        @Nullable
        RunComparison comparison;

        UnconfirmedRun(Run run, @Nullable SealedMemtable sealed, List<Run> localRuns) {
            this.sealed = sealed;
            this.run = run;
            this.localRuns = localRuns;
            localRuns.forEach(Run::addReference);
        }
    }

    private final StoreContext context;
    private final FlushQueue flushQueue;
    private final Flusher flusher;
    private final Compactor compactor;
    private final Committer committer;
    private final Counter copiedBytes;
    private final Counter divergentCopies;
    private final List<Transfer> transfers = new ArrayList<>();
    private final Map<Transfer, UnconfirmedRun> unconfirmedRuns = new HashMap<>();
    private final ByteWriter buffer = new ByteWriter();

    /** For copies of merged runs. The caller asks for queries about every 50 ms. */
    private final Pacer pacer = new Pacer(Duration.ofMillis(60));

    RunConsumer(
            StoreContext context, FlushQueue flushQueue, Flusher flusher, Compactor compactor, Committer committer) {
        this.context = context;
        this.flushQueue = flushQueue;
        this.flusher = flusher;
        this.compactor = compactor;
        this.committer = committer;
        copiedBytes = context.meters().counter("keylane.store.copied.bytes");
        divergentCopies = context.meters().counter("keylane.store.divergent.copies");
    }

    /** Memtables come first, because they hold memory. */
    long[] listWaitingShards() {
        try (var unused = context.lock().acquire()) {
            return Stream.of(
                            flushQueue.listWaitingShards(),
                            transfers.stream().map(Transfer::shard).toList(),
                            compactor.listWaitingShards())
                    .flatMap(List::stream)
                    .mapToLong(shard -> shard.id)
                    .distinct()
                    .toArray();
        }
    }

    /** While a merged run is copied, which may take minutes, the shard's memtables are copied beside it. */
    List<RunQuery> createQueries(long shardId) {
        listTransfers(shardId).forEach(this::continueComparison);
        List<Transfer> shardTransfers = listTransfers(shardId);
        List<RunQuery> queries = new ArrayList<>();
        List<Transfer> dueTransfers;
        try (var unused = context.lock().acquire()) {
            boolean isMergeDue = pacer.getDueNanos() <= context.runtime().getNanos();
            dueTransfers = shardTransfers.stream()
                    .filter(transfer -> !unconfirmedRuns.containsKey(transfer))
                    .filter(transfer -> isMergeDue || transfer.replacesMemtable())
                    .toList();
            Shard shard = context.shards().findShard(shardId);
            if (shard != null && shardTransfers.stream().noneMatch(Transfer::replacesMemtable)) {
                boolean hasMemtable = flushQueue.findWaitingMemtable(shard) != null;
                if (hasMemtable || (isMergeDue && shardTransfers.isEmpty() && compactor.postponeWaitingShard(shard))) {
                    int runCount = shardTransfers.isEmpty() ? shard.countIdleRuns() : 0;
                    queries.add(new RunQuery(shardId, listBoundaries(shard, runCount), hasMemtable, 0, 0));
                }
            }
        }
        for (Transfer transfer : dueTransfers.stream()
                .sorted((left, right) ->
                        right.span().end().compareTo(left.span().end()))
                .toList()) {
            queries.add(new RunQuery(
                    shardId, List.of(), false, transfer.runId(), transfer.copy().getNextPartIndex()));
        }
        return queries;
    }

    /** Returns the boundaries of the waiting memtable, if there is one, and of {@code runCount} runs. */
    private List<CheckpointId> listBoundaries(Shard shard, int runCount) {
        List<CheckpointId> boundaries = RunSpan.listBoundaries(shard.view.runs(), runCount);
        SealedMemtable sealed = flushQueue.findWaitingMemtable(shard);
        if (sealed != null) {
            boundaries.add(0, sealed.position().checkpoint());
        }
        return boundaries;
    }

    private List<Transfer> listTransfers(long shardId) {
        return transfers.stream()
                .filter(transfer -> transfer.shard().id == shardId)
                .toList();
    }

    private Optional<Transfer> findTransfer(RunQuery query) {
        return listTransfers(query.shard()).stream()
                .filter(transfer -> transfer.runId() == query.runId() && !unconfirmedRuns.containsKey(transfer))
                .findFirst();
    }

    void acceptPage(RunQuery query, RunPage page) {
        if (page.availability() == Availability.PENDING) {
            return;
        }
        if (page.availability() == Availability.UNAVAILABLE && query.partIndex() > 0) {
            // The producer has merged the run, so the next query may find its successor.
            findTransfer(query).ifPresent(this::abortTransfer);
        } else if (page.availability() == Availability.UNAVAILABLE && query.hasMemtable()) {
            stopWaiting(query.shard(), false);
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
            if (transfer.replacesMemtable()) {
                pacer.recordFlush(page.countBytes(), context.runtime().getNanos());
            } else {
                pacer.recordWork(page.countBytes(), context.runtime().getNanos());
            }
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
                        transfer,
                        new UnconfirmedRun(
                                run, findMemtable(transfer), transfer.span().selectRuns(runs)));
            }
            continueComparison(transfer);
        }
    }

    /** Returns the waiting memtable that the copy would replace. The caller holds the lock. */
    private @Nullable SealedMemtable findMemtable(Transfer transfer) {
        return transfer.replacesMemtable() ? flushQueue.findWaitingMemtable(transfer.shard()) : null;
    }

    /** Returns the watermark at which the newest entries of a span are reclaimed. */
    private static long getReclaimedExpiry(@Nullable SealedMemtable sealed, List<Run> localRuns) {
        return sealed != null
                ? sealed.position().watermark()
                : localRuns.isEmpty() ? Long.MIN_VALUE : localRuns.get(0).getReclaimedExpiry();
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
            stopWaiting(transfer.shard().id, unconfirmed.sealed == null || !unconfirmed.localRuns.isEmpty());
        }
    }

    /** The local merge reports any damage that this finds. */
    private RunComparison.Result compareNextKeys(Transfer transfer, UnconfirmedRun unconfirmed) {
        Shard shard = transfer.shard();
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            List<Run> olderRuns;
            try (var unused = context.lock().acquire()) {
                // A memtable that no longer waits may be recycled.
                if (shard.isDeleted
                        || !hasBoundaries(shard, transfer.span())
                        || !Objects.equals(findMemtable(transfer), unconfirmed.sealed)) {
                    return RunComparison.Result.UNVERIFIED;
                }
                olderRuns = new RunSpan(CheckpointId.INITIAL, transfer.span().start()).selectRuns(shard.view.runs());
                if (unconfirmed.comparison == null) {
                    unconfirmed.comparison = new RunComparison(
                            context.hasher(),
                            unconfirmed.sealed == null ? null : unconfirmed.sealed.memtable(),
                            unconfirmed.localRuns,
                            unconfirmed.run,
                            getReclaimedExpiry(unconfirmed.sealed, unconfirmed.localRuns));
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
        if (shard == null) {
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
            if (!transfer.replacesMemtable()
                    && compactor.isRemovingExpiredRuns(shard, transfer.span().selectRuns(shard.view.runs()))) {
                pacer.recordWork(page.countBytes(), context.runtime().getNanos());
                return null;
            }
            // The producer may be ahead, and have removed entries that are live at the position to which a restart
            // returns.
            SealedMemtable sealed = findMemtable(transfer);
            if (getReclaimedExpiry(sealed, span.selectRuns(shard.view.runs())) < page.minWatermark()) {
                stopWaiting(shardId, sealed == null);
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

    private boolean hasBoundaries(Shard shard, RunSpan span) {
        return listBoundaries(shard, shard.view.runs().length).containsAll(List.of(span.start(), span.end()));
    }

    /** Returns false if the shard no longer has both ends of {@code span} among its idle runs and waiting memtable. */
    private boolean installRun(Shard shard, RunSpan span, Run run) {
        SealedMemtable sealed;
        try (var unused = context.lock().acquire()) {
            context.lock().checkRunning();
            Run[] runs = shard.view.runs();
            List<Run> replacedRuns = span.selectRuns(runs);
            if (shard.isDeleted
                    || !hasBoundaries(shard, span)
                    || replacedRuns.stream().anyMatch(shard.compactingRuns::contains)
                    || (replacedRuns.isEmpty() && runs.length >= CompactionPolicy.MAX_RUN_COUNT)) {
                return false;
            }
            context.requestMetadata(shard, run);
            sealed = span.end().isAfter(shard.flushedPosition.checkpoint())
                    ? flushQueue.findWaitingMemtable(shard)
                    : null;
            if (sealed != null) {
                flusher.installRun(sealed, replacedRuns, run);
            } else {
                run.raiseReclaimedExpiry(getReclaimedExpiry(null, replacedRuns));
                shard.view = shard.view.replaceRuns(replacedRuns, run);
                committer.recordChange(replacedRuns);
                compactor.addCandidate(shard);
            }
        }
        if (sealed != null) {
            flusher.recycleMemtable(sealed);
        }
        return true;
    }

    void abandonCopies(long shardId) {
        listTransfers(shardId).forEach(this::abortTransfer);
        stopWaiting(shardId, true);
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

    private void stopWaiting(long shardId, boolean includesMerge) {
        try (var unused = context.lock().acquire()) {
            Shard shard = context.shards().findShard(shardId);
            if (shard != null) {
                flushQueue.stopWaiting(shard);
                if (includesMerge) {
                    compactor.stopWaiting(shard);
                }
            }
        }
    }
}
