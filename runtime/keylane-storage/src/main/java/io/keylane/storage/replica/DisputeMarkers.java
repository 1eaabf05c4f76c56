package io.keylane.storage.replica;

import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards of one job that this node cannot copy, because their other replicas differ. Each has an empty file beside the
 * logs, so that a restart does not make the node accept a single source.
 *
 * <p>Thread ownership: the log loop during recovery, then the main loop. The copy loop changes the files.
 */
final class DisputeMarkers {
    private static final Logger LOGGER = LoggerFactory.getLogger(DisputeMarkers.class);

    private final StorageContext context;
    private final int jobId;
    private final BitSet shards = new BitSet();

    DisputeMarkers(StorageContext context, int jobId) {
        this.context = context;
        this.jobId = jobId;
    }

    void readMarkers() throws IOException {
        Pattern pattern = Pattern.compile("job-" + jobId + "-shard-(\\d{1,6})\\.dispute");
        context.getDisk().listFiles().stream()
                .map(pattern::matcher)
                .filter(Matcher::matches)
                .forEach(matcher -> shards.set(Integer.parseInt(matcher.group(1))));
    }

    boolean isMarked(int shard) {
        return shards.get(shard);
    }

    IntStream listShards() {
        return shards.stream();
    }

    void setMarked(int shard, boolean isMarked) {
        if (shards.get(shard) != isMarked) {
            shards.set(shard, isMarked);
            context.runTask(context.getCopyLoop(), () -> writeMarker(shard, isMarked));
        }
    }

    private void writeMarker(int shard, boolean isMarked) {
        String name = "job-" + jobId + "-shard-" + shard + ".dispute";
        Disk disk = context.getDisk();
        try {
            if (isMarked) {
                disk.appendAndSync(name, new byte[0]);
            } else {
                disk.deleteFile(name);
            }
            disk.syncDirectory();
        } catch (IOException exception) {
            // Reopening the disk would also lose the mark in memory.
            LOGGER.error("Cannot change file={}: {}", name, exception.toString());
        }
    }
}
