package io.keylane.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.verify.VerifyReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checker's {@code self-test} shows that it finds each of these defects. */
class OutputCheckTest {
    @ParameterizedTest
    @CsvSource({
        "scores, out_of_order, P1",
        "scores, missing, P1",
        "rejected-payments, wrong_value, P1",
        "scores, duplicate, P3",
        "scores, retracted, P3",
        "merchant-windows, wrong_value, P4",
        "expired-holds, unexpected, P4"
    })
    void reportsEachDefect(String topic, String defect, Promise expectedPromise) {
        Violations violations = new Violations(example -> {});
        var topics = Map.of(topic, new VerifyReport.TopicReport(5, 5, Map.of(defect, 1L)));

        OutputCheck.addDefects(new VerifyReport(false, 5, 1, 0, 0, true, 1, topics, 0, 0, List.of()), violations);

        assertThat(violations.getCount(expectedPromise)).isOne();
    }
}
