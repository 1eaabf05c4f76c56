package io.keylane.simulation.check;

import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedNetwork;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tracks the input that a job's lanes or Raft have committed, in a cluster without a {@link PromiseChecker} or faults of storage. */
public final class CommittedInput implements SimulatedNetwork.Interceptor {
    private final StagingObserver staging = new StagingObserver();
    private final NavigableMap<Integer, Placement> placements = new TreeMap<>();
    private List<SourcePosition> recordedPositions = List.of();
    private @Nullable LaneObserver lanes;

    @Override
    public Message interceptMessage(String senderName, String receiverName, Message message) {
        if (message instanceof StorageMessage.StageRequest request) {
            staging.recordRequest(request);
        } else if (message instanceof StorageMessage.StageResponse response) {
            staging.recordSync(senderName);
            staging.recordResponse(senderName, response);
        }
        return message;
    }

    /** Must receive each revision of the job when it is committed. */
    public void recordRevision(JobRecord revision) {
        placements.put(revision.placement().version(), revision.placement());
        recordedPositions = revision.recoveryPoint().positions();
        lanes = LaneObserver.followRevision(lanes, revision, staging, placements);
    }

    public List<SourcePosition> listPositions() {
        if (lanes == null) {
            return recordedPositions;
        }
        lanes.advanceCommits((checkpoint, shard) -> {});
        return lanes.listPositions();
    }
}
