package io.keylane.transfer.savepoint;

import io.keylane.transfer.editor.ShardRange;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Rewrites one shard of a savepoint with only some of its entries, through a temporary store. */
final class RunFilter {
    private RunFilter() {}

    /**
     * Adds new runs to {@code update}, and returns those of {@code source} with these for {@code shard}.
     *
     * @param filter returns the entries of a page that remain
     */
    static SavepointRuns filterShard(RunSource source, SavepointUpdate update, int shard, UnaryOperator<byte[]> filter)
            throws IOException {
        SavepointRuns runs = source.runs();
        int outputShard = shard + 1;
        try (var store = new TemporaryStore(update.createTemporaryDirectory(source.key()))) {
            store.loadShard(source, shard);
            store.scanPages(
                    ShardRange.ofShard(shard),
                    (pageShard, page, isLast) -> store.addEntries(outputShard, filter.apply(page)));
            List<List<SavedRun>> shards = new ArrayList<>(runs.shards());
            shards.set(
                    shard,
                    store.saveRuns(
                            outputShard, (run, pageReader) -> update.writeRun(shard, run, source.key(), pageReader)));
            return new SavepointRuns(store.getFormatVersion(), shards, runs.wrappedKey());
        }
    }
}
