package io.keylane.simulation;

import static org.junit.jupiter.api.Named.named;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the simulation detects each simplification of the leader's seal. */
class SealPlantedBugTest {
    private static final String RECOVERY = "coordinator.leader.seal.LaneRecovery";

    static Stream<Arguments> createMutations() {
        return Stream.of(
                createCase(
                        "continue from the recorded epoch",
                        "continuesFromCommitsThatNoReportHasNamed",
                        "P2",
                        new Mutation(RECOVERY, "Math.max(epoch, recordedEpoch)", "recordedEpoch")),
                createCase(
                        "accept one answer",
                        "findsCommitsThatFirstAnsweringReplicaLacks",
                        "P2",
                        new Mutation(
                                RECOVERY, "this::isVerified) >= Placement.WRITE_QUORUM", "this::isVerified) >= 1")),
                createCase(
                        "count unverified answers",
                        "waitsForThirdReplicaWhileOneIsUnverified",
                        "P2",
                        new Mutation(RECOVERY, "tip != null && tip.isVerified()", "tip != null")),
                createCase(
                        "copy no tail",
                        "keepsAdoptedEpochAfterLossOfItsFirstReplica",
                        "P5",
                        new Mutation(
                                RECOVERY,
                                "durableReplicas::contains) >= Placement.WRITE_QUORUM",
                                "durableReplicas::contains) >= 0")),
                createCase(
                        "seal only the first shard",
                        "adoptsNoEpochThatOneShardLacks",
                        "P5",
                        new Mutation(
                                RECOVERY,
                                "listSets(job.placement(), shards)",
                                "listSets(job.placement(), new int[] {firstShard})")),
                createCase(
                        "adopt job-wide epochs",
                        "adoptsNoJobWideEpoch",
                        "P2",
                        new Mutation(RECOVERY, "received.findAdoptableEpoch(recordedEpoch)", "candidateEpoch")));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("createMutations")
    void detectsPlantedBug(Mutation mutation, String scenarioName, String promisePattern, @TempDir Path outputDirectory)
            throws Exception {
        MutantRuns.assertScenarioFails(
                LaneCommitScenarioTest.class, scenarioName, List.of(mutation), promisePattern, outputDirectory);
    }

    @Test
    void detectsListingWithoutFreshReports(@TempDir Path outputDirectory) throws Exception {
        var mutation = new Mutation(
                "coordinator.leader.checkpoint.LaneRecorder", "lane.reportNumber >= request.reportNumber", "true");
        MutantRuns.assertViolation("runListingSeed", List.of(mutation), "P3: .*listing.*", outputDirectory);
    }

    private static Arguments createCase(String name, String scenarioName, String promisePattern, Mutation mutation) {
        return Arguments.of(named(name, mutation), scenarioName, promisePattern);
    }
}
