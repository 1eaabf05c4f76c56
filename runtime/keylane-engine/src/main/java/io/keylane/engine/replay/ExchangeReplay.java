package io.keylane.engine.replay;

import io.keylane.api.function.RecordOutcome;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.exchange.ReplayTarget;
import io.keylane.engine.flow.AdmissionTokenRing;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.RecordMark;
import io.keylane.protocol.runtime.Environment;
import io.keylane.stateclient.PageReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Sends the logged records that no receiver has committed to their new owners. Worker w reads the logs of the former workers s with
 * s % workerCount == w. One task has read each partition, so the order of each flow within each task's log is all that must be kept.
 *
 * <p>Like a source, it obeys the receivers' grants and the admission token, and has a position at each barrier. So a log of any size
 * fits any layout.
 *
 * <p>Thread ownership: the main loop.
 */
public final class ExchangeReplay {
    /** Each holds one page. The flows have equal parts, so that a slow one delays no other. */
    private static final int MAX_OPEN_LOG_COUNT = 16;

    /** The replay at one barrier. {@code skippedCounts} are the totals of the attempt. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    public record Progress(
            long[] positions, List<LogReplay.DeferredKey> deferredKeys, List<RecordCount> skippedCounts) {
        public static final Progress NONE = new Progress(new long[0], List.of(), List.of());
    }

    private record Flow(int task, int flowIndex) {}

    private static final class ChunkBuilder {
        final ByteWriter writer = new ByteWriter();
        int recordCount;
    }

    private final Environment environment;
    private final int[] keyGroupOwners;
    private final List<String> sourceNames;
    private final Set<RecordLocation> skippedLocations;
    private final Set<RecordLocation> failedLocations;
    private final Set<RecordLocation> countedLocations = new HashSet<>();
    private final ReplayTarget exchange;
    private final AdmissionTokenRing ring;
    private final AdmissionTokenRing.Participant participant;
    private final Runnable onPassSent;
    private final int flowCount;
    private final long[] positions;
    private final List<LogCursor> logs;
    private final List<LogCursor> unfinishedLogs;
    private final ArrayDeque<Progress> closedEpochs = new ArrayDeque<>();

    private List<RecordCount> skippedCounts = List.of();
    private boolean isScheduled;
    private boolean isPaused;
    private boolean isSecondPassPermitted;
    private boolean isFinished;

    /** {@code onPassSent} runs when the worker has sent its share of a pass. */
    public ExchangeReplay(
            Environment environment,
            ControlMessage.Assignment assignment,
            int workerIndex,
            List<String> sourceNames,
            PageReader reader,
            AdmissionTokenRing ring,
            ReplayTarget exchange,
            Runnable onPassSent) {
        this.environment = environment;
        this.keyGroupOwners = assignment.keyGroupOwners();
        this.sourceNames = sourceNames;
        this.exchange = exchange;
        this.ring = ring;
        this.onPassSent = onPassSent;
        participant = ring.createParticipant(() -> environment.getMainLoop().execute(this::scheduleRecords));
        skippedLocations = RecordLocation.collectLocations(assignment.skippedRecords());
        LogReplay replay = Objects.requireNonNull(assignment.replay());
        flowCount = replay.countFlows();
        positions = replay.positions().clone();
        failedLocations = replay.failedRecords().stream()
                .map(failed -> new RecordLocation(failed.source(), failed.partition(), failed.offset()))
                .collect(Collectors.toSet());
        logs = LogCursor.createCursors(
                replay,
                senderIndex -> senderIndex % assignment.workers().size() == workerIndex,
                reader,
                this::scheduleRecords);
        unfinishedLogs = new ArrayList<>(logs);
    }

    public void permitSecondPass() {
        isSecondPassPermitted = true;
        scheduleRecords();
    }

    /** Sends further records soon, as far as the grants permit. */
    public void scheduleRecords() {
        if (!isScheduled && !isFinished) {
            isScheduled = true;
            environment.getMainLoop().execute(() -> {
                isScheduled = false;
                if (!isPaused && !isFinished) {
                    sendRecords();
                }
            });
        }
    }

    public void setPaused(boolean shouldPause) {
        isPaused = shouldPause;
        scheduleRecords();
    }

    /** The exchange has closed its open epoch. */
    public void recordBarrier() {
        closedEpochs.addLast(new Progress(
                positions.clone(),
                logs.stream().flatMap(LogCursor::streamDeferredKeys).toList(),
                skippedCounts));
    }

    /** Removes and returns the progress at the oldest barrier. */
    public Progress takeProgress() {
        return closedEpochs.removeFirst();
    }

    private void sendRecords() {
        boolean wasSending = !unfinishedLogs.isEmpty();
        if (!wasSending && isSecondPassPermitted) {
            logs.stream().filter(LogCursor::hasDeferredKeys).forEach(unfinishedLogs::add);
            unfinishedLogs.forEach(LogCursor::includeDeferredKeys);
        }
        Map<Flow, ChunkBuilder> builders = new LinkedHashMap<>();
        int[] openCountsByFlow = new int[flowCount];
        for (Iterator<LogCursor> iterator = unfinishedLogs.iterator(); iterator.hasNext(); ) {
            LogCursor log = iterator.next();
            if (openCountsByFlow[log.getFlowIndex()] >= Math.max(1, MAX_OPEN_LOG_COUNT / flowCount)) {
                continue;
            }
            addRecords(log, builders);
            positions[log.getLogIndex()] = log.getPosition();
            if (log.isFinished()) {
                iterator.remove();
            } else {
                openCountsByFlow[log.getFlowIndex()]++;
            }
        }
        List<RecordChunk> chunks = new ArrayList<>();
        builders.forEach((flow, builder) -> chunks.add(new RecordChunk(
                flow.task(),
                exchange.getOpenEpoch(),
                builder.writer.toByteArray(),
                builder.recordCount,
                flow.flowIndex())));
        if (!chunks.isEmpty()) {
            exchange.replayChunks(chunks);
        }
        isFinished = unfinishedLogs.isEmpty() && logs.stream().noneMatch(LogCursor::hasDeferredKeys);
        ring.setBeforeMark(participant, !isFinished && !ring.listMarks().isEmpty());
        if (isFinished) {
            exchange.finishReplay();
            onPassSent.run();
        } else if (wasSending && unfinishedLogs.isEmpty()) {
            onPassSent.run();
            scheduleRecords();
        }
    }

    private void addRecords(LogCursor log, Map<Flow, ChunkBuilder> builders) {
        for (LoggedRecord record = log.peekRecord(); record != null; record = log.peekRecord()) {
            RecordLocation location = record.getLocation(sourceNames);
            if (skippedLocations.contains(location)) {
                countSkippedRecord(location);
            } else if (failedLocations.contains(location) && log.tryDeferKey()) {
                continue;
            } else if (!tryAddRecord(record, builders)) {
                return;
            }
            log.removeRecord();
        }
    }

    private boolean tryAddRecord(LoggedRecord record, Map<Flow, ChunkBuilder> builders) {

        var flow = new Flow(keyGroupOwners[record.keyHash() % keyGroupOwners.length], record.flowIndex());
        ChunkBuilder builder = builders.get(flow);
        long addedBytes =
                builder == null ? 0 : PendingBytes.countRecords(builder.recordCount, builder.writer.getSize());
        if (addedBytes > exchange.getFreeBytes(flow.task(), flow.flowIndex())
                || participant.requestAdmission(exchange.getOpenEpoch()) == 0) {
            return false;
        }
        participant.recordAdmission(1);
        if (ring.isLimiting()
                && ring.listMarks().contains(new RecordMark(record.encodedPartition(), record.offset()))) {
            ring.recordMarkedRecord();
        }
        builder = builders.computeIfAbsent(flow, unused -> new ChunkBuilder());
        builder.writer.writeBytes(record.chunk(), record.start(), record.length());
        builder.recordCount++;
        return true;
    }

    /** A source record may have been logged for several operators. */
    private void countSkippedRecord(RecordLocation location) {
        if (countedLocations.add(location)) {
            var count = new RecordCount(
                    RecordOutcome.SKIPPED,
                    location.source(),
                    1,
                    location.partition(),
                    location.offset(),
                    environment.getEpochMillis());
            skippedCounts = RecordCount.addCounts(skippedCounts, List.of(count));
        }
    }
}
