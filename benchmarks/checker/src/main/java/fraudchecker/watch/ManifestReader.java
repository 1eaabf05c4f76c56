package fraudchecker.watch;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.Manifest;
import fraudchecker.produce.Phase;
import fraudchecker.util.Json;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.TopicPartition;

public final class ManifestReader {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private ManifestReader() {}

    /** Waits until {@code produce} has started {@code phase}. MEASURED and ALL match each other. */
    public static Manifest waitForManifest(TopicAdmin admin, Topics topics, Phase phase, Duration timeout)
            throws ExecutionException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!admin.hasTopic(topics.getManifests()) && System.nanoTime() < deadlineNanos) {
            Thread.sleep(POLL_TIMEOUT.toMillis());
        }
        List<TopicPartition> partitions = admin.getPartitions(topics.getManifests());
        try (var consumer = Clients.createConsumer(topics)) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            while (System.nanoTime() < deadlineNanos) {
                for (var record : consumer.poll(POLL_TIMEOUT)) {
                    Manifest manifest = Json.parseValue(record.value(), Manifest.class);
                    if ((manifest.phase() == Phase.PRELOAD) == (phase == Phase.PRELOAD)) {
                        return manifest;
                    }
                }
            }
        }
        throw new IllegalArgumentException(
                "produce did not start phase " + phase + " within --idle-timeout " + timeout.toSeconds());
    }
}
