package fraudchecker.selftest;

import java.util.List;
import java.util.Set;

/** Scenarios about transactions and about records that change after they were visible. */
final class VisibilityScenarios {
    private VisibilityScenarios() {}

    static List<Scenario> listScenarios(CorruptionScenarios corruptions) {
        return List.of(
                new Scenario("model output, watched", Set.of(), fixture -> {
                    JobOutput output = fixture.generateInput();
                    fixture.getPublisher().commitOutput(output);
                    fixture.setObservation(fixture.watchScores());
                }),
                new Scenario("model output between aborted copies", Set.of(), fixture -> {
                    JobOutput output = fixture.generateInput();
                    fixture.getPublisher().abortOutput(output);
                    fixture.getPublisher().commitOutput(output);
                    fixture.getPublisher().abortOutput(output);
                }),
                new Scenario(
                        "records only in an aborted transaction",
                        Set.of(
                                "scores missing",
                                "expired-holds missing",
                                "merchant-windows missing",
                                "rejected-payments missing"),
                        fixture -> {
                            JobOutput output = fixture.generateInput();
                            JobOutput abortedOutput = new JobOutput();
                            abortedOutput.scores.add(output.scores.remove(output.scores.size() - 1));
                            abortedOutput.expiredHolds.add(output.expiredHolds.remove(0));
                            abortedOutput.windows.add(output.windows.remove(0));
                            abortedOutput.rejections.add(output.rejections.remove(0));
                            fixture.getPublisher().commitOutput(output);
                            fixture.getPublisher().abortOutput(abortedOutput);
                        }),
                new Scenario(
                        "output committed twice",
                        Set.of(
                                "scores duplicate",
                                "expired-holds duplicate",
                                "merchant-windows duplicate",
                                "rejected-payments duplicate"),
                        fixture -> {
                            JobOutput output = fixture.generateInput();
                            fixture.getPublisher().commitOutput(output);
                            fixture.getPublisher().commitOutput(output);
                        }),
                new Scenario("score changed after watch saw it", Set.of("scores retracted"), fixture -> {
                    JobOutput output = fixture.generateInput();
                    fixture.getPublisher().commitOutput(output);
                    try (Fixture sibling = fixture.createSibling()) {
                        JobOutput observedOutput = sibling.generateInput();
                        corruptions.corruptBalance(observedOutput);
                        sibling.getPublisher().commitOutput(observedOutput);
                        fixture.setObservation(sibling.watchScores());
                    }
                }));
    }
}
