package io.keylane.coordinator.raft;

import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.node.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Forwards what Ratis applies to the listener on the main loop, in order, and stores the listener's snapshots. A
 * snapshot file is the snapshot followed by its CRC32C.
 */
final class RatisStateMachine extends BaseStateMachine {
    private static final long SNAPSHOT_TIMEOUT_SECONDS = 30;

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final Consumer<Consumer<ReplicatedLog.Listener>> dispatcher;
    private final Consumer<String> failureHandler;
    private byte @Nullable [] loadedSnapshot;

    /** @param dispatcher runs an action on the main loop */
    RatisStateMachine(Consumer<Consumer<ReplicatedLog.Listener>> dispatcher, Consumer<String> failureHandler) {
        this.dispatcher = dispatcher;
        this.failureHandler = failureHandler;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    /** Passes the loaded snapshot on. At start, this waits until the log after it has proved to be intact. */
    void restoreLoadedSnapshot() {
        byte[] snapshot = loadedSnapshot;
        loadedSnapshot = null;
        if (snapshot != null) {
            dispatcher.accept(listener -> listener.restoreSnapshot(snapshot));
        }
    }

    @Override
    public void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
        restoreLoadedSnapshot();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
        dispatcher.accept(listener -> listener.applyCommand(command));
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Ratis calls this on the applying thread, so the listener has exactly the entries up to the last applied one. */
    @Override
    public long takeSnapshot() throws IOException {
        TermIndex lastEntry = getLastAppliedTermIndex();
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        dispatcher.accept(listener -> result.complete(listener.createSnapshot()));
        byte[] snapshot;
        try {
            snapshot =
                    result.orTimeout(SNAPSHOT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw new IOException(
                    "The main loop created no snapshot within %d s".formatted(SNAPSHOT_TIMEOUT_SECONDS), e);
        }
        File file = storage.getSnapshotFile(lastEntry.getTerm(), lastEntry.getIndex());
        try (AtomicFileOutputStream output = new AtomicFileOutputStream(file)) {
            output.write(ByteBuffer.allocate(snapshot.length + Integer.BYTES)
                    .put(snapshot)
                    .putInt(computeChecksum(snapshot))
                    .array());
        }
        FileInfo fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        // Ratis does not sync the renames, and purges the log when this method returns.
        PrivateFiles.forcePath(file.toPath().resolveSibling(""));
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, lastEntry));
        return lastEntry.getIndex();
    }

    /** Ratis calls this on the applying thread, at the first entry of the leader's term. */
    @Override
    public void notifyLeaderReady() {
        DivisionInfo info;
        try {
            info = getServer().join().getDivision(getGroupId()).getInfo();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        long term = info.getCurrentTerm();
        dispatcher.accept(listener -> {
            // The loss of this leadership may have been dispatched first, from another thread.
            if (info.isLeader() && info.getCurrentTerm() == term) {
                listener.handleLeadership(term);
            }
        });
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        dispatcher.accept(ReplicatedLog.Listener::handleLeadershipLoss);
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        failureHandler.accept("Cannot write the coordinator log: " + cause);
    }

    @Override
    public void notifyServerShutdown(RoleInfoProto roleInfo, boolean isWholeServer) {
        failureHandler.accept("The Raft server has stopped; its log messages above name the cause");
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo info = storage.loadLatestSnapshot();
        if (info == null) {
            return;
        }
        Path path = info.getFile().getPath();
        byte[] bytes = Files.readAllBytes(path);
        byte[] snapshot = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
        if (snapshot.length == 0 || ByteBuffer.wrap(bytes).getInt(snapshot.length) != computeChecksum(snapshot)) {
            throw new CorruptedFileException(path.toFile(), "The snapshot does not match its checksum");
        }
        loadedSnapshot = snapshot;
        setLastAppliedTermIndex(info.getTermIndex());
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
