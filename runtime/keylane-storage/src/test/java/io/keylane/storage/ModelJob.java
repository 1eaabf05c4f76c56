package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A job that writes random entries and outboxes, and compares the nodes' answers with its committed model. */
final class ModelJob {
    static final int KEY_COUNT = 30;

    /** The shards below this one have outboxes. */
    private static final int OUTBOX_SHARD_COUNT = 2;

    private record Epoch(
            CheckpointId checkpoint, CheckpointId parent, List<Map<String, String>> writes, List<Segment> segments) {}

    final StorageCluster.JobState state;
    final StorageProbe probe;
    final int shardCount;
    boolean isPublishing = true;
    int maxWriteCount = 4;
    int keyCount = KEY_COUNT;
    List<String> receivers = StorageCluster.REPLICAS;

    private final StorageCluster cluster;
    private final SplittableRandom random;
    private final List<SortedMap<String, String>> entries = new ArrayList<>();
    private final List<NavigableMap<Long, String>> outboxes = new ArrayList<>();
    private final List<Epoch> stagedEpochs = new ArrayList<>();

    ModelJob(StorageCluster cluster, int jobId, int shardCount) {
        this.cluster = cluster;
        this.shardCount = shardCount;
        this.state = cluster.addJob(jobId, shardCount);
        this.probe = new StorageProbe(cluster, jobId);
        this.random = cluster.simulation.createRandom();
        for (int shard = 0; shard < shardCount; shard++) {
            entries.add(new TreeMap<>());
            outboxes.add(new TreeMap<>());
        }
    }

    /** Completes one checkpoint every 20 ms or more. */
    void runEpochs(int epochCount) {
        for (int index = 0; index < epochCount; index++) {
            stageEpoch();
            assertThat(tryCommit(StorageCluster.TIMEOUT)).as("quorum").isTrue();
            cluster.runFor(20);
        }
    }

    CheckpointId stageEpoch() {
        CheckpointId parent = stagedEpochs.isEmpty() ? state.completed : getLastEpoch().checkpoint;
        CheckpointId checkpoint = new CheckpointId(state.attempt, parent.epoch() + 1);
        Epoch epoch = new Epoch(checkpoint, parent, new ArrayList<>(), new ArrayList<>());
        for (int shard = 0; shard < shardCount; shard++) {
            Map<String, String> writes = new TreeMap<>();
            for (int count = random.nextInt(maxWriteCount + 1); count > 0; count--) {
                writes.put("key-" + random.nextInt(keyCount), random.nextInt(5) == 0 ? "" : "value-" + checkpoint);
            }
            epoch.writes.add(writes);
            epoch.segments.add(StorageProbe.createSegment(shard, writes, createOutbox(shard, checkpoint)));
        }
        stagedEpochs.add(epoch);
        sendEpoch(epoch);
        return checkpoint;
    }

    /** Resends until each shard has a quorum for the last staged epoch, and then commits it. */
    boolean tryCommit(Duration timeout) {
        long deadlineNanos = cluster.simulation.getNanos() + timeout.toNanos();
        while (!cluster.simulation.tryRunUntil(this::hasQuorum, Duration.ofMillis(100))) {
            if (cluster.simulation.getNanos() >= deadlineNanos) {
                return false;
            }
            stagedEpochs.forEach(this::sendEpoch);
        }
        if (isPublishing) {
            state.publishedEpoch = state.completed.epoch();
        }
        state.completed = getLastEpoch().checkpoint;
        stagedEpochs.forEach(this::applyToModel);
        stagedEpochs.clear();
        cluster.sendDirectives();
        return true;
    }

    /** Aborts the staged epochs. */
    void startNewAttempt() {
        stagedEpochs.clear();
        probe.attempt = ++state.attempt;
    }

    SortedMap<String, String> copyEntries(int shard) {
        return new TreeMap<>(entries.get(shard));
    }

    /** Checks whatever the node chooses to answer. */
    void verifyAnswers(String nodeName) {
        int shard = random.nextInt(shardCount);
        String key = "key-" + random.nextInt(keyCount);
        StorageProbe.ReadResult result = probe.readKey(nodeName, state.completed, shard, key);
        assertThat(result.status()).isNotEqualTo(Status.FENCED);
        if (result.status() == Status.OK) {
            assertThat(result.value()).isEqualTo(entries.get(shard).get(key));
        }
        assertThat(scanShard(nodeName, shard)).isIn(null, entries.get(shard));
        assertThat(readOutboxes(nodeName, 0)).isIn(null, getUnpublishedOutboxes(0));
    }

    /** Requires that the node eventually provides all entries and unpublished outboxes. */
    void verifyNode(String nodeName) {
        for (int index = 0; index < shardCount; index++) {
            int shard = index;
            assertThat(retryUntilAnswered(() -> scanShard(nodeName, shard)))
                    .as("entries of shard %d on %s", shard, nodeName)
                    .isEqualTo(entries.get(shard));
            assertThat(retryUntilAnswered(() -> readOutboxes(nodeName, shard)))
                    .as("outboxes of shard %d on %s", shard, nodeName)
                    .isEqualTo(getUnpublishedOutboxes(shard));
        }
    }

    private <T> T retryUntilAnswered(Supplier<T> request) {
        T answer = request.get();
        for (int retryCount = 0; answer == null && retryCount < 600; retryCount++) {
            cluster.runFor(100);
            answer = request.get();
        }
        return answer;
    }

    private SortedMap<String, String> scanShard(String nodeName, int shard) {
        return probe.scanShard(nodeName, state.completed, false, shard);
    }

    private SortedMap<Long, String> readOutboxes(String nodeName, int shard) {
        return probe.readOutboxes(nodeName, shard, state.publishedEpoch, state.completed);
    }

    private Map<Long, String> getUnpublishedOutboxes(int shard) {
        return outboxes.get(shard).tailMap(state.publishedEpoch, false);
    }

    private String createOutbox(int shard, CheckpointId checkpoint) {
        return shard < OUTBOX_SHARD_COUNT && maxWriteCount > 0 && random.nextInt(4) > 0 ? "output-" + checkpoint : "";
    }

    private Epoch getLastEpoch() {
        return stagedEpochs.get(stagedEpochs.size() - 1);
    }

    /** Like two tasks, with the even and the odd shards. */
    private void sendEpoch(Epoch epoch) {
        for (String nodeName : receivers) {
            for (int task : List.of(0, 1)) {
                List<Segment> segments = epoch.segments.stream()
                        .filter(segment -> segment.shard() % 2 == task)
                        .filter(segment -> !isAcknowledged(nodeName, epoch, segment.shard()))
                        .toList();
                if (!segments.isEmpty()) {
                    probe.sendSegments(nodeName, epoch.checkpoint, epoch.parent, segments);
                }
            }
        }
    }

    private boolean isAcknowledged(String nodeName, Epoch epoch, int shard) {
        return probe.getAcknowledgedShards(nodeName, epoch.checkpoint).get(shard);
    }

    /** The first three receivers vote, and a fourth one is a learner. */
    private boolean hasQuorum() {
        return IntStream.range(0, shardCount)
                .allMatch(shard -> receivers.stream()
                                .limit(3)
                                .filter(nodeName -> isAcknowledged(nodeName, getLastEpoch(), shard))
                                .count()
                        >= 2);
    }

    private void applyToModel(Epoch epoch) {
        for (Segment segment : epoch.segments) {
            SortedMap<String, String> shardEntries = entries.get(segment.shard());
            epoch.writes
                    .get(segment.shard())
                    .forEach((key, value) ->
                            shardEntries.compute(key, (sameKey, oldValue) -> value.isEmpty() ? null : value));
            if (segment.outbox().length > 0) {
                outboxes.get(segment.shard()).put(epoch.checkpoint.epoch(), "output-" + epoch.checkpoint);
            }
        }
    }
}
