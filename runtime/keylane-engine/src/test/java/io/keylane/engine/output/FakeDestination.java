package io.keylane.engine.output;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.RollingPolicy;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.connector.TargetClaim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A destination of UTF-8 records, in which opening a stream fences its earlier writers. */
public final class FakeDestination implements Destination {
    /** An instance that shares no stream. */
    static final String UNSTARTED_ID = new UUID(0, 9).toString();

    final Map<Integer, byte[]> progressByStream = new HashMap<>();
    final List<String> calls = new ArrayList<>();
    public final Set<Integer> deferredStreams = new HashSet<>();
    public final Set<Integer> streamsWithoutOutput = new HashSet<>();
    public StreamSnapshot.Overlap overlap = StreamSnapshot.Overlap.SHARED;
    public boolean hasUntrackedOutput;
    final List<TargetClaim> claims = new ArrayList<>();
    int claimCount;
    String systemId = "";

    @Nullable
    public RollingPolicy rollingPolicy;

    boolean defersProgress;

    /** Is thrown by each opening and publication. */
    @Nullable
    RuntimeException failure;

    /** Whether a publication stays pending while another is announced. */
    boolean returnsEarly;

    final Map<Integer, Predicate<byte[]>> replayChecksByStream = new HashMap<>();
    long maxPublicationBytes = Long.MAX_VALUE;
    int transactionCount;
    int openWriterCount;

    /** The number of the transaction that commits and then throws, as if its response was lost. */
    int unansweredTransactionNumber = -1;

    private final Map<Integer, List<String>> recordsByStream = new HashMap<>();
    private final List<String> allRecords = new ArrayList<>();
    private final Map<Integer, StreamWriter> currentWriters = new HashMap<>();

    /** Returns the records of all streams, in the order of their publication. */
    public List<String> getAllRecords() {
        return allRecords;
    }

    public List<String> getRecords(int streamIndex) {
        return recordsByStream.computeIfAbsent(streamIndex, unused -> new ArrayList<>());
    }

    @Override
    public @Nullable RollingPolicy getRollingPolicy() {
        return rollingPolicy;
    }

    /** Gives the next job instance streams of its own, as a real destination does. The records stay. */
    public void clearProgress() {
        progressByStream.clear();
    }

    @Override
    public StreamWriter openStream(String jobInstanceId, int index) {
        int streamIndex = toStreamIndex(jobInstanceId, index);
        calls.add("open");
        throwFailure();
        openWriterCount++;
        StreamWriter writer = new FakeWriter(streamIndex);
        currentWriters.put(streamIndex, writer);
        return writer;
    }

    @Override
    public @Nullable StreamSnapshot inspectStream(String jobInstanceId, int index) {
        int streamIndex = toStreamIndex(jobInstanceId, index);
        byte[] progress = progressByStream.get(streamIndex);
        return progress == null
                ? null
                : new StreamSnapshot(
                        progress,
                        deferredStreams.contains(streamIndex),
                        streamsWithoutOutput.contains(streamIndex) ? StreamSnapshot.Overlap.NO_OUTPUT : overlap);
    }

    @Override
    public boolean mayHaveUntrackedOutput(String jobInstanceId) {
        return hasUntrackedOutput;
    }

    @Override
    public void claimTargets(String jobName, String jobInstanceId, Consumer<List<TargetClaim>> checkClaims) {
        checkClaims.accept(claims);
        claimCount++;
    }

    @Override
    public String getSystemId() {
        return systemId;
    }

    private void throwFailure() {
        if (failure != null) {
            throw failure;
        }
    }

    /** All jobs share their streams, but the record of a continuation is separate. */
    private static int toStreamIndex(String jobInstanceId, int index) {
        if (jobInstanceId.endsWith("-discarded") || jobInstanceId.equals(UNSTARTED_ID)) {
            return -3 - (jobInstanceId.hashCode() & 0xffff);
        }
        return jobInstanceId.endsWith("-continued") ? -1 : jobInstanceId.endsWith("-replaced") ? -2 : index;
    }

    private final class FakeWriter implements StreamWriter {
        private final int streamIndex;
        private byte[] lastProgress = {};
        private int announcedCount;
        private int pendingCount;

        FakeWriter(int streamIndex) {
            this.streamIndex = streamIndex;
        }

        @Override
        public void setReplayCheck(Predicate<byte[]> isReplayable) {
            replayChecksByStream.put(streamIndex, isReplayable);
        }

        @Override
        public byte @Nullable [] readProgress() {
            calls.add("read");
            return progressByStream.get(streamIndex);
        }

        @Override
        public void publishRecords(EncodedRecords records, byte[] progress) {
            throwFailure();
            if (!equals(currentWriters.get(streamIndex))) {
                throw new IllegalStateException("The writer is fenced");
            }
            records.forEachRecord(reader -> {
                String record = reader.readUtf8(reader.getRemainingBytes());
                getRecords(streamIndex).add(record);
                allRecords.add(record);
            });
            lastProgress = progress;
            announcedCount = Math.max(0, announcedCount - 1);
            pendingCount = announcedCount > 0 && returnsEarly ? pendingCount + 1 : 0;
            if (defersProgress && !getRecords(streamIndex).isEmpty()) {
                deferredStreams.add(streamIndex);
            } else {
                progressByStream.put(streamIndex, progress);
            }
            if (++transactionCount == unansweredTransactionNumber) {
                throw new IllegalStateException("The commit timed out");
            }
        }

        @Override
        public void announcePublication() {
            announcedCount++;
        }

        @Override
        public int getPendingPublicationCount() {
            return pendingCount;
        }

        @Override
        public boolean defersProgress() {
            return deferredStreams.contains(streamIndex);
        }

        @Override
        public void storeProgress(boolean isFinal) {
            progressByStream.put(streamIndex, lastProgress);
            if (isFinal) {
                deferredStreams.remove(streamIndex);
            }
        }

        @Override
        public long getMaxPublicationBytes() {
            return maxPublicationBytes;
        }

        @Override
        public void close() {
            openWriterCount--;
        }
    }
}
