package io.keylane.kafka.publish;

import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one output stream. Topics whose settings permit it are written without a transaction, and a progress record
 * follows later: the next writer is given the same records again, numbers them alike, and drops those that a partition has. Other topics are written
 * in one transaction with their progress record.
 *
 * <p>An announced publication with sequences waits only for its leaders. {@link #storeProgress} confirms it, and stores only confirmed progress.
 *
 * <p>After any exception it must be closed. The next writer's {@link StreamRecovery} decides what was left open.
 *
 * <p>Thread ownership: {@link #storeProgress} may run beside another method, and any thread may call {@link #cancelCalls}.
 * The lock of {@code data} is acquired before that of {@code transactions}. Methods block.
 */
public final class StreamProducer implements AutoCloseable {
    /** Above this size of unconfirmed records, as on a backlog, a publication waits for its replication. */
    private static final long MAX_DEFERRED_BYTES = 8 << 20;

    /** A repetition also fails if five later batches overtake it. A lookup confirms what remains, and delays publications. */
    private static final int MAX_REPETITION_COUNT = 2;

    private final StreamConfig config;
    private final ProgressLog log;

    private final Consumer<Map<Uuid, String>> claimTopics;

    /** Its lock guards the five fields below. */
    private final LockedClient data;

    private final Set<Uuid> claimedTopicIds = new HashSet<>();
    private final BatchSender sequenceSender;
    private @Nullable StreamState state;

    /** Whether this writer has allocated the state's producer id, so that no former writer can still use it. */
    private boolean isOwner;

    /** The transactional producer id to which the epochs in {@code state} belong. */
    private long stateProducerId;

    /** Its lock guards the three fields below. */
    private final LockedClient transactions;

    private final TransactionSession session;
    private final TransactionCommitter committer;
    private final BatchRepeater repeater;

    private final TransactionSizeLimit sizeLimit;
    private final AtomicInteger announcedCount = new AtomicInteger();
    private volatile int pendingPublicationCount;
    private volatile boolean defersProgress;
    private volatile Predicate<byte[]> isReplayable = progress -> false;

    /** {@code claimTopics} receives topic names by id before the stream first writes them, and throws unless the job may do so. */
    public StreamProducer(StreamConfig config, Consumer<Map<Uuid, String>> claimTopics) {
        this.config = config;
        this.claimTopics = claimTopics;
        log = new ProgressLog(config.progressTopic(), config.transactionalId());
        var failure = new AtomicReference<@Nullable RuntimeException>();
        data = new LockedClient(config.clients().openClient(), failure);
        sequenceSender = new BatchSender(data.client, config.settings(), config.catalog(), null);
        transactions = new LockedClient(config.clients().openClient(), failure);
        session = new TransactionSession(transactions.client, config.transactionalId(), config.settings());
        committer = new TransactionCommitter(transactions.client, session, log, config);
        repeater = new BatchRepeater(transactions.client, config.settings());
        sizeLimit = new TransactionSizeLimit(config.settings().transactionTimeoutMillis());
        data.client.watchTopic(config.progressTopic());
    }

    /** Returns once no earlier writer can commit a progress record. */
    public void fenceProducers() {
        transactions.runLocked(session::fenceProducers);
    }

    /** See {@link io.keylane.api.connector.StreamWriter#setReplayCheck}. */
    public void setReplayCheck(Predicate<byte[]> newIsReplayable) {
        isReplayable = newIsReplayable;
    }

    /** Returns the progress from which the stream must be given its records, or an empty array. */
    public byte[] readProgress() {
        return data.callLocked(() -> {
            recoverState();
            return getState().getProgress();
        });
    }

    /** Forgets the topics of a progress record that another job has stored. */
    public void discardProgress() {
        data.runLocked(() -> {
            state = new StreamState(ProgressRecord.wrapProgress(new byte[0]), config.settings());
            config.topics().forEach(createTarget()::registerTopic);
        });
    }

    public boolean defersProgress() {
        return defersProgress;
    }

    /** Stores {@code progress}, and publishes later records under a new producer id. */
    public void startAttempt(byte[] progress) {
        data.runLocked(() -> {
            recoverState();
            confirmAllRecords();
            replaceProducer(progress, config.readCheckedSettings(data.client));
        });
    }

    /** Stores the progress without positions, so that later takeovers of an unused stream need none of its topics. */
    public void finishStream() {
        data.runLocked(() -> {
            recoverState();
            confirmAllRecords();
            byte[] progress = getState().getProgress();
            if (progress.length > 0) {
                replaceProducer(progress, List.of());
            }
        });
    }

    /** Any thread may call it. */
    public long getMaxPublicationBytes() {
        return sizeLimit.getMaxBytes();
    }

    /** Lets the previous publication return early. Any thread may call it. */
    public void announcePublication() {
        announcedCount.incrementAndGet();
        data.client.wakeUp();
    }

    public int getPendingPublicationCount() {
        return pendingPublicationCount;
    }

    /** See {@link io.keylane.api.connector.StreamWriter#publishRecords}. {@code records} appends the records. */
    public void publishRecords(Consumer<RecordTarget> records, byte[] progress) {
        boolean isAnnounced = announcedCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
        data.runLocked(() -> {
            recoverState();
            followTopicSettings();
            RecordTarget target = createTarget();
            records.accept(target);
            List<PartitionOutput> outputs = getState().selectOutputs(PartitionOutput::hasUnconfirmedRecords);
            requireClaims(outputs);
            var outputsByMode = outputs.stream().collect(Collectors.partitioningBy(PartitionOutput::usesSequences));
            List<PartitionOutput> sequenced = outputsByMode.getOrDefault(true, List.of());
            List<PartitionOutput> transactional = outputsByMode.getOrDefault(false, List.of());
            publishWithSequences(sequenced, transactional.isEmpty(), isAnnounced);
            if (sequenced.isEmpty() || !transactional.isEmpty()) {
                long startMillis = BrokerClient.getMonotonicMillis();
                publishInTransaction(transactional, progress);
                sizeLimit.recordCommit(target.getByteCount(), BrokerClient.getMonotonicMillis() - startMillis);
            } else {
                sizeLimit.recordCommit(target.getByteCount(), 0);
            }
            getState().addPublication(progress);
            pendingPublicationCount = getState().completePublications();
        });
    }

    /** Confirms the publications that are not pending, and stores their progress. If {@code sealsStream}, the next publication first stores another record. */
    public void storeProgress(boolean sealsStream) {
        confirmAcknowledgedPublications();
        List<PartitionOutput> outputs =
                data.callLocked(() -> getState().selectOutputs(output -> isOwner && output.usesSequences()));
        transactions.runLocked(committer::renewExhaustedProducer);
        Map<TopicPartition, Long> highWatermarks = transactions.callLocked(() -> OffsetQuery.sampleOffsets(
                session.beginOperation("read end offsets"),
                transactions.client.getView(),
                PartitionOutput.listPartitions(outputs),
                OffsetQuery.Target.HIGH_WATERMARK));
        // Records are stored in the order of their creation, but publications continue during the transaction.
        data.runHandOverHand(
                () -> {
                    List<PartitionOutput> unconfirmed =
                            getState().selectOutputs(PartitionOutput::hasUnconfirmedRecords);
                    // Their batches may be below the high watermarks.
                    PartitionOutput.listPartitions(unconfirmed).forEach(highWatermarks::remove);
                    getState()
                            .setSealed((sealsStream && unconfirmed.isEmpty())
                                    || getState().isSealed());
                    return createRecord(null, highWatermarks);
                },
                transactions,
                record -> committer.commitTransaction(record, List.of()));
        // The commit proves that no successor had written before the high watermarks were read.
        data.runLocked(() -> advanceSearchOffsets(outputs, highWatermarks));
    }

    /** Makes the current and each later blocking call fail. */
    public void cancelCalls() {
        data.client.cancelCalls();
        transactions.client.cancelCalls();
    }

    @Override
    public void close() {
        transactions.closeClient();
        data.closeClient();
    }

    private StreamState getState() {
        return Objects.requireNonNull(state, "The progress of the stream was not read");
    }

    private RecordTarget createTarget() {
        return new RecordTarget(
                getState(),
                ClusterAdmin.forOutputTopics(new RetryLoop(
                        data.client, "find an output topic", config.settings().maxBlockMillis())));
    }

    private void recoverState() {
        if (state == null) {
            transactions.runLocked(() -> {
                stateProducerId = session.getProducer().producerId;
                var recovery = new StreamRecovery(session, committer, log, config.catalog(), isReplayable);
                state = recovery.recoverStream(config.topics(), config.settings());
                if (recovery.hasAbortedOutput()) {
                    sizeLimit.recordAbort();
                }
            });
            defersProgress = !getState().isSealed();
            config.topics().forEach(createTarget()::registerTopic);
        }
    }

    /** A topic may have been recreated since the attempt's claim, and stored output may name a topic whose sink was removed. */
    private void requireClaims(List<PartitionOutput> outputs) {
        Map<Uuid, String> namesById = new HashMap<>();
        for (PartitionOutput output : outputs) {
            if (!claimedTopicIds.contains(output.getTopicId())) {
                namesById.put(output.getTopicId(), output.getPartition().topic());
            }
        }
        if (!namesById.isEmpty()) {
            claimTopics.accept(namesById);
            claimedTopicIds.addAll(namesById.keySet());
        }
    }

    /** Changes the mode of the topics that have begun or ceased to permit sequences. */
    private void followTopicSettings() {
        List<TopicSettings> topics = config.readCheckedSettings(data.client);
        if (isOwner
                && topics.stream()
                        .anyMatch(topic ->
                                topic.sequenceProblem().isEmpty() != getState().usesSequences(topic.name()))) {
            confirmAllRecords();
            replaceProducer(getState().getProgress(), topics);
        }
    }

    private void confirmAllRecords() {
        sequenceSender.sendRecords(getState().selectOutputs(PartitionOutput::hasUnconfirmedRecords));
        getState().completePublications();
    }

    private void confirmAcknowledgedPublications() {
        BooleanSupplier isConfirmed = data.callLocked(() -> getState().watchAcknowledgedPublications());
        for (int count = 0; count < MAX_REPETITION_COUNT; count++) {
            List<SentBatch> batches =
                    data.callLocked(() -> isConfirmed.getAsBoolean() ? List.of() : listRepeatableBatches());
            if (batches.isEmpty()) {
                break;
            }
            var confirmations = transactions.callLocked(() -> repeater.repeatBatches(batches));
            data.runLocked(() -> confirmations.forEach(
                    result -> result.sent().output().confirmBatch(result.sent(), result.baseOffset())));
        }
        data.runLocked(() -> {
            sequenceSender.sendRecords(getState().selectOutputs(PartitionOutput::hasUnconfirmedRecords), isConfirmed);
            getState().completePublications();
        });
    }

    private List<SentBatch> listRepeatableBatches() {
        ClusterView view = data.client.getView();
        long epochMillis = System.currentTimeMillis();
        List<PartitionOutput> outputs = getState().selectOutputs(PartitionOutput::hasUnconfirmedRecords);
        outputs.forEach(output -> output.observeLeader(view));
        return outputs.stream()
                .flatMap(output -> Stream.ofNullable(output.findRepeatableBatch(epochMillis)))
                .toList();
    }

    private void publishWithSequences(List<PartitionOutput> outputs, boolean mayReturnEarly, boolean isAnnounced) {
        if (outputs.stream().anyMatch(output -> getState().isSealed() || !output.hasSearchOffset())) {
            transactions.runLocked(this::unsealStream);
        }
        BooleanSupplier hasNextCall = () -> mayReturnEarly && announcedCount.get() > 0;
        if (mayReturnEarly && isAnnounced) {
            // A takeover ends with a confirmation, and a transaction begins with one. Both would need a lookup.
            boolean defersConfirmation = isOwner
                    && getState()
                            .selectOutputs(output -> !output.usesSequences())
                            .isEmpty()
                    && outputs.stream()
                                    .mapToLong(PartitionOutput::getUnconfirmedBytes)
                                    .sum()
                            <= MAX_DEFERRED_BYTES;
            sequenceSender.sendToLeaders(outputs, defersConfirmation, hasNextCall);
        } else {
            sequenceSender.sendRecords(outputs, hasNextCall);
        }
    }

    private void publishInTransaction(List<PartitionOutput> outputs, byte[] progress) {
        getState().completePublications();
        transactions.runLocked(() -> {
            committer.renewExhaustedProducer();
            observeProducerId();
            committer.beginTransaction(outputs);
            committer.commitTransaction(createRecord(progress, Map.of()), outputs);
        });
    }

    private void replaceProducer(byte[] progress, List<TopicSettings> topics) {
        boolean usesSequences =
                topics.stream().anyMatch(topic -> topic.sequenceProblem().isEmpty());
        transactions.runLocked(() -> {
            committer.renewExhaustedProducer();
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
     * stored search offset, so the current high watermarks of those partitions precede all unconfirmed records. Needs both locks.
     */
    private void unsealStream() {
        long epochMillis = System.currentTimeMillis();
        List<PartitionOutput> outputs = getState()
                .selectOutputs(
                        output -> output.usesSequences() && (getState().isSealed() || !output.hasSearchOffset()));
        RetryLoop retries = session.beginOperation("read end offsets");
        BatchSender.requirePartitions(outputs, retries);
        var highWatermarks = OffsetQuery.listLowerBounds(
                retries, PartitionOutput.listPartitions(outputs), OffsetQuery.Target.HIGH_WATERMARK);
        getState().setSealed(false);
        committer.commitTransaction(createRecord(null, highWatermarks), List.of());
        advanceSearchOffsets(outputs, highWatermarks);
        outputs.forEach(output -> output.assumeInitialPosition(epochMillis));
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
}
