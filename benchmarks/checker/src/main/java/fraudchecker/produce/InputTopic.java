package fraudchecker.produce;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.IsolationLevel;

final class InputTopic {
    private InputTopic() {}

    /**
     * Creates the missing topics and checks that the input topic has {@code partitionCount} partitions and
     * {@code expectedRecordCount} records, because a repeated or skipped phase would produce an unintended stream.
     */
    static void prepareTopics(TopicAdmin admin, Topics topics, int partitionCount, long expectedRecordCount)
            throws ExecutionException, InterruptedException {
        admin.createTopics(partitionCount);
        List<Long> endOffsets = admin.getEndOffsets(topics.getPayments(), IsolationLevel.READ_UNCOMMITTED);
        if (endOffsets.size() != partitionCount) {
            throw new IllegalArgumentException("topic %s has %d partitions, expected %d"
                    .formatted(topics.getPayments(), endOffsets.size(), partitionCount));
        }
        long recordCount = endOffsets.stream().mapToLong(Long::longValue).sum();
        if (recordCount != expectedRecordCount) {
            throw new IllegalArgumentException(
                    ("topic %s has %d records, expected %d before this phase: use a new --topic-prefix for each run,"
                                    + " and run --phase preload once before --phase measured")
                            .formatted(topics.getPayments(), recordCount, expectedRecordCount));
        }
    }
}
