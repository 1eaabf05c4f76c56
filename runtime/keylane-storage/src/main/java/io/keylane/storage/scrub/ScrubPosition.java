package io.keylane.storage.scrub;

import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shard at which a long pass continues after a restart. It is the name of an empty file beside the logs, and only a
 * hint: without it, a pass starts at a random shard.
 *
 * <p>Thread ownership: the main loop. The files belong to the copy loop.
 */
final class ScrubPosition {
    private static final Logger LOGGER = LoggerFactory.getLogger(ScrubPosition.class);
    private static final Pattern FILE_NAME = Pattern.compile("scrub-(\\d{1,18})\\.position");
    private static final long SAVE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final StorageContext context;
    private OptionalLong storeShard = OptionalLong.empty();
    private long nextSaveNanos;

    ScrubPosition(StorageContext context) {
        this.context = context;
        context.computeResult(context.getCopyLoop(), this::readPosition, position -> storeShard = position);
    }

    /** Returns the number in the store of the shard at which the pass should start, if one is saved. */
    OptionalLong startPass() {
        nextSaveNanos = context.getNanos() + SAVE_INTERVAL_NANOS;
        return storeShard;
    }

    /** Notes that the pass has compared the shards before {@code nextStoreShard}. */
    void recordProgress(long nextStoreShard) {
        if (context.getNanos() - nextSaveNanos >= 0) {
            nextSaveNanos = context.getNanos() + SAVE_INTERVAL_NANOS;
            storeShard = OptionalLong.of(nextStoreShard);
            context.runTask(context.getCopyLoop(), () -> writePosition(nextStoreShard));
        }
    }

    private OptionalLong readPosition() {
        try {
            return context.getDisk().listFiles().stream()
                    .map(FILE_NAME::matcher)
                    .filter(Matcher::matches)
                    .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
                    .min();
        } catch (IOException exception) {
            LOGGER.warn("Cannot read the position of the scrub: {}", exception.toString());
            return OptionalLong.empty();
        }
    }

    private void writePosition(long nextStoreShard) {
        Disk disk = context.getDisk();
        String newName = "scrub-" + nextStoreShard + ".position";
        try {
            disk.appendAndSync(newName, new byte[0]);
            for (String name : disk.listFiles()) {
                if (FILE_NAME.matcher(name).matches() && !name.equals(newName)) {
                    disk.deleteFile(name);
                }
            }
            disk.syncDirectory();
        } catch (IOException exception) {
            LOGGER.warn("Cannot save the position of the scrub in file={}: {}", newName, exception.toString());
        }
    }
}
