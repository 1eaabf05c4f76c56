package io.keylane.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.PrefixDeletes;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedDigestRequest;
import io.keylane.protocol.message.RepairMessage.PinnedDigestResponse;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.OutboxRequest;
import io.keylane.protocol.message.StorageMessage.OutboxResponse;
import io.keylane.protocol.message.StorageMessage.ReadRequest;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.ScanResponse;
import io.keylane.protocol.message.StorageMessage.SectionPosition;
import io.keylane.protocol.message.StorageMessage.SectionRequest;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sends single requests of one job to chosen nodes, with strings as keys and values. It never retries. */
final class StorageProbe {
    /** {@code value} is null if the key is absent or the status is not OK. */
    record ReadResult(Status status, String value, long arrivalNanos) {}

    private record Staging(String nodeName, CheckpointId checkpoint) {}

    private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(200);

    final Map<Long, ReadResult> readResults = new HashMap<>();
    final Map<Long, StorageMessage> responses = new HashMap<>();
    /** By node, the last one that it has sent. */
    final Map<String, Long> verificationTokens = new HashMap<>();

    boolean awaitsRecords;
    int attempt = 1;
    int readResponseCount;

    private final StorageCluster cluster;
    private final int jobId;
    private PinnedDigestResponse digestPage;
    private final SimulatedNode process;
    private final Map<Staging, BitSet> acknowledgedShards = new HashMap<>();

    /** Above 32 bits, as the ids of a task can be. */
    private long nextId = 1L << 40;

    StorageProbe(StorageCluster cluster, int jobId) {
        this.cluster = cluster;
        this.jobId = jobId;
        this.process = cluster.simulation.startNode("worker-" + jobId);
        process.getTransport().setHandler(this::handleResponse);
    }

    /** An empty value is a delete. */
    static Segment createSegment(int shard, Map<String, String> writes, String outbox) {
        ByteWriter entries = new ByteWriter();
        writes.forEach((key, value) -> {
            Entries.writeKey(entries, key.getBytes(UTF_8), 0, key.length());
            if (value.isEmpty()) {
                Entries.writeAbsentCell(entries);
            } else {
                Entries.writeCell(entries, value.getBytes(UTF_8), 0, value.length(), State.NO_EXPIRY);
            }
        });
        return new Segment(shard, entries.toByteArray(), outbox.getBytes(UTF_8));
    }

    /** Asks about shard 0, and returns whether the node requests its segment. */
    boolean isReportedMissing(String nodeName, CheckpointId checkpoint, CheckpointId parent) {
        process.getTransport()
                .sendMessage(
                        nodeName,
                        new StorageMessage.StageQuery(
                                new Client(jobId, checkpoint.attempt(), 0), ++nextId, checkpoint, parent, new int[] {0
                                }));
        cluster.simulation.runFor(RESPONSE_TIMEOUT);
        return responses.get(nextId) instanceof StorageMessage.SegmentsMissing;
    }

    /** Sends a request without segments, which states that all shards have committed {@code commit}. */
    void announceCommonCommit(String nodeName, CheckpointId commit, CheckpointId parent) {
        var request = new StageRequest(new Client(jobId, commit.attempt(), 0), ++nextId, commit, parent, 0, List.of());
        process.getTransport().sendMessage(nodeName, request.withCommonCommit(commit));
    }

    /** Returns the request id. */
    long sendSegments(String nodeName, CheckpointId checkpoint, CheckpointId parent, List<Segment> segments) {
        Client client = new Client(jobId, checkpoint.attempt(), 0);
        process.getTransport()
                .sendMessage(
                        nodeName,
                        new StageRequest(
                                client,
                                ++nextId,
                                checkpoint,
                                parent,
                                0,
                                List.of(SegmentBlock.encodeSegments(segments))));
        return nextId;
    }

    /** Stages an epoch as the writer of a lane does. */
    void sendLaneEpoch(
            String nodeName,
            CheckpointId checkpoint,
            CheckpointId parent,
            EpochKind kind,
            CheckpointId laneCommit,
            Segment segment) {
        var request = new StageRequest(
                new Client(jobId, checkpoint.attempt(), 0),
                ++nextId,
                checkpoint,
                parent,
                0,
                List.of(
                        segment.isPart()
                                ? SegmentBlock.wrapSegment(segment)
                                : SegmentBlock.encodeSegments(List.of(segment))));
        process.getTransport()
                .sendMessage(
                        nodeName,
                        request.withLaneState(
                                kind, laneCommit, verificationTokens.getOrDefault(nodeName, 0L), awaitsRecords));
    }

    /** Sends one part of a segment of shard 0, which sets the key {@code "key-" + partIndex}. */
    void sendPart(String nodeName, CheckpointId checkpoint, CheckpointId parent, int partIndex, int partCount) {
        byte[] entries = createSegment(0, Map.of("key-" + partIndex, "value-" + checkpoint), "")
                .entries();
        sendPart(
                nodeName,
                checkpoint,
                parent,
                new Segment(0, entries, new byte[0], partIndex, partIndex + 1 < partCount));
    }

    void sendPart(String nodeName, CheckpointId checkpoint, CheckpointId parent, Segment part) {
        var block = SegmentBlock.wrapSegment(part);
        process.getTransport()
                .sendMessage(
                        nodeName,
                        new StageRequest(
                                new Client(jobId, checkpoint.attempt(), 0),
                                ++nextId,
                                checkpoint,
                                parent,
                                0,
                                List.of(block)));
        cluster.runFor(10);
    }

    BitSet getAcknowledgedShards(String nodeName, CheckpointId checkpoint) {
        return acknowledgedShards.computeIfAbsent(new Staging(nodeName, checkpoint), staging -> new BitSet());
    }

    /** Returns the first read id; the others follow it. */
    long sendReads(String nodeName, CheckpointId floor, int shard, List<String> keys) {
        long firstId = nextId + 1;
        process.getTransport().sendMessage(nodeName, createReadRequest(floor, shard, keys));
        return firstId;
    }

    ReadRequest createReadRequest(CheckpointId floor, int shard, List<String> keys) {
        ByteWriter reads = new ByteWriter();
        for (String key : keys) {
            reads.writeVarLong(++nextId);
            reads.writeVarLong(shard);
            reads.writeString(key);
        }
        return new ReadRequest(getClient(), floor, reads.toByteArray());
    }

    /** No response counts as UNAVAILABLE. */
    ReadResult readKey(String nodeName, CheckpointId floor, int shard, String key) {
        long readId = sendReads(nodeName, floor, shard, List.of(key));
        cluster.simulation.tryRunUntil(() -> readResults.containsKey(readId), RESPONSE_TIMEOUT);
        return readResults.getOrDefault(readId, new ReadResult(Status.UNAVAILABLE, null, 0));
    }

    /** Returns null if a page is refused or unanswered. */
    SortedMap<String, String> scanShard(String nodeName, CheckpointId floor, boolean isPinned, int shard) {
        SortedMap<String, String> entries = new TreeMap<>();
        while (true) {
            byte[] fromKey = (entries.isEmpty() ? "" : entries.lastKey() + "\0").getBytes(UTF_8);
            ScanRequest request =
                    new ScanRequest(getClient(), ++nextId, shard, floor, isPinned, fromKey, new byte[0], 20);
            if (!(exchangeMessages(nodeName, request) instanceof ScanResponse page && page.status() == Status.OK)) {
                return null;
            }
            EntryCursor cursor = new EntryCursor();
            for (ByteReader reader = new ByteReader(page.entries()); reader.getRemainingBytes() > 0; ) {
                cursor.readEntry(reader);
                entries.put(
                        new String(page.entries(), cursor.getKeyOffset(), cursor.getKeyLength(), UTF_8),
                        getValue(cursor, page.entries()));
            }
            if (page.isLast()) {
                return entries;
            }
        }
    }

    /** Returns the sum of the digests of all pages at {@code pin}, as a savepoint computes it. */
    long readPinnedDigest(String nodeName, CheckpointId pin, int shard) {
        long checksumSum = 0;
        byte[] fromKey = new byte[0];
        do {
            digestPage = null;
            process.getTransport()
                    .sendMessage(
                            nodeName,
                            new PinnedDigestRequest(
                                    jobId,
                                    ++nextId,
                                    JobProgress.NONE,
                                    pin,
                                    shard,
                                    Long.MIN_VALUE,
                                    fromKey,
                                    DigestScope.ALL_RUNS));
            cluster.waitUntil(() -> digestPage != null);
            assertThat(digestPage.isAvailable()).isTrue();
            checksumSum += digestPage.checksumSum();
            fromKey = digestPage.nextKey();
        } while (fromKey.length > 0);
        return checksumSum;
    }

    /** Returns the outboxes by epoch, or null if a page is refused or unanswered. */
    SortedMap<Long, String> readOutboxes(String nodeName, int shard, long afterEpoch, CheckpointId through) {
        SortedMap<Long, String> outboxes = new TreeMap<>();
        int partIndex = 0;
        for (long epoch = afterEpoch; epoch < through.epoch(); ) {
            OutboxRequest request = new OutboxRequest(getClient(), ++nextId, shard, epoch, through, partIndex);
            if (!(exchangeMessages(nodeName, request) instanceof OutboxResponse page && page.status() == Status.OK)) {
                return null;
            }
            for (StorageMessage.Outbox outbox : page.outboxes()) {
                outboxes.merge(outbox.epoch(), new String(outbox.bytes(), UTF_8), String::concat);
                partIndex = outbox.hasMoreParts() ? outbox.partIndex() + 1 : 0;
            }
            epoch = page.throughEpoch();
        }
        return outboxes;
    }

    SectionResponse readSections(String nodeName, int receiverIndex, List<SectionPosition> positions) {
        return (SectionResponse)
                exchangeMessages(nodeName, new SectionRequest(getClient(), ++nextId, receiverIndex, positions));
    }

    private StorageMessage exchangeMessages(String nodeName, StorageMessage request) {
        process.getTransport().sendMessage(nodeName, request);
        cluster.simulation.tryRunUntil(() -> responses.containsKey(nextId), RESPONSE_TIMEOUT);
        return responses.remove(nextId);
    }

    static byte[] encodePrefixDelete(String prefix) {
        byte[] key = PrefixDeletes.createKey(prefix.getBytes(UTF_8));
        ByteWriter entry = new ByteWriter();
        Entries.writeKey(entry, key, 0, key.length);
        Entries.writeAbsentCell(entry);
        return entry.toByteArray();
    }

    private Client getClient() {
        return new Client(jobId, attempt, 0);
    }

    private static String getValue(EntryCursor cursor, byte[] bytes) {
        return cursor.isPresent() ? new String(bytes, cursor.getValueOffset(), cursor.getValueLength(), UTF_8) : null;
    }

    private void handleResponse(String nodeName, Message message) {
        if (message instanceof StorageMessage.SegmentsMissing missing) {
            responses.put(missing.requestId(), missing);
            return;
        }
        if (message instanceof PinnedDigestResponse response) {
            digestPage = response;
        } else if (message instanceof StageResponse response) {
            verificationTokens.put(nodeName, response.verificationToken());
            responses.put(response.requestId(), response);
            for (int shard : response.durableShards()) {
                getAcknowledgedShards(nodeName, response.checkpoint()).set(shard);
            }
        } else if (message instanceof ScanResponse response) {
            responses.put(response.requestId(), response);
        } else if (message instanceof SectionResponse response) {
            responses.put(response.requestId(), response);
        } else if (message instanceof OutboxResponse response) {
            responses.put(response.requestId(), response);
        } else if (message instanceof ReadResponse response) {
            readResponseCount++;
            for (ByteReader reader = new ByteReader(response.results()); reader.getRemainingBytes() > 0; ) {
                long readId = reader.readVarLong();
                EntryCursor cursor = new EntryCursor();
                if (response.status() == Status.OK) {
                    cursor.readCell(reader);
                }
                String value = getValue(cursor, response.results());
                readResults.put(readId, new ReadResult(response.status(), value, cluster.simulation.getNanos()));
            }
        }
    }
}
