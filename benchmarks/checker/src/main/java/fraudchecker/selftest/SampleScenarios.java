package fraudchecker.selftest;

import fraudchecker.model.Hold;
import fraudchecker.model.KeySample;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.Score;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Scenarios for sampled verification, with corruptions inside and outside the sample. */
final class SampleScenarios {
    static final KeySample SAMPLE = new KeySample(0.3, 1);

    private SampleScenarios() {}

    static List<Scenario> listScenarios() {
        return List.of(
                createScenario("correct output", Set.of(), output -> {}),
                createScenario("wrong balance inside", Set.of("scores wrong_value"), output -> {
                    CorruptionScenarios.corruptBalance(output, findIndex(output.scores, Score::cardId, true));
                }),
                createScenario("dropped score outside", Set.of("scores missing"), output -> {
                    output.scores.remove(findIndex(output.scores, Score::cardId, false));
                }),
                createScenario("duplicate score outside", Set.of("scores unexpected"), output -> {
                    output.scores.add(output.scores.get(findIndex(output.scores, Score::cardId, false)));
                }),
                createScenario(
                        "one score dropped, another duplicated outside", Set.of("scores wrong_value"), output -> {
                            output.scores.remove(findIndex(output.scores, Score::cardId, false));
                            output.scores.add(output.scores.get(findIndex(output.scores, Score::cardId, false)));
                        }),
                createScenario("dropped window inside", Set.of("merchant-windows missing"), output -> {
                    output.windows.remove(findIndex(output.windows, MerchantWindow::merchantId, true));
                }),
                createScenario("duplicate window outside", Set.of("merchant-windows wrong_value"), output -> {
                    output.windows.add(
                            output.windows.get(findIndex(output.windows, MerchantWindow::merchantId, false)));
                }),
                createScenario("dropped expired hold outside", Set.of("expired-holds missing"), output -> {
                    output.expiredHolds.remove(findIndex(output.expiredHolds, Hold::cardId, false));
                }));
    }

    private static Scenario createScenario(String name, Set<String> expectedDefects, Consumer<JobOutput> corruption) {
        return new Scenario("sample: " + name, expectedDefects, fixture -> {
            JobOutput output = fixture.generateInput();
            corruption.accept(output);
            fixture.getPublisher().commitOutput(output);
            fixture.setSample(SAMPLE);
        });
    }

    static <T> int findIndex(List<T> records, Function<T, String> keySelector, boolean isInSample) {
        return IntStream.range(0, records.size())
                .filter(index -> SAMPLE.containsKey(keySelector.apply(records.get(index))) == isInSample)
                .findFirst()
                .orElseThrow();
    }
}
