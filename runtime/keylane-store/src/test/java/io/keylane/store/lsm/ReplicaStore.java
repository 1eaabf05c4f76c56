package io.keylane.store.lsm;

import io.keylane.protocol.message.RunMessage.Purpose;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.store.RunExchange;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import java.util.List;

/** One of several stores that share runs, with the same role for each of its shards. */
record ReplicaStore(LsmStateStore store, SimulatedStoreDisk disk, MeterRegistry meters) implements AutoCloseable {
    static final int SHARD_COUNT = 3;
    static final long HASH_SEED = 7;

    static ReplicaStore open(SimulatedStoreDisk disk, long cacheBytes, long hashSeed, Role role) {
        MeterRegistry meters = new SimpleMeterRegistry();
        ReplicaStore replica = new ReplicaStore(LsmStateStore.open(disk, cacheBytes, hashSeed, meters), disk, meters);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            replica.getExchange().setRole(shard, role);
        }
        return replica;
    }

    RunExchange getExchange() {
        return store.getRunExchange().orElseThrow();
    }

    RunRequest createRequest() {
        return new RunRequest(
                0,
                Purpose.SHARING,
                store.getRunFormat(),
                getExchange()
                        .createQueries(Arrays.stream(getExchange().listWaitingShards())
                                .boxed()
                                .toList()));
    }

    void acceptPages(RunRequest request, List<RunPage> pages) {
        for (int index = 0; index < pages.size(); index++) {
            getExchange().acceptPage(request.queries().get(index), pages.get(index));
        }
    }

    /** Runs one round trip, and returns whether this store had no query. */
    boolean fetchRuns(ReplicaStore producer, int maxBytes) {
        RunRequest request = createRequest();
        acceptPages(request, producer.getExchange().answerRequest(request, maxBytes));
        return request.queries().isEmpty();
    }

    long getMeter(String name) {
        return (long) meters.get("keylane.store." + name)
                .meter()
                .measure()
                .iterator()
                .next()
                .getValue();
    }

    @Override
    public void close() {
        store.close();
    }
}
