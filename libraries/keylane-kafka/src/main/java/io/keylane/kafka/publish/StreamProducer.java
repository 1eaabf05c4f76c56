package io.keylane.kafka.publish;

import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one output stream. Topics whose settings permit it are written without a transaction, and a progress record
 * follows later: the next writer is given the same records again, numbers them alike, and drops those that a partition has. Other topics are written
 * in one transaction with their progress record.
 *
 * <p>After any exception it must be closed. The next writer's {@link StreamRecovery} decides what was left open.
 *
 * <p>Thread ownership: {@link #storeProgress} may run beside another method, and any thread may call {@link #cancelCalls}.
 * {@code stateLock} is acquired before {@code sessionLock}. Methods block.
 */
public final class StreamProducer implements AutoCloseable {
    /** Receives the records of a publication in order. */
    public interface RecordTarget {
        void appendRecord(String topic, int partition, OutputRecord record);

        /** Returns the count with which all writers of this stream distribute the records that name no partition. */
        int getPartitionCount(String topic);

        /** Returns whether a former writer has published some of the following records of {@code topic}. */
        boolean hasPublishedRecords(String topic);
    }

    private final StreamConfig config;
    private final ProgressLog log;

    /** Guards {@code state}, {@code isOwner} and {@code dataClient}. */
    private final ReentrantLock stateLock = new ReentrantLock(true);

    private final BrokerClient dataClient;
    private final BatchSender sequenceSender;
    private @Nullable StreamState state;

    /** Whether this writer has allocated the state's producer id, so that no former writer can still use it. */
    private boolean isOwner;

    /** The transactional producer id to which the epochs in {@code state} belong. */
    private long stateProducerId;

    /** Guards {@code session} and {@code transactionClient}. */
    private final ReentrantLock sessionLock = new ReentrantLock(true);

    private final BrokerClient transactionClient;
    private final TransactionCommitter committer;
    private final TransactionSession session;

    private final AtomicInteger announcedCount = new AtomicInteger();
    private volatile int pendingPublicationCount;
    private volatile boolean defersProgress;

    /**
     * Set before the failed call releases its lock. A call that waits for that lock must fail too: it would commit the open
     * transaction with only a part of its records, or with the other call's progress record.
     */
    private volatile @Nullable RuntimeException failure;

    public StreamProducer(StreamConfig config) {
        this.config = config;
        log = new ProgressLog(config.progressTopic(), config.transactionalId());
        dataClient = config.clients().openClient();
        sequenceSender = new BatchSender(dataClient, config.settings(), config.catalog(), null);
        transactionClient = config.clients().openClient();

        session = new TransactionSession(transactionClient, config.transactionalId(), config.settings());
        committer = new TransactionCommitter(transactionClient, session, log, config);
        dataClient.watchTopic(config.progressTopic());
    }

    /** Returns once no earlier writer can commit a progress record. */
    public void fenceProducers() {
        runLocked(sessionLock, session::fenceProducers);
    }

    /** Returns the progress from which the stream must be given its records, or an empty array. */
    public byte[] readProgress() {
        runLocked(stateLock, this::recoverState);
        return getState().getProgress();
    }

    public boolean defersProgress() {
        return defersProgress;
    }

    /** Stores {@code progress}, and publishes later records under a new producer id. */
    public void startAttempt(byte[] progress) {
        runLocked(stateLock, () -> {
            recoverState();
            replaceProducer(progress, readTopicSettings());
        });
    }

    /** Lets the previous publication return early. Any thread may call it. */
    public void announcePublication() {
        announcedCount.incrementAndGet();
        dataClient.wakeUp();
    }

    public int getPendingPublicationCount() {
        return pendingPublicationCount;
    }

    /** Returns once the records that {@code records} appends are visible or, without a transaction, once more are announced. */
    public void publishRecords(Consumer<RecordTarget> records, byte[] progress) {
        announcedCount.updateAndGet(count -> Math.max(0, count - 1));
        runLocked(stateLock, () -> {
            recoverState();
            List<TopicSettings> topics = readTopicSettings();
            if (isOwner
                    && topics.stream()
                            .anyMatch(topic -> topic.sequenceProblem().isEmpty()
                                    != getState().usesSequences(topic.name()))) {
                sequenceSender.sendRecords(getState().selectOutputs(PartitionOutput::hasUnconfirmedRecords));
                getState().completePublications();
                replaceProducer(getState().getProgress(), topics);
            }
            StreamState current = getState();

            records.accept(new StateTarget());
            List<PartitionOutput> sequenced =
                    current.selectOutputs(output -> output.usesSequences() && output.hasUnconfirmedRecords());
            if (sequenced.stream().anyMatch(output -> current.isSealed() || !output.hasSearchOffset())) {
                unsealStream();
            }
            List<PartitionOutput> transactional =
                    current.selectOutputs(output -> !output.usesSequences() && output.hasUnconfirmedRecords());
            sequenceSender.sendRecords(sequenced, () -> transactional.isEmpty() && announcedCount.get() > 0);
            if (sequenced.isEmpty() || !transactional.isEmpty()) {
                current.completePublications();
                runLocked(sessionLock, () -> {
                    observeProducerId();
                    committer.beginTransaction(transactional);
                    committer.commitTransaction(createRecord(progress, Map.of()), transactional);
                });
            }
            current.addPublication(progress);
            pendingPublicationCount = current.completePublications();
        });
    }

    /** Stores the progress of the visible publications. If {@code sealsStream}, the next publication first stores another record. */
    public void storeProgress(boolean sealsStream) {
        List<PartitionOutput> outputs = new ArrayList<>();
        runLocked(
                stateLock, () -> outputs.addAll(getState().selectOutputs(output -> isOwner && output.usesSequences())));
        Map<TopicPartition, Long> highWatermarks = new HashMap<>();
        runLocked(
                sessionLock,
                () -> highWatermarks.putAll(OffsetQuery.sampleOffsets(
                        session.beginOperation("read end offsets"),
                        transactionClient.getView(),
                        PartitionOutput.listPartitions(outputs),
                        OffsetQuery.Target.HIGH_WATERMARK)));

        // Records are stored in the order of their creation, but publications continue during the transaction.
        stateLock.lock();
        sessionLock.lock();
        try {
            ProgressRecord record;
            try {
                requireNoFailure();
                List<PartitionOutput> unconfirmed = getState().selectOutputs(PartitionOutput::hasUnconfirmedRecords);
                // Their batches may be below the high watermarks.
                PartitionOutput.listPartitions(unconfirmed).forEach(highWatermarks::remove);
                getState()
                        .setSealed((sealsStream && unconfirmed.isEmpty())
                                || getState().isSealed());
                record = createRecord(null, highWatermarks);
            } finally {
                stateLock.unlock();
            }
            runLocked(sessionLock, () -> committer.commitTransaction(record, List.of()));
        } finally {
            sessionLock.unlock();
        }
        // The commit proves that no successor had written before the high watermarks were read.
        runLocked(stateLock, () -> advanceSearchOffsets(outputs, highWatermarks));
    }

    /** Makes the current and each later blocking call fail. */
    public void cancelCalls() {
        dataClient.cancelCalls();
        transactionClient.cancelCalls();
    }

    @Override
    public void close() {
        closeClient(sessionLock, transactionClient);
        closeClient(stateLock, dataClient);
    }

    private StreamState getState() {
        return Objects.requireNonNull(state, "The progress of the stream was not read");
    }

    private void recoverState() {
        if (state == null) {
            runLocked(sessionLock, () -> {
                stateProducerId = session.getProducer().producerId;
                state = new StreamRecovery(session, committer, log, config.catalog())
                        .recoverStream(config.topics(), config.settings());
            });
            defersProgress = !getState().isSealed();
            config.topics().forEach(this::registerTopic);
        }
    }

    /** Returns the settings of the output topics, after it has checked them and the progress topic. */
    private List<TopicSettings> readTopicSettings() {
        var retries = new RetryLoop(
                dataClient,
                "read the settings of the output topics",
                config.settings().maxBlockMillis());
        config.catalog()
                .getRecentSettings(retries, config.progressTopic())
                .checkDurability(config.allowsUnsafeTopics());
        return config.topics().stream()
                .map(topic ->
                        config.catalog().getRecentSettings(retries, topic).checkDurability(config.allowsUnsafeTopics()))
                .toList();
    }

    private void replaceProducer(byte[] progress, List<TopicSettings> topics) {
        boolean usesSequences =
                topics.stream().anyMatch(topic -> topic.sequenceProblem().isEmpty());
        runLocked(sessionLock, () -> {
            state = getState()
                    .createSuccessor(usesSequences ? session.allocateProducerId() : RecordBatch.NO_PRODUCER_ID, topics);
            isOwner = true;
            getState().addPublication(progress);
            getState().completePublications();
            if (usesSequences) {
                unsealStream();
            } else {
                committer.commitTransaction(createRecord(null, Map.of()), List.of());
            }
        });
    }

    /**
     * Commits a record that permits batches with sequences. No writer sends them to a sealed stream, or to a partition without a
     * stored search offset, so the current high watermarks of those partitions precede all unconfirmed records.
     */
    private void unsealStream() {
        runLocked(sessionLock, () -> {
            long epochMillis = System.currentTimeMillis();
            List<PartitionOutput> outputs = getState()
                    .selectOutputs(
                            output -> output.usesSequences() && (getState().isSealed() || !output.hasSearchOffset()));
            BatchSender.requirePartitions(outputs, session.beginOperation("find the output partitions"));
            var highWatermarks = OffsetQuery.listLowerBounds(
                    session.beginOperation("read end offsets"),
                    PartitionOutput.listPartitions(outputs),
                    OffsetQuery.Target.HIGH_WATERMARK);
            getState().setSealed(false);
            committer.commitTransaction(createRecord(null, highWatermarks), List.of());
            advanceSearchOffsets(outputs, highWatermarks);
            outputs.forEach(output -> output.assumeInitialPosition(epochMillis));
        });
    }

    private static void advanceSearchOffsets(List<PartitionOutput> outputs, Map<TopicPartition, Long> highWatermarks) {
        outputs.forEach(output -> output.advanceSearchOffset(
                highWatermarks.getOrDefault(output.getPartition(), ProgressRecord.Position.NO_OFFSET)));
    }

    /** Needs both locks. With a null {@code progress}, the record ends at the last completed publication. */
    private ProgressRecord createRecord(byte @Nullable [] progress, Map<TopicPartition, Long> highWatermarks) {
        observeProducerId();
        defersProgress = !getState().isSealed();
        return getState().createRecord(progress, highWatermarks);
    }

    private void observeProducerId() {
        if (stateProducerId != session.getProducer().producerId) {
            stateProducerId = session.getProducer().producerId;
            getState().forgetTransactionEpochs();
        }
    }

    private void requireNoFailure() {
        RuntimeException exception = failure;
        if (exception != null) {
            throw exception;
        }
    }

    private void runLocked(ReentrantLock lock, Runnable action) {
        lock.lock();
        try {
            requireNoFailure();
            action.run();
        } catch (RuntimeException exception) {
            failure = exception;
            throw exception;
        } finally {
            lock.unlock();
        }
    }

    private static void closeClient(ReentrantLock lock, BrokerClient client) {
        lock.lock();
        try {
            client.close();
        } finally {
            lock.unlock();
        }
    }

    private final class StateTarget implements RecordTarget {

        @Override
        public void appendRecord(String topic, int partition, OutputRecord record) {
            registerTopic(topic);
            getState().getOutput(topic, partition).appendRecord(record);
        }

        @Override
        public int getPartitionCount(String topic) {
            registerTopic(topic);
            return getState().getPartitionCount(topic);
        }

        @Override
        public boolean hasPublishedRecords(String topic) {
            return !getState()
                    .selectOutputs(output -> output.isAheadOfRecords()
                            && output.getPartition().topic().equals(topic))
                    .isEmpty();
        }
    }

    private void registerTopic(String name) {
        if (!getState().hasTopic(name)) {
            ClusterView.Topic topic = describeTopic(name);
            getState().addTopic(name, topic.id(), false, topic.partitions().size());
        }
    }

    private ClusterView.Topic describeTopic(String name) {
        return new ClusterAdmin(new RetryLoop(
                        dataClient,
                        "find topic '%s'".formatted(name),
                        config.settings().maxBlockMillis()))
                .describeTopic(name);
    }
}
