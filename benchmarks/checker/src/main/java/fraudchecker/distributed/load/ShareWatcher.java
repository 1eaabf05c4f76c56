package fraudchecker.distributed.load;

import fraudchecker.distributed.digest.OutputTopic;
import fraudchecker.distributed.digest.RecordDigester;
import fraudchecker.distributed.log.LogFile;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.util.Clocks;
import fraudchecker.util.Tasks;
import fraudchecker.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads one share of the partitions of all output topics live, from offset 0. One thread only polls and takes the time,
 * so that parsing adds nothing to the measured latency.
 */
public record ShareWatcher(Topics topics, Workload workload, Share share, double sampleShare) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final int MAX_QUEUED_POLL_COUNT = 256;

    private record Poll(ConsumerRecords<byte[], byte[]> records, long epochMicros) {}

    /** Returns when {@code isFinished} is true and all output that was committed by then is in the log. */
    public void writeLog(Path outputDirectory, BooleanSupplier isFinished) throws Exception {
        BlockingQueue<Optional<Poll>> polls = new ArrayBlockingQueue<>(MAX_QUEUED_POLL_COUNT);
        try (var log = new LogFile<>(outputDirectory, WatchEntry.class, Integer.toString(share.index()))) {
            var recorder = new WatchRecorder(
                    topics, share, workload.partitionCount(), new RecordDigester(workload, sampleShare), log);
            Tasks.runInParallel(
                    2,
                    List.<Callable<Void>>of(() -> pollRecords(polls, isFinished), () -> recordPolls(polls, recorder)));
        }
    }

    private Void pollRecords(BlockingQueue<Optional<Poll>> polls, BooleanSupplier isFinished)
            throws InterruptedException {
        List<TopicPartition> partitions = new ArrayList<>(List.of(new TopicPartition(topics.getManifests(), 0)));
        for (OutputTopic topic : OutputTopic.values()) {
            share.selectPartitions(workload).stream()
                    .forEach(partition ->
                            partitions.add(new TopicPartition(topics.prefix() + topic.getLabel(), partition)));
        }
        try (var consumer = Clients.createConsumer(topics, Clients.FAST_FAILOVER)) {
            consumer.assign(partitions);
            partitions.forEach(partition -> consumer.seek(partition, 0));
            // A score that is read before its stage has no scheduled time, and would be missing from the latencies.
            consumer.pause(partitions.subList(1, partitions.size()));
            pollToEnd(consumer, partitions.subList(0, 1), polls);
            consumer.resume(partitions);
            while (!isFinished.getAsBoolean()) {
                polls.put(Optional.of(new Poll(consumer.poll(POLL_TIMEOUT), Clocks.getEpochMicros())));
            }
            pollToEnd(consumer, partitions, polls);
        }
        polls.put(Optional.empty());
        return null;
    }

    private static void pollToEnd(
            Consumer<byte[], byte[]> consumer, List<TopicPartition> partitions, BlockingQueue<Optional<Poll>> polls)
            throws InterruptedException {
        for (var end : consumer.endOffsets(partitions).entrySet()) {
            while (consumer.position(end.getKey()) < end.getValue()) {
                polls.put(Optional.of(new Poll(consumer.poll(POLL_TIMEOUT), Clocks.getEpochMicros())));
            }
        }
    }

    private static Void recordPolls(BlockingQueue<Optional<Poll>> polls, WatchRecorder recorder)
            throws IOException, InterruptedException {
        for (Optional<Poll> poll = polls.take(); poll.isPresent(); poll = polls.take()) {
            recorder.addRecords(poll.get().records(), poll.get().epochMicros());
        }
        recorder.writeEntry();
        return null;
    }
}
