package fraudchecker.verify;

import static org.junit.jupiter.api.Assertions.assertEquals;

import fraudchecker.model.JobParameters;
import fraudchecker.model.JobResult;
import fraudchecker.model.Rejection;
import fraudchecker.util.Utf8;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class RejectionComparisonTest {
    private static final byte[] KEY = Utf8.encodeText("card");

    @Test
    void requiresTruncationAndOriginalSizeAbove256KiB() {
        assertEquals(Map.of(), countDefects(262_144, 262_144, null));
        assertEquals(Map.of(), countDefects(262_145, 262_144, "262149"));
        assertEquals(Map.of("wrong_value", 1L), countDefects(262_145, 262_144, null));
        assertEquals(Map.of("wrong_value", 1L), countDefects(262_145, 262_145, "262149"));
    }

    private static Map<String, Long> countDefects(int inputValueSize, int outputValueSize, String originalSize) {
        RejectionComparison comparison = new RejectionComparison("topic", new JobResult(JobParameters.DEFAULTS));
        comparison.addRequired(new Rejection(0, 0, KEY, new byte[inputValueSize], "invalid"));
        var record = new ConsumerRecord<>("topic", 0, 0, KEY, new byte[outputValueSize]);
        Map.of("source-partition", "0", "source-offset", "0", "reason", "invalid")
                .forEach((name, value) -> record.headers().add(name, Utf8.encodeText(value)));
        if (originalSize != null) {
            record.headers().add("original-size", Utf8.encodeText(originalSize));
        }
        comparison.acceptRecord(record);
        comparison.finishComparison();
        return comparison.findings.getCounts();
    }
}
