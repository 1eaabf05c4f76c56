package io.keylane.chaos.cases;

import com.fasterxml.jackson.annotation.JsonValue;
import io.keylane.chaos.cluster.KafkaUnderTest;
import io.keylane.chaos.fault.FaultType;
import java.util.Locale;
import java.util.Map;

/** The cases of {@code --cases}, which docs/internals/chaos.md describes. */
@SuppressWarnings("ImmutableEnumChecker") // The scripts have no state.
public enum FaultCase {
    THROTTLED_WORKER(WorkerCases::throttleWorker),
    STARVED_WORKER(WorkerCases::starveWorker),
    SEVERELY_STARVED_WORKER(WorkerCases::starveWorkerSeverely),
    FLAPPING_WORKER(WorkerCases::pauseWorkerRepeatedly),
    KILLED_WORKER(WorkerCases::killWorker),
    EQUALLY_SLOW_WORKERS(WorkerCases::throttleAllWorkers),
    CPU_SATURATION(WorkerCases::saturateCores),
    STORAGE_CUT(trial -> NetworkCases.cutWorkerFromStorage(trial, FaultType.PARTITION)),
    STORAGE_CUT_INBOUND(trial -> NetworkCases.cutWorkerFromStorage(trial, FaultType.INBOUND_PARTITION)),
    STORAGE_CUT_OUTBOUND(trial -> NetworkCases.cutWorkerFromStorage(trial, FaultType.OUTBOUND_PARTITION)),
    PEER_CUT(trial -> NetworkCases.cutWorkerFromPeer(trial, FaultType.PARTITION)),
    PEER_CUT_ONE_WAY(trial -> NetworkCases.cutWorkerFromPeer(trial, FaultType.OUTBOUND_PARTITION)),
    LEADER_CUT(trial -> NetworkCases.cutLeaderFromWorkers(trial, FaultType.PARTITION)),
    LEADER_CUT_INBOUND(trial -> NetworkCases.cutLeaderFromWorkers(trial, FaultType.INBOUND_PARTITION)),
    LEADER_CUT_OUTBOUND(trial -> NetworkCases.cutLeaderFromWorkers(trial, FaultType.OUTBOUND_PARTITION)),
    KAFKA_CUT(NetworkCases::cutWorkersFromKafka),
    PAUSED_BROKER(trial -> BrokerCases.failInputLeader(trial, KafkaUnderTest.BrokerFault.PAUSED)),
    DEPOSED_INPUT_LEADER(trial -> BrokerCases.failInputLeader(trial, KafkaUnderTest.BrokerFault.DEPOSED)),
    DEPOSED_PROGRESS_LEADER(BrokerCases::deposeProgressLeader),
    PAUSED_UNTUNED_BROKER(trial -> BrokerCases.failUntunedInputLeader(trial, KafkaUnderTest.BrokerFault.PAUSED)),
    DEPOSED_UNTUNED_BROKER(trial -> BrokerCases.failUntunedInputLeader(trial, KafkaUnderTest.BrokerFault.DEPOSED)),
    KAFKA_OUTAGE(BrokerCases::pauseAllBrokers),
    ZONE_CUT(NetworkCases::cutZone),
    REBOOTED_STORAGE_NODE(ShardMoveCases::rebootNode),
    MOVES_BESIDE_FULL_DISK(ShardMoveCases::moveShardsBesideFullDisk),
    MOVES_UNDER_LOAD(ShardMoveCases::moveShardsUnderLoad),
    SLOW_STORAGE_NODE(StorageCases::delayNode),
    FULL_DISK(StorageCases::fillDisk),
    WIPED_STORAGE_NODE(StorageCases::wipeNode),
    FLIPPED_BITS(StorageCases::flipBits),
    DIVERGENT_REPLICA(StorageCases::plantDivergence),
    HOT_KEY(RecordCases::sendHotKey),
    SLOW_KEY_BACKLOG(RecordCases::sendSlowKeyBacklog),
    INVALID_RECORDS(RecordCases::sendInvalidRecords),
    INTERRUPTED_UPGRADE(OperationCases::interruptUpgrade),
    EXPORT_DURING_RESTART(OperationCases::exportDuringRestart),
    KILLS_DURING_RESCALE(trial -> OperationCases.killNodesDuring(trial, FaultType.RESCALE)),
    KILLS_DURING_SHARD_MOVE(trial -> OperationCases.killNodesDuring(trial, FaultType.DECOMMISSION)),
    KILLS_DURING_SAVEPOINT(trial -> OperationCases.killNodesDuring(trial, FaultType.SAVEPOINT)),
    KILLS_DURING_UPGRADE(trial -> OperationCases.killNodesDuring(trial, FaultType.UPGRADE)),
    LARGE_VALUES(RecordCases::sendLargeValues);

    private interface Script {
        /** Injects the faults, ends them, and states the requirements. */
        void runScript(Trial trial) throws Exception;
    }

    private final Script script;

    FaultCase(Script script) {
        this.script = script;
    }

    /** Returns the settings in which the case needs the cluster to differ from the defaults. */
    public Map<String, String> getSettings() {
        return switch (this) {
            case WIPED_STORAGE_NODE -> Map.of("storage.log-flush-size", "32MiB", "storage.log-retention-size", "4MiB");
            case FLIPPED_BITS, DIVERGENT_REPLICA ->
                Map.of("storage.log-flush-size", "8MiB", "storage.scrub-interval", "20s");
            default -> Map.of();
        };
    }

    /** Returns the properties in which the case needs the brokers to differ from the recommended ones. */
    public Map<String, String> getKafkaProperties() {
        return switch (this) {
            case PAUSED_UNTUNED_BROKER, DEPOSED_UNTUNED_BROKER -> BrokerCases.UNTUNED_PROPERTIES;
            default -> Map.of();
        };
    }

    public int getMinStorageNodeCount() {
        return switch (this) {
            case MOVES_BESIDE_FULL_DISK -> 6;
            case MOVES_UNDER_LOAD, KILLS_DURING_SHARD_MOVE -> 4;
            default -> 3;
        };
    }

    void runCase(Trial trial) throws Exception {
        script.runScript(trial);
    }

    @Override
    @JsonValue
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
