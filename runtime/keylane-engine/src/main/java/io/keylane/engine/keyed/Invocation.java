package io.keylane.engine.keyed;

import io.keylane.api.function.Callback;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.keyed.WatermarkEpochs.WatermarkEpoch;
import io.keylane.engine.timer.TaskClock;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.protocol.format.StorageKeys;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record or due timer, from its arrival until its effects are applied. */
public final class Invocation {
    /** The sender index of a record that did not come through the exchange, and of a timer. */
    public static final int NO_SENDER = -1;

    final OperatorKey key;
    final Epoch epoch;

    /** The record, or the {@code Timer}. */
    final Object input;

    /** See {@link RecordLocation#encodePartition}. */
    final int partition;

    final long offset;
    final int senderIndex;

    /** The serialized size of the input. */
    final int byteCount;

    /** The index in {@code InputFlows}. Set when the invocation starts. */
    int flowIndex;

    /** The storage key of a timer; null for a record. */
    byte @Nullable [] timerKey;

    /** Whether this invocation only warms the cache; see {@link RunAhead}. */
    boolean isShadow;

    /** Whether the input is a processing-time timer, which waits in its key's queue like a record. */
    boolean isProcessingTimer;

    /** For a timer, the consecutive timers before it that each waited for a request and then set their successor as due. */
    int slowChainLength;

    /** Whether the timer was deleted after it became due. */
    boolean isCancelled;

    /** The position of a record among the timers of its key. Set with {@code queue}. */
    @Nullable
    TimerCursor cursor;

    long watermark;

    /** The watermark at which state expires. It differs from {@code watermark} only after the end of bounded input. */
    long expiryWatermark;

    /** Whether this is a record between its start and its submission, so that nothing waits for its reads yet. */
    boolean isUnsubmitted;

    /** Whether the record found other work in the queue of its key. */
    boolean isBlocked;

    /** Null until a record has joined the queue of its key. */
    @Nullable
    KeyQueue queue;

    /** Set with {@code queue}. */
    @Nullable
    WatermarkEpoch watermarkEpoch;

    @Nullable
    Callback<Object> callback;

    /** The number of callbacks that have started. */
    int callbackCount;

    boolean isCallbackRunning;

    /** The point reads, which all stay in memory until this finishes. */
    int pointReadCount;

    /** The reads that count toward the {@link PointReadLimit}. */
    int chargedReadCount;

    /** The fetches, scans and external calls that the next callback waits for. */
    int outstandingReadCount;

    @Nullable
    StateRead<?> lastRead;

    /** The effects so far, between two callbacks. */
    @Nullable
    WriteSet writeSet;

    @Nullable
    DeferredWork deferredWork;

    /** The location of the stored record that this timer processes, or from which this record derives. */
    @Nullable
    RecordLocation storedLocation;

    /** The position of a record in the order of a chained job; null in other jobs, and for a timer. */
    private byte @Nullable [] origin;

    /** The serialized record, if its dead letter needs another copy than {@code input}. */
    private byte @Nullable [] inputBytes;

    /** Counted only with the invocation's other effects. Null if there are none. */
    private @Nullable List<RecordOutcome> outcomes;

    public Invocation(
            OperatorKey key, Epoch epoch, Object input, int partition, long offset, int senderIndex, int byteCount) {
        this.key = key;
        this.epoch = epoch;
        this.input = input;
        this.partition = partition;
        this.offset = offset;
        this.senderIndex = senderIndex;
        this.byteCount = byteCount;
    }

    public int getFlowIndex() {
        return flowIndex;
    }

    public int getKeyGroup() {
        return key.shard;
    }

    public int getPartition() {
        return partition;
    }

    public long getOffset() {
        return offset;
    }

    public byte[] getOrigin() {
        return origin == null ? new byte[0] : origin;
    }

    public void setOrigin(byte @Nullable [] recordOrigin) {
        origin = recordOrigin;
    }

    /** Returns no bytes without a stored location. */
    public byte[] encodeStoredLocation() {
        return (storedLocation == null ? "" : storedLocation.formatLocation()).getBytes(StandardCharsets.UTF_8);
    }

    public void setStoredLocation(@Nullable RecordLocation location) {
        storedLocation = location;
    }

    public void setInputBytes(byte[] serializedInput) {
        inputBytes = serializedInput;
    }

    /** Returns the input as it was before the function ran. */
    Object readOriginalInput() {
        return inputBytes == null
                ? input
                : key.operator.operation.recordSerializer().fromBytes(inputBytes);
    }

    /** Writes bytes that identify the operator and the key. */
    public void writeOperatorKey(ByteWriter writer) {
        writer.writeVarLong(key.operator.id);
        writer.writeBytes(key.bytes);
    }

    static Invocation createTimer(OperatorKey key, Epoch epoch, byte[] timerKey, StorageKeys.DecodedKey decoded) {
        TimeDomain domain = decoded.isProcessingTimer() ? TimeDomain.PROCESSING_TIME : TimeDomain.EVENT_TIME;
        Timer input = new Timer(decoded.timeMillis(), new String(decoded.suffix(), StandardCharsets.UTF_8), domain);
        Invocation timer = new Invocation(key, epoch, input, -1, -1, NO_SENDER, timerKey.length);
        if (decoded.isProcessingTimer()) {
            timer.isProcessingTimer = true;
        } else {
            timer.timerKey = timerKey;
        }
        return timer;
    }

    /** Only an event-time timer before the final watermark sees state expire beyond {@code expiryLimit}, as on endless input. */
    void setWatermark(long effectiveWatermark, long expiryLimit) {
        boolean ignoresLimit = timerKey != null && effectiveWatermark < TaskClock.FINAL_WATERMARK;
        watermark = effectiveWatermark;
        expiryWatermark = ignoresLimit ? effectiveWatermark : Math.min(effectiveWatermark, expiryLimit);
    }

    /** Loads this object, its key, input and last read, and returns bits of them. In a loop over many records, the loads overlap. */
    int touchFields() {
        return key.bytes.length
                + (input instanceof Timer ? 1 : 0)
                + (lastRead == null ? 0 : lastRead.hash)
                + byteCount
                + (outcomes == null ? 0 : 1)
                + (isBlocked ? 1 : 0);
    }

    /** Returns whether the latest callback read by key. Running ahead cannot shorten any other wait. */
    boolean hasRecentRead() {
        return lastRead != null && lastRead.isRecent();
    }

    void joinWatermarkEpoch(WatermarkEpoch joinedEpoch) {
        watermarkEpoch = joinedEpoch;
        joinedEpoch.unfinishedCount++;
    }

    /** Returns whether {@code dueTimerKey} precedes this record in the order of its key. */
    boolean followsTimer(byte[] dueTimerKey) {
        return Objects.requireNonNull(cursor).isDue(dueTimerKey);
    }

    public Epoch getEpoch() {
        return epoch;
    }

    public String getOperatorName() {
        return key.operator.operation.name();
    }

    public RecordLocation getLocation() {
        return storedLocation != null ? storedLocation : key.operator.locateRecord(partition, offset);
    }

    public void countOutcome(RecordOutcome outcome) {
        if (outcomes == null) {
            outcomes = new ArrayList<>(2);
        }
        outcomes.add(outcome);
    }

    int getOutcomeCount() {
        return outcomes == null ? 0 : outcomes.size();
    }

    void truncateOutcomes(int outcomeCount) {
        if (outcomes != null) {
            outcomes.subList(outcomeCount, outcomes.size()).clear();
        }
    }

    /** Follows the last callback. */
    void reportOutcomes(RecordCounter counter) {
        if (outcomes != null && !isShadow) {
            RecordLocation location = getLocation();
            outcomes.forEach(outcome ->
                    counter.countRecord(epoch, outcome, getOperatorName(), location.partition(), location.offset()));
        }
    }

    OperatorException locateException(Throwable cause) {
        return new OperatorException(getOperatorName(), getLocation(), cause);
    }
}
