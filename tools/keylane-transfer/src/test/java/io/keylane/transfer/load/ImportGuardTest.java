package io.keylane.transfer.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.connector.TargetClaim;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.engine.output.DestinationTag;
import io.keylane.engine.output.DiscardedImports;
import io.keylane.engine.output.OutputSuccession;
import io.keylane.engine.output.StreamProgress;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.state.ExportHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportGuardTest {
    private static final String OFFSETS = "'source_offsets':[{'source':'input','partition':0,'offset':10}]";
    private static final String EXPORT = OFFSETS + ",'checkpoint':'1-40','job_instance_id':'original'";
    private static final String PUBLISHED_EXPORT = EXPORT + ",'pending_output_epochs':[]";

    private static final String IMPORTED_ID = new UUID(0, 1).toString();

    private final CopyJob job = new CopyJob();
    private JobGraph graph = JobGraph.buildGraph(job, List.of());

    @ParameterizedTest(name = "repeatsOutput={0}")
    @ValueSource(booleans = {false, true})
    void refusesExportWithPendingOutputUntilDestinationHasIt(boolean repeatsOutput) {
        String header = EXPORT + ",'pending_output_epochs':[0,39]";
        job.progress.put("original/1", new StreamProgress(1, 39, 5).encodeProgress());
        assertThat(findRefusal(OutputResponse.NO_JOB, header, repeatsOutput)).hasMessageContaining("would lose them");

        job.progress.put("original/1", new StreamProgress(1, 40, 0).encodeProgress());
        assertThat(findRefusal(OutputResponse.NO_JOB, header, repeatsOutput)).isNull();
    }

    @ParameterizedTest(name = "isExported={0}")
    @ValueSource(booleans = {false, true})
    void refusesPendingOutputUnlessVersionHasEachDestination(boolean isExported) {
        String header = isExported ? EXPORT + ",'pending_output_epochs':[40]" : OFFSETS;
        OutputResponse replacedJob = isExported ? OutputResponse.NO_JOB : describeJob("original", 40, List.of(40L), 10);
        var archive = new CopyJob();
        job.progress.put("original/0", new StreamProgress(1, 41, 0, 0, new DestinationTag(0, 2)).encodeProgress());
        archive.progress.put("original/0", new StreamProgress(1, 40, 0, 0, new DestinationTag(1, 2)).encodeProgress());
        assertThat(findRefusal(replacedJob, header, false)).hasMessageContaining("only 1 of its 2 destinations");

        graph = new JobGraph();
        DataStream<String> input = graph.readFrom("input", job);
        assertThat(findRefusal(replacedJob, header, false)).hasMessageContaining("no sink");

        input.writeTo(job);
        input.writeTo(archive);
        assertThat(findRefusal(replacedJob, header, false)).hasMessageContaining("would lose them");
        assertThat(job.progress).as("markers of the refused imports").hasSize(1);

        archive.progress.put("original/0", new StreamProgress(1, 41, 0, 0, new DestinationTag(1, 2)).encodeProgress());
        assertThat(findRefusal(replacedJob, header, false)).isNull();
    }

    @Test
    void acceptsVersionWithoutSinksIfNoOutputIsPending() {
        graph = new JobGraph();
        graph.readFrom("input", job);

        assertThat(findRefusal(OutputResponse.NO_JOB, PUBLISHED_EXPORT, false)).isNull();
    }

    @Test
    void refusesExportWhoseLastTransactionNeverCommitted() {
        job.progress.put("original/0", new StreamProgress(1, 39, 0).encodeProgress());
        job.uncommittedProgress = new StreamProgress(1, 41, 0).encodeProgress();

        assertThat(findRefusal(OutputResponse.NO_JOB, EXPORT + ",'pending_output_epochs':[40]", false))
                .hasMessageContaining("would lose them");
    }

    @Test
    void refusesExportWhosePendingOutputMayHaveReachedOnlyDeletedTopic() {
        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());
        job.lastCertainProgress = new StreamProgress(1, 40, 0).encodeProgress();

        assertThat(findRefusal(OutputResponse.NO_JOB, EXPORT + ",'pending_output_epochs':[40]", false))
                .hasMessageContaining("would lose them");
        assertThat(findRefusal(OutputResponse.NO_JOB, EXPORT + ",'pending_output_epochs':[39]", false))
                .isNull();
    }

    @Test
    void refusesHeaderWithoutEpochsIfReplacedJobHasPendingOutput() {
        OutputResponse crashed = describeJob("original", 40, List.of(40L), 10);

        assertThat(findRefusal(crashed, OFFSETS, false)).hasMessageContaining("would lose them");
        assertThat(findRefusal(crashed, OFFSETS + ",'pending_output_epochs':[]", false))
                .isNull();
    }

    @Test
    void refusesExportThatPrecedesOutputOfTimers() {
        OutputResponse later = describeJob("original", 41, List.of(), 10);

        assertThat(findRefusal(later, PUBLISHED_EXPORT, false)).hasMessageContaining("epoch=41", "--repeat-output");
        assertThat(findRefusal(later, PUBLISHED_EXPORT, true)).isNull();
        assertThat(findRefusal(describeJob("original", 40, List.of(), 10), PUBLISHED_EXPORT, false))
                .isNull();
    }

    @Test
    void refusesSecondImportOfExportOnlyAfterOutputOfFirst() {
        assertThat(findRefusal(describeJob(IMPORTED_ID, 3, List.of(), 10), PUBLISHED_EXPORT, false))
                .hasMessageContaining("--repeat-output");
        assertThat(findRefusal(describeJob(IMPORTED_ID, 0, List.of(), 10), PUBLISHED_EXPORT, false))
                .isNull();
    }

    @Test
    void refusesExportWhoseTimersFiredInEarlierImportedJob() {
        String firstId = new UUID(0, 7).toString();
        new OutputSuccession(job, "original", new CheckpointId(1, 40), 1).recordContinuation(firstId);
        String laterExport =
                OFFSETS + ",'checkpoint':'1-5','job_instance_id':'%s','pending_output_epochs':[]".formatted(firstId);
        assertThat(findRefusal(describeJob(firstId, 3, List.of(), 10), laterExport, false))
                .isNull();

        assertThat(findRefusal(describeJob(IMPORTED_ID, 0, List.of(), 10), PUBLISHED_EXPORT, false))
                .hasMessageContaining("--repeat-output");
    }

    @Test
    void refusesEarlierExportAtSameOffsetsAfterImportOfLaterOne() {
        job.progress.put("original/0", new StreamProgress(1, 46, 0).encodeProgress());
        String laterExport = PUBLISHED_EXPORT.replace("1-40", "1-50");
        assertThat(findRefusal(describeJob("original", 45, List.of(), 10), laterExport, false))
                .isNull();
        OutputResponse imported = describeJob(IMPORTED_ID, 0, List.of(), 10);

        assertThat(findRefusal(imported, PUBLISHED_EXPORT, false)).hasMessageContaining("--repeat-output");
        assertThat(findRefusal(imported, laterExport, false)).isNull();
    }

    @Test
    void comparesEpochOfUnnamedExportOnlyWithJobThatWasNotImported() {
        String header = OFFSETS + ",'checkpoint':'1-40'";

        assertThat(findRefusal(describeJob(IMPORTED_ID, 3, List.of(), 10), header, false))
                .hasMessageContaining("--repeat-output");
        assertThat(findRefusal(describeJob("original", 3, List.of(), 10), header, false))
                .isNull();
    }

    @Test
    void refusesRewindOfAddedPartitionAndOfJobThatHasNotRun() {
        assertThat(findRefusal(describeJob("original", 0, List.of(), 10, 3), PUBLISHED_EXPORT, false))
                .hasMessageContaining("partition=1", "offset=3");
        assertThat(findRefusal(describeJob(IMPORTED_ID, 0, List.of(), 20), PUBLISHED_EXPORT, false))
                .hasMessageContaining("partition=0", "offset=20");
    }

    @ParameterizedTest(name = "replacesJob={0} hasForeignOutput={1} repeatsOutput={2}")
    @CsvSource({"true,false,false,true", "true,true,false,false", "true,true,true,true", "false,false,false,false"})
    void continuesOnlyOutputOfReplacedJobUnlessItMayRepeatOutput(
            boolean replacesJob, boolean hasForeignOutput, boolean repeatsOutput, boolean isAccepted) {
        job.hasForeignOutput = hasForeignOutput;
        OutputResponse replacedJob = replacesJob ? describeJob("other", 0, List.of(), 0) : OutputResponse.NO_JOB;

        assertThat(findRefusal(replacedJob, PUBLISHED_EXPORT, repeatsOutput)).isNull();

        assertThat(job.acceptedIds.contains(new UUID(0, 1).toString())).isEqualTo(isAccepted);
    }

    @Test
    void refusesImportOverJobThatAnotherClusterHasContinued() {
        String successorId = new UUID(0, 2).toString();
        OutputResponse replacedJob = describeJob("original", 40, List.of(), 10);
        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());
        assertThat(findRestoreConflict(40, 2, true)).isNull();

        assertThat(findRefusal(replacedJob, PUBLISHED_EXPORT, false))
                .hasMessageContaining("has continued the replaced job's output");
        assertThat(findRefusal(
                        describeJob("original", 40, List.of(), 5),
                        PUBLISHED_EXPORT.replace("original", successorId),
                        false))
                .isNull();
        assertThat(job.acceptedIds).doesNotContain(new UUID(0, 1).toString());
        assertThat(findRefusal(replacedJob.withDiscardedInstanceIds(List.of(successorId)), PUBLISHED_EXPORT, false))
                .isNull();
    }

    @Test
    void makesLaterRestoreOfReplacedJobRefuse() {
        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());

        assertThat(findRefusal(describeJob("original", 40, List.of(), 10), PUBLISHED_EXPORT, false))
                .isNull();

        assertThat(new OutputSuccession(job, "original", new CheckpointId(1, 40), 1)
                        .findRepeatedOutput(new UUID(0, 2).toString(), false))
                .contains("already continued");
    }

    @ParameterizedTest(name = "exportedId={0}")
    @ValueSource(strings = {"original", "other"})
    void acceptsLaterSavepointOfJobThatSurvivedImport(String exportedId) {
        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());
        assertThat(findRefusal(
                        describeJob("original", 40, List.of(), 10),
                        PUBLISHED_EXPORT.replace("original", exportedId),
                        true))
                .isNull();

        assertThat(findRestoreConflict(50, 2, false)).contains("already continued");
        assertThat(findRestoreConflict(51, 2, false)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"original,40,60,true", "original,41,60,false", "original,40,59,false", "other,40,60,false"})
    void acceptsRestoreOfJobThatHasRestartedWithoutOutput(
            String instanceId, long lastOutputEpoch, long checkpointEpoch, boolean isAccepted) {
        job.progress.put("original/0", new StreamProgress(2, 61, 0, 1).encodeProgress());

        String conflict = new OutputSuccession(job, "original", new CheckpointId(1, 40), 1)
                .withJobOutput(instanceId, lastOutputEpoch, new CheckpointId(2, checkpointEpoch))
                .findRepeatedOutput(new UUID(0, 2).toString(), true);

        assertThat(conflict == null).isEqualTo(isAccepted);
    }

    @Test
    void acceptsRestoreAfterDiscardedOneThatRetiredOriginal() {
        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());
        assertThat(findRestoreConflict(40, 2, true)).isNull();
        assertThat(findRestoreConflict(40, 2, true)).as("the repeated command").isNull();
        assertThat(findRestoreConflict(40, 3, true)).contains("already continued");

        assertThat(findRestoreConflict(39, 3, true, 2)).contains("up to epoch=40");
        assertThat(findRestoreConflict(40, 3, true, 2)).isNull();
        assertThat(findRestoreConflict(40, 4, true, 2)).contains("already continued");
    }

    @Test
    void acceptsRestoreAfterDiscardedImportThatRecordedReplacement() {
        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());
        assertThat(findRefusal(describeJob("original", 40, List.of(), 10), PUBLISHED_EXPORT, false))
                .isNull();

        assertThat(findRestoreConflict(50, 2, true, 1)).isNull();
    }

    @Test
    void keepsRecordOfEarlierSuccessorThatDiscardedImportHasOverwritten() {
        var succession = new OutputSuccession(job, "original", new CheckpointId(1, 40), 1);
        succession.recordContinuation(new UUID(0, 2).toString());
        assertThat(findRestoreConflict(40, 4, false, 2)).isNull();

        succession.recordContinuation(new UUID(0, 3).toString());
        succession.recordContinuation(new UUID(0, 3).toString());

        assertThat(findRestoreConflict(40, 4, false, 3)).contains("already continued");
    }

    @ParameterizedTest(name = "isFinal={0}")
    @ValueSource(booleans = {false, true})
    void refusesRestoreIntoOutputWithoutProgressOfOriginal(boolean isFinal) {
        OutputGuard guard = OutputGuard.continueOutput(
                () -> OutputResponse.NO_JOB,
                graph,
                List.of(),
                destination -> new OutputSuccession(destination, "original", new CheckpointId(1, 40), 1));
        job.hasUntrackedOutput = true;

        assertThat(catchThrowable(() -> guard.checkOutput(IMPORTED_ID, isFinal)))
                .hasMessageContainingAll("no progress of the original job", "--repeat-output");
        assertThat(job.progress).as("markers of the refused restore").isEmpty();

        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());
        assertThat(catchThrowable(() -> guard.checkOutput(IMPORTED_ID, isFinal)))
                .isNull();
    }

    @Test
    void refusesImportIntoOtherClusterIfExportedJobHasLaterOutput() {
        byte[] progress = new StreamProgress(1, 42, 0).encodeProgress();
        job.progress.put("original/0", progress);

        assertThat(findRefusal(OutputResponse.NO_JOB, PUBLISHED_EXPORT, false))
                .hasMessageContainingAll("epoch=41", "--repeat-output");
        assertThat(job.claims).isEmpty();

        assertThat(findRefusal(OutputResponse.NO_JOB, PUBLISHED_EXPORT, true)).isNull();
        assertThat(job.claims).extracting(TargetClaim::jobInstanceId).containsExactly(IMPORTED_ID);
        assertThat(job.progress.get("original/0")).isEqualTo(progress);
    }

    @ParameterizedTest
    @ValueSource(strings = {OFFSETS, PUBLISHED_EXPORT})
    void refusesToReplaceOlderCopyOfJob(String header) {
        OutputResponse olderCopy = describeJob("original", 0, List.of(), 0);
        long nextEpoch = olderCopy.checkpoint().epoch() + 1;
        job.progress.put("original/0", new StreamProgress(2, nextEpoch, 0).encodeProgress());
        assertThat(findRefusal(olderCopy, header, false)).isNull();

        job.progress.put("original/1", new StreamProgress(2, nextEpoch, 1).encodeProgress());

        assertThat(findRefusal(olderCopy, header, false)).hasMessageContainingAll("older copy", "--repeat-output");
        assertThat(findRefusal(olderCopy, header, true)).isNull();
    }

    @ParameterizedTest(name = "replacesJob={0}")
    @ValueSource(booleans = {false, true})
    void retiresJobOfOtherClusterThatImportContinuesExactly(boolean replacesJob) {
        job.claimTargets("job", "original", claims -> {});
        job.progress.put("original/0", new StreamProgress(1, 41, 0).encodeProgress());
        OutputResponse replacedJob = replacesJob ? describeJob("other", 0, List.of(), 0) : OutputResponse.NO_JOB;

        assertThat(findRefusal(replacedJob, PUBLISHED_EXPORT, false)).isNull();
        assertThat(findRefusal(replacedJob, PUBLISHED_EXPORT, false))
                .as("the repeated command")
                .isNull();

        assertThat(StreamProgress.decodeProgress(job.progress.get("original/0")).attempt())
                .isEqualTo(StreamProgress.RETIRED_ATTEMPT);
        assertThat(job.claims).last().extracting(TargetClaim::jobInstanceId).isEqualTo(IMPORTED_ID);
        assertThat(job.acceptedIds).contains(IMPORTED_ID);
    }

    @ParameterizedTest
    @ValueSource(strings = {OFFSETS, PUBLISHED_EXPORT})
    void refusesTargetThatUnrelatedInstanceHasClaimed(String header) {
        byte[] progress = new StreamProgress(1, 41, 0).encodeProgress();
        job.progress.put("original/0", progress);
        job.claimTargets("job", "original", claims -> {});
        job.claimTargets("job", "unrelated", claims -> {});

        assertThat(findRefusal(OutputResponse.NO_JOB, header, false))
                .hasMessageContainingAll("unrelated", "topic 'output'", "--repeat-output");
        assertThat(job.progress).containsOnly(Map.entry("original/0", progress));
        assertThat(findRefusal(OutputResponse.NO_JOB, header, true)).isNull();
    }

    @ParameterizedTest(name = "hasRun={0}")
    @ValueSource(booleans = {false, true})
    void ignoresClaimOfDiscardedImportUnlessItHasRun(boolean hasRun) {
        String discardedId = new UUID(0, 5).toString();
        job.claimTargets("job", discardedId, claims -> {});
        if (hasRun) {
            job.progress.put(discardedId + "/0", new StreamProgress(1, 1, 0).encodeProgress());
        }

        DiscardedImports.recordDiscard(job, discardedId);

        assertThat(findRefusal(OutputResponse.NO_JOB, OFFSETS, false) != null).isEqualTo(hasRun);
    }

    @Test
    void findsLaterOutputOfExportedJobBehindClaimOfDiscardedImport() {
        String discardedId = new UUID(0, 5).toString();
        job.claimTargets("job", "original", claims -> {});
        job.progress.put("original/0", new StreamProgress(1, 42, 0).encodeProgress());
        job.claimTargets("job", discardedId, claims -> {});
        DiscardedImports.recordDiscard(job, discardedId);

        assertThat(findRefusal(describeJob("other", 0, List.of(), 0), PUBLISHED_EXPORT, false))
                .hasMessageContainingAll("epoch=41", "--repeat-output");
    }

    private String findRestoreConflict(long savepointEpoch, long successorId, boolean isFinal, long... discardedIds) {
        return new OutputSuccession(job, "original", new CheckpointId(1, savepointEpoch), 1)
                .withDiscardedIds(LongStream.of(discardedIds)
                        .mapToObj(id -> new UUID(0, id).toString())
                        .toList())
                .findRepeatedOutput(new UUID(0, successorId).toString(), isFinal);
    }

    private Throwable findRefusal(OutputResponse replacedJob, String headerFields, boolean repeatsOutput) {
        byte[] json = ("{" + headerFields.replace('\'', '"') + "}").getBytes(UTF_8);
        var guard = new ImportGuard(
                () -> replacedJob, "job", graph, ExportHeader.parseHeader(json, 0, json.length), repeatsOutput);
        return catchThrowable(() -> guard.checkOutput(new UUID(0, 1).toString(), true));
    }

    private static OutputResponse describeJob(
            String instanceId, long lastOutputEpoch, List<Long> pendingEpochs, long... offsets) {
        List<SourcePosition> positions = IntStream.range(0, offsets.length)
                .mapToObj(partition -> new SourcePosition("input", partition, "topic", offsets[partition], 0))
                .toList();
        return new OutputResponse(
                instanceId,
                1,
                new CheckpointId(1, 50),
                positions,
                lastOutputEpoch,
                39,
                pendingEpochs,
                instanceId.equals(IMPORTED_ID),
                false,
                List.of(),
                false,
                false);
    }

    /** Only stores progress, by instance id and stream index. */
    private static final class CopyJob implements Job, Source<String>, Sink<String>, Destination {
        final Map<String, byte[]> progress = new HashMap<>();
        final List<String> acceptedIds = new ArrayList<>();
        final List<TargetClaim> claims = new ArrayList<>();
        byte[] uncommittedProgress;
        byte[] lastCertainProgress;
        boolean hasForeignOutput;
        boolean hasUntrackedOutput;

        @Override
        public boolean mayHaveUntrackedOutput(String jobInstanceId) {
            return hasUntrackedOutput;
        }

        @Override
        public void acceptExistingOutput(String jobInstanceId) {
            acceptedIds.add(jobInstanceId);
        }

        @Override
        public void claimTargets(String jobName, String jobInstanceId, Consumer<List<TargetClaim>> checkClaims) {
            checkClaims.accept(claims);
            claims.add(new TargetClaim("topic 'output'", jobInstanceId));
        }

        @Override
        public List<TargetClaim> listClaims(String jobName) {
            return claims;
        }

        @Override
        public boolean isAdmitted(String jobInstanceId) {
            return !hasForeignOutput;
        }

        @Override
        public StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
            byte[] stored = progress.get(jobInstanceId + "/" + streamIndex);
            return stored == null
                    ? null
                    : new StreamSnapshot(
                            uncommittedProgress == null ? stored : uncommittedProgress,
                            false,
                            StreamSnapshot.Overlap.SHARED);
        }

        @Override
        public String getName() {
            return "job";
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            graph.readFrom("input", this).writeTo(this);
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of();
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Destination getDestination() {
            return this;
        }

        @Override
        public String describeOutage() {
            return "";
        }

        @Override
        public void open() {}

        @Override
        public void encodeRecord(String record, ByteWriter writer) {
            throw new UnsupportedOperationException();
        }

        @Override
        public StreamWriter openStream(String jobInstanceId, int streamIndex) {
            String name = jobInstanceId + "/" + streamIndex;
            return new StreamWriter() {
                private Predicate<byte[]> isReplayable = unused -> false;

                @Override
                public void setReplayCheck(Predicate<byte[]> newIsReplayable) {
                    isReplayable = newIsReplayable;
                }

                @Override
                public byte[] readProgress() {
                    return lastCertainProgress != null && isReplayable.test(lastCertainProgress)
                            ? lastCertainProgress
                            : progress.get(name);
                }

                @Override
                public void publishRecords(EncodedRecords records, byte[] newProgress) {
                    progress.put(name, newProgress);
                }

                @Override
                public void close() {}
            };
        }
    }
}
