package io.keylane.engine.output;

import io.keylane.api.connector.StreamWriter;
import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.stateclient.PageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the rest of one stream of the parent attempt from the outboxes in storage, one page of epochs at a time. The
 * stream must have been fenced before its progress was read. Thread ownership: the main loop.
 */
final class StreamTakeover {
    private static final String OLDER_STATE_REMEDY =
            "If the job's data is an older copy, put the newer one back, or export and"
                    + " import the state with --replace --repeat-output to publish the later results again.";

    private final ControlMessage.Assignment assignment;
    private final CheckpointId parent;
    private final int streamIndex;

    /** The destination's tag in the new attempt. */
    private final DestinationTag tag;

    private final DiscardedImports discardedImports;
    private final PageReader pageReader;
    private final LongSupplier maxTransactionBytes;
    private final BiConsumer<Transaction, Runnable> publisher;
    private final Runnable onFinished;

    /** The shards that hold the stream's outboxes; empty if the parent attempt had no such stream. */
    private final int[] shards;

    /** {@code publisher} commits a transaction and then runs the callback. */
    StreamTakeover(
            ControlMessage.Assignment assignment,
            int streamIndex,
            DestinationTag tag,
            DiscardedImports discardedImports,
            PageReader pageReader,
            LongSupplier maxTransactionBytes,
            BiConsumer<Transaction, Runnable> publisher,
            Runnable onFinished) {
        this.assignment = assignment;
        this.parent = assignment.getStreamParent(streamIndex);
        this.streamIndex = streamIndex;
        this.tag = tag;
        this.discardedImports = discardedImports;
        this.pageReader = pageReader;
        this.maxTransactionBytes = maxTransactionBytes;
        this.publisher = publisher;
        this.onFinished = onFinished;
        List<int[]> outboxShards = assignment.takeover().outboxShards();
        boolean hasParentStream = streamIndex < outboxShards.size() && !parent.equals(CheckpointId.INITIAL);
        this.shards = hasParentStream ? outboxShards.get(streamIndex) : new int[0];
    }

    /** Returns why publishing after {@code storedProgress} is unsafe, or null. */
    @Nullable
    String findStoredConflict(Optional<StreamProgress> storedProgress) {
        return storedProgress.filter(this::isMarkerOfDiscardedRestore).isPresent()
                ? null
                : findConflict(storedProgress.orElse(null));
    }

    /** Continues after the stream's stored progress, or calls {@code onConflict} with why publishing is unsafe. */
    void resumeFromProgress(Optional<StreamProgress> storedProgress, Consumer<String> onConflict) {
        StreamProgress progress = storedProgress.orElse(null);
        if (progress != null && isMarkerOfDiscardedRestore(progress)) {
            resumeFromMarker(progress, onConflict);
            return;
        }
        String conflict = findConflict(progress);
        if (conflict != null) {
            onConflict.accept(conflict);
        } else if (progress == null || !isOfParentAttempt(progress)) {
            // Either the parent attempt had no such stream, or a later attempt finished it before writing its marker.
            onFinished.run();
        } else if (progress.epoch() > assignment.takeover().publishedEpoch()) {
            publishFrom(progress);
        } else {
            publishFrom(progress.withPosition(assignment.takeover().publishedEpoch() + 1, 0));
        }
    }

    /** Ends the takeover of a stream that has nothing to publish. */
    void skipTakeover() {
        onFinished.run();
    }

    /** Continues after the epoch through which the coordinators know that all output is visible. */
    void resumeFromPublishedEpoch() {
        publishFrom(new StreamProgress(parent.attempt(), assignment.takeover().publishedEpoch() + 1, 0));
    }

    /** Returns whether a takeover from {@code progress} would publish each record after it. Any thread may call it. */
    boolean isReplayable(StreamProgress progress) {
        long publishedEpoch = assignment.takeover().publishedEpoch();
        boolean hasPosition = streamIndex < assignment.takeover().streams().size();
        return isOfParentAttempt(progress)
                && publishedEpoch < parent.epoch()
                && (progress.epoch() > publishedEpoch || (hasPosition && !isBehindDeletedOutput(progress)));
    }

    /** Returns why the job must not publish if a restore or import has retired the stream with {@code progress}, otherwise null. */
    @Nullable
    String findRetirement(StreamProgress progress) {
        return progress.attempt() == StreamProgress.RETIRED_ATTEMPT && !isMarkerOfDiscardedRestore(progress)
                ? findConflict(progress)
                : null;
    }

    private boolean isMarkerOfDiscardedRestore(StreamProgress progress) {
        return discardedImports.containsMarker(progress);
    }

    /**
     * A restore retires a stream only if exactly the output before the marker's epoch is published, and reserves one only if it has no
     * progress. The marker is replaced, because the coordinators forget discarded restores.
     */
    private void resumeFromMarker(StreamProgress marker, Consumer<String> onConflict) {
        if (marker.attempt() == StreamProgress.RESERVED_ATTEMPT) {
            resumeFromProgress(Optional.empty(), onConflict);
            return;
        }
        var progress = new StreamProgress(parent.attempt(), marker.epoch(), 0, 0, tag);
        String conflict = findConflict(progress);
        if (conflict != null) {
            onConflict.accept(conflict);
        } else {
            publisher.accept(
                    new Transaction(List.of(), progress), () -> resumeFromProgress(Optional.of(progress), onConflict));
        }
    }

    private @Nullable String findConflict(@Nullable StreamProgress progress) {
        if (progress != null && progress.attempt() >= StreamProgress.RESERVED_ATTEMPT) {
            return ("Output stream %d is ahead of attempt=%d, because a job that was imported or restored from a savepoint has continued"
                            + " it. This job would repeat that job's output. If that restore has failed, repeat it."
                            + " Or run 'keylane state discard-import' on its cluster, and restart a worker.")
                    .formatted(streamIndex, assignment.attempt());
        }
        if (progress != null && (progress.attempt() >= assignment.attempt() || isBeyondParent(progress))) {
            return ("Output stream %d is at attempt=%d epoch=%d, ahead of attempt=%d with parent checkpoint %s. Either"
                            + " this worker was replaced, or the coordinators have lost part of their log. %s")
                    .formatted(
                            streamIndex,
                            progress.attempt(),
                            progress.epoch(),
                            assignment.attempt(),
                            parent,
                            OLDER_STATE_REMEDY);
        }
        if (progress != null && progress.streamCount() > Publisher.getStreamCount(assignment)) {
            return ("Output stream %d is at attempt=%d with streamCount=%d, but the job knows only %d streams, and the others may"
                            + " have output after checkpoint %s. The coordinators have lost part of their log. %s")
                    .formatted(
                            streamIndex,
                            progress.attempt(),
                            progress.streamCount(),
                            Publisher.getStreamCount(assignment),
                            parent,
                            OLDER_STATE_REMEDY);
        }
        if (shards.length > 0 && (progress == null || progress.attempt() < getFirstAttempt())) {
            return ("Output stream %d has no progress record of attempt=%d, which completed checkpoint %s. The record"
                            + " was deleted or the job has another destination, so output could be lost or repeated."
                            + " To add a destination, take a savepoint with --stop, end the workers, restore it with --replace,"
                            + " and then start the new version.")
                    .formatted(streamIndex, parent.attempt(), parent);
        }
        if (progress != null
                && progress.tag().destinationCount() > tag.destinationCount()
                && mayHaveUnpublishedOutput()) {
            return ("The job has %d of its former %d destinations, but output stream %d may have unpublished output up to checkpoint %s."
                            + " Run the job with all of them and stop it before removing one.")
                    .formatted(tag.destinationCount(), progress.tag().destinationCount(), streamIndex, parent);
        }
        if (progress != null && isBehindDeletedOutput(progress)) {
            return ("Output stream %d is at epoch=%d, but its later output was published and is no longer stored. The"
                            + " destination has lost acknowledged writes. %s")
                    .formatted(streamIndex, progress.epoch(), StreamWriter.LOST_OUTPUT_REMEDY);
        }
        return null;
    }

    private boolean mayHaveUnpublishedOutput() {
        return shards.length > 0 && assignment.takeover().publishedEpoch() < parent.epoch();
    }

    /** An epoch without records leaves no progress, so progress below the published epoch proves no loss by itself. */
    private boolean isBehindDeletedOutput(StreamProgress progress) {
        List<StreamPosition> streams = assignment.takeover().streams();
        long publishedEpoch = assignment.takeover().publishedEpoch();
        return isOfParentAttempt(progress)
                && streamIndex < streams.size()
                && progress.epoch()
                        <= Math.min(publishedEpoch, streams.get(streamIndex).getRequiredEpoch(publishedEpoch));
    }

    /** No attempt after the parent's has completed a checkpoint, so the only progress that it can have is its start marker. */
    private boolean isBeyondParent(StreamProgress progress) {
        return progress.attempt() > parent.attempt()
                ? progress.epoch() != assignment.parent().epoch() + 1 || progress.recordIndex() > 0
                : progress.getLastPublishedEpoch() > parent.epoch();
    }

    private void publishFrom(StreamProgress start) {
        publishLoadedEpochs(new OutputQueue(start, maxTransactionBytes), start.epoch() - 1);
    }

    private void publishLoadedEpochs(OutputQueue queue, long loadedEpoch) {
        Transaction transaction = queue.removeTransaction(loadedEpoch);
        if (transaction != null) {
            publisher.accept(transaction, () -> publishLoadedEpochs(queue, loadedEpoch));
        } else if (loadedEpoch >= parent.epoch() || shards.length == 0) {
            onFinished.run();
        } else {
            loadEpochs(queue, loadedEpoch);
        }
    }

    private void loadEpochs(OutputQueue queue, long afterEpoch) {
        var pages = new StorageMessage.OutboxResponse[shards.length];
        for (int index = 0; index < shards.length; index++) {
            int taskPosition = index;
            pageReader.readOutboxes(shards[index], afterEpoch, parent, page -> {
                pages[taskPosition] = page;
                if (!Arrays.asList(pages).contains(null)) {
                    publishLoadedEpochs(queue, mergePages(queue, Arrays.asList(pages)));
                }
            });
        }
    }

    /** Adds the epochs that all of {@code pages} cover to {@code queue}, and returns the last of them. */
    private static long mergePages(OutputQueue queue, List<StorageMessage.OutboxResponse> pages) {
        long throughEpoch = Long.MAX_VALUE;
        TreeMap<Long, List<byte[]>> outboxesByEpoch = new TreeMap<>();
        for (StorageMessage.OutboxResponse page : pages) {
            throughEpoch = Math.min(throughEpoch, page.throughEpoch());
            for (StorageMessage.Outbox outbox : page.outboxes()) {
                outboxesByEpoch
                        .computeIfAbsent(outbox.epoch(), epoch -> new ArrayList<>())
                        .add(OutboxCodec.decodeOutbox(outbox.bytes()));
            }
        }
        outboxesByEpoch.headMap(throughEpoch, true).forEach(queue::addEpoch);
        return throughEpoch;
    }

    /** A lane writes the attempt that has started it, also in the continuations of that attempt. */
    private boolean isOfParentAttempt(StreamProgress progress) {
        return progress.attempt() >= getFirstAttempt() && progress.attempt() <= parent.attempt();
    }

    private int getFirstAttempt() {
        return assignment.takeover().firstAttempt() == 0
                ? parent.attempt()
                : assignment.takeover().firstAttempt();
    }
}
