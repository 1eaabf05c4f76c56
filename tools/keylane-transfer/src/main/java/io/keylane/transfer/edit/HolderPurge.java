package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.ErasureScope.Holder;
import io.keylane.node.StartupException;
import io.keylane.transfer.editor.DiskPurge;
import io.keylane.transfer.editor.KeyEraser;
import io.keylane.transfer.session.ToolSession;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Purges one erasure from each storage node that may hold its entries. It starts again whenever those nodes change. */
final class HolderPurge {
    private static final Duration SCOPE_INTERVAL = Duration.ofSeconds(1);

    private final ClusterClient client;
    private final String jobName;
    private final int jobId;
    private final KeyEraser.Erasure erasure;
    private final ProgressReporter progress;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();

    HolderPurge(
            ClusterClient client,
            String jobName,
            int jobId,
            KeyEraser.Erasure erasure,
            Duration timeout,
            ProgressReporter progress) {
        this.client = client;
        this.jobName = jobName;
        this.jobId = jobId;
        this.erasure = erasure;
        this.timeout = timeout;
        this.progress = progress;
    }

    /** Returns the names of the removed holders, which it could not purge. */
    List<String> purgeHolders() throws IOException {
        while (true) {
            ErasureScope scope = readScope();
            List<Holder> holders = listReachableHolders(scope);
            String unknownNames = holders.stream()
                    .filter(holder -> holder.endpoint() == null)
                    .map(holder -> holder.name() + " (an answer)")
                    .collect(Collectors.joining(", "));
            if (!unknownNames.isEmpty()) {
                requireTimeLeft(unknownNames);
                progress.recordWait(unknownNames);
                Polling.sleepFor(SCOPE_INTERVAL);
            } else if (tryPurge(holders, scope.deletedJobIds())) {
                return scope.holders().stream()
                        .filter(Holder::isRemoved)
                        .map(Holder::name)
                        .toList();
            }
        }
    }

    /** @throws StartupException if another job has taken the name, and so may have the keys again */
    ErasureScope readScope() {
        ErasureScope scope = client.describeErasureScope(jobName);
        if (scope.jobId() != jobId) {
            throw new StartupException(
                    "job='%s' was replaced or deleted during the erasure, so the keys may remain: repeat the command"
                            .formatted(jobName));
        }
        return scope;
    }

    private static List<Holder> listReachableHolders(ErasureScope scope) {
        return scope.holders().stream().filter(holder -> !holder.isRemoved()).toList();
    }

    /** Returns false if the holders have changed: a new one may have copied a run before its source rewrote it. */
    private boolean tryPurge(List<Holder> holders, int[] deletedJobIds) throws IOException {
        try (ToolSession session = new ToolSession(client.getAccess())) {
            var purge = new DiskPurge(
                    session.getEnvironment(),
                    jobId,
                    listNames(holders, true),
                    erasure.checkpoint(),
                    erasure.shards(),
                    listNames(holders, false),
                    deletedJobIds);
            holders.forEach(holder -> session.getEnvironment()
                    .getTransport()
                    .registerEndpoint(Objects.requireNonNull(holder.endpoint())));
            CompletableFuture<Boolean> result = session.submitStep(purge::startPurge);
            while (true) {
                boolean isComplete = true;
                try {
                    session.awaitStep(result, SCOPE_INTERVAL, purge::getWaitReason, progress);
                } catch (ClusterUnavailableException stillRunning) {
                    isComplete = false;
                    requireTimeLeft(purge.getWaitReason());
                }
                if (!holders.equals(listReachableHolders(readScope()))) {
                    return false;
                } else if (isComplete) {
                    return true;
                }
            }
        }
    }

    private static List<String> listNames(List<Holder> holders, boolean isInPlacement) {
        return holders.stream()
                .filter(holder -> holder.isInPlacement() == isInPlacement)
                .map(Holder::name)
                .toList();
    }

    private void requireTimeLeft(String waitReason) {
        if (System.nanoTime() - startNanos >= timeout.toNanos()) {
            throw new StartupException("Waited %d s for %s. Their disks may still hold the keys: repeat the command"
                    .formatted(timeout.toSeconds(), waitReason));
        }
    }
}
