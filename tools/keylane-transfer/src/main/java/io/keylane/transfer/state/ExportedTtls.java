package io.keylane.transfer.state;

import io.keylane.api.rolling.RollingState;
import io.keylane.api.state.State;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.JsonLine.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds what has expired in the rolling states of an export of release 0.4.0, whose header lacks their TTLs. The expiry of each head shows its
 * state's present TTL. A shorter former one has expired only times before those of all exported heads and nodes.
 */
public final class ExportedTtls {
    /** The shortest TTL, which stands for an unknown one. */
    private static final long MIN_TTL_MILLIS = 1;

    /** The earliest expiry of any part of the entries is a valid bound. */
    private static final int MAX_SAMPLE_LINE_COUNT = 1_000_000;

    private static final class Sample {
        final StateFormat headFormat;
        long ttlMillis = MIN_TTL_MILLIS;
        boolean hasHead;
        long minExpiry = Long.MAX_VALUE;
        long lineCount;

        Sample(StateFormat headFormat) {
            this.headFormat = headFormat;
        }
    }

    /** By the operator, and the name of the heads or nodes. */
    private final Map<List<String>, Sample> samplesByState = new HashMap<>();

    public ExportedTtls(ExportHeader header, List<StateFormat> formats) {
        for (StateFormat format : formats) {
            if (ExportedRollingStates.lacksExpiredTime(header, format.schema())) {
                var sample = new Sample(format);
                RollingState<?> owner = Objects.requireNonNull(RollingState.findOwner(format.state()));
                samplesByState.put(List.of(format.schema().operator(), owner.getName()), sample);
                samplesByState.put(List.of(format.schema().operator(), owner.getNodeStateName()), sample);
            }
        }
    }

    public boolean needsLines() {
        return samplesByState.values().stream()
                .anyMatch(sample -> !sample.hasHead || sample.lineCount < MAX_SAMPLE_LINE_COUNT);
    }

    /** @throws IllegalArgumentException if {@code line} is invalid */
    public void addLine(JsonLine line) {
        if (!line.hasField(Field.STATE) || !line.hasField(Field.EXPIRY) || line.hasField(Field.IS_REMOVED)) {
            return;
        }
        String name = line.readString(Field.STATE);
        Sample sample = samplesByState.get(List.of(line.readString(Field.OPERATOR), name));
        if (sample == null) {
            return;
        }
        long expiry = line.readLong(Field.EXPIRY);
        sample.minExpiry = Math.min(sample.minExpiry, expiry);
        sample.lineCount++;
        StateFormat format = sample.headFormat;
        if (!sample.hasHead && name.equals(format.schema().state())) {
            sample.hasHead = true;
            long addedMillis = computeExpiry(line, format.value(), Objects.requireNonNull(format.state())) - expiry;
            sample.ttlMillis = Math.max(MIN_TTL_MILLIS, format.schema().ttlMillis() - addedMillis);
        }
    }

    /** Without a head, all entries may have expired. */
    long computeMaxExpiredEventTime(StateSchema schema, JobWatermarks watermarks) {
        Sample sample = Objects.requireNonNull(samplesByState.get(List.of(schema.operator(), schema.state())));
        long maxTime = watermarks.computeMaxExpiredEventTime(schema, MIN_TTL_MILLIS);
        var range = Arrays.stream(watermarks.keyGroupWatermarks()).summaryStatistics();
        if (!sample.hasHead || range.getMin() == Long.MIN_VALUE) {
            return maxTime;
        }
        // A key group with a lower watermark still has entries that are expired in the others.
        long formerTime = range.getMax() - Math.max(0, range.getMin() - (sample.minExpiry - sample.ttlMillis));
        return Math.max(watermarks.computeMaxExpiredEventTime(schema, sample.ttlMillis), Math.min(formerTime, maxTime));
    }

    @SuppressWarnings("unchecked") // The format's serializer is that of the state.
    private static <V> long computeExpiry(JsonLine line, ValueJson<V> json, State<?> state) {
        return ((State<V>) state).computeExpiry(line.readValue(Field.VALUE, json));
    }
}
