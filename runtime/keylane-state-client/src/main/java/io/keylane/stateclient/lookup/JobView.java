package io.keylane.stateclient.lookup;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.message.LookupMessage.JobLayout;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** One committed revision of a job, as a reader sees it. Immutable. */
public final class JobView {
    private final JobNotice notice;
    private final JobLayout layout;
    private final Map<String, long[]> expiryWatermarks = new HashMap<>();
    private final BitSet movingShards = new BitSet(0);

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

    boolean isElastic() {
        return notice.isElastic();
    }

    boolean isMoving(int shard) {
        return movingShards.get(shard);
    }

    long getRevision() {
        return notice.revision();
    }
}
