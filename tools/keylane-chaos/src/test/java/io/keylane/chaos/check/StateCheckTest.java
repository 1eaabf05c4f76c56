package io.keylane.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.model.JobParameters;
import fraudchecker.util.Utf8;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a handwritten export of three payments, and the ways in which it can be wrong. */
class StateCheckTest {
    private static final JobParameters PARAMETERS = new JobParameters(0, 500, 1000, 10_000);
    private static final List<String> PAYMENTS = List.of(
            formatPayment("e0", "PURCHASE", "m", 100),
            formatPayment("e1", "AUTHORIZATION", "m", 200),
            formatPayment("e2", "PURCHASE", "m", 801));

    /** The hold expires at 700, between the watermarks. The window closes at 999. */
    private static final String EXPORT =
            """
            {"checkpoint":"1-5","source_offsets":[{"source":"payments","partition":0,"offset":3}],"key_group_count":1,\
            "min_watermark":600,"max_watermark":800}
            {"operator":"card","key":"c","state":"profile","value":{"sequence":3,"digest":%d,"clock":801,"balance":14,\
            "settled_count":2,"settled_amount":14,"last_country":"US","last_event_lag_millis":0,\
            "count1h":{"buckets":[0,2]},"amount24h":{"buckets":[0,14]}}}
            {"operator":"card","key":"c","state":"transactions","map_key":"e0","value":{"refundable":7,"settled_at":100},"expiry":10099}
            {"operator":"card","key":"c","state":"transactions","map_key":"e2","value":{"refundable":7,"settled_at":801},"expiry":10800}
            {"operator":"card","key":"c","state":"holds","map_key":"e1","value":{"amount":7,"expires_at":700}}
            {"operator":"card","key":"c","timer":700,"tag":"e1"}
            {"operator":"merchant","key":"m","state":"seen-cards","map_key":"c","value":100,"expiry":10099}
            {"operator":"merchant","key":"m","state":"windows","map_key":0,"value":{"count":3,"amount":21,"refund_count":0,"new_card_count":1}}
            {"operator":"merchant","key":"m","timer":999,"tag":"0"}
            """.formatted((computeCrc32("e0") * 31 + computeCrc32("e1")) * 31 + computeCrc32("e2"));

    private final Violations violations = new Violations(example -> {});
    private final StateCheck check = new StateCheck(PARAMETERS, 1, createInput(PAYMENTS), violations);

    @Test
    void acceptsCorrectExportWithAndWithoutDueHold() throws IOException {
        assertThat(compareExport(EXPORT).entryCount()).isEqualTo(8);
        assertThat(compareExport(EXPORT.replaceAll(".*\"e1\".*\n", "")).entryCount())
                .isEqualTo(6);

        assertThat(violations.getExamples()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void reportsEachMissingEntry(int lineIndex) throws IOException {
        compareExport(EXPORT.replace(EXPORT.lines().toList().get(lineIndex) + "\n", ""));

        assertThat(violations.getCount(Promise.P2)).isOne();
    }

    @Test
    void reportsRepeatedEntry() throws IOException {
        compareExport(EXPORT + EXPORT.lines().toList().get(2));

        assertThat(violations.getCount(Promise.P2)).isOne();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            write from after the checkpoint | "offset":3          | "offset":2          | P2
            record applied twice            | "sequence":3        | "sequence":4        | P2
            wrong rolling sum               | [0,14]              | [1,14]              | P2
            wrong transaction               | "refundable":7      | "refundable":6      | P2
            wrong expiry                    | 10800               | 10801               | P2
            wrong window                    | "count":3           | "count":2           | P2
            wrong timer time                | "timer":999         | "timer":998         | P2
            timer that should have fired    | "min_watermark":600 | "min_watermark":700 | P2
            watermark ahead of the input    | "max_watermark":800 | "max_watermark":801 | P4
            """)
    void reportsWrongExport(String description, String original, String replacement, Promise promise)
            throws IOException {
        assertThat(EXPORT).contains(original);

        compareExport(EXPORT.replace(original, replacement));

        assertThat(violations.getCount(promise)).as(description).isPositive();
    }

    @Test
    void reportsOffsetBelowEarlierExport() throws IOException {
        compareExport(EXPORT);
        compareExport(EXPORT.replace("\"offset\":3", "\"offset\":2"));

        assertThat(violations.getExamples()).singleElement().asString().contains("an earlier export had offset=3");
    }

    /** The first windows of the merchants m and n, the hold and the transaction e0 have the removal time 700. */
    @Nested
    class BetweenTimersOfOneTime {
        private static final String WINDOW_M = "\"m\",\"state\":\"windows\",\"map_key\":0";
        private static final String TIMER_M = "\"m\",\"timer\":700";
        private static final String WINDOW_N = "\"n\",\"state\":\"windows\"";
        private static final String TIMER_N = "\"n\",\"timer\"";
        private static final String TEMPLATE = """
                {"checkpoint":"1-5","source_offsets":[{"source":"payments","partition":0,"offset":3}],"key_group_count":%1$d,\
                "min_watermark":%2$d,"max_watermark":%2$d}
                %3$s
                {"operator":"card","key":"c","state":"transactions","map_key":"e0","value":{"refundable":7,"settled_at":100},"expiry":700}
                {"operator":"card","key":"c","state":"transactions","map_key":"e2","value":{"refundable":7,"settled_at":801},"expiry":1401}
                {"operator":"card","key":"c","state":"holds","map_key":"e1","value":{"amount":7,"expires_at":700}}
                {"operator":"card","key":"c","timer":700,"tag":"e1"}
                {"operator":"merchant","key":"m","state":"seen-cards","map_key":"c","value":801,"expiry":1401}
                {"operator":"merchant","key":"m","state":"windows","map_key":0,"value":{"count":1,"amount":7,"refund_count":0,"new_card_count":1}}
                {"operator":"merchant","key":"m","timer":700,"tag":"0"}
                {"operator":"merchant","key":"m","state":"windows","map_key":701,"value":{"count":1,"amount":7,"refund_count":0,"new_card_count":1}}
                {"operator":"merchant","key":"m","timer":1401,"tag":"701"}
                {"operator":"merchant","key":"n","state":"seen-cards","map_key":"c","value":200,"expiry":800}
                {"operator":"merchant","key":"n","state":"windows","map_key":0,"value":{"count":1,"amount":7,"refund_count":0,"new_card_count":1}}
                {"operator":"merchant","key":"n","timer":700,"tag":"0"}
                """;

        @ParameterizedTest(name = "watermark={0}, inputWatermark={1}")
        @CsvSource({"699, 700, 0", "699, 800, 0", "699, 699, 2", "698, 800, 2"})
        void acceptsAbsentWindowAndTimerOnlyAtNextTimeThatInputHasReached(
                long watermark, long inputWatermark, int expectedViolationCount) throws IOException {
            compareExportWithout(1, watermark, inputWatermark, WINDOW_M, TIMER_M);

            assertThat(violations.getExamples())
                    .hasSize(expectedViolationCount)
                    .allMatch(text -> text.contains("lacks"));
        }

        @Test
        void acceptsAbsenceOfAllTimersAtNextTime() throws IOException {
            compareExportWithout(1, 699, 700, WINDOW_M, TIMER_M, WINDOW_N, TIMER_N, "\"e1\"");

            assertThat(violations.getExamples()).isEmpty();
        }

        @Test
        void reportsAbsentTtlEntryAtNextTime() throws IOException {
            compareExportWithout(1, 699, 800, "\"expiry\":700");

            assertThat(violations.getExamples()).singleElement().asString().contains("lacks", "transactions");
        }

        @ParameterizedTest
        @ValueSource(strings = {WINDOW_M, TIMER_M})
        void reportsWindowOrTimerWithoutItsPartner(String absentEntry) throws IOException {
            compareExportWithout(1, 699, 800, absentEntry);

            assertThat(violations.getExamples()).singleElement().asString().contains("without", "windows");
        }

        @Test
        void reportsAbsentTimerAfterExportedTimerOfSameKeyGroup() throws IOException {
            compareExportWithout(1, 699, 800, WINDOW_N, TIMER_N);

            assertThat(violations.getExamples()).singleElement().asString().contains("preceding timer");
        }

        @Test
        void acceptsAbsentTimerAfterExportedTimerOfOtherKeyGroup() throws IOException {
            compareExportWithout(1024, 699, 800, WINDOW_N, TIMER_N);

            assertThat(violations.getExamples()).isEmpty();
        }

        /** Compares the correct export without the lines that contain one of {@code absentEntries}. */
        private void compareExportWithout(
                int keyGroupCount, long watermark, long inputWatermark, String... absentEntries) throws IOException {
            String profile = EXPORT.lines().toList().get(1);
            String export = TEMPLATE.formatted(keyGroupCount, watermark, profile);
            for (String absentEntry : absentEntries) {
                assertThat(export).contains(absentEntry);
                export = export.replaceAll(".*" + absentEntry + ".*\n", "");
            }
            List<String> payments =
                    List.of(PAYMENTS.get(0), formatPayment("e1", "AUTHORIZATION", "n", 200), PAYMENTS.get(2));
            JobParameters parameters = new JobParameters(800 - inputWatermark, 500, 701, 601);
            new StateCheck(parameters, 1, createInput(payments), violations)
                    .compareExport(new BufferedReader(new StringReader(export)));
        }
    }

    private StateCheck.Result compareExport(String export) throws IOException {
        return check.compareExport(new BufferedReader(new StringReader(export)));
    }

    private static StateCheck.Input createInput(List<String> payments) {
        return (partition, startOffset, endOffset, model) -> {
            for (int offset = (int) startOffset; offset < endOffset; offset++) {
                model.applyRecord(offset, Utf8.encodeText("c"), Utf8.encodeText(payments.get(offset)));
            }
        };
    }

    private static String formatPayment(String eventId, String type, String merchantId, long eventTime) {
        return """
                {"event_id":"%s","type":"%s","card_id":"c","merchant_id":"%s","country":"US","amount":7,"event_time":%d}""".formatted(eventId, type, merchantId, eventTime);
    }

    private static int computeCrc32(String text) {
        CRC32 checksum = new CRC32();
        checksum.update(Utf8.encodeText(text));
        return (int) checksum.getValue();
    }
}
