package io.keylane.engine.replay;

import io.keylane.engine.staging.EpochStager;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.stateclient.ClientContext;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stages empty segments from each shard's epoch of an unaligned checkpoint up to the attempt's first epoch. They commit as the ancestors of
 * that epoch, whose quorum includes them. After an aligned checkpoint, it stages nothing.
 *
 * <p>Thread ownership: the main loop.
 */
public final class EpochPadding {
    private static final byte[] NO_BYTES = {};

    private final List<EpochStager> stagers = new ArrayList<>();

    /** Returns the parent of the segments of the attempt's first epoch. */
    public static CheckpointId getPaddedParent(ControlMessage.Assignment assignment) {
        return assignment.parentVector() == null
                ? assignment.parent()
                : new CheckpointId(assignment.attempt(), assignment.parent().epoch());
    }

    /** {@code onDurable} receives the placement version when the shards of one former worker are padded. */
    public void padShards(
            ClientContext context,
            ControlMessage.Assignment assignment,
            IntStream shards,
            MeterRegistry registry,
            IntConsumer onDurable) {
        if (assignment.parentVector() == null) {
            return;
        }
        Map<CheckpointId, List<Segment>> segmentsByParent = shards.mapToObj(
                        shard -> new Segment(shard, NO_BYTES, NO_BYTES))
                .collect(Collectors.groupingBy(
                        segment -> assignment.getShardParent(segment.shard()), TreeMap::new, Collectors.toList()));
        segmentsByParent.forEach((parent, segments) -> {
            var stager = new EpochStager(
                    context,
                    segments.stream().mapToInt(Segment::shard).toArray(),
                    parent,
                    assignment.placement(),
                    registry);
            stagers.add(stager);
            for (long epoch = parent.epoch() + 1; epoch <= assignment.parent().epoch(); epoch++) {
                stager.stageEpoch(
                        epoch,
                        Long.MIN_VALUE,
                        segments,
                        epoch == assignment.parent().epoch() ? onDurable : placementVersion -> {});
            }
        });
    }

    public void handleResponse(String nodeName, StorageMessage response) {
        stagers.forEach(stager -> stager.handleResponse(nodeName, response));
    }

    public void updatePlacement(Placement placement) {
        stagers.forEach(stager -> stager.updatePlacement(placement));
    }

    /** Follows the attempt's first commit, or its end. */
    public void close() {
        stagers.forEach(EpochStager::close);
        stagers.clear();
    }
}
