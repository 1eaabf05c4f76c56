package io.keylane.transfer.savepoint;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The scheduled savepoints of one job instance, which are named {@code TIME-INSTANCE} in {@code parent}. Those of another instance are
 * no part of it, so a job that starts again on empty state never causes the deletion of its predecessor's.
 */
public record SavepointSeries(SavepointStorage parent, String jobInstanceId) {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Returns the newest complete savepoint, or null. */
    private @Nullable SavepointStorage findNewest() throws IOException {
        for (String name : listNames()) {
            if (isComplete(name)) {
                return parent.resolveChild(name);
            }
        }
        return null;
    }

    /** Returns the savepoint whose runs the next one can share, or null. */
    public @Nullable SavepointStorage findBase() throws IOException {
        SavepointStorage newest = findNewest();
        return newest != null
                        && parent.access
                                .keys()
                                .canShareRuns(
                                        SavepointBase.readBase(newest).runs().wrappedKey())
                ? newest
                : null;
    }

    /** Returns the newest savepoint if it was interrupted, or else a new one, which is the newest even if the clock was set back. */
    public SavepointStorage selectNext(Instant now) throws IOException {
        List<String> names = listNames();
        if (!names.isEmpty() && !isComplete(names.get(0))) {
            return parent.resolveChild(names.get(0));
        }
        Instant earliest = names.isEmpty()
                ? now
                : TIME_FORMAT
                        .parse(names.get(0).split("-", 2)[0], Instant::from)
                        .plusSeconds(1);
        return parent.resolveChild(TIME_FORMAT.format(now.isAfter(earliest) ? now : earliest) + getSuffix());
    }

    /** Returns the savepoints that are older than {@code keptCount} complete ones. */
    public List<SavepointStorage> listExpired(int keptCount) throws IOException {
        List<SavepointStorage> expired = new ArrayList<>();
        int completeCount = 0;
        for (String name : listNames()) {
            if (completeCount >= keptCount) {
                expired.add(parent.resolveChild(name));
            } else if (isComplete(name)) {
                completeCount++;
            }
        }
        return expired;
    }

    private boolean isComplete(String name) throws IOException {
        return parent.resolveChild(name).readManifestBytes() != null;
    }

    /** Returns the newest first. */
    private List<String> listNames() throws IOException {
        return parent.listChildNames().stream()
                .filter(name -> name.matches("\\d{8}T\\d{6}Z" + Pattern.quote(getSuffix())))
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    private String getSuffix() {
        return "-" + jobInstanceId.split("-", 2)[0];
    }
}
