package io.keylane.simulation;

import static org.junit.jupiter.api.Named.named;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the simulation detects each simplification of the protocol of local recovery. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalRecoveryPlantedBugTest {
    /** Takes missing epochs as empty and drops repeated ones. The worker's own check would end the run before a promise is violated. */
    private static final Mutation NO_ORDER_CHECK = new Mutation(
            "engine.exchange.ExchangeInbox",
            "if (senderIndex != workerIndex && sender.receivedEpoch > 0 && element.epoch() != sender.receivedEpoch + 1) {",
            """
            while (senderIndex != workerIndex && sender.receivedEpoch > 0 && element.epoch() > sender.receivedEpoch + 1) {
                addRecoveredEpoch(senderIndex, sender.receivedEpoch + 1, List.of());
            }
            if (senderIndex != workerIndex && element.epoch() <= sender.receivedEpoch) {
                return;
            } else if (false) {""");

    static Stream<Arguments> createMutations() {
        return Stream.of(
                Arguments.of(
                        named(
                                "admit the successor before the logged epochs",
                                new Mutation(
                                        "engine.exchange.Exchange", "deferredElements.put(peerIndex, deferred);", "")),
                        "readsCommittedRecordsThatHaveNotArrivedFromLog",
                        "P[1245]"),
                Arguments.of(
                        named(
                                "commit uncommitted records of the former process",
                                new Mutation(
                                        "engine.exchange.ExchangeInbox", "admittedEpoch > epoch", "admittedEpoch < 0")),
                        "restartsAllWorkersIfAlignedEpochHasUncommittedRecords",
                        "P[12]"),
                Arguments.of(
                        named(
                                "acknowledge the padding without the inherited cursors",
                                new Mutation(
                                        "engine.worker.EpochCollector",
                                        "moved.toWorkerEpoch().getCursor(sender)",
                                        "(epoch - 1)")),
                        "recoversFromCrashAtCommitOfPadding",
                        "P[1245]"),
                Arguments.of(
                        named(
                                "release a frame on its receipt",
                                new Mutation(
                                        "engine.exchange.PeerStream",
                                        "frame.committedCursor()",
                                        "frame.element().epoch() - 1")),
                        "discardsUncommittedRecordsAndSegmentsOfLostWorker",
                        "P[1245]"),
                Arguments.of(
                        named(
                                "keep the segments of the fenced attempt",
                                new Mutation(
                                        "engine.worker.Attempt",
                                        "components.collector.restageEpochs(next.attempt(), parent);",
                                        "")),
                        "discardsUncommittedRecordsAndSegmentsOfLostWorker",
                        "P[1235]"),
                Arguments.of(
                        named(
                                "count output as published before the takeover",
                                new Mutation(
                                        "coordinator.leader.checkpoint.CheckpointTracker",
                                        "return workers.stream().allMatch(worker -> worker.isTakeoverComplete);",
                                        "return true;")),
                        "publishesOutputOfLostWorkerAfterCrashDuringTakeover",
                        "P[35]"),
                Arguments.of(
                        named(
                                "let the watermark ignore the former process",
                                new Mutation(
                                        "engine.exchange.ExchangeInbox",
                                        "last == null ? sender.watermark : last.watermark()",
                                        "Exchange.NO_WATERMARK_INPUT")),
                        "holdsWatermarkOfLostWorkerDuringMove",
                        "P4"),
                Arguments.of(
                        named(
                                "read no missed epoch from the log",
                                new Mutation(
                                        "engine.replay.MissedEpochReader",
                                        "afterEpoch >= vector.getWorkerEpoch(senderIndex)",
                                        "afterEpoch >= 0")),
                        "readsCommittedRecordsThatHaveNotArrivedFromLog",
                        "P[1245]"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("createMutations")
    void detectsPlantedBug(Mutation mutation, String methodName, String promisePattern, @TempDir Path outputDirectory)
            throws Exception {
        List<Mutation> mutations = mutation.className().equals(NO_ORDER_CHECK.className())
                ? List.of(mutation)
                : List.of(mutation, NO_ORDER_CHECK);
        MutantRuns.assertScenarioFails(
                LocalRecoveryScenarioTest.class, methodName, mutations, promisePattern, outputDirectory);
    }
}
