package io.keylane.stateclient;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.EntryCursor;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Reads the entries that are too large for a read response, as pages of one key, with a bounded number of bytes in
 * flight. Thread ownership: the client's loop.
 */
final class LargeEntryReader {
    /** One entry may exceed this. */
    private static final long MAX_IN_FLIGHT_BYTES = 16 << 20;

    private static final byte[] ABSENT_CELL = {0};

    interface CellHandler {
        void handleCell(byte[] array, int offset, int length);
    }

    /** {@code cellBytes} is the size that a replica has reported. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Request(int shard, byte[] key, CheckpointId floor, int cellBytes, CellHandler handler) {}

    private final PageReader pageReader;
    private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
    private long inFlightBytes;

    LargeEntryReader(PageReader pageReader) {
        this.pageReader = pageReader;
    }

    void readEntry(Request request) {
        waitingRequests.addLast(request);
        startWaitingRequests();
    }

    private void startWaitingRequests() {
        while (!waitingRequests.isEmpty() && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
            Request request = waitingRequests.removeFirst();
            inFlightBytes += request.cellBytes;
            byte[] key = request.key;
            pageReader.scanEntries(
                    request.shard,
                    request.floor,
                    false,
                    key,
                    Arrays.copyOf(key, key.length + 1),
                    1,
                    (entries, isLast) -> completeRequest(request, entries));
        }
    }

    private void completeRequest(Request request, byte[] entries) {
        inFlightBytes -= request.cellBytes;
        if (entries.length == 0) {
            request.handler.handleCell(ABSENT_CELL, 0, ABSENT_CELL.length);
        } else {
            EntryCursor entry = new EntryCursor();
            entry.readEntry(new ByteReader(entries));
            request.handler.handleCell(entries, entry.getCellOffset(), entry.getCellLength());
        }
        startWaitingRequests();
    }
}
