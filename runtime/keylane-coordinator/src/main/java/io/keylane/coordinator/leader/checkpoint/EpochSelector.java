package io.keylane.coordinator.leader.checkpoint;

import io.keylane.protocol.WorkerEpoch;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects the highest epochs that the workers can commit together. */
final class EpochSelector {
    private EpochSelector() {}

    /**
     * Returns one acknowledgment per worker, none of which has applied records of a later epoch than its sender's; or null. Aligned epochs
     * have applied the same epoch of all senders, so for them this is the highest epoch that all workers have acknowledged. None is after {@code maxEpoch}.
     */
    static @Nullable List<EpochAcknowledgment> selectAcknowledgments(List<WorkerProgress> workers, long maxEpoch) {
        long[] epochs = workers.stream()
                .mapToLong(worker -> Math.min(maxEpoch, worker.acknowledgedEpoch))
                .toArray();
        List<EpochAcknowledgment> selected = new ArrayList<>();
        while (selected.size() < epochs.length) {
            selected.clear();
            long lowestEpoch = Arrays.stream(epochs).min().orElseThrow();
            for (int index = 0; index < epochs.length; index++) {
                EpochAcknowledgment acknowledgment =
                        workers.get(index).acknowledgments.get(epochs[index]);
                if (acknowledgment == null) {
                    return null;
                } else if (areCursorsCovered(acknowledgment.toWorkerEpoch(), epochs, lowestEpoch)) {
                    selected.add(acknowledgment);
                } else {
                    epochs[index]--;
                }
            }
        }
        return selected;
    }

    private static boolean areCursorsCovered(WorkerEpoch receiver, long[] epochs, long lowestEpoch) {
        return receiver.isAligned()
                ? receiver.epoch() <= lowestEpoch
                : IntStream.range(0, epochs.length).allMatch(sender -> receiver.getCursor(sender) <= epochs[sender]);
    }
}
