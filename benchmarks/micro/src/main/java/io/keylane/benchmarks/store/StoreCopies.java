package io.keylane.benchmarks.store;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import java.util.List;

/** Copies runs between two stores of one process, page by page as a repair or restore does. */
final class StoreCopies {
    private StoreCopies() {}

    /** Without {@code isRestore}, the stores must have the same hash seed. */
    static void copyShards(StateStore source, StateStore target, boolean isRestore) {
        for (long shard : source.listShards()) {
            try (ShardSnapshot snapshot = source.openSnapshot(shard)) {
                ShardImport copy = isRestore
                        ? target.openRestore(shard, snapshot.getPosition(), snapshot.listRuns())
                        : target.openImport(shard, snapshot.getPosition(), snapshot.listRuns());
                while (!copy.isComplete()) {
                    RunQuery query = copy.createQueries().get(0);
                    copy.acceptPage(query, snapshot.readRun(query, RunPage.MAX_BYTES));
                }
                target.finishImports(List.of(copy));
            }
        }
    }
}
