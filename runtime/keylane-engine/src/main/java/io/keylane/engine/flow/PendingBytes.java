package io.keylane.engine.flow;

import io.keylane.protocol.message.ExchangeMessage.RecordChunk;

/** The unit of all limits, windows and credits: the memory of records while they are pending at a task. */
public final class PendingBytes {
    /** The approximate heap size of an invocation with its reads, without its input and the fetched cells. */
    public static final int RECORD_OVERHEAD_BYTES = 512;

    /** Converts between bytes and records whose size is not yet known. */
    public static final int TYPICAL_RECORD_BYTES = RECORD_OVERHEAD_BYTES + 64;

    private PendingBytes() {}

    public static long countRecords(long recordCount, long serializedBytes) {
        return recordCount * RECORD_OVERHEAD_BYTES + serializedBytes;
    }

    public static long countChunk(RecordChunk chunk) {
        return countRecords(chunk.recordCount(), chunk.records().length);
    }
}
