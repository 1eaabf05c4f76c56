package io.keylane.chaos.check;

import fraudchecker.verify.Defect;
import fraudchecker.verify.VerifyReport;
import java.util.Set;

/** Attributes the defects that the checker's {@code verify} finds to the promises. */
public final class OutputCheck {
    private static final Set<String> TIMER_TOPICS = Set.of("expired-holds", "merchant-windows");

    private OutputCheck() {}

    public static void addDefects(VerifyReport report, Violations violations) {
        report.topics().forEach((topic, topicReport) -> topicReport
                .defects()
                .forEach((defect, count) -> violations.addViolation(
                        findPromise(topic, defect),
                        "topic %s has %d defects of kind %s".formatted(topic, count, defect))));
    }

    private static Promise findPromise(String topic, String defect) {
        if (defect.equals(Defect.RETRACTED.getLabel()) || defect.equals(Defect.DUPLICATE.getLabel())) {
            return Promise.P3;
        }
        return TIMER_TOPICS.contains(topic) ? Promise.P4 : Promise.P1;
    }
}
