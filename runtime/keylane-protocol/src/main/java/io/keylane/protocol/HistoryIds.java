package io.keylane.protocol;

import io.keylane.protocol.message.BackupMessage.BackupPosition;
import java.util.random.RandomGenerator;

/**
 * The ids of cluster histories. Data of releases before 0.3.0 has none, so an id says whether its history can include such
 * data.
 */
public final class HistoryIds {
    /** What a storage node reports for the cluster's record while it has data of an earlier release, and no record. */
    public static final BackupPosition EARLIER_RELEASE = new BackupPosition(0, 0, 0, CheckpointId.INITIAL, 0);

    private static final long FIRST_ID_WITHOUT_EARLIER_DATA = 1L << 62;

    private HistoryIds() {}

    public static long createId(RandomGenerator random, boolean excludesEarlierReleases) {
        return random.nextLong(1, FIRST_ID_WITHOUT_EARLIER_DATA)
                + (excludesEarlierReleases ? FIRST_ID_WITHOUT_EARLIER_DATA : 0);
    }

    /** Returns whether this release has created the first job of the history. */
    public static boolean excludesEarlierReleases(long historyId) {
        return historyId >= FIRST_ID_WITHOUT_EARLIER_DATA;
    }
}
