package io.keylane.engine.model;

import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/**
 * An output of {@link ProgramJob}. It names its cause, so that the model can follow the order that the engine chose.
 *
 * @param cause the {@link InputRecord} or {@link Timer}
 * @param watermark what the callback saw, or {@link #UNKNOWN_WATERMARK} if the function's body threw
 */
public record Observation(String operator, String key, Object cause, long watermark, String text) {
    static final long UNKNOWN_WATERMARK = Long.MAX_VALUE;

    public static Observation read(ByteReader reader) {
        String operator = reader.readString();
        String key = reader.readString();
        Object cause = reader.readByte() == 0
                ? InputRecord.SERIALIZER.read(reader)
                : new Timer(reader.readLong(), reader.readString(), TimeDomain.values()[reader.readByte()]);
        return new Observation(operator, key, cause, reader.readLong(), reader.readString());
    }

    void write(ByteWriter writer) {
        writer.writeString(operator);
        writer.writeString(key);
        if (cause instanceof Timer timer) {
            writer.writeByte(1);
            writer.writeLong(timer.timeMillis());
            writer.writeString(timer.tag());
            writer.writeByte(timer.domain() == TimeDomain.EVENT_TIME ? 0 : 1);
        } else {
            writer.writeByte(0);
            InputRecord.SERIALIZER.write((InputRecord) cause, writer);
        }
        writer.writeLong(watermark);
        writer.writeString(text);
    }

    /** Returns whether a chained operator receives this output. A third of the main output keeps its input near the job's. */
    boolean isForwarded() {
        return text.startsWith("[")
                && Math.floorMod(text.hashCode() + watermark + cause.toString().hashCode(), 3) == 0;
    }

    /** Marks the observation as one that has passed the side output named {@code name}. */
    Observation markSideOutput(String name) {
        return new Observation(operator, key, cause, watermark, name + ": " + text);
    }
}
