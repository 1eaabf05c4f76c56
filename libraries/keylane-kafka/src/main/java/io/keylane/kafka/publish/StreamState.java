package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** A stream's progress and its position in each partition: what a {@link ProgressRecord} stores. Not thread-safe. */
final class StreamState {
    /** {@code outputs} is indexed by partition, and null where the stream has no position. */
    private record TopicOutput(
            String name, Uuid id, boolean usesSequences, int partitionCount, List<@Nullable PartitionOutput> outputs) {}

    /** A publication that is not yet confirmed, with the record counts after it. */
    private record Publication(byte[] progress, Map<PartitionOutput, Long> recordCounts) {
        boolean isCoveredBy(ToLongFunction<PartitionOutput> getCount) {
            return recordCounts.entrySet().stream()
                    .allMatch(entry -> getCount.applyAsLong(entry.getKey()) >= entry.getValue());
        }
    }

    private final ProducerSettings settings;
    private final long producerId;
    private final Map<String, TopicOutput> topics = new LinkedHashMap<>();
    private final Set<String> formerTopics = new HashSet<>();
    private final List<PartitionOutput> outputs = new ArrayList<>();

    /** Their leaders have acknowledged all their records at some time. They precede {@code pendingPublications}. */
    private final ArrayDeque<Publication> acknowledgedPublications = new ArrayDeque<>();

    private final ArrayDeque<Publication> pendingPublications = new ArrayDeque<>();
    private byte[] progress;
    private boolean isSealed;

    StreamState(ProgressRecord record, ProducerSettings settings) {
        this.settings = settings;
        producerId = record.producerId();
        progress = record.progress();
        isSealed = record.isSealed();
        for (ProgressRecord.Topic topic : record.topics()) {
            addTopic(topic.name(), topic.id(), topic.usesSequences(), topic.partitionCount());
            if (topic.isFormer()) {
                formerTopics.add(topic.name());
            }
            topic.positions()
                    .forEach(position -> addOutput(Objects.requireNonNull(topics.get(topic.name())), position));
        }
    }

    /**
     * Returns the state in which the stream continues under {@code newProducerId}, with counts from 0. It remembers all topics.
     *
     * @param currentTopics empty for a finished stream, which keeps its former topics
     */
    StreamState createSuccessor(long newProducerId, List<TopicSettings> currentTopics) {
        requireNoLaterOutput();
        var successor =
                new StreamState(new ProgressRecord(progress, progress, newProducerId, true, List.of()), settings);
        topics.values().forEach(topic -> successor.addTopic(topic.name, topic.id, false, topic.partitionCount));
        successor.formerTopics.addAll(currentTopics.isEmpty() ? formerTopics : topics.keySet());
        for (TopicSettings topic : currentTopics) {
            successor.formerTopics.remove(topic.name());
            boolean usesSequences = topic.sequenceProblem().isEmpty();
            successor.addTopic(topic.name(), topic.id(), usesSequences, topic.partitionCount());
            for (int index = 0; usesSequences && index < topic.partitionCount(); index++) {
                successor.getOutput(topic.name(), index);
            }
        }
        return successor;
    }

    /** Returns an empty array if the stream has no progress. */
    byte[] getProgress() {
        return progress;
    }

    boolean isSealed() {
        return isSealed;
    }

    void setSealed(boolean isNowSealed) {
        if (isNowSealed) {
            requireNoLaterOutput();
        }
        isSealed = isNowSealed;
    }

    /** Must follow a change of the transactional id's producer id. */
    void forgetTransactionEpochs() {
        selectOutputs(output -> !output.usesSequences()).forEach(PartitionOutput::forgetTransactionEpoch);
    }

    boolean hasTopic(String name) {
        return topics.containsKey(name);
    }

    boolean usesSequences(String name) {
        TopicOutput topic = topics.get(name);
        return topic != null && topic.usesSequences;
    }

    void addTopic(String name, Uuid id, boolean usesSequences, int partitionCount) {
        topics.put(name, new TopicOutput(name, id, usesSequences, partitionCount, new ArrayList<>()));
    }

    /** See {@link ProgressRecord.Topic#partitionCount}. */
    int getPartitionCount(String name) {
        return Objects.requireNonNull(topics.get(name)).partitionCount;
    }

    PartitionOutput getOutput(String name, int partition) {
        TopicOutput topic = Objects.requireNonNull(topics.get(name));
        PartitionOutput output = partition < topic.outputs.size() ? topic.outputs.get(partition) : null;
        return output != null ? output : addOutput(topic, ProgressRecord.Position.createInitial(partition));
    }

    List<PartitionOutput> selectOutputs(Predicate<PartitionOutput> filter) {
        return outputs.stream().filter(filter).toList();
    }

    /**
     * See {@link PartitionOutput#getPosition} for {@code highWatermarks}.
     *
     * @param newProgress follows all appended records; null for a record that ends at the last completed publication
     */
    ProgressRecord createRecord(byte @Nullable [] newProgress, Map<TopicPartition, Long> highWatermarks) {
        List<ProgressRecord.Topic> storedTopics = new ArrayList<>();
        for (TopicOutput topic : topics.values()) {
            List<ProgressRecord.Position> positions = new ArrayList<>();
            for (PartitionOutput output : topic.outputs) {
                if (output != null) {
                    positions.add(output.getPosition(
                            newProgress != null,
                            highWatermarks.getOrDefault(output.getPartition(), ProgressRecord.Position.NO_OFFSET)));
                }
            }
            storedTopics.add(new ProgressRecord.Topic(
                    topic.name,
                    topic.id,
                    topic.usesSequences,
                    topic.partitionCount,
                    positions,
                    formerTopics.contains(topic.name)));
        }
        return new ProgressRecord(
                newProgress == null ? progress : newProgress, progress, producerId, isSealed, storedTopics);
    }

    /** {@code newProgress} follows all appended records. */
    void addPublication(byte[] newProgress) {
        Map<PartitionOutput, Long> recordCounts = new HashMap<>();
        selectOutputs(PartitionOutput::isInPublication)
                .forEach(output -> recordCounts.put(output, output.getRecordCount()));
        pendingPublications.addLast(new Publication(newProgress, recordCounts));
    }

    /** Advances the progress over the publications whose records are all confirmed. Returns the number of unacknowledged ones. */
    int completePublications() {
        while (!pendingPublications.isEmpty()
                && pendingPublications.getFirst().isCoveredBy(PartitionOutput::getAcknowledgedCount)) {
            acknowledgedPublications.addLast(pendingPublications.removeFirst());
        }
        while (!acknowledgedPublications.isEmpty()
                && acknowledgedPublications.getFirst().isCoveredBy(PartitionOutput::getConfirmedCount)) {
            Publication publication = acknowledgedPublications.removeFirst();
            progress = publication.progress;
            publication.recordCounts.forEach(PartitionOutput::endPublication);
        }
        return pendingPublications.size();
    }

    /** Returns a condition that holds once the publications that are acknowledged now are confirmed. */
    BooleanSupplier watchAcknowledgedPublications() {
        // Its counts include those of all earlier unconfirmed publications.
        Publication last = acknowledgedPublications.peekLast();
        return () -> last == null || last.isCoveredBy(PartitionOutput::getConfirmedCount);
    }

    private PartitionOutput addOutput(TopicOutput topic, ProgressRecord.Position position) {
        var output = new PartitionOutput(
                topic.name,
                topic.id,
                topic.usesSequences ? producerId : RecordBatch.NO_PRODUCER_ID,
                position,
                settings);
        while (topic.outputs.size() <= position.partition()) {
            topic.outputs.add(null);
        }
        topic.outputs.set(position.partition(), output);
        outputs.add(output);
        return output;
    }

    private void requireNoLaterOutput() {
        for (PartitionOutput output : outputs) {
            if (output.isAheadOfRecords()) {
                throw new ConnectorException(
                        "Partition %s has output beyond the last checkpoint: the coordinators have lost part of their log"
                                .formatted(output.getPartition()));
            }
        }
    }
}
