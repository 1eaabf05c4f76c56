package io.keylane.transfer.savepoint;

import io.keylane.protocol.message.RunMessage.RunSummary;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the objects that one command adds to a {@link RunPool}: {@code UPLOAD_DIRECTORY/CONTENT_ID.UNIQUE_ID.run}. */
record RunObjectNames(String uploadDirectory, DataKey key) {
    private static final Pattern CONTENT_ID =
            Pattern.compile("shard-\\d+-(\\p{XDigit}{16})-\\p{XDigit}+-(\\p{XDigit}+)");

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

    /** Returns whether the object {@code name} has one of {@code runIds} under {@code key}. */
    static boolean hasRun(String name, Set<Long> runIds, DataKey key) {
        Matcher contentId = CONTENT_ID.matcher(parseContentId(name));
        return contentId.matches()
                && runIds.contains(HexFormat.fromHexDigitsToLong(contentId.group(1)))
                && contentId.group(2).equals(key.computeFingerprint());
    }

    static String parseContentId(String name) {
        return name.substring(name.indexOf('/') + 1).split("\\.", 2)[0];
    }
}
