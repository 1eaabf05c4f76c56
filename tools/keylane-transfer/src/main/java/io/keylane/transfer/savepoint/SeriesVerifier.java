package io.keylane.transfer.savepoint;

import io.keylane.node.StartupException;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Decides which savepoints of a {@link SavepointSeries} can be restored. It reads a run once, however many of them share it. Not thread-safe. */
final class SeriesVerifier {
    private final SavepointSeries.Round round;
    private final RunVerifier runVerifier;
    private final Set<Object> verifiedRunIdentities = ConcurrentHashMap.newKeySet();

    /** {@code round} has just succeeded. */
    SeriesVerifier(SavepointSeries.Round round, RunVerifier runVerifier) {
        this.round = round;
        this.runVerifier = runVerifier;
    }

    /** Returns false, and prints the cause, unless {@code storage} is proven to be an intact savepoint of the series' job instance. */
    boolean isValid(SavepointStorage storage) {
        try (var unused = storage.lockForReading(SavepointLock.DEFAULT_TIMEOUT)) {
            SavepointManifest manifest = SavepointManifest.readManifest(storage);
            SavepointRuns runs = manifest.runs();
            if (runs == null || !manifest.jobInstanceId().equals(round.jobInstanceId())) {
                throw new StartupException("It has job_instance_id=" + manifest.jobInstanceId());
            }
            PendingErasures.readErasures(storage, manifest);
            storage.checkRunsRetained(runs);
            verifyRuns(new RunSource(storage, runs));
            return true;
        } catch (IOException | StartupException exception) {
            System.err.printf(
                    "%s does not count for --keep: %s%n", storage, ObjectStoreException.describeFailure(exception));
            return false;
        }
    }

    private void verifyRuns(RunSource source) throws IOException {
        SavepointStorage storage = source.storage();
        Set<SavedRun> sharedRuns = storage.toString().equals(round.storage().toString()) ? readBaseRuns() : Set.of();
        List<Futures.Task> tasks = new ArrayList<>();
        for (int shard = 0; shard < source.runs().shards().size(); shard++) {
            for (SavedRun run : source.runs().shards().get(shard)) {
                int runShard = shard;
                tasks.add(() -> {
                    Object identity = storage.readRunIdentity(runShard, run);
                    if (!sharedRuns.contains(run) && !verifiedRunIdentities.contains(identity)) {
                        runVerifier.verifyRun(storage, runShard, run, source.key());
                    }
                    verifiedRunIdentities.add(identity);
                });
            }
        }
        Futures.runTasks(tasks, runVerifier.getStreamCount(storage));
    }

    /** The round has read those that it shares. */
    private Set<SavedRun> readBaseRuns() throws IOException {
        SavepointStorage base = round.base();
        try {
            return base == null
                    ? Set.of()
                    : Set.copyOf(SavepointBase.readBase(base).runs().listRuns());
        } catch (StartupException deletedOrDamaged) {
            return Set.of();
        }
    }
}
