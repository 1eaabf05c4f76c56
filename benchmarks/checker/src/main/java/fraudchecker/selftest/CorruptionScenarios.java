package fraudchecker.selftest;

import fraudchecker.model.Hold;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.Rejection;
import fraudchecker.model.Score;
import fraudchecker.util.Utf8;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** Scenarios that commit the model's output for a generated input after one corruption. */
final class CorruptionScenarios {
    private final long seed;

    /** {@code seed} selects the corrupted records. */
    CorruptionScenarios(long seed) {
        this.seed = seed;
    }

    List<Scenario> listScenarios() {
        return List.of(
                createScenario("dropped score", "scores missing", output -> dropRecord(output.scores)),
                createScenario("duplicate score", "scores duplicate", output -> duplicateRecord(output.scores)),
                createScenario("two scores of a card swapped", "scores out_of_order", this::swapScores),
                createScenario("scores of a card in two partitions", "scores out_of_order", this::misrouteScore),
                createScenario("wrong balance", "scores wrong_value", this::corruptBalance),
                createScenario("score without an input event", "scores unexpected", this::addScore),
                createScenario("missing window", "merchant-windows missing", output -> dropRecord(output.windows)),
                createScenario(
                        "duplicate window", "merchant-windows duplicate", output -> duplicateRecord(output.windows)),
                createScenario("wrong new_card_count", "merchant-windows wrong_value", this::corruptWindow),
                createScenario("extra expired hold", "expired-holds unexpected", this::addExpiredHold),
                createScenario(
                        "missing expired hold", "expired-holds missing", output -> dropRecord(output.expiredHolds)),
                createScenario(
                        "missing rejection", "rejected-payments missing", output -> dropRecord(output.rejections)),
                createScenario("changed rejection value", "rejected-payments wrong_value", this::corruptRejection));
    }

    void corruptBalance(JobOutput output) {
        corruptBalance(output, selectIndex(output.scores));
    }

    static void corruptBalance(JobOutput output, int index) {
        Score score = output.scores.get(index);
        output.scores.set(
                index,
                new Score(
                        score.eventId(),
                        score.cardId(),
                        score.sequence(),
                        score.status(),
                        score.balance() + 1,
                        score.count1h(),
                        score.amount24h(),
                        score.score(),
                        score.digest()));
    }

    private static Scenario createScenario(String name, String expectedDefect, Consumer<JobOutput> corruption) {
        return new Scenario(name, Set.of(expectedDefect), fixture -> {
            JobOutput output = fixture.generateInput();
            corruption.accept(output);
            fixture.getPublisher().commitOutput(output);
        });
    }

    private void dropRecord(List<?> records) {
        records.remove(selectIndex(records));
    }

    private <T> void duplicateRecord(List<T> records) {
        records.add(records.get(selectIndex(records)));
    }

    private void swapScores(JobOutput output) {
        int index = selectNonFirstScore(output);
        Collections.swap(output.scores, index - 1, index);
    }

    private void misrouteScore(JobOutput output) {
        output.misroutedScores.add(output.scores.get(selectNonFirstScore(output)));
    }

    private void addScore(JobOutput output) {
        String cardId = output.scores.get(selectIndex(output.scores)).cardId();
        output.scores.add(new Score("extra", cardId, output.scores.size(), Score.Status.APPLIED, 1, 1, 1, 20, 1));
    }

    private void corruptWindow(JobOutput output) {
        int index = selectIndex(output.windows);
        MerchantWindow window = output.windows.get(index);
        output.windows.set(
                index, window.addAggregates(new MerchantWindow(window.merchantId(), window.windowStart(), 0, 0, 0, 1)));
    }

    private void addExpiredHold(JobOutput output) {
        Hold hold = output.expiredHolds.get(selectIndex(output.expiredHolds));
        output.expiredHolds.add(new Hold(hold.cardId(), "extra", hold.amount(), hold.expiresAt()));
    }

    private void corruptRejection(JobOutput output) {
        int index = selectIndex(output.rejections);
        Rejection rejection = output.rejections.get(index);
        byte[] value = Utf8.encodeText("changed");
        output.rejections.set(
                index,
                new Rejection(
                        rejection.sourcePartition(), rejection.sourceOffset(), rejection.key(), value, "invalid"));
    }

    /** Returns the index of a score whose predecessor in the list belongs to the same card. */
    private int selectNonFirstScore(JobOutput output) {
        int index = selectIndex(output.scores);
        while (output.scores.get(index).sequence() == 1) {
            index = (index + 1) % output.scores.size();
        }
        return index;
    }

    private int selectIndex(List<?> records) {
        return new Random(seed).nextInt(records.size());
    }
}
