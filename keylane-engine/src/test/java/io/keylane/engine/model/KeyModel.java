package io.keylane.engine.model;

import static io.keylane.engine.model.PromiseViolation.Promise.P1;
import static io.keylane.engine.model.PromiseViolation.Promise.P2;
import static io.keylane.engine.model.PromiseViolation.Promise.P4;

import io.keylane.api.function.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Follows the outputs of one key of one operator. The engine may choose how partitions interleave and when the
 * watermark advances. This class reads those choices from the outputs, checks that they are legal, and requires all
 * else to equal the interpreter's result.
 */
final class KeyModel {
    /** {@code priorWatermark} is the watermark of the record's partition just before the record. */
    private record PendingRecord(InputRecord record, long priorWatermark) {}

    private final KeyInterpreter interpreter;
    private final List<Queue<PendingRecord>> pendingRecords = new ArrayList<>();
    private final Queue<Observation> expectedOutputs = new ArrayDeque<>();
    private long watermark;

    KeyModel(KeyInterpreter interpreter, int partitionCount, long watermark) {
        this.interpreter = interpreter;
        this.watermark = watermark;
        for (int partition = 0; partition < partitionCount; partition++) {
            pendingRecords.add(new ArrayDeque<>());
        }
    }

    void addRecord(InputRecord record, long priorWatermark) {
        pendingRecords.get(record.partition()).add(new PendingRecord(record, priorWatermark));
    }

    /** {@code inputWatermark} is the job's watermark at the offsets of the output's checkpoint. */
    void checkOutput(Observation actual, long inputWatermark) {
        if (expectedOutputs.isEmpty()) {
            if (actual.cause() instanceof Timer timer) {
                acceptTimer(actual, timer, inputWatermark);
            } else {
                acceptRecord(actual, (InputRecord) actual.cause(), inputWatermark);
            }
            expectedOutputs.addAll(interpreter.run(actual.cause(), watermark));
        }
        Observation expected = expectedOutputs.remove();
        if (!actual.equals(expected)) {
            throw new PromiseViolation(P1, "The output is%n  %s, expected%n  %s", actual, expected);
        }
    }

    /** Checks that the checkpoint is an exact cut, with {@code checkpointWatermark} for the key's key group. */
    void checkCut(long checkpointWatermark) {
        if (!expectedOutputs.isEmpty()) {
            throw new PromiseViolation(P2, "The checkpoint lacks the output %s", expectedOutputs.peek());
        }
        for (Queue<PendingRecord> records : pendingRecords) {
            if (!records.isEmpty()) {
                throw new PromiseViolation(P2, "The offsets cover %s, which has no output", records.peek());
            }
        }
        if (checkpointWatermark < watermark) {
            throw new PromiseViolation(
                    P4, "checkpointWatermark=%d is below a callback's watermark=%d", checkpointWatermark, watermark);
        }
        advanceWatermark(checkpointWatermark, "the checkpoint");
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
        Queue<PendingRecord> records = pendingRecords.get(record.partition());
        if (records.isEmpty() || !records.peek().record().equals(record)) {
            throw new PromiseViolation(P1, "%s ran, but the key's next record is %s", actual, records.peek());
        }
        long recordWatermark = actual.watermark() == Observation.UNKNOWN_WATERMARK ? watermark : actual.watermark();
        if (recordWatermark < watermark) {
            throw new PromiseViolation(P4, "%s ran after watermark=%d", actual, watermark);
        }
        requireAppliedInput(actual, recordWatermark, inputWatermark);
        advanceWatermark(recordWatermark, actual);
        records.remove();
    }

    /** Requires that the input reaches {@code timeMillis} without any record that this key has yet to apply. */
    private void requireAppliedInput(Observation actual, long timeMillis, long inputWatermark) {
        long appliedWatermark = inputWatermark;
        for (Queue<PendingRecord> records : pendingRecords) {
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
