package io.keylane.stateclient;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.Placement;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.NodeLoad;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Speaks the storage protocol without a store. The value of each key is the key itself, and scans are empty. A segment is
 * acknowledged only after its parent, and an outbox page covers one to three epochs.
 */
public final class FakeStorageNode implements MessageHandler {
    public static final long MILLISECOND = 1_000_000;
    public static final ToLongFunction<RandomGenerator> REMOTE_LATENCY = random -> random.nextDouble() < 0.012
            ? random.nextLong(50 * MILLISECOND, 60 * MILLISECOND)
            : random.nextLong(2 * MILLISECOND, 10 * MILLISECOND);

    public final SimulatedNode node;
    public final List<StorageMessage> requests = new ArrayList<>();
    public ToLongFunction<RandomGenerator> latency = REMOTE_LATENCY;
    public Status status = Status.OK;
    NodeLoad load = NodeLoad.IN_MEMORY;
    boolean returnsWrongValues;
    long readCount;

    /** If positive, reads are answered with this cell size, and a scan finds its first key. */
    int largeCellBytes;

    /** This many further outboxes lose a bit after they have got their checksums. */
    public int changedOutboxCount;

    private final List<FakeStorageNode> peers;
    private final RandomGenerator random;
    private final Map<Integer, NavigableMap<Long, byte[]>> outboxesByShard = new HashMap<>();

    private FakeStorageNode(SimulatedNode node, List<FakeStorageNode> peers) {
        this.peers = peers;
        this.node = node;
        this.random = node.createRandom();
        node.getTransport().setHandler(this);
    }

    public static List<FakeStorageNode> startNodes(SimulatedCluster cluster, int nodeCount) {
        List<FakeStorageNode> nodes = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new FakeStorageNode(cluster.startNode("storage-" + index), nodes));
        }
        return nodes;
    }

    /** Places shard s on the nodes s, s + 1 and s + 2, modulo 3, of four nodes. */
    public static Placement createPlacement(int version, int shardCount, Placement.ShardMove... moves) {
        return new Placement(
                version,
                IntStream.range(0, 4)
                        .mapToObj(index -> SimulatedNode.createEndpoint("storage-" + index))
                        .toList(),
                IntStream.range(0, 3 * shardCount)
                        .map(index -> (index / 3 + index % 3) % 3)
                        .toArray(),
                List.of(moves));
    }

    public NavigableMap<Long, byte[]> getOutboxes(int shard) {
        return outboxesByShard.computeIfAbsent(shard, unused -> new TreeMap<>());
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        requests.add((StorageMessage) message);
        if (message instanceof StorageMessage.ReadRequest request) {
            answerReads(senderName, request);
        } else if (message instanceof StorageMessage.StageRequest request) {
            sendLater(senderName, stageSegments(request));
        } else if (message instanceof StorageMessage.StageQuery query && status == Status.OK) {
            answerQuery(senderName, query);
        } else if (message instanceof StorageMessage.ScanRequest request) {
            ByteWriter page = new ByteWriter();
            if (largeCellBytes > 0) {
                Entries.writeKey(page, request.fromKey(), 0, request.fromKey().length);
                Entries.writeCell(page, request.fromKey(), 0, request.fromKey().length, State.NO_EXPIRY);
            }
            sendLater(
                    senderName,
                    new StorageMessage.ScanResponse(
                            request.client(), request.requestId(), status, page.toByteArray(), true));
        } else if (message instanceof StorageMessage.OutboxRequest request) {
            sendLater(senderName, readOutboxes(request));
        }
    }

    private StorageMessage.Outbox createOutbox(long epoch, byte[] bytes) {
        var outbox = new StorageMessage.Outbox(epoch, bytes);
        if (changedOutboxCount > 0) {
            changedOutboxCount--;
            bytes[bytes.length - 1] = (byte) (bytes[bytes.length - 1] ^ 1);
        }
        return outbox;
    }

    /** Refuses, as a real node does, if it lacks one of the epochs that a peer holds. */
    private StorageMessage readOutboxes(StorageMessage.OutboxRequest request) {
        long throughEpoch = Math.min(request.through().epoch(), request.afterEpoch() + random.nextInt(1, 4));
        Function<FakeStorageNode, Map<Long, byte[]>> findPage =
                storage -> storage.getOutboxes(request.shard()).subMap(request.afterEpoch(), false, throughEpoch, true);
        Map<Long, byte[]> page = findPage.apply(this);
        boolean isLagging = peers.stream().anyMatch(peer -> findPage.apply(peer).size() > page.size());
        List<StorageMessage.Outbox> outboxes = page.entrySet().stream()
                .filter(entry -> entry.getValue().length > 0)
                .map(entry -> createOutbox(entry.getKey(), entry.getValue().clone()))
                .toList();
        return new StorageMessage.OutboxResponse(
                request.client(), request.requestId(), isLagging ? Status.UNAVAILABLE : status, throughEpoch, outboxes);
    }

    private StorageMessage stageSegments(StorageMessage.StageRequest request) {
        List<Integer> durableShards = new ArrayList<>();
        for (StorageMessage.Segment segment : request.decodeSegments()) {
            NavigableMap<Long, byte[]> outboxes = getOutboxes(segment.shard());
            boolean hasParent =
                    request.parent().attempt() < request.checkpoint().attempt()
                            || outboxes.containsKey(request.parent().epoch());
            if (status == Status.OK && hasParent) {
                outboxes.put(request.checkpoint().epoch(), segment.outbox());
                durableShards.add(segment.shard());
            }
        }
        int[] shards = durableShards.stream().mapToInt(Integer::intValue).toArray();
        return new StorageMessage.StageResponse(
                request.client(), request.requestId(), request.checkpoint(), status, shards);
    }

    private void answerQuery(String senderName, StorageMessage.StageQuery query) {
        IntPredicate isStaged =
                shard -> getOutboxes(shard).containsKey(query.checkpoint().epoch());
        node.getTransport()
                .sendMessage(
                        senderName,
                        new StorageMessage.SegmentsMissing(
                                query.client(),
                                query.requestId(),
                                query.checkpoint(),
                                IntStream.of(query.shards())
                                        .filter(isStaged.negate())
                                        .toArray()));
        sendLater(
                senderName,
                new StorageMessage.StageResponse(
                        query.client(),
                        query.requestId(),
                        query.checkpoint(),
                        status,
                        IntStream.of(query.shards()).filter(isStaged).toArray()));
    }

    private void answerReads(String senderName, StorageMessage.ReadRequest request) {
        ByteReader reads = new ByteReader(request.reads());
        while (reads.getRemainingBytes() > 0) {
            readCount++;
            ByteWriter result = new ByteWriter();
            result.writeVarLong(reads.readVarLong());
            reads.readVarInt();
            byte[] key = reads.readSizedBytes();
            if (largeCellBytes > 0) {
                result.writeVarLong(largeCellBytes);
                sendLater(
                        senderName,
                        new StorageMessage.ReadResponse(request.client(), Status.TOO_LARGE, result.toByteArray()));
                continue;
            }
            if (returnsWrongValues) {
                key[0] = (byte) (key[0] ^ 1);
            }
            if (status == Status.OK) {
                Entries.writeCell(result, key, 0, key.length, State.NO_EXPIRY);
            }
            sendLater(
                    senderName, new StorageMessage.ReadResponse(request.client(), status, result.toByteArray(), load));
        }
    }

    private void sendLater(String receiverName, Message response) {
        long delayNanos = status == Status.OK ? latency.applyAsLong(random) : 0;
        node.getMainLoop().schedule(delayNanos, () -> node.getTransport().sendMessage(receiverName, response));
    }
}
