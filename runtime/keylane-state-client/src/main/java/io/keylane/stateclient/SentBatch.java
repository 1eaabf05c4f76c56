package io.keylane.stateclient;

/** Consecutive reads of a {@link ReadBatch} whose first transmissions left together. A position is an index among these reads. */
final class SentBatch {
    static final int POSITION_BITS = 7;
    static final int MAX_READ_COUNT = 1 << POSITION_BITS;

    /** Replaces the node id of a read that has ended. */
    static final int ANSWERED = -1;

    /** Replaces the node id of a read that has a slot in the {@link RequestTable}. */
    static final int HAS_SLOT = -2;

    final ReadBatch reads;
    final int firstIndex;
    final RemoteStateClient client;
    final boolean isUrgent;

    /** By position, the node of the first transmission. */
    final int[] nodeIds;

    /** By position, the id of the read in the {@link RequestTable}. Empty until a read has a slot. */
    long[] requestIds = {};

    long sequenceNumber;
    long startNanos;
    int openCount;

    SentBatch(ReadBatch reads, int firstIndex, int readCount, RemoteStateClient client, long startNanos) {
        this.reads = reads;
        this.firstIndex = firstIndex;
        this.client = client;
        this.startNanos = startNanos;
        isUrgent = reads.isUrgent();
        nodeIds = new int[readCount];
        openCount = readCount;
    }

    /** A full request is sent before the flush that sets {@code startNanos}, so its response can arrive earlier. */
    long computeLatencyNanos(long arrivalNanos) {
        return Math.max(0, arrivalNanos - startNanos);
    }

    int getShard(int position) {
        return reads.getShard(firstIndex + position);
    }

    byte[] getKey(int position) {
        return reads.getKey(firstIndex + position);
    }

    void deliverCell(int position, byte[] array, int offset, int length) {
        if (!client.isClosed()) {
            reads.handleCell(firstIndex + position, array, offset, length);
        }
    }
}
