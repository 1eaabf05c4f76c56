package io.keylane.protocol.message;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.LoggedInput;
import io.keylane.protocol.Placement;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.format.EntryCursor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads of committed state that need no attempt. A reader follows a job's commits at the leading coordinator, and reads keys
 * from the storage nodes. Nothing that it sends changes a node's data, or counts as a commit notice.
 */
public sealed interface LookupMessage extends Message {
    /**
     * Two equal versions have the same {@link JobLayout}. {@code attempt} is that of the last completed checkpoint.
     * Within an attempt, only a lowered watermark changes the catalog, and with it {@code missedInputHash}.
     */
    record LayoutVersion(long historyId, int jobId, int placementVersion, int attempt, int missedInputHash) {
        public LayoutVersion(long historyId, int jobId, int placementVersion, int attempt) {
            this(historyId, jobId, placementVersion, attempt, 0);
        }

        public boolean hasSameJob(LayoutVersion other) {
            return historyId == other.historyId && jobId == other.jobId;
        }
    }

    /** {@code catalog} is that of the last completed checkpoint. */
    record JobLayout(String jobInstanceId, StateCatalog catalog, Placement placement) {}

    /**
     * Sent periodically to all coordinators. Each answers with a {@link TermReport}. The leader also answers with a {@link JobNotice}, and
     * sends one with each change.
     *
     * @param sentNanos by the subscriber's clock; the responses repeat it as {@code subscriptionNanos}
     * @param needsAlignedEpochs whether the subscriber has recent lookups that accept no state without the logged records
     */
    record Subscription(
            String jobName, @Nullable LayoutVersion knownVersion, long sentNanos, boolean needsAlignedEpochs)
            implements LookupMessage {
        public Subscription(String jobName, @Nullable LayoutVersion knownVersion, long sentNanos) {
            this(jobName, knownVersion, sentNanos, false);
        }

        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.CONTROL;
        }
    }

    /** The sender has voted for no leader after that of {@code term}, which compares with the term of a {@link JobNotice}. */
    record TermReport(long historyId, long term, long subscriptionNanos) implements LookupMessage {
        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.CONTROL;
        }
    }

    /**
     * The committed state of a job.
     *
     * @param version has job id 0 if no job has the name
     * @param layout null if the subscriber has it, or no job has the name
     * @param expiryWatermarks for each declared operator, the watermark of each shard as a signed variable-width
     *     difference from that of the previous shard
     * @param partialNumber if positive, the {@link io.keylane.protocol.HistoryPosition} of {@code commits} has it and {@code partialEpoch}
     * @param firstAttempt the attempt of {@code commits}, or the one that it continues
     * @param isElastic whether the next checkpoints may be partial
     * @param loggedInput null if the state has all input up to the offsets of {@code commits}
     */
    record JobNotice(
            long term,
            long revision,
            LayoutVersion version,
            @Nullable JobLayout layout,
            ShardCommits commits,
            Map<String, byte[]> expiryWatermarks,
            long subscriptionNanos,
            long partialNumber,
            boolean isElastic,
            @Nullable LoggedInput loggedInput,
            int firstAttempt,
            long partialEpoch)
            implements LookupMessage {
        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.CONTROL;
        }
    }

    /** Asks a replica of shard 0 for a later notice of {@code knownVersion}, while no leader answers. */
    record NoticeRequest(LayoutVersion knownVersion, long knownRevision) implements LookupMessage {}

    /** The last notice that a storage node has from a leader. Later commits may exist. */
    record RelayedNotice(JobNotice notice) implements LookupMessage {}

    /** Up to {@code size} entries of one collection, from the map key {@code start} on. */
    record PageRange(int stateId, byte[] start, int size) {}

    /** The states to read. Each collection yields up to {@code pageSize} entries, from the map key {@code pageStart} on. */
    record StateSelection(
            int[] valueStateIds, int[] collectionStateIds, int pageSize, byte[] pageStart, List<PageRange> extraPages) {
        public StateSelection(int[] valueStateIds, int[] collectionStateIds, int pageSize, byte[] pageStart) {
            this(valueStateIds, collectionStateIds, pageSize, pageStart, List.of());
        }

        public StateSelection addPages(List<PageRange> pages) {
            return new StateSelection(
                    valueStateIds,
                    collectionStateIds,
                    pageSize,
                    pageStart,
                    Stream.concat(extraPages.stream(), pages.stream()).toList());
        }

        public int countPages() {
            return collectionStateIds.length + extraPages.size();
        }

        /** The pages of the collections precede {@code extraPages}. */
        public PageRange getPage(int index) {
            return index < collectionStateIds.length
                    ? new PageRange(collectionStateIds[index], pageStart, pageSize)
                    : extraPages.get(index - collectionStateIds.length);
        }
    }

    /**
     * Reads all selected states of one key at one checkpoint, which is {@code floor} or a later one.
     *
     * @param checksStagedSegments whether the result may be final, which it is not if the replica has a later {@code placementVersion}
     */
    record KeyQuery(
            long queryId,
            int shard,
            CheckpointId floor,
            byte[] key,
            StateSelection selection,
            boolean checksStagedSegments,
            int placementVersion) {}

    record LookupRequest(long historyId, int jobId, List<KeyQuery> queries) implements LookupMessage {
        /** Bounds the work of a reader thread between two responses. */
        public static final int MAX_QUERY_COUNT = 64;

        public LookupResponse createRefusal(KeyStatus status) {
            return new LookupResponse(queries.stream()
                    .map(query -> KeyResult.createRefusal(query, status))
                    .toList());
        }
    }

    enum KeyStatus {
        OK,
        /** This replica cannot answer now; another one may. */
        UNAVAILABLE,
        QUOTA_EXCEEDED
    }

    /** Entries in the format of {@code Entries}, expired ones included. It has at least one unless {@code isLast}. */
    record EntryPage(byte[] entries, boolean isLast) {}

    /** A cell of 1 MiB or more, which a result has without its value. Only the reader knows whether it is expired. */
    record OmittedValue(int stateId, long expiry) {}

    /**
     * If the status is OK, it has one cell per selected value state and each selected page.
     *
     * @param isFinal whether it is also the result at each later checkpoint whose segment the replica has
     */
    record KeyResult(
            long queryId,
            KeyStatus status,
            CheckpointId checkpoint,
            byte[] cells,
            List<EntryPage> pages,
            boolean isFinal,
            List<OmittedValue> omittedValues) {
        public static KeyResult createRefusal(KeyQuery query, KeyStatus status) {
            return new KeyResult(
                    query.queryId(), status, CheckpointId.INITIAL, new byte[0], List.of(), false, List.of());
        }

        public KeyResult markFinal() {
            return new KeyResult(queryId, status, checkpoint, cells, pages, true, omittedValues);
        }

        /** Returns whether the live entries depend on the checkpoint's watermark. */
        public boolean hasExpiringCell() {
            EntryCursor cursor = new EntryCursor();
            for (ByteReader reader = new ByteReader(cells); reader.getRemainingBytes() > 0; ) {
                cursor.readCell(reader);
                if (cursor.getExpiry() != State.NO_EXPIRY) {
                    return true;
                }
            }
            for (EntryPage page : pages) {
                for (ByteReader reader = new ByteReader(page.entries()); reader.getRemainingBytes() > 0; ) {
                    cursor.readEntry(reader);
                    if (cursor.getExpiry() != State.NO_EXPIRY) {
                        return true;
                    }
                }
            }
            return false;
        }

        public long countBytes() {
            long byteCount = cells.length;
            for (EntryPage page : pages) {
                byteCount += page.entries().length;
            }
            return byteCount;
        }
    }

    /** Answers queries of any earlier requests, in any order. */
    record LookupResponse(List<KeyResult> results) implements LookupMessage {}
}
