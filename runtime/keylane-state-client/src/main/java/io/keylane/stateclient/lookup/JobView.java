package io.keylane.stateclient.lookup;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.LoggedInput;
import io.keylane.protocol.LoggedInput.AppliedOffset;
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
        return new HistoryPosition(notice.commits().common(), notice.partialNumber());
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

    /** Returns whether a later commit of the same attempt may lack logged records. */
    boolean mayLogInput() {
        return notice.isElastic() || notice.loggedInput() != null;
    }

    boolean isMoving(int shard) {
        return movingShards.get(shard);
    }

    long getRevision() {
        return notice.revision();
    }
}
