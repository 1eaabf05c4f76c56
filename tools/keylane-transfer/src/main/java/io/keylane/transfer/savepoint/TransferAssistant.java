package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Carries a part of the bytes of a savepoint or restore that a command on another machine leads. */
public final class TransferAssistant {
    private final ClusterAccess access;
    private final SavepointAccess savepointAccess;
    private final AtomicLong copiedBytes = new AtomicLong();

    public TransferAssistant(ClusterAccess access, SavepointAccess savepointAccess) {
        this.savepointAccess = savepointAccess;
        this.access = access;
    }

    /** Returns the bytes that it has copied, once a transfer has succeeded. After a failed one, it waits for the next. */
    public long assistTransfer(Path workDirectory) throws IOException {
        // Once only: a repeated command can succeed while this process still waits for the killed one.
        Optional<String> earlierSuccess = TransferGroup.readLastSuccess(workDirectory);
        while (true) {
            TransferGroup group =
                    TransferGroup.joinGroup(workDirectory, earlierSuccess).orElse(null);
            if (group == null) {
                return copiedBytes.get();
            }
            try (group) {
                Optional<TransferPlan> plan = group.readPlan();
                if (plan.isPresent()) {
                    runPlan(group, plan.get());
                }
            } catch (ClusterUnavailableException exception) {
                System.err.println(exception.getMessage() + ". The other machines continue without this one.");
            } catch (IOException exception) {
                // The leader deletes the unfinished files of the runs that it has taken over.
                boolean isTakenOver = exception instanceof NoSuchFileException missing
                        && RunFile.isPartialFile(Path.of(missing.getFile()));
                if (!isTakenOver && !group.isFinished()) {
                    throw exception;
                }
            }
            // Joining again would take shards that this machine cannot copy.
            while (group.hasLeader()) {
                Polling.sleepFor(TransferGroup.HEARTBEAT_INTERVAL);
            }
            if (group.isFinished()) {
                return copiedBytes.get();
            }
        }
    }

    private void runPlan(TransferGroup group, TransferPlan plan) throws IOException {
        if (!plan.compressorVersion().equals(RunFile.COMPRESSOR_VERSION)) {
            throw new StartupException("All machines must run the same release: compressor_version=%s, expected %s"
                    .formatted(RunFile.COMPRESSOR_VERSION, plan.compressorVersion()));
        } else if (!Files.isDirectory(Path.of(plan.address()))) {
            throw new StartupException(
                    "The savepoint %s must be on a file system that all machines mount at the same path"
                            .formatted(plan.address()));
        }
        Path directory = Path.of(plan.address());
        var storage = new SavepointDirectory(directory, savepointAccess);
        if (plan.isRestore()) {
            SavepointManifest manifest = SavepointManifest.readManifest(storage);
            if (manifest.computeChecksum() != plan.manifestChecksum()) {
                throw new StartupException(
                        "This machine has another savepoint at %s than the one that is being restored"
                                .formatted(directory));
            }
            SavepointRuns runs = Objects.requireNonNull(manifest.runs());
            new RestoreScheduler(access, plan, new RunSource(storage, runs), group, copiedBytes)
                    .restoreShards(() -> group.readPlan().map(TransferPlan::placement));
            return;
        }
        Path baseDirectory =
                Optional.ofNullable(plan.baseAddress()).map(Path::of).orElse(null);
        SavepointRuns baseRuns = baseDirectory == null
                ? SavepointRuns.NONE
                : SavepointBase.readBase(new SavepointDirectory(baseDirectory, savepointAccess))
                        .runs();
        var downloader = new RunDownloader(directory, baseDirectory, storage.unwrapKey(plan.wrappedKey()), false);
        new SharedDownload(
                        group,
                        plan.placement().getShardCount(),
                        new ShardCopier(access, plan, baseRuns, downloader, copiedBytes))
                .assistLeader();
    }
}
