package fraudchecker.verify;

import fraudchecker.kafka.PartitionScanner;
import fraudchecker.kafka.Topics;
import fraudchecker.model.JobParameters;
import fraudchecker.model.JobResult;
import fraudchecker.model.KeySample;
import fraudchecker.model.PartitionModel;
import fraudchecker.model.ScoreListener;
import fraudchecker.util.Tasks;
import fraudchecker.util.Utf8;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The input topic up to {@code endOffsets}, over which the model runs with one task per partition. */
public record InputSnapshot(Topics topics, JobParameters parameters, KeySample sample, List<Long> endOffsets) {
    /** {@code listenerFactory} returns the score listener for an input partition. */
    public JobResult runModel(IntFunction<ScoreListener> listenerFactory) throws Exception {
        return runPartitions(IntStream.range(0, endOffsets.size()).boxed().toList(), key -> true, listenerFactory);
    }

    void recomputeScores(Set<Integer> partitions, Set<String> cardIds, ScoreListener listener) throws Exception {
        runPartitions(partitions, key -> key != null && cardIds.contains(Utf8.decodeBytes(key)), partition -> listener);
    }

    private JobResult runPartitions(
            Collection<Integer> partitions, Predicate<byte[]> keyFilter, IntFunction<ScoreListener> listenerFactory)
            throws Exception {
        JobResult result = new JobResult(parameters);
        List<Callable<Void>> tasks = new ArrayList<>();
        for (int partition : partitions) {
            tasks.add(() -> {
                result.addPartition(runPartition(partition, keyFilter, listenerFactory.apply(partition)));
                return null;
            });
        }
        Tasks.runInParallel(Runtime.getRuntime().availableProcessors(), tasks);
        return result;
    }

    private PartitionModel runPartition(int partition, Predicate<byte[]> keyFilter, ScoreListener listener) {
        PartitionModel model = new PartitionModel(parameters, sample, partition, listener);
        PartitionScanner.scanPartition(
                topics, new TopicPartition(topics.getPayments(), partition), endOffsets.get(partition), record -> {
                    if (keyFilter.test(record.key())) {
                        model.applyRecord(record.offset(), record.key(), record.value());
                    }
                });
        return model;
    }
}
