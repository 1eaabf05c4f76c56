package io.keylane.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * An unaligned checkpoint: the committed epoch of each worker, and the location of the logged records that no receiver has committed.
 *
 * @param keyGroupWorkers the worker of each key group
 * @param logShards for each worker, the shards whose outboxes hold its exchange log
 * @param exchangeFingerprint that of the workers that have written the log
 * @param sourceNames in the order of the log's source indexes; empty before release 0.5.0
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record EpochVector(
        List<WorkerEpoch> workers,
        int[] keyGroupWorkers,
        List<int[]> logShards,
        String exchangeFingerprint,
        List<String> sourceNames) {
    /** Returns the fingerprint of a job, from the hashes of its graph's shape and of the complete formats of its keys and records. */
    public static String joinFingerprint(String shapeHash, String formatHash) {
        return shapeHash + ":" + formatHash;
    }

    /** Returns whether a worker with {@code workerFingerprint} can decode the log. Releases before 0.5.0 stored only the shape's hash. */
    public boolean isReadableWith(String workerFingerprint) {
        return workerFingerprint.equals(exchangeFingerprint)
                || workerFingerprint.startsWith(joinFingerprint(exchangeFingerprint, ""));
    }

    public long getWorkerEpoch(int workerIndex) {
        return workers.get(workerIndex).epoch();
    }

    public long getShardEpoch(int shard) {
        return getWorkerEpoch(keyGroupWorkers[shard]);
    }

    public long getHighestEpoch() {
        return workers.stream().mapToLong(WorkerEpoch::epoch).max().orElseThrow();
    }

    /** Returns the epoch through which no recovery needs the log of one worker. */
    public long getLowestCursor(int senderIndex) {
        return workers.stream()
                .mapToLong(worker -> worker.getCursor(senderIndex))
                .min()
                .orElseThrow();
    }

    /** Returns the epoch through which no recovery needs any log. */
    public long getLowestCursor() {
        return IntStream.range(0, workers.size())
                .mapToLong(this::getLowestCursor)
                .min()
                .orElseThrow();
    }

    /** Returns the most committed epochs of one sender that one receiver has not applied. */
    public long computeCursorLag(int receiverIndex) {
        return IntStream.range(0, workers.size())
                .mapToLong(sender ->
                        getWorkerEpoch(sender) - workers.get(receiverIndex).getCursor(sender))
                .max()
                .orElseThrow();
    }
}
