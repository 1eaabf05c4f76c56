package io.keylane.stateclient.lookup;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.LoggedInput;
import io.keylane.protocol.LoggedInput.AppliedOffset;
import io.keylane.protocol.WorkerEpoch;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.LookupMessage.JobLayout;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One committed revision of a job, as a reader sees it. Immutable. */
public final class JobView {
    private final JobNotice notice;
    private final JobLayout layout;
    private final Map<String, long[]> expiryWatermarks = new HashMap<>();
    private final BitSet movingShards = new BitSet(0);
    private final Map<Integer, Optional<List<AppliedOffset>>> appliedOffsetsByWorker = new ConcurrentHashMap<>();

    public JobView(JobNotice notice, JobLayout layout) {
        this.notice = notice;
        this.layout = layout;
        layout.placement().moves().forEach(move -> movingShards.set(move.shard()));
        notice.expiryWatermarks().forEach((operator, bytes) -> {
            ByteReader differences = new ByteReader(bytes);
            long[] watermarks = new long[layout.placement().getShardCount()];
            for (int shard = 0; shard < watermarks.length; shard++) {
                watermarks[shard] = (shard == 0 ? 0 : watermarks[shard - 1]) + differences.readSignedVarLong();
            }
            expiryWatermarks.put(operator, watermarks);
        });
    }

    public LayoutVersion getVersion() {
        return notice.version();
    }

    public JobLayout getLayout() {
        return layout;
    }

    public CheckpointId getCommit(int shard) {
        return notice.commits().getCommit(shard);
    }

    /** Returns the watermark at which the state of a declared {@code operator} is expired. */
    public long getExpiryWatermark(String operator, int shard) {
        return Objects.requireNonNull(expiryWatermarks.get(operator), operator)[shard];
    }

    /** Returns the identifier under which the history lists the commits of this view. */
    public HistoryPosition getPosition() {
        CheckpointId common = notice.commits().common();
        return notice.partialNumber() == 0
                ? new HistoryPosition(common, 0)
                : new HistoryPosition(
                        new CheckpointId(common.attempt(), notice.partialEpoch()), notice.partialNumber());
    }

    /** Returns the partitions in which the key's state ends before the commit's offset, or null if no offsets are known to describe it. */
    @Nullable
    List<AppliedOffset> findAppliedOffsets(int shard, byte[] key) {
        LoggedInput input = notice.loggedInput();
        if (input == null) {
            return List.of();
        } else if (input.isReplayStarted()) {
            return input.isKeyReplayed(KeyGroups.hashKey(key, 0, key.length)) ? List.of() : null;
        }
        return appliedOffsetsByWorker
                .computeIfAbsent(
                        input.replay().vector().keyGroupWorkers()[shard],
                        workerIndex -> Optional.ofNullable(input.findAppliedOffsets(workerIndex)))
                .orElse(null);
    }

    /** Requires a view with logged input. */
    int getLane(int shard) {
        return getLoggedVector().keyGroupWorkers()[shard];
    }

    /** Returns an empty array if all lanes are at the common commit. */
    long[] listLaneEpochs() {
        LoggedInput input = notice.loggedInput();
        return input == null || input.isReplayStarted()
                ? new long[0]
                : getLoggedVector().workers().stream()
                        .mapToLong(WorkerEpoch::epoch)
                        .toArray();
    }

    /** Returns whether the lane of {@code shard} has applied all input of another view, of which the other arguments are. Requires logged input. */
    boolean hasAdmittedEpochs(int shard, CheckpointId common, long[] laneEpochs) {
        List<WorkerEpoch> lanes = getLoggedVector().workers();
        WorkerEpoch receiver = lanes.get(getLane(shard));
        return common.attempt() == notice.commits().common().attempt()
                && IntStream.range(0, lanes.size())
                        .allMatch(sender -> receiver.getCursor(sender)
                                >= (laneEpochs.length == 0 ? common.epoch() : laneEpochs[sender]));
    }

    private EpochVector getLoggedVector() {
        return Objects.requireNonNull(notice.loggedInput()).replay().vector();
    }

    /** Returns whether a later commit of the same attempt may lack logged records. */
    boolean mayLogInput() {
        return notice.isElastic() || notice.loggedInput() != null;
    }

    int getFirstAttempt() {
        return notice.firstAttempt();
    }

    boolean isMoving(int shard) {
        return movingShards.get(shard);
    }

    long getRevision() {
        return notice.revision();
    }
}
