package io.keylane.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RunMessage;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.SealNotice;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.replica.JobControl.CommitRate;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.StorageMetrics;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.store.RunExchange;
import io.keylane.store.RunExchange.Role;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One shard on the first three of four nodes, whose stores are scripted. */
class RunSharingTest {
    private static final int JOB_ID = 5;
    private static final long SHARD = ShardReplica.toStoreShard(JOB_ID, 0);
    private static final List<String> NODES = List.of("a", "b", "c", "d");

    private final SimulatedCluster simulation = new SimulatedCluster(1);
    private final List<ScriptedExchange> stores = new ArrayList<>();
    private final List<RunSharing> services = new ArrayList<>();

    private static final class ScriptedExchange implements RunExchange {
        final List<Long> sealEpochs = new ArrayList<>();
        Role role = Role.INDEPENDENT;
        String firstReplica;
        boolean isDue;
        int missingPageCount;
        int answeredCount;
        int abandonedCount;

        @Override
        public void setRole(long shard, Role newRole) {
            role = newRole;
        }

        @Override
        public void setStandby(long shard, String newFirstReplica) {
            firstReplica = newFirstReplica;
        }

        @Override
        public long[] takeDueShards() {
            long[] shards = isDue ? new long[] {SHARD} : new long[0];
            isDue = false;
            return shards;
        }

        @Override
        public void scheduleSeals(SealNotice notice) {
            sealEpochs.add(notice.sealEpoch());
        }

        @Override
        public void expireWaits(long maxWaitNanos) {}

        @Override
        public long[] listWaitingShards() {
            return missingPageCount > 0 ? new long[] {SHARD} : new long[0];
        }

        @Override
        public void setMergeBarriers(Map<Long, Long> epochsByShard) {}

        @Override
        public List<RunQuery> createQueries(List<Long> shards) {
            return List.of(new RunQuery(shards.get(0), List.of(), 0, 0));
        }

        @Override
        public List<RunPage> answerRequest(RunRequest request, int maxBytes) {
            answeredCount++;
            return List.of(RunPage.createEmpty(Availability.AVAILABLE));
        }

        @Override
        public void acceptPage(RunQuery query, RunPage page) {
            missingPageCount--;
        }

        @Override
        public void abandonCopies(long shard) {
            abandonedCount++;
            missingPageCount = 0;
        }
    }

    private void startNodes(StorageSettings settings) {
        Placement placement = new Placement(
                1, NODES.stream().map(SimulatedNode::createEndpoint).toList(), new int[] {0, 1, 2}, List.of());
        for (String name : NODES) {
            SimulatedNode node = simulation.startNode(name);
            ScriptedExchange store = new ScriptedExchange();
            StorageMetrics metrics = new StorageMetrics(new SimpleMeterRegistry());
            StorageContext context = new StorageContext(node, settings, metrics, new SimulatedDisk(), failure -> {
                throw failure;
            });
            context.openStore(new SimulatedDisk());
            RunSharing service = new RunSharing(context, store);
            node.getTransport().setHandler((sender, message) -> service.handleMessage(sender, (RunMessage) message));
            service.updatePlacement(JOB_ID, placement);
            stores.add(store);
            services.add(service);
        }
        runMaintenance(1);
    }

    /** Each round takes 100 ms. */
    private void runMaintenance(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            services.forEach(service -> service.runMaintenance(Map.of(), List.of(new CommitRate(JOB_ID, 40, 8))));
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    @Test
    void assignsRolesByPlacementUntilJobIsDeleted() {
        startNodes(StorageSettings.DEFAULT);
        assertThat(stores)
                .extracting(store -> store.role)
                .containsExactly(Role.PRODUCER, Role.CONSUMER, Role.CONSUMER, Role.INDEPENDENT);
        assertThat(stores).extracting(store -> store.firstReplica).containsExactly(null, "a", null, null);
        services.forEach(service -> service.deleteJob(JOB_ID));
        runMaintenance(1);
        assertThat(stores).allMatch(store -> store.role == Role.INDEPENDENT);
    }

    @Test
    void makesAllReplicasProducersWhenCopiesAreDisabled() {
        startNodes(StorageSettings.DEFAULT.withRunCopies(false));

        assertThat(stores)
                .extracting(store -> store.role)
                .containsExactly(Role.PRODUCER, Role.PRODUCER, Role.PRODUCER, Role.INDEPENDENT);
    }

    @Test
    void announcesOneEpochToAllReplicas() {
        startNodes(StorageSettings.DEFAULT);
        stores.get(2).isDue = true;
        runMaintenance(2);
        assertThat(stores.subList(0, 3)).allMatch(store -> store.sealEpochs.equals(List.of(45L)));
        assertThat(stores.get(3).sealEpochs).isEmpty();
    }

    @Test
    void fetchesConsecutivePagesWithoutWaitingForMaintenance() {
        startNodes(StorageSettings.DEFAULT);
        stores.get(1).missingPageCount = 3;
        runMaintenance(1);
        assertThat(stores.get(1).missingPageCount).isZero();
        assertThat(stores.get(0).answeredCount).isEqualTo(3);
    }

    @Test
    void abandonsCopiesWhileProducerIsUnreachableAndResumesAfterwards() {
        startNodes(StorageSettings.DEFAULT);
        ScriptedExchange consumer = stores.get(1);
        simulation.getNetwork().isolateNode("a");
        consumer.missingPageCount = 1;
        runMaintenance(9);
        assertThat(consumer.abandonedCount).isZero();
        runMaintenance(3);
        assertThat(consumer.abandonedCount).isOne();

        simulation.getNetwork().healPartitions();
        runMaintenance(11);
        assertThat(stores.get(0).answeredCount).as("the abandoned request").isOne();
        consumer.missingPageCount = 1;
        runMaintenance(1);
        assertThat(consumer.abandonedCount).isOne();
        assertThat(stores.get(0).answeredCount).isEqualTo(2);
    }
}
