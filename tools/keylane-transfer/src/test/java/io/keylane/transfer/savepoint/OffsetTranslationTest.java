package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ExpiredRecordException;
import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.RepeatedRecordsException;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.ReplaySource.EndOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Timer;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.SavedSkip;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each mirror has its records at offsets that are 100 higher. */
class OffsetTranslationTest {
    private static final OffsetTranslation BY_FINGERPRINT = new OffsetTranslation(true, List.of(), false, false);
    private static final OffsetTranslation DROPPING_SKIPS = new OffsetTranslation(true, List.of(), false, true);
    private static final long ENDED = Timer.END_OF_INPUT_MILLIS;

    private StateCatalog catalog = StateCatalog.EMPTY;
    private Map<String, List<Integer>> formerCounts = Map.of();
    private List<SavedSkip> skips = List.of();
    private List<SavepointStorage> earlierSavepoints = List.of();

    @Test
    void continuesPatternSourcesOnPrefixedTopics() throws IOException {
        formerCounts = Map.of("in.eu", List.of(1));
        setMissedInput(new MissedInput(Long.MIN_VALUE, null, null, List.of("in.eu"), null));
        SavepointManifest manifest = createManifest(
                Map.of("in.eu", new Topic("eu", 2), "in.a.eu", new Topic("a.eu", 1)),
                createPosition("in.eu", 0, "eu", 5),
                createPosition("in.eu", 1, "eu", 6),
                createPosition("in.a.eu", 0, "a.eu", 7));

        SavepointManifest translated = BY_FINGERPRINT.translateManifest(
                manifest,
                createGraph(Map.of(
                        "in.primary.eu", createMirror("eu", 2),
                        "in.primary.a.eu", createMirror("a.eu", 1),
                        "in.primary.us", createMirror("us", 1))));

        assertThat(translated.sourceOffsets())
                .containsExactly(
                        createPosition("in.primary.eu", 0, "mirror of eu", 105),
                        createPosition("in.primary.eu", 1, "mirror of eu", 106),
                        createPosition("in.primary.a.eu", 0, "mirror of a.eu", 107));
        assertThat(translated.formerPartitionCounts()).isEqualTo(Map.of("in.primary.eu", List.of(1)));
        assertThat(translated.catalog().schemas().get(0).missedInput().sources())
                .containsExactly("in.primary.eu");
    }

    @Test
    void refusesPrefixedTopicWithOtherRecordsOrTwoCandidates() throws IOException {
        SavepointManifest manifest =
                createManifest(Map.of("in.eu", new Topic("eu", 1)), createPosition("in.eu", 0, "eu", 5));

        assertRefused(BY_FINGERPRINT, manifest, Map.of("in.b.eu", createMirror("other", 1)), "Cannot translate");
        assertRefused(
                BY_FINGERPRINT,
                manifest,
                Map.of("in.a.eu", createMirror("eu", 1), "in.b.eu", createMirror("eu", 1)),
                "may be the mirror");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesExplicitOffsetThatContradictsFingerprint(boolean usesFingerprints) throws IOException {
        SavepointManifest manifest = createPlainManifest();
        Map<String, Source<?>> mirror = Map.of("in", createMirror("a", 1));

        for (long offset : List.of(104L, 106L)) {
            assertRefused(nameOffset(usesFingerprints, offset), manifest, mirror, "savepoint's at offset=105");
        }
        assertThat(translateOffsets(nameOffset(usesFingerprints, 105), manifest, mirror))
                .containsExactly(105L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesContradictingOffsetInMirrorWithDuplicates(boolean usesFingerprints) throws IOException {
        SavepointManifest manifest = createPlainManifest();
        Topic mirror = createMirror("a", 1);
        mirror.hasDuplicates = true;
        Map<String, Source<?>> sources = Map.of("in", mirror);

        assertRefused(BY_FINGERPRINT, manifest, sources, "it repeats records");
        assertRefused(nameOffset(usesFingerprints, 104), manifest, sources, "savepoint's at offset=105");
        assertThat(translateOffsets(nameOffset(usesFingerprints, 105), manifest, sources))
                .containsExactly(105L);
    }

    @Test
    void acceptsExplicitOffsetInChangedRecordsOnlyWithoutFingerprints() throws IOException {
        SavepointManifest manifest = createPlainManifest();
        Map<String, Source<?>> mirror = Map.of("in", createMirror("changed", 1));

        assertRefused(nameOffset(true, 105), manifest, mirror, "does not match the savepoint's fingerprint");
        assertThat(translateOffsets(nameOffset(false, 105), manifest, mirror)).containsExactly(105L);
    }

    @Test
    void refusesAddedPartitionsWithoutBoundaryUnlessMergeIsAccepted() throws IOException {
        SavepointManifest manifest = createPlainManifest();
        Topic mirror = createMirror("a", 4);
        Map<String, Source<?>> sources = Map.of("in", mirror);

        assertRefused(BY_FINGERPRINT, manifest, sources, "addition to partitionCount=1");
        assertThat(translateOffsets(new OffsetTranslation(true, List.of(), true, false), manifest, sources))
                .containsExactly(105L);
        mirror.boundaries = List.of(new PartitionBoundary(List.of(108L), 2));
        assertRefused(BY_FINGERPRINT, manifest, sources, "addition to partitionCount=2");
        mirror.boundaries = List.of(new PartitionBoundary(List.of(108L), 4));
        assertThat(translateOffsets(BY_FINGERPRINT, manifest, sources)).containsExactly(105L);
    }

    @Test
    void reportsAndRefusesPendingBoundary() throws IOException {
        var original = new Topic("a", 2);
        original.boundaries = List.of(new PartitionBoundary(List.of(8L), 2));
        formerCounts = Map.of("in", List.of(1));
        SavepointManifest manifest = createManifest(
                Map.of("in", original), createPosition("in", 0, "a", 5), createPosition("in", 1, "a", 0));

        assertThat(listFailures(original, manifest)).singleElement().asString().contains("--merge-partitions");
        assertRefused(BY_FINGERPRINT, manifest, Map.of("in", createMirror("a", 2)), "no boundary");
    }

    @Test
    void reportsExpiredRecordsAndLaterPartitions() throws IOException {
        assertThat(listFailures(new Topic("a", 1), createPlainManifest())).isEmpty();
        assertThat(listFailures(new Topic("a", 2), createPlainManifest())).hasSize(1);

        var original = new Topic("a", 1);
        original.expiredOffset = 5;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 5));

        assertThat(listFailures(original, manifest)).singleElement().asString().contains("partitions=[0]");
        assertThat(translateOffsets(nameOffset(true, 105), manifest, Map.of("in", createMirror("a", 1))))
                .containsExactly(105L);
    }

    @Test
    void computesNoFingerprintsWithOutdatedVersion() throws IOException {
        Map<String, Source<?>> sources = Map.of("in", new Topic("a", 1));
        SourcePosition kept = createPosition("in", 0, "a", 5);
        SourcePosition other = createPosition("other", 0, "b", 5);

        assertThatThrownBy(() -> createManifest(sources, kept, other)).hasMessageContaining("lacks source='other'");
        assertThat(createManifest(sources, kept, other.withRemoval(true)).offsetFingerprints())
                .hasSize(1);
    }

    @Test
    void keepsFinishedHistory() throws IOException {
        var history = new SourcePosition("in", 0, "file", 9, ENDED);
        SavepointManifest manifest = createManifest(
                Map.of("in", createHybrid(new Topic("a", 1))),
                history,
                createPosition("in", 1, "a after 1 partitions of history", 5));

        assertThat(BY_FINGERPRINT
                        .translateManifest(manifest, createGraph(Map.of("in", createHybrid(createMirror("a", 1)))))
                        .sourceOffsets())
                .containsExactly(history, createPosition("in", 1, "mirror of a after 1 partitions of history", 105));
    }

    @Test
    void translatesRunningBackfillWithItsEnd() throws IOException {
        String suffix = " after 1 partitions of history";
        var historyEnd = new EndOffset("file", 9, true);
        var finishedEnd = new EndOffset("a" + suffix, 3, false);
        var backfill = new MissedInput.Backfill(
                List.of("replay"),
                "in",
                List.of(historyEnd, new EndOffset("a" + suffix, 4, false), finishedEnd),
                false,
                List.of(0L, 0L));
        setMissedInput(MissedInput.NONE.withBackfill(backfill));
        SavepointManifest manifest = createManifest(
                createBackfillSources(new Topic("a", 2)),
                new SourcePosition("in", 0, "file", 9, ENDED),
                createPosition("in", 1, "a" + suffix, 5),
                createPosition("in", 2, "a" + suffix, 6),
                createPosition("replay", 0, "a", 2),
                new SourcePosition("replay", 1, "a", 3, ENDED));

        SavepointManifest translated =
                BY_FINGERPRINT.translateManifest(manifest, createGraph(createBackfillSources(createMirror("a", 2))));

        assertThat(translated.sourceOffsets())
                .endsWith(
                        createPosition("replay", 0, "mirror of a", 102),
                        new SourcePosition("replay", 1, "mirror of a", 3, ENDED));
        assertThat(translated.catalog().listBackfills().get(0).endOffsets())
                .containsExactly(historyEnd, new EndOffset("mirror of a" + suffix, 104, false), finishedEnd);
    }

    @Test
    void requiresEndOffsetsOfMirror() throws IOException {
        var original = new Topic("a", 1);
        original.endOffset = 8;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 5));
        Topic mirror = createMirror("a", 1);

        mirror.endOffset = 8;
        assertRefused(BY_FINGERPRINT, manifest, Map.of("in", mirror), "savepoint's at offset=108");
        mirror.endOffset = 108;
        assertThat(translateOffsets(BY_FINGERPRINT, manifest, Map.of("in", mirror)))
                .containsExactly(105L);
    }

    @Test
    void translatesPassedAndPendingSkips() throws IOException {
        skips = List.of(createSkip("in.eu", "eu", 2), createSkip("in.eu", "eu", 7), createSkip("kept", "b", 1));
        SavepointManifest manifest = createManifest(
                Map.of("in.eu", new Topic("eu", 1), "kept", new Topic("b", 1)),
                createPosition("in.eu", 0, "eu", 5),
                createPosition("kept", 0, "b", 5));

        assertThat(translateSkips(manifest, Map.of("in.primary.eu", createMirror("eu", 1), "kept", new Topic("b", 1))))
                .containsExactly(
                        new SkippedRecord("in.primary.eu", 0, 102, 1000),
                        new SkippedRecord("in.primary.eu", 0, 107, 1000),
                        new SkippedRecord("kept", 0, 1, 1000));
    }

    @Test
    void skipsNoOtherRecordForOffsetWithoutRecord() throws IOException {
        skips = List.of(createSkip("in", "a", 2));
        var original = new Topic("a", 1);
        original.markerOffset = 2;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 5));

        assertThat(translateSkips(manifest, Map.of("in", createMirror("a", 1)))).isEmpty();
    }

    /** The savepoint in between has no fingerprint, and a restore starts the series of another instance. */
    @ParameterizedTest
    @ValueSource(strings = {"instance", "restored"})
    void translatesSkipOfExpiredRecordWithFingerprintOfEarlierSavepoint(String instanceId, @TempDir Path directory)
            throws IOException {
        skips = List.of(createSkip("in", "a", 2));
        var original = new Topic("a", 1);
        SourcePosition position = createPosition("in", 0, "a", 5);
        var parent = new SavepointDirectory(directory, SavepointAccess.LOCAL);
        SavepointManifest first = createManifest(Map.of("in", original), position);
        original.expiredOffset = 3;
        for (SavepointManifest manifest : List.of(first, createManifest(Map.of("in", original), position))) {
            var storage = (SavepointDirectory) new SavepointSeries(parent, "instance")
                    .planRound(Instant.EPOCH)
                    .storage();
            Files.createDirectories(storage.getPath());
            manifest.writeManifest(storage);
        }
        earlierSavepoints =
                new SavepointSeries(parent, instanceId).planRound(Instant.EPOCH).earlierSavepoints();
        SavepointManifest last = createManifest(Map.of("in", original), position);

        Map<String, Source<?>> mirror = Map.of("in", createMirror("a", 1));
        assertThat(translateSkips(last, mirror)).containsExactly(new SkippedRecord("in", 0, 102, 1000));
    }

    /** The original identifies the offsets above {@code expiredOffset}, and the job is at offset 50. */
    @ParameterizedTest
    @CsvSource({"3, 104", "20, 121", "49, 150"})
    void boundsSkipOfExpiredRecord(long expiredOffset, long expectedEndOffset) throws IOException {
        skips = List.of(createSkip("in", "a", 2));
        var original = new Topic("a", 1);
        original.expiredOffset = expiredOffset;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 50));

        assertThat(translateSkips(manifest, Map.of("in", createMirror("a", 1))))
                .containsExactly(createUnlocatedRecord(expectedEndOffset));
    }

    @Test
    void boundsPassedSkipWithoutFingerprintsByPosition() throws IOException {
        SavepointManifest portable = createPlainManifest();
        SavepointManifest manifest = portable.withInput(
                portable.sourceOffsets(), catalog, List.of(createSkip("in", "a", 2)), source -> source);

        SavepointManifest translated =
                nameOffset(false, 105).translateManifest(manifest, createGraph(Map.of("in", createMirror("a", 1))));

        assertThat(translated.listSkips()).map(SavedSkip::toRecord).containsExactly(createUnlocatedRecord(105));
    }

    /** The ambiguous fingerprint is that of the skipped record, or of a later one if that has expired. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 20})
    void boundsPassedSkipWithAmbiguousFingerprintByPosition(long expiredOffset) throws IOException {
        skips = List.of(createSkip("in", "a", 2), createSkip("in", "a", 60));
        var original = new Topic("a", 1);
        original.expiredOffset = expiredOffset;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 50));
        Topic mirror = createMirror("a", 1);
        mirror.hasAmbiguousRecords = true;

        assertRefused(BY_FINGERPRINT, manifest, Map.of("in", mirror), "offset=60");
        assertThat(DROPPING_SKIPS
                        .translateManifest(manifest, createGraph(Map.of("in", mirror)))
                        .listSkips())
                .map(SavedSkip::toRecord)
                .containsExactly(createUnlocatedRecord(150));
    }

    @Test
    void keepsBoundOfSkipInNextMirror() throws IOException {
        skips = List.of(new SavedSkip("in", 0, "a", SkippedRecord.UNKNOWN_OFFSET, 1000, null, null, 3L));

        assertThat(translateSkips(createPlainManifest(), Map.of("in", createMirror("a", 1))))
                .containsExactly(createUnlocatedRecord(103));
    }

    /** The search ends at a later offset than the first that the original has, at which the replay is. */
    @Test
    void boundsSkipByReplayThatHasPassedIt() throws IOException {
        var backfill = new MissedInput.Backfill(
                List.of("replay"), "in", List.of(new EndOffset("a", 90_000, false)), false, List.of(0L));
        setMissedInput(MissedInput.NONE.withBackfill(backfill));
        skips = List.of(createSkip("in", "a", 2));
        var original = new Topic("a", 1);
        original.expiredOffset = 10;
        var options = new ReplaySource.Options(null, "in", List.of("replay"), List.of(0L), 1);
        SavepointManifest manifest = createManifest(
                Map.of("in", original, "replay", new ReplaySource<>(original, options)),
                createPosition("in", 0, "a", 100_000),
                createPosition("replay", 0, "a", 11));
        Topic mirror = createMirror("a", 1);

        assertThat(translateSkips(manifest, Map.of("in", mirror, "replay", new ReplaySource<>(mirror, options))))
                .containsExactly(createUnlocatedRecord(111));
    }

    @Test
    void refusesPendingSkipWithoutFingerprint() throws IOException {
        SavepointManifest portable = createPlainManifest();
        SavepointManifest manifest = portable.withInput(
                portable.sourceOffsets(), catalog, List.of(createSkip("in", "a", 5)), source -> source);
        Map<String, Source<?>> mirror = Map.of("in", createMirror("a", 1));

        assertRefused(nameOffset(false, 105), manifest, mirror, "--drop-skips");
    }

    @Test
    void reportsPendingSkipThatInputDoesNotIdentify() throws IOException {
        skips = List.of(createSkip("in", "a", 2), createSkip("in", "a", 7), createSkip("in", "a", 9));
        var original = new Topic("a", 1);
        original.highWatermark = 9;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 5));

        assertThat(listFailures(original, manifest)).singleElement().asString().contains("--drop-skips", "offset=9");
    }

    /** The record at {@code offset} equals its predecessor, so the fingerprints before and after it are equal, as at a marker. */
    @ParameterizedTest
    @ValueSource(longs = {2, 7})
    void keepsSkipOfRecordThatEqualsItsPredecessor(long offset) throws IOException {
        skips = List.of(createSkip("in", "a", offset));
        var original = new Topic("a", 1);
        original.markerOffset = offset;
        original.hasAmbiguousRecords = true;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 5));
        Topic mirror = createMirror("a", 1);
        mirror.hasAmbiguousRecords = true;

        if (offset < 5) {
            assertThat(translateSkips(manifest, Map.of("in", mirror))).containsExactly(createUnlocatedRecord(105));
        } else {
            assertRefused(BY_FINGERPRINT, manifest, Map.of("in", mirror), "--drop-skips");
        }
    }

    @Test
    void refusesPendingSkipThatMirrorLacks() throws IOException {
        skips = List.of(createSkip("in", "a", 7));
        SavepointManifest manifest = createPlainManifest();
        Topic mirror = createMirror("a", 1);
        mirror.unidentifiedOffset = 108;

        assertRefused(BY_FINGERPRINT, manifest, Map.of("in", mirror), "--drop-skips");
        assertThat(DROPPING_SKIPS
                        .translateManifest(manifest, createGraph(Map.of("in", mirror)))
                        .listSkips())
                .isEmpty();
    }

    /** The mirror has the skipped record, but the search fails for its fingerprint or for the {@code laterFingerprint}. */
    @ParameterizedTest
    @CsvSource({"-1, 103", "3, 104"})
    void boundsPassedSkipUnlessRecordHasExpiredInMirror(long expiredOffset, long unidentifiedOffset)
            throws IOException {
        skips = List.of(createSkip("in", "a", 2));
        var original = new Topic("a", 1);
        original.expiredOffset = expiredOffset;
        SavepointManifest manifest = createManifest(Map.of("in", original), createPosition("in", 0, "a", 50));
        Topic mirror = createMirror("a", 1);
        mirror.unidentifiedOffset = unidentifiedOffset;

        assertThat(translateSkips(manifest, Map.of("in", mirror))).containsExactly(createUnlocatedRecord(150));
        mirror.expiredOffset = unidentifiedOffset;
        assertThat(translateSkips(manifest, Map.of("in", mirror))).isEmpty();
    }

    private static SkippedRecord createUnlocatedRecord(long endOffset) {
        return new SkippedRecord("in", 0, SkippedRecord.UNKNOWN_OFFSET, 1000, endOffset);
    }

    private static SavedSkip createSkip(String source, String identity, long offset) {
        return new SavedSkip(source, 0, identity, offset, 1000, null, null, null);
    }

    private static List<SkippedRecord> translateSkips(SavepointManifest manifest, Map<String, Source<?>> sources)
            throws IOException {
        SavepointManifest translated = BY_FINGERPRINT.translateManifest(manifest, createGraph(sources));
        return SavedSkip.selectRecords(translated.listSkips(), translated.sourceOffsets());
    }

    private void setMissedInput(MissedInput missed) {
        catalog = new StateCatalog(
                List.of(new StateSchema("op", "state", StateSchema.Kind.VALUE, "", "", "").withMissedInput(missed)));
    }

    private static Map<String, Source<?>> createBackfillSources(Topic topic) {
        Source<String> live = createHybrid(topic);
        var options = new ReplaySource.Options(null, "in", List.of("replay"), List.of(0L, 0L), 1);
        return Map.of("in", live, "replay", new ReplaySource<>(live, options));
    }

    private static Source<String> createHybrid(Topic live) {
        return HybridSource.create(HybridSource.createFinishedHistory(1), live, List.of(0L));
    }

    private static List<String> listFailures(Topic original, SavepointManifest manifest) {
        return PortableOffsets.listRestoreFailures(createGraph(Map.of("in", original)), manifest);
    }

    private static OffsetTranslation nameOffset(boolean usesFingerprints, long offset) {
        return new OffsetTranslation(usesFingerprints, List.of(createPosition("in", 0, "", offset)), false, false);
    }

    private static void assertRefused(
            OffsetTranslation translation, SavepointManifest manifest, Map<String, Source<?>> sources, String cause) {
        assertThatThrownBy(() -> translateOffsets(translation, manifest, sources))
                .hasMessageContaining(cause);
    }

    private static List<Long> translateOffsets(
            OffsetTranslation translation, SavepointManifest manifest, Map<String, Source<?>> sources)
            throws IOException {
        return translation.translateManifest(manifest, createGraph(sources)).sourceOffsets().stream()
                .map(SourcePosition::offset)
                .toList();
    }

    private SavepointManifest createPlainManifest() throws IOException {
        return createManifest(Map.of("in", new Topic("a", 1)), createPosition("in", 0, "a", 5));
    }

    private SavepointManifest createManifest(Map<String, Source<?>> sources, SourcePosition... positions)
            throws IOException {
        return new SavepointManifest(
                "job",
                "instance",
                CheckpointId.INITIAL,
                0,
                1,
                List.of(positions),
                catalog,
                new long[1],
                new long[1],
                null,
                null,
                formerCounts,
                null,
                PortableOffsets.computeFingerprints(createGraph(sources), List.of(positions), catalog, formerCounts),
                PortableSkips.addFingerprints(createGraph(sources), skips, List.of(positions), earlierSavepoints));
    }

    private static JobGraph createGraph(Map<String, Source<?>> sources) {
        var graph = new JobGraph();
        new TreeMap<>(sources).forEach(graph::readFrom);
        return graph;
    }

    private static SourcePosition createPosition(String source, int partition, String identity, long offset) {
        return new SourcePosition(source, partition, identity, offset, 77);
    }

    private static Topic createMirror(String content, int partitionCount) {
        var mirror = new Topic(content, partitionCount);
        mirror.offsetShift = 100;
        return mirror;
    }

    private static final class Topic implements Source<String> {
        final String content;
        final int partitionCount;
        long offsetShift;
        boolean hasDuplicates;
        boolean hasAmbiguousRecords;
        long expiredOffset = -1;
        long markerOffset = -2;
        long unidentifiedOffset = -1;
        long highWatermark = Long.MAX_VALUE;
        long endOffset = OffsetRange.NO_END;
        List<PartitionBoundary> boundaries = List.of();

        Topic(String content, int partitionCount) {
            this.content = content;
            this.partitionCount = partitionCount;
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            String identity = offsetShift == 0 ? content : "mirror of " + content;
            return IntStream.range(0, partitionCount)
                    .mapToObj(
                            partition -> new PartitionOffset(partition, identity, 0, 0, new OffsetRange(0, endOffset)))
                    .toList();
        }

        @Override
        public List<PartitionBoundary> discoverBoundaries(String identity, int count) {
            return boundaries;
        }

        @Override
        public KeyMovement discoverKeyMovement() {
            return KeyMovement.ON_ADDITION;
        }

        @Override
        public Optional<String> computeFingerprint(PartitionOffset offset) {
            if (offset.offset() > highWatermark) {
                throw new ConnectorException("it ends before that offset");
            }
            long recordEnd = offset.offset() == markerOffset + 1 ? markerOffset : offset.offset();
            return Optional.of(
                    offset.offset() <= expiredOffset
                            ? EXPIRED_FINGERPRINT
                            : getPrefix(offset.partition()) + (recordEnd - offsetShift));
        }

        @Override
        public long findOffset(int partition, String fingerprint) {
            if (!fingerprint.startsWith(getPrefix(partition))) {
                throw new ConnectorException("it has other records");
            }
            long offset =
                    Long.parseLong(fingerprint.substring(getPrefix(partition).length())) + offsetShift;
            if (offsetShift > 0 && offset <= expiredOffset) {
                throw new ExpiredRecordException("it begins after that record");
            } else if (offset == unidentifiedOffset) {
                throw new ConnectorException("it has that record twice, or compaction has removed it");
            } else if (hasDuplicates) {
                throw new RepeatedRecordsException("it repeats records", offset);
            }
            return offset;
        }

        @Override
        public long findRecord(int partition, String fingerprint) {
            return hasAmbiguousRecords ? -1 : Source.super.findRecord(partition, fingerprint);
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }

        private String getPrefix(int partition) {
            return content + "/" + partition + "/";
        }
    }
}
