package io.keylane.engine.chain;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.client.StateClient;
import io.keylane.protocol.message.StorageMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** Stages the segments of all stages of an epoch as one per shard, when the last stage has drained it. */
final class SegmentMerger {
    private final StateClient client;

    private final int lastStage;
    private final Map<Long, List<StageClient.DrainedEpoch>> stagesByEpoch = new HashMap<>();

    SegmentMerger(StateClient client, int lastStage) {
        this.client = client;

        this.lastStage = lastStage;
    }

    /** The stages of a task drain an epoch in the order of their indexes. */
    void addEpoch(int stage, StageClient.DrainedEpoch drained, long expiryLimit) {
        List<StageClient.DrainedEpoch> stages =
                stagesByEpoch.computeIfAbsent(drained.epoch(), unused -> new ArrayList<>());
        stages.add(drained);
        if (stage < lastStage) {
            return;
        }
        stagesByEpoch.remove(drained.epoch());

        List<StorageMessage.Segment> segments = new ArrayList<>();
        for (StorageMessage.Segment last : drained.segments()) {
            ByteWriter entries = new ByteWriter();
            for (StageClient.DrainedEpoch part : stages) {
                entries.writeBytes(part.segments().get(segments.size()).entries());
            }

            segments.add(new StorageMessage.Segment(last.shard(), entries.toByteArray(), last.outbox()));
        }
        List<IntConsumer> listeners =
                stages.stream().map(StageClient.DrainedEpoch::onDurable).toList();
        // The last stage has the lowest watermark, so storage reclaims nothing that any stage can still read.
        client.stageEpoch(
                drained.epoch(),
                Math.min(drained.watermark(), expiryLimit),
                segments,
                placementVersion -> listeners.forEach(listener -> listener.accept(placementVersion)));
    }
}
