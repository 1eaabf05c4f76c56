package io.keylane.transfer.savepoint;

import io.keylane.protocol.message.RunMessage.RunSummary;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/** Names the objects that one command adds to a {@link RunPool}: {@code UPLOAD_DIRECTORY/CONTENT_ID.UNIQUE_ID.run}. */
record RunObjectNames(String uploadDirectory, DataKey key) {
    /** Objects with the same content id are interchangeable. */
    String createContentId(int shard, RunSummary run) {
        return String.format(
                Locale.ROOT,
                "shard-%05d-%016x-%016x-%s",
                shard,
                run.runId(),
                run.contentHash(),
                key.computeFingerprint());
    }

    String createName(int shard, RunSummary run) {
        return "%s/%s.%08x.run"
                .formatted(
                        uploadDirectory,
                        createContentId(shard, run),
                        ThreadLocalRandom.current().nextInt());
    }

    static String parseContentId(String name) {
        return name.substring(name.indexOf('/') + 1).split("\\.", 2)[0];
    }
}
