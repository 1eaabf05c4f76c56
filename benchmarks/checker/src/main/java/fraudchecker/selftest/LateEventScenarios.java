package fraudchecker.selftest;

import fraudchecker.model.Hold;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.Payment;
import fraudchecker.model.PaymentType;
import fraudchecker.model.Score;
import fraudchecker.workload.PaymentFormatter;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Scenarios with a late CAPTURE that reopens window 0 and races with the timer of its hold. */
final class LateEventScenarios {
    private static final String INPUT_LINES = formatLine("authorization", PaymentType.AUTHORIZATION, 1000, null)
            + formatLine("purchase", PaymentType.PURCHASE, 50_000, null)
            + formatLine("capture", PaymentType.CAPTURE, 2000, "authorization");

    private LateEventScenarios() {}

    static List<Scenario> listScenarios() {
        return List.of(
                createScenario("late event before the timers", Set.of(), output -> {}),
                createScenario("late event after the timers", Set.of(), LateEventScenarios::fireTimersFirst),
                createScenario(
                        "late event, row of the reopened window dropped",
                        Set.of("merchant-windows wrong_value"),
                        output -> {
                            fireTimersFirst(output);
                            output.windows.remove(output.windows.size() - 1);
                        }));
    }

    private static Scenario createScenario(String name, Set<String> expectedDefects, Consumer<JobOutput> modification) {
        return new Scenario(name, expectedDefects, fixture -> {
            JobOutput output = fixture.replayInput(INPUT_LINES);
            modification.accept(output);
            fixture.getPublisher().commitOutput(output);
        });
    }

    /** Converts the output to that of an execution in which both timers fire before the CAPTURE arrives. */
    private static void fireTimersFirst(JobOutput output) {
        output.scores.replaceAll(score -> score.eventId().equals("capture")
                ? new Score("capture", "card", 3, Score.Status.NO_HOLD, 100, 1, 100, 220, score.digest())
                : score);
        output.expiredHolds.add(new Hold("card", "authorization", 100, 21_000));
        output.windows.removeIf(window -> window.windowStart() == 0);
        output.windows.add(new MerchantWindow("merchant", 0, 1, 100, 0, 1));
        output.windows.add(new MerchantWindow("merchant", 0, 1, 100, 0, 0));
    }

    private static String formatLine(String eventId, PaymentType type, long eventTime, @Nullable String referenceId) {
        Payment payment = new Payment(eventId, type, "card", "merchant", "US", 100, eventTime, referenceId);
        return "card\t" + PaymentFormatter.formatPayment(payment) + "\n";
    }
}
