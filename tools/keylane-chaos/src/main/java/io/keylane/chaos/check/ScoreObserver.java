package io.keylane.chaos.check;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.watch.EventIndexParser;
import fraudchecker.watch.Observation;
import fraudchecker.watch.Observation.Range;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** A live {@code read_committed} consumer of the scores, which records what it saw and when. Thread-safe. */
public final class ScoreObserver implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final long NOT_VISIBLE = 0;

    private final String topic;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Range[] ranges;
    private final OutputGaps gaps;
    private final LongArrayList visibleMillisByEventIndex = new LongArrayList();
    private long scoreCount;

    public ScoreObserver(Topics topics, int partitionCount) {
        topic = topics.getScores();
        ranges = new Range[partitionCount];
        Arrays.fill(ranges, Range.createEmpty(0));
        gaps = new OutputGaps(partitionCount);
        consumer = Clients.createConsumer(topics);
        consumer.assign(IntStream.range(0, partitionCount)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList());
        consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
    }

    /** Only one thread at a time may poll. */
    public void pollScores() {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        addRecords(records, System.currentTimeMillis());
    }

    public OutputGaps getGaps() {
        return gaps;
    }

    public synchronized long getScoreCount() {
        return scoreCount;
    }

    public synchronized Observation getObservation() {
        return new Observation(topic, List.of(ranges));
    }

    /** Returns whether the score of the generated event {@code eventIndex} has been visible. */
    public synchronized boolean wasVisible(long eventIndex) {
        return eventIndex >= 0
                && eventIndex < visibleMillisByEventIndex.size()
                && getVisibleEpochMillis(eventIndex) != NOT_VISIBLE;
    }

    public synchronized long getVisibleEpochMillis(long eventIndex) {
        return visibleMillisByEventIndex.getLong(Math.toIntExact(eventIndex));
    }

    @Override
    public void close() {
        consumer.close();
    }

    private synchronized void addRecords(ConsumerRecords<byte[], byte[]> records, long epochMillis) {
        records.partitions().forEach(partition -> gaps.addArrival(partition.partition(), epochMillis));
        for (ConsumerRecord<byte[], byte[]> record : records) {
            scoreCount++;
            ranges[record.partition()] = ranges[record.partition()].addRecord(record);
            int eventIndex = Math.toIntExact(EventIndexParser.parseEventIndex(record.value()));
            if (eventIndex >= 0 && !wasVisible(eventIndex)) {
                while (visibleMillisByEventIndex.size() <= eventIndex) {
                    visibleMillisByEventIndex.add(NOT_VISIBLE);
                }
                visibleMillisByEventIndex.set(eventIndex, epochMillis);
            }
        }
    }
}
