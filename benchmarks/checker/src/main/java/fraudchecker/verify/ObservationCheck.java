package fraudchecker.verify;

import fraudchecker.watch.Observation;
import fraudchecker.watch.Observation.Range;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Recomputes the checksums of an observation, to confirm that no record changed after {@code watch} saw it. */
final class ObservationCheck {
    private final Observation observation;
    private final AtomicReferenceArray<Range> actualRanges;

    ObservationCheck(Observation observation) {
        this.observation = observation;
        this.actualRanges = new AtomicReferenceArray<>(observation.partitions().stream()
                .map(range -> Range.createEmpty(range.startOffset()))
                .toArray(Range[]::new));
    }

    void acceptRecord(ConsumerRecord<byte[], byte[]> record) {
        int partition = record.partition();
        if (partition >= actualRanges.length() || !record.topic().equals(observation.topic())) {
            return;
        }
        Range observed = observation.partitions().get(partition);
        if (record.offset() >= observed.startOffset() && record.offset() < observed.endOffset()) {
            actualRanges.set(partition, actualRanges.get(partition).addRecord(record));
        }
    }

    void addDefects(Findings findings) {
        for (int partition = 0; partition < actualRanges.length(); partition++) {
            Range observed = observation.partitions().get(partition);
            Range actual = actualRanges.get(partition);
            if (!actual.equals(observed)) {
                String description = "partition " + partition + " has " + actual + ", but watch saw " + observed;
                findings.addDefect(Defect.RETRACTED, () -> description);
            }
        }
    }
}
