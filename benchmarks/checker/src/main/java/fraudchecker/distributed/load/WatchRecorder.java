package fraudchecker.distributed.load;

import fraudchecker.distributed.digest.OutputTopic;
import fraudchecker.distributed.digest.RecordDigester;
import fraudchecker.distributed.log.LogFile;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.Stage;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.kafka.Topics;
import fraudchecker.util.Clocks;
import fraudchecker.util.Utf8;
import fraudchecker.watch.EventIndexParser;
import fraudchecker.watch.LatencyHistograms;
import fraudchecker.workload.Identifiers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.jspecify.annotations.Nullable;

/** Turns polled records into one log entry per second. Not thread-safe. */
final class WatchRecorder {
    private static final byte[] HOT_CARD_PREFIX = Utf8.encodeText(Identifiers.HOT_CARD_ID);

    private final Topics topics;
    private final Share share;
    private final OutputDigester digester;
    private final LogFile<WatchEntry> log;
    private final LatencyHistograms latencies = new LatencyHistograms(WatchEntry.SIGNIFICANT_DIGITS);
    private final Map<Integer, Histogram> partitionLatencies = new HashMap<>();
    private final long[] lastScoreEpochMicros;
    private final List<Stage> stages = new ArrayList<>();
    private int loggedStageCount;
    private long epochSecond = Clocks.getEpochMicros() / 1_000_000;
    private long longestGapMicros;

    WatchRecorder(Topics topics, Share share, int partitionCount, RecordDigester digester, LogFile<WatchEntry> log) {
        this.topics = topics;
        this.share = share;
        this.digester = new OutputDigester(digester);
        this.log = log;
        this.lastScoreEpochMicros = new long[partitionCount];
    }

    /** {@code epochMicros} is the time at which {@code records} became visible. */
    void addRecords(ConsumerRecords<byte[], byte[]> records, long epochMicros) throws IOException {
        if (epochMicros / 1_000_000 > epochSecond) {
            writeEntry();
            epochSecond = epochMicros / 1_000_000;
        }
        records.records(topics.getManifests()).forEach(record -> stages.add(StageTopic.parseStage(record)));
        for (OutputTopic topic : OutputTopic.values()) {
            for (var record : records.records(topics.prefix() + topic.getLabel())) {
                if (topic == OutputTopic.SCORES) {
                    addScore(record, epochMicros);
                } else {
                    digester.addRecord(topic, record);
                }
            }
        }
    }

    void writeEntry() throws IOException {
        log.appendEntry(new WatchEntry(
                share,
                epochSecond,
                List.copyOf(stages.subList(loggedStageCount, stages.size())),
                longestGapMicros / 1000,
                WatchEntry.encodeLatencies(latencies),
                partitionLatencies.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> WatchEntry.encodeHistogram(entry.getValue()))),
                digester.drainDigests(),
                digester.drainDefects()));
        loggedStageCount = stages.size();
        longestGapMicros = 0;
        latencies.hotCard().reset();
        latencies.otherCards().reset();
        partitionLatencies.clear();
    }

    private void addScore(ConsumerRecord<byte[], byte[]> record, long epochMicros) {
        long eventIndex = EventIndexParser.parseEventIndex(record.value());
        digester.addScore(record, eventIndex);
        for (int index = stages.size() - 1; index >= 0; index--) {
            Stage stage = stages.get(index);
            if (stage.containsEvent(eventIndex)) {
                long latencyMicros = Math.max(0, epochMicros - stage.getScheduledEpochMicros(eventIndex));
                latencies.addLatency(isHotCard(record.key()), latencyMicros);
                partitionLatencies
                        .computeIfAbsent(record.partition(), partition -> new Histogram(WatchEntry.SIGNIFICANT_DIGITS))
                        .recordValue(latencyMicros);
                long gapStartMicros = Math.max(stage.startEpochMicros(), lastScoreEpochMicros[record.partition()]);
                longestGapMicros = Math.max(longestGapMicros, epochMicros - gapStartMicros);
                lastScoreEpochMicros[record.partition()] = epochMicros;
                return;
            }
        }
    }

    private static boolean isHotCard(byte @Nullable [] key) {
        int length = HOT_CARD_PREFIX.length;
        return key != null && key.length >= length && Arrays.equals(key, 0, length, HOT_CARD_PREFIX, 0, length);
    }
}
