package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ExpiredRecordException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import io.keylane.node.StartupException;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.session.Futures;
import io.keylane.transfer.state.SavedSkip;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Moves skips to a copy of the input, where a backfill reads their records again. Methods block. */
final class PortableSkips {
    /** The {@code laterFingerprint} of a skip whose offset has no record, such as a transaction marker. */
    private static final String NO_RECORD = "no record";

    /** The search for the input's first position may omit this fraction of it, and so needs few requests. */
    private static final int SEARCH_PRECISION_DIVISOR = 100;

    private PortableSkips() {}

    /** {@code positions} are those of the savepoint, and {@code earlierSavepoints} has the newest first. */
    static List<SavedSkip> addFingerprints(
            JobGraph graph,
            List<SavedSkip> skips,
            List<SourcePosition> positions,
            List<SavepointStorage> earlierSavepoints)
            throws IOException {
        List<SavedSkip> identified = mapSkips(skips, skip -> addFingerprint(graph, skip));
        return mapSkips(
                addEarlierFingerprints(identified, earlierSavepoints),
                skip -> hasAnyFingerprint(skip) ? skip : addLaterFingerprint(graph, skip, positions));
    }

    private static SavedSkip addFingerprint(JobGraph graph, SavedSkip skip) {
        Source<?> source = SavedSource.findSource(graph, skip.source());
        String value =
                source == null || skip.endOffset() != null ? null : findFingerprint(source, skip, skip.offset() + 1);
        if (source == null || value == null) {
            return skip;
        }
        if (!value.equals(findFingerprint(source, skip, skip.offset()))) {
            return skip.withFingerprints(value, null);
        }
        return identifiesEarlierRecord(source, skip, value) ? skip.withFingerprints(null, NO_RECORD) : skip;
    }

    /** The fingerprint after an offset without a record does. That of a record which equals its predecessor is ambiguous. */
    private static boolean identifiesEarlierRecord(Source<?> source, SavedSkip skip, String fingerprint) {
        try {
            long offset = source.findRecord(skip.partition(), fingerprint);
            return offset >= 0 && offset < skip.offset();
        } catch (ConnectorException exception) {
            return false;
        }
    }

    /** Bisects for the first position after the record that the input still identifies. */
    private static SavedSkip addLaterFingerprint(JobGraph graph, SavedSkip skip, List<SourcePosition> positions) {
        Source<?> source = SavedSource.findSource(graph, skip.source());
        long positionOffset = positions.stream()
                .filter(skip.toRecord()::isInPartition)
                .mapToLong(SourcePosition::offset)
                .findFirst()
                .orElse(0);
        long lowOffset = Objects.requireNonNullElse(skip.endOffset(), skip.offset() + 1) - 1;
        if (source == null || lowOffset >= positionOffset) {
            return skip;
        }
        long highOffset = positionOffset;
        String highValue = findFingerprint(source, skip, highOffset);
        while (highValue != null
                && highOffset - lowOffset > 1 + (positionOffset - highOffset) / SEARCH_PRECISION_DIVISOR) {
            long middleOffset = lowOffset + (highOffset - lowOffset) / 2;
            String value = findFingerprint(source, skip, middleOffset);
            if (value == null) {
                lowOffset = middleOffset;
            } else {
                highOffset = middleOffset;
                highValue = value;
            }
        }
        return skip.withFingerprints(null, highValue);
    }

    /** Gives each skip without a fingerprint that of {@code savepoints}, or else their oldest {@code laterFingerprint}. */
    private static List<SavedSkip> addEarlierFingerprints(List<SavedSkip> skips, List<SavepointStorage> savepoints)
            throws IOException {
        List<SavedSkip> newSkips = new ArrayList<>(skips);
        for (SavepointStorage savepoint : savepoints) {
            if (newSkips.stream().allMatch(skip -> skip.fingerprint() != null)) {
                break;
            }
            for (SavedSkip earlier : readSkips(savepoint)) {
                newSkips.replaceAll(skip -> skip.fingerprint() == null
                                && hasAnyFingerprint(earlier)
                                && skip.withFingerprints(null, null).equals(earlier.withFingerprints(null, null))
                        ? earlier
                        : skip);
            }
        }
        return newSkips;
    }

    private static boolean hasAnyFingerprint(SavedSkip skip) {
        return skip.fingerprint() != null || skip.laterFingerprint() != null;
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

    /**
     * A passed skip that is not located keeps only an offset that follows its record. A pending one needs {@code dropsSkips}, and
     * ends like one whose record has expired in the copy. {@code copies} maps each translated position to that in the copy.
     */
    static List<SavedSkip> translateSkips(
            JobGraph graph, List<SavedSkip> skips, Map<SourcePosition, SourcePosition> copies, boolean dropsSkips)
            throws IOException {
        return mapSkips(skips, skip -> {
            for (SourcePosition saved : copies.keySet()) {
                if (skip.toRecord().isInPartition(saved)) {
                    return translateSkip(graph, skip, saved, copies, dropsSkips);
                }
            }
            return skip;
        });
    }

    private static @Nullable SavedSkip translateSkip(
            JobGraph graph,
            SavedSkip skip,
            SourcePosition saved,
            Map<SourcePosition, SourcePosition> copies,
            boolean dropsSkips) {
        SourcePosition copy = Objects.requireNonNull(copies.get(saved));
        Source<?> source = Objects.requireNonNull(SavedSource.findSource(graph, copy.source()));
        String location = skip.toRecord().describeLocation();
        String fingerprint = skip.fingerprint();
        String laterFingerprint = skip.laterFingerprint();
        String cause = "the savepoint has no fingerprint for it";
        boolean needsEndOffset = skip.offset() < saved.offset() && !NO_RECORD.equals(laterFingerprint);
        long laterOffset = Long.MAX_VALUE;
        try {
            if (fingerprint != null) {
                long offset = source.findRecord(skip.partition(), fingerprint);
                if (offset >= 0) {
                    return createSkip(skip, copy, offset, null);
                }
                cause = "its fingerprint is ambiguous in the mirror";
            } else if (needsEndOffset && laterFingerprint != null) {
                long offset = source.findRecord(skip.partition(), laterFingerprint);
                laterOffset = offset < 0 ? Long.MAX_VALUE : offset + 1;
            }
        } catch (ConnectorException exception) {
            cause = String.valueOf(exception.getMessage());
            // After any other failure, the copy may still have the record.
            needsEndOffset &= !(exception instanceof ExpiredRecordException);
        }
        if (needsEndOffset) {
            long endOffset = Math.min(laterOffset, findPassedOffset(graph, skip, copy, copies));
            System.err.printf(
                    "The skip of %s cannot be located in the mirror: %s. A backfill must start that partition at offset=%d or later.%n",
                    location, cause, endOffset);
            return createSkip(skip, copy, SkippedRecord.UNKNOWN_OFFSET, endOffset);
        }
        if (isPending(skip, saved) && !dropsSkips) {
            throw new StartupException(
                    ("The job has yet to pass the skip of %s, which cannot be located in the mirror: %s."
                                    + " Wait for a mirror that is behind. Or pass --drop-skips, and skip the record at its offset in the mirror before the workers start")
                            .formatted(location, cause));
        }
        System.err.printf(
                "The skip of %s ends: %s. If the mirror has that record, a source or backfill that reaches it applies it.%n",
                location, cause);
        return null;
    }

    /** Returns whether the source at {@code position} may still reach the record of {@code skip}. */
    static boolean isPending(SavedSkip skip, SourcePosition position) {
        return skip.toRecord().isInPartition(position)
                && !position.hasEnded()
                && skip.offset() >= position.offset()
                && !NO_RECORD.equals(skip.laterFingerprint());
    }

    /** Returns the lowest offset in the copy at which the live source or one of its running replays has passed the record. */
    private static long findPassedOffset(
            JobGraph graph, SavedSkip skip, SourcePosition liveCopy, Map<SourcePosition, SourcePosition> copies) {
        long endOffset = Objects.requireNonNullElse(skip.endOffset(), skip.offset() + 1);
        return copies.entrySet().stream()
                .filter(copy -> !copy.getKey().hasEnded()
                        && copy.getKey().offset() >= endOffset
                        && SavedSource.findSource(graph, copy.getValue().source()) instanceof ReplaySource<?> replay
                        && replay.getOptions().liveSourceName().equals(liveCopy.source())
                        && replay.countHistoryPartitions() + copy.getKey().partition() == skip.partition())
                .mapToLong(copy -> copy.getValue().offset())
                .reduce(liveCopy.offset(), Math::min);
    }

    private static SavedSkip createSkip(SavedSkip saved, SourcePosition copy, long offset, @Nullable Long endOffset) {
        return new SavedSkip(
                copy.source(), saved.partition(), copy.identity(), offset, saved.epochMillis(), null, null, endOffset);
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
