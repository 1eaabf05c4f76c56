package io.keylane.chaos;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.Manifest;
import fraudchecker.produce.Phase;
import fraudchecker.watch.ManifestReader;
import io.keylane.chaos.check.ScoreLatencies;
import io.keylane.cli.demo.Checker;
import java.time.Duration;

/** Sends the workload's payments from a separate process, and knows their schedule. */
final class InputLoad implements ScoreLatencies.Schedule {
    private final Checker.Run producer;
    private final Manifest manifest;

    private InputLoad(Checker.Run producer, Manifest manifest) {
        this.producer = producer;
        this.manifest = manifest;
    }

    /** Starts the measured phase, which follows the preload. */
    static InputLoad startLoad(Checker checker, Checker.Workload workload, Topics topics, long eventsPerSecond)
            throws Exception {
        // A restarted broker deduplicates only the last batch of a producer, so earlier ones could be written twice.
        Checker.Run producer = checker.startCommand(
                "produce",
                workload,
                "--phase",
                "measured",
                "--rate",
                Long.toString(eventsPerSecond),
                "--producer-set",
                "max.in.flight.requests.per.connection=1");
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            return new InputLoad(
                    producer, ManifestReader.waitForManifest(admin, topics, Phase.MEASURED, Duration.ofMinutes(2)));
        }
    }

    @Override
    public long getScheduledEpochMillis(long eventIndex) {
        return manifest.startEpochMicros() / 1000 + (eventIndex - manifest.startIndex()) * 1000 / manifest.rate();
    }

    @Override
    public long getScheduledIndex(long epochMillis) {
        long eventCount = (epochMillis - manifest.startEpochMicros() / 1000) * manifest.rate() / 1000;
        return Math.min(manifest.startIndex() + Math.max(0, eventCount), manifest.endIndex() - 1);
    }

    long getEndEpochMillis() {
        return getScheduledEpochMillis(manifest.endIndex());
    }

    /** Returns the number of records that the broker has acknowledged since the first event of the preload. */
    long waitForCompletion(int closingEventCount) {
        producer.waitForReport();
        return manifest.endIndex() + closingEventCount;
    }

    void stopLoad() {
        producer.process().killProcess();
        producer.process().waitForExit(Duration.ofMinutes(1));
    }
}
