package io.keylane.stateclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** One client of six shards and four fake storage nodes, of which the last holds no shard. */
public final class ClientFixture {
    public static final int SHARD_COUNT = 6;
    public static final CheckpointId PARENT = new CheckpointId(1, 10);

    public final SimulatedCluster cluster;
    public final List<FakeStorageNode> nodes;
    final MeterRegistry registry = new SimpleMeterRegistry();
    final ReplicaReader reader;
    final StateClient client;
    public final ClientContext context;
    final List<Long> latencyMillis = new ArrayList<>();
    /** Reads go to this many shards in turn. */
    int readShardCount = SHARD_COUNT;

    public BiConsumer<String, StorageMessage> responseListener = (senderName, response) -> {};
    boolean areReadsUrgent = true;
    int issuedReadCount;
    int completedReadCount;

    public ClientFixture(long seed, ClientSettings settings) {
        cluster = new SimulatedCluster(seed);
        nodes = FakeStorageNode.startNodes(cluster, 4);
        SimulatedNode worker = cluster.startNode("worker");
        context = new ClientContext(
                worker.getMainLoop(), worker.getTransport(), new StorageMessage.Client(1, 2, 0), settings);
        var placement = FakeStorageNode.createPlacement(1, SHARD_COUNT);
        reader = new ReplicaReader(context, 2, PARENT, placement);
        client = reader.createClient(0, registry);
        worker.getTransport().setHandler(new MessageHandler() {
            @Override
            public void handleMessage(String senderName, Message message) {
                reader.handleResponse((StorageMessage) message);
                responseListener.accept(senderName, (StorageMessage) message);
            }

            @Override
            public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
                reader.handleSessionReset(nodeName);
            }
        });
    }

    void issueReads(int readCount) {
        issueReads(client, readCount);
    }

    void issueReads(StateClient taskClient, int readCount) {
        taskClient.readEntries(createReads(readCount));
        taskClient.flushReads();
    }

    ReadBatch createReads(int readCount) {
        issuedReadCount += readCount;
        return new CheckedReads(issuedReadCount - readCount, readCount, cluster.getNanos());
    }

    /** Issues 10,000 reads per second for {@code durationMillis}, and returns their sorted latencies. */
    List<Long> runLoad(int durationMillis) {
        latencyMillis.clear();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 2) {
            issueReads(20);
            cluster.runFor(Duration.ofMillis(2));
        }
        waitForReads();
        return latencyMillis.stream().sorted().toList();
    }

    void waitForReads() {
        cluster.runUntil(() -> completedReadCount == issuedReadCount, Duration.ofSeconds(60));
    }

    double getCount(String meterName) {
        return registry.get(meterName).meter().measure().iterator().next().getValue();
    }

    /** Asserts that each read is answered once, with its own value. */
    private final class CheckedReads implements ReadBatch {
        private final int firstNumber;
        private final long startNanos;
        private final boolean isUrgent = areReadsUrgent;
        private final boolean[] isAnswered;

        CheckedReads(int firstNumber, int readCount, long startNanos) {
            this.firstNumber = firstNumber;
            this.startNanos = startNanos;
            isAnswered = new boolean[readCount];
        }

        @Override
        public int getReadCount() {
            return isAnswered.length;
        }

        @Override
        public int getShard(int readIndex) {
            return (firstNumber + readIndex) % readShardCount;
        }

        @Override
        public byte[] getKey(int readIndex) {
            assertThat(isAnswered[readIndex]).isFalse();
            ByteWriter key = new ByteWriter();
            key.writeInt(firstNumber + readIndex);
            return key.toByteArray();
        }

        @Override
        public boolean isUrgent() {
            return isUrgent;
        }

        @Override
        public void handleCell(int readIndex, byte[] array, int offset, int length) {
            EntryCursor cursor = new EntryCursor();
            cursor.readCell(new ByteReader(array, offset, length));
            assertThat(new ByteReader(array, cursor.getValueOffset(), cursor.getValueLength()).readInt())
                    .isEqualTo(firstNumber + readIndex);
            assertThat(isAnswered[readIndex]).isFalse();
            isAnswered[readIndex] = true;
            completedReadCount++;
            latencyMillis.add((cluster.getNanos() - startNanos) / FakeStorageNode.MILLISECOND);
        }
    }
}
