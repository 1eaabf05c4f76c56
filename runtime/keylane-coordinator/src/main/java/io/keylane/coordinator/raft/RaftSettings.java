package io.keylane.coordinator.raft;

import io.keylane.coordinator.log.ReplicatedLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The tuning of Ratis.
 *
 * @param electionTimeout the shortest silence after which a follower stands for election; heartbeats take half of it
 * @param snapshotEntryCount the entries between two snapshots
 * @param segmentBytes the size of a log file, which is the unit of purging
 */
public record RaftSettings(Duration electionTimeout, int snapshotEntryCount, long segmentBytes) {
    public static final RaftSettings DEFAULTS = new RaftSettings(Duration.ofMillis(400), 4096, 4 << 20);

    private static final SizeInBytes MAX_CHUNK_SIZE = SizeInBytes.valueOf("2MB");

    /** An entry has some fields besides its command, and its frame in the write buffer has some more. */
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    RaftProperties toProperties(Path directory) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, convertDuration(electionTimeout));
        RaftServerConfigKeys.Rpc.setTimeoutMax(
                properties, convertDuration(electionTimeout.multipliedBy(3).dividedBy(2)));
        RaftServerConfigKeys.LeaderElection.setPreVote(properties, true);
        // By default, a leader that lost its majority does not stand for 10 s, though it may have the only complete
        // log.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, convertDuration(electionTimeout.multipliedBy(2)));
        // By default, Ratis shuts down after a process pause of 60 s.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));

        // Metadata entries would double the appends and fsyncs per commit.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // Appends are served one at a time, so Ratis need not order them on another thread.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.setUnsafeFlushEnabled(properties, false);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf(segmentBytes));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        long maxEntryBytes = ReplicatedLog.MAX_COMMAND_BYTES + ENTRY_OVERHEAD_BYTES;
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(maxEntryBytes));
        RaftServerConfigKeys.Log.setWriteBufferSize(
                properties, SizeInBytes.valueOf(maxEntryBytes + ENTRY_OVERHEAD_BYTES));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, MAX_CHUNK_SIZE);
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);

        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotEntryCount);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        // A dead peer must not hold the log; one that lags by a few entries needs no snapshot.
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, snapshotEntryCount / 4);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        return properties;
    }

    private static TimeDuration convertDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
