package io.keylane.store.lsm.transfer;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.store.StoreException;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.core.ReadEpochs;
import io.keylane.store.lsm.core.RunPages;
import io.keylane.store.lsm.core.RunSpan;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunParts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers other replicas' queries for runs. It keeps no state for them, so a merge may end a copy in progress. */
public final class RunProducer {
    private static final Logger LOG = LoggerFactory.getLogger(RunProducer.class);

    private record Match(Run run, RunSpan span) {}

    private final StoreContext context;
    private final Compactor compactor;

    public RunProducer(StoreContext context, Compactor compactor) {
        this.context = context;
        this.compactor = compactor;
    }

    List<RunPage> answerRequest(RunRequest request, int maxBytes) {
        boolean isCompatible = request.format().equals(context.getRunFormat());
        List<RunPage> pages = new ArrayList<>();
        long remainingBytes = maxBytes;
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            for (RunQuery query : request.queries()) {
                RunPage page = isCompatible
                        ? answerQuery(query, remainingBytes)
                        : RunPage.createEmpty(Availability.UNAVAILABLE);
                remainingBytes -= page.countBytes();
                pages.add(page);
            }
        } finally {
            context.readEpochs().endRead(epoch);
        }
        return pages;
    }

    private RunPage answerQuery(RunQuery query, long maxBytes) {
        Optional<Match> match;
        long minWatermark;
        try (var unused = context.lock().acquire()) {
            Shard shard = context.shards().findShard(query.shard());
            if (shard == null || shard.corruption != null) {
                return RunPage.createEmpty(Availability.UNAVAILABLE);
            }

            match = findMatch(shard.view.runs(), query);
            if (match.isEmpty()) {
                return RunPage.createEmpty(isPending(shard, query) ? Availability.PENDING : Availability.UNAVAILABLE);
            }
            // A replica that has reached the end of the run knows what the earlier watermarks have reclaimed.
            minWatermark =
                    Math.min(shard.reclaimedExpiry.get(), match.get().run().getReclaimedExpiry());
        }
        return maxBytes <= 0
                ? RunPage.createEmpty(Availability.PENDING)
                : readPage(match.get(), query, maxBytes).withMinWatermark(minWatermark);
    }

    private static Optional<Match> findMatch(Run[] runs, RunQuery query) {
        for (int index = 0; index < runs.length; index++) {
            Run run = runs[index];
            Optional<RunSpan> span = RunSpan.findSpan(runs, index);
            if (span.isPresent()
                    && (query.boundaries().isEmpty()
                            ? RunParts.getRunId(run) == query.runId()
                            : canReplaceRuns(span.get(), query))) {
                return Optional.of(new Match(run, span.get()));
            }
        }
        return Optional.empty();
    }

    private static boolean canReplaceRuns(RunSpan span, RunQuery query) {
        int endIndex = query.boundaries().indexOf(span.end());
        int replacedCount = query.boundaries().indexOf(span.start()) - endIndex;
        return endIndex >= 0 && replacedCount >= 2;
    }

    /** The requester may have finished the flush that makes a merge due before this store has. */
    private boolean isPending(Shard shard, RunQuery query) {
        if (query.boundaries().isEmpty()) {
            return false;
        }
        CheckpointId end = query.boundaries().get(0);
        boolean isFlushPending = end.isAfter(shard.flushedPosition.checkpoint())
                && (shard.sealEpoch == end.epoch() || !end.isAfter(shard.sealedPosition.checkpoint()));
        return isFlushPending || compactor.hasPendingMerge(shard);
    }

    private static RunPage readPage(Match match, RunQuery query, long maxBytes) {
        try {
            return RunPages.readPage(match.run(), match.span(), query.partIndex(), maxBytes);
        } catch (StoreException exception) {
            LOG.warn("Cannot read a run of shard={} for another replica: {}", query.shard(), exception.getMessage());
            return RunPage.createEmpty(Availability.UNAVAILABLE);
        }
    }
}
