package io.keylane.engine.model;

import static io.keylane.engine.model.PromiseViolation.Promise.P1;
import static io.keylane.engine.model.PromiseViolation.Promise.P2;
import static io.keylane.engine.model.PromiseViolation.Promise.P4;

import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Follows the outputs of one key of one operator. The engine may choose how partitions interleave and when the
 * watermark advances. This class reads those choices from the outputs, checks that they are legal, and requires all
 * else to equal the interpreter's result.
 */
final class KeyModel {
    /** {@code priorWatermark} is the highest watermark that may precede the record. */
    private record PendingRecord(InputRecord record, long priorWatermark) {}

    private final KeyInterpreter interpreter;
    private final Map<Integer, Queue<PendingRecord>> pendingRecords = new TreeMap<>();
    private final Queue<Observation> expectedOutputs = new ArrayDeque<>();
    private long watermark;

    KeyModel(KeyInterpreter interpreter, long watermark) {
        this.interpreter = interpreter;
        this.watermark = watermark;
    }

    void addRecord(InputRecord record, long priorWatermark) {
        getPendingRecords(record.partition()).add(new PendingRecord(record, priorWatermark));
    }

    /** {@code inputWatermark} is the job's watermark at the offsets of the output's checkpoint. */
    void checkOutput(Observation actual, long inputWatermark, long highestSourceWatermark) {
        if (expectedOutputs.isEmpty()) {
            if (actual.cause() instanceof Timer timer && timer.domain() == TimeDomain.PROCESSING_TIME) {
                acceptProcessingTimer(actual, timer, inputWatermark);
            } else if (actual.cause() instanceof Timer timer) {
                acceptTimer(actual, timer, inputWatermark);
            } else {
                acceptRecord(actual, (InputRecord) actual.cause(), inputWatermark);
            }
            expectedOutputs.addAll(interpreter.run(actual.cause(), watermark, highestSourceWatermark));
        }
        Observation expected = expectedOutputs.remove();
        if (!actual.equals(expected)) {
            throw new PromiseViolation(P1, "The output is%n  %s, expected%n  %s", actual, expected);
        }
    }

    /**
     * Checks that the checkpoint is an exact cut, with {@code checkpointWatermark} for the key's operator and key group. Unless it {@code
     * isAligned}, the key may lack its last records of each partition, but then also their watermarks.
     */
    void checkCut(long checkpointWatermark, boolean isAligned) {
        if (!expectedOutputs.isEmpty()) {
            throw new PromiseViolation(P2, "The checkpoint lacks the output %s", expectedOutputs.peek());
        }
        for (Queue<PendingRecord> records : pendingRecords.values()) {
            if (!records.isEmpty() && isAligned) {
                throw new PromiseViolation(P2, "The offsets cover %s, which has no output", records.peek());
            } else if (!records.isEmpty()
                    && checkpointWatermark > records.peek().priorWatermark()) {
                throw new PromiseViolation(
                        P4, "checkpointWatermark=%d has passed %s", checkpointWatermark, records.peek());
            }
        }
        if (checkpointWatermark < watermark) {
            throw new PromiseViolation(
                    P4, "checkpointWatermark=%d is below a callback's watermark=%d", checkpointWatermark, watermark);
        }
        advanceWatermark(Math.max(watermark, checkpointWatermark), "the checkpoint");
    }

    void eraseState() {
        interpreter.eraseState();
    }

    long getWatermark() {
        return watermark;
    }

    Stream<InputRecord> streamPendingRecords() {
        return pendingRecords.values().stream().flatMap(Queue::stream).map(PendingRecord::record);
    }

    boolean hasPendingRecords() {
        return !pendingRecords.values().stream().allMatch(Queue::isEmpty);
    }

    boolean hasProcessingTimers() {
        return !interpreter.getProcessingTimers().isEmpty();
    }

    Stream<StoredEntry> streamEntries() {
        return interpreter.streamEntries();
    }

    private void acceptTimer(Observation actual, Timer timer, long inputWatermark) {
        if (!timer.equals(interpreter.findFirstTimer())) {
            throw new PromiseViolation(P4, "%s fired, but the first timer is %s", actual, interpreter.findFirstTimer());
        }
        requireAppliedInput(actual, timer.timeMillis(), inputWatermark);
        watermark = Math.max(watermark, timer.timeMillis() - 1);
    }

    private void acceptRecord(Observation actual, InputRecord record, long inputWatermark) {
        Queue<PendingRecord> records = getPendingRecords(record.partition());
        if (records.isEmpty() || !records.peek().record().equals(record)) {
            throw new PromiseViolation(P1, "%s ran, but the key's next record is %s", actual, records.peek());
        }
        acceptWatermark(actual, inputWatermark);
        records.remove();
    }

    private void acceptProcessingTimer(Observation actual, Timer timer, long inputWatermark) {
        if (!interpreter.getProcessingTimers().contains(timer)) {
            throw new PromiseViolation(P4, "%s fired, but is not set", actual);
        }
        acceptWatermark(actual, inputWatermark);
    }

    private Queue<PendingRecord> getPendingRecords(int partition) {
        return pendingRecords.computeIfAbsent(partition, unused -> new ArrayDeque<>());
    }

    private void acceptWatermark(Observation actual, long inputWatermark) {
        long recordWatermark = actual.watermark() == Observation.UNKNOWN_WATERMARK ? watermark : actual.watermark();
        if (recordWatermark < watermark) {
            throw new PromiseViolation(P4, "%s ran after watermark=%d", actual, watermark);
        }
        requireAppliedInput(actual, recordWatermark, inputWatermark);
        advanceWatermark(recordWatermark, actual);
    }

    /** Requires that the input reaches {@code timeMillis} without any record that this key has yet to apply. */
    private void requireAppliedInput(Observation actual, long timeMillis, long inputWatermark) {
        long appliedWatermark = inputWatermark;
        for (Queue<PendingRecord> records : pendingRecords.values()) {
            if (!records.isEmpty()) {
                appliedWatermark = Math.min(appliedWatermark, records.peek().priorWatermark());
            }
        }
        if (timeMillis > appliedWatermark) {
            throw new PromiseViolation(
                    P4, "%s ran, but the key's applied input has only watermark=%d", actual, appliedWatermark);
        }
    }

    private void advanceWatermark(long newWatermark, Object observer) {
        Timer timer = interpreter.findFirstTimer();
        if (timer != null && timer.timeMillis() <= newWatermark) {
            throw new PromiseViolation(P4, "%s is still set at watermark=%d of %s", timer, newWatermark, observer);
        }
        watermark = newWatermark;
    }
}
