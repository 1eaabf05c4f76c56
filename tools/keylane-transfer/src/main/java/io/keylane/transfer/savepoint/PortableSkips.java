package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.session.Futures;
import io.keylane.transfer.state.SavedSkip;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Moves skips to a copy of the input, where a backfill reads their records again. Methods block. */
final class PortableSkips {
    private PortableSkips() {}

    static List<SavedSkip> addFingerprints(JobGraph graph, List<SavedSkip> skips) throws IOException {
        return mapSkips(skips, skip -> {
            Source<?> source = SavedSource.findSource(graph, skip.source());
            String value = source == null ? null : findFingerprint(source, skip, skip.offset() + 1);
            // The fingerprint after an offset without a record identifies an earlier record.
            return source == null || value == null || value.equals(findFingerprint(source, skip, skip.offset()))
                    ? skip
                    : skip.withFingerprint(value);
        });
    }

    /** Gives each skip without a fingerprint that of the first of {@code savepoints} which has one, since its record may have expired. */
    static List<SavedSkip> addEarlierFingerprints(List<SavedSkip> skips, List<SavepointStorage> savepoints)
            throws IOException {
        List<SavedSkip> newSkips = new ArrayList<>(skips);
        for (SavepointStorage savepoint : savepoints) {
            if (newSkips.stream().allMatch(skip -> skip.fingerprint() != null)) {
                break;
            }
            readSkips(savepoint)
                    .forEach(earlier -> Collections.replaceAll(newSkips, earlier.withFingerprint(null), earlier));
        }
        return newSkips;
    }

    /** Returns none for an incomplete or damaged savepoint, or that of another user in the same parent. */
    private static List<SavedSkip> readSkips(SavepointStorage savepoint) throws IOException {
        try {
            SavepointManifest manifest = SavepointSeries.tryReadManifest(savepoint);
            return manifest == null ? List.of() : manifest.listSkips();
        } catch (AccessDeniedException exception) {
            return List.of();
        }
    }

    /** Omits and reports each skip whose record it cannot find. {@code copies} maps each translated position to that in the copy. */
    static List<SavedSkip> translateSkips(
            JobGraph graph, List<SavedSkip> skips, Map<SourcePosition, SourcePosition> copies) throws IOException {
        return mapSkips(skips, skip -> {
            for (var copy : copies.entrySet()) {
                if (skip.toRecord().isInPartition(copy.getKey())) {
                    return translateSkip(graph, skip, copy.getValue());
                }
            }
            return skip;
        });
    }

    private static @Nullable SavedSkip translateSkip(JobGraph graph, SavedSkip skip, SourcePosition copy) {
        String cause = "the savepoint has no fingerprint for it";
        String fingerprint = skip.fingerprint();
        if (fingerprint != null) {
            try {
                long offset = Objects.requireNonNull(SavedSource.findSource(graph, copy.source()))
                        .findRecord(skip.partition(), fingerprint);
                return new SavedSkip(
                        copy.source(), skip.partition(), copy.identity(), offset, skip.epochMillis(), null);
            } catch (ConnectorException exception) {
                cause = String.valueOf(exception.getMessage());
            }
        }
        System.err.printf(
                "The skip of %s ends: %s. If the mirror has that record, a source or backfill that reaches it applies it.%n",
                skip.toRecord().describeLocation(), cause);
        return null;
    }

    /** Returns null if retention or compaction has removed the record before {@code offset}, or it does not exist yet. */
    private static @Nullable String findFingerprint(Source<?> source, SavedSkip skip, long offset) {
        try {
            return source.computeFingerprint(new PartitionOffset(skip.partition(), skip.identity(), offset))
                    .filter(value -> !value.equals(Source.EXPIRED_FINGERPRINT))
                    .orElse(null);
        } catch (ConnectorException exception) {
            return null;
        }
    }

    private static List<SavedSkip> mapSkips(List<SavedSkip> skips, Function<SavedSkip, @Nullable SavedSkip> mapper)
            throws IOException {
        @Nullable SavedSkip[] results = new SavedSkip[skips.size()];
        Futures.runTasks(
                IntStream.range(0, results.length)
                        .<Futures.Task>mapToObj(index -> () -> results[index] = mapper.apply(skips.get(index)))
                        .toList(),
                OffsetFingerprint.THREAD_COUNT);
        return Arrays.stream(results).filter(Objects::nonNull).toList();
    }
}
