package fraudchecker.produce;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.model.InvalidRecordException;
import fraudchecker.model.PartitionModel;
import fraudchecker.model.PaymentParser;
import fraudchecker.util.Clocks;
import fraudchecker.workload.Workload;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Writes KEY-TAB-VALUE lines to the input topic, followed by the closing events. */
public final class LineReplayer {
    private LineReplayer() {}

    public static ProduceReport replayLines(Topics topics, Workload workload, InputStream input, long rate)
            throws Exception {
        int partitionCount = workload.partitionCount();
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            InputTopic.prepareTopics(admin, topics, partitionCount, 0);
        }
        // ISO-8859-1 maps each byte to one character, so invalid UTF-8 is replayed unchanged.
        BufferedReader reader = new BufferedReader(new InputStreamReader(input, StandardCharsets.ISO_8859_1));
        long recordCount = 0;
        long invalidRecordCount = 0;
        long maxEventTime = 0;
        long maxLagMicros = 0;
        long startNanos = System.nanoTime();
        try (InputWriter writer = new InputWriter(topics, Map.of("linger.ms", 2))) {
            long startEpochMicros = Clocks.getEpochMicros();
            for (String line = reader.readLine(); line != null; line = reader.readLine(), recordCount++) {
                String[] columns = line.split("\t", 2);
                if (columns.length != 2) {
                    throw new IllegalArgumentException(
                            "line " + (recordCount + 1) + " of --input has no tab character");
                }
                byte[] key = columns[0].getBytes(StandardCharsets.ISO_8859_1);
                byte[] value = columns[1].getBytes(StandardCharsets.ISO_8859_1);
                try {
                    long eventTime = PaymentParser.parsePayment(key, value).eventTime();
                    // Closing events after a future-dated one would not advance the watermark either.
                    if (!PartitionModel.isFutureDated(eventTime)) {
                        maxEventTime = Math.max(maxEventTime, eventTime);
                    }
                } catch (InvalidRecordException exception) {
                    invalidRecordCount++;
                }
                Long timestampMs = null;
                if (rate > 0) {
                    long scheduledMicros = startEpochMicros + recordCount * 1_000_000 / rate;
                    maxLagMicros = Math.max(maxLagMicros, PhaseProducer.waitUntil(scheduledMicros));
                    timestampMs = scheduledMicros / 1000;
                }
                writer.writeRecord(workload.computePartition(key), timestampMs, key, value);
            }
            ClosingEvents closingEvents = new ClosingEvents(workload, maxEventTime);
            for (int partition = 0; partition < partitionCount; partition++) {
                closingEvents.writeEvent(writer, partition);
            }
        }
        return ProduceReport.createReport(
                recordCount, invalidRecordCount, partitionCount, Clocks.getElapsedSeconds(startNanos), maxLagMicros);
    }
}
