package io.keylane.kafka.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** A reusable view of one record to produce. Its key and value are ranges of one array. */
public final class OutputRecord {
    public static final int NULL_LENGTH = -1;

    long timestamp;
    byte[] array = {};
    int keyOffset;
    int keyLength;
    int valueOffset;
    int valueLength;
    final List<Header> headers = new ArrayList<>();

    /** Starts a record without key, value and headers. */
    public void resetRecord(byte[] newArray) {
        array = newArray;
        keyLength = NULL_LENGTH;
        valueLength = NULL_LENGTH;
        timestamp = RecordBatch.NO_TIMESTAMP;
        headers.clear();
    }

    public void setKey(int offset, int length) {
        keyOffset = offset;
        keyLength = length;
    }

    public void setValue(int offset, int length) {
        valueOffset = offset;
        valueLength = length;
    }

    public void setTimestamp(long epochMillis) {
        timestamp = epochMillis;
    }

    public void addHeader(Header header) {
        headers.add(header);
    }

    public boolean hasKey() {
        return keyLength != NULL_LENGTH;
    }

    public int getValueLength() {
        return valueLength;
    }

    public byte @Nullable [] copyKey() {
        return copyRange(keyOffset, keyLength);
    }

    public byte @Nullable [] copyValue() {
        return copyRange(valueOffset, valueLength);
    }

    private byte @Nullable [] copyRange(int offset, int length) {
        return length == NULL_LENGTH ? null : Arrays.copyOfRange(array, offset, offset + length);
    }
}
