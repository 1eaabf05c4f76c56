package io.keylane.files;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names of one stream's published files. They sort by generation, attempt and sequence number, which is the order of a key's
 * records: within an attempt, one stream has them all.
 */
record PartNames(String jobTag, int streamIndex) {
    private static final String PREFIX = "part-";

    /** Sorts after the hexadecimal job tag, with which the names of releases 0.1.0 and 0.2.0 begin. */
    private static final String GENERATION_PREFIX = PREFIX + "g";

    private static final Pattern JOB_TAG_PATTERN = Pattern.compile(PREFIX + "(?:g[0-9]+-)?([0-9a-f]{8})-[0-9]+-[0-9]+");

    /** Returns null if {@code name} is not that of a published file of any release. */
    static @Nullable String findJobTag(String name) {
        Matcher matcher = JOB_TAG_PATTERN.matcher(name);
        return matcher.lookingAt() ? matcher.group(1) : null;
    }

    static boolean isOfOtherJob(String name, String jobTag) {
        return name.startsWith(PREFIX) && !name.contains("-" + jobTag + "-");
    }

    String createName(int generation, int attempt, long sequenceNumber) {
        return String.format(
                Locale.ROOT,
                "%s%06d-%s-%010d-%03d-%012d.jsonl",
                GENERATION_PREFIX,
                generation,
                jobTag,
                attempt,
                streamIndex,
                sequenceNumber);
    }

    /** Returns the name for a commit record of version 1. */
    String createVersion1Name(long sequenceNumber) {
        return String.format(Locale.ROOT, "%s%s-%03d-%012d.jsonl", PREFIX, jobTag, streamIndex, sequenceNumber);
    }
}
