package io.keylane.transfer.load;

import io.keylane.admin.ClusterClient;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.PinnedScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an import for another version than the one whose workers would continue with it. They would run it as a
 * rollback, which discards the imported values of the fields that they lack.
 */
public final class RunningVersionGuard {
    private RunningVersionGuard() {}

    /** {@code declared} has the schemas of the command's version of the job. */
    public static void checkWorkers(
            ClusterClient client, String jobName, StateCatalog imported, List<StateSchema> declared) {
        if (client.describeCluster().jobs().stream().noneMatch(job -> job.name().equals(jobName))) {
            return;
        }
        StatusResponse status = client.getStatus();
        if (status.workers().stream().noneMatch(StatusResponse.WorkerStatus::isPossiblyAlive)
                || (status.lastCheckpoint() == null && status.jobState() != JobState.RUNNING)) {
            return;
        }
        StateCatalog running;
        try {
            running = PinnedScan.readCatalog(client);
        } catch (StartupException exception) {
            // A job whose log entries are lost has no checkpoint to pin, and the import is its repair.
            if (status.jobState() == JobState.FAILED) {
                return;
            }
            throw exception;
        }
        checkCatalogs(running, imported, declared);
    }

    /**
     * Workers that cannot read {@code imported} are refused, and so change nothing. Those that only lack a state may have
     * confirmed its removal. A state is also accepted if
     * {@code declared} has the running format: a savepoint of any other version is then restored for these workers.
     */
    static void checkCatalogs(StateCatalog running, StateCatalog imported, List<StateSchema> declared) {
        // A stored backfill is history, and does not show whether the workers declare it.
        List<StateSchema> runningSchemas = running.schemas().stream()
                .filter(schema -> !schema.isRemoved())
                .map(schema -> schema.withMissedInput(null))
                .toList();
        if (imported.findConflict(runningSchemas) != null) {
            return;
        }
        for (StateSchema schema : imported.schemas()) {
            String runningFormat = findValueFormat(runningSchemas, schema);
            String declaredFormat = findValueFormat(declared, schema);
            if (!schema.isRemoved() && declaredFormat != null && isRemoved(running, schema)) {
                throw new StartupException(
                        ("Nothing was imported: the running workers have removed state='%s' of operator='%s', which the"
                                        + " import has. Upgrade the job first, or end its workers and start the new"
                                        + " version after the import")
                                .formatted(schema.state(), schema.operator()));
            } else if (runningFormat != null
                    && declaredFormat != null
                    && !runningFormat.equals(schema.valueFormat())
                    && !runningFormat.equals(declaredFormat)) {
                throw new StartupException(
                        ("Nothing was imported: the running workers declare state='%s' of operator='%s' with format='%s',"
                                        + " but the import has format='%s'. Upgrade the job first, or end its workers"
                                        + " and start the new version after the import")
                                .formatted(schema.state(), schema.operator(), runningFormat, declaredFormat));
            }
        }
    }

    private static boolean isRemoved(StateCatalog catalog, StateSchema state) {
        return catalog.schemas().stream().anyMatch(schema -> schema.isRemoved() && isSameState(schema, state));
    }

    private static boolean isSameState(StateSchema first, StateSchema second) {
        return first.operator().equals(second.operator()) && first.state().equals(second.state());
    }

    private static @Nullable String findValueFormat(List<StateSchema> schemas, StateSchema state) {
        return schemas.stream()
                .filter(schema -> !schema.isRemoved() && isSameState(schema, state))
                .map(StateSchema::valueFormat)
                .findFirst()
                .orElse(null);
    }
}
