package io.keylane.coordinator.raft;

import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.ReportSender;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicated log on Apache Ratis. Call {@link #start} on the main loop, then {@link #open} on another thread. */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);

    /** Covers the file system blocks of the files that record a vote. */
    private static final int VOTE_BYTES = 64 << 10;

    private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
    private static final List<Class<? extends Throwable>> ACCESS_FAILURE_TYPES = List.of(
            FileSystemException.class,
            FileNotFoundException.class,
            OverlappingFileLockException.class,
            VirtualMachineError.class);

    /** The storage nodes that report first may be the few with data of another history. */
    private static final int OUTVOTED_ROUND_COUNT = 5;

    private final Environment environment;
    private final List<String> peerNames;
    private final Path directory;
    private final RaftSettings settings;
    private final Consumer<String> failureHandler;
    private final RaftChannel channel;
    private final RestartGuard guard;
    private final DiskStallDetector diskStall;
    private final DiskProbe diskProbe;
    private final Path probeFile;
    private final Thread queryThread = RaftChannel.createDaemon(this::queryPeers, "raft-restart");
    private final ClientId clientId = ClientId.randomId();
    private @Nullable Listener listener;
    private long nextCallId;
    private long lastMessageNanos;
    /** Non-null while the log is open. */
    private volatile @Nullable RaftServer server;

    /**
     * @param coordinatorNames all coordinators, this one included
     * @param failureHandler receives the reason why the log can no longer work
     */
    public RatisLog(
            Environment environment,
            List<String> coordinatorNames,
            Path directory,
            RaftSettings settings,
            Consumer<String> failureHandler) {
        this.environment = environment;
        this.peerNames = coordinatorNames.stream()
                .filter(name -> !name.equals(environment.getEndpoint().name()))
                .toList();
        this.directory = directory;
        this.settings = settings;
        this.failureHandler = failureHandler;
        this.channel = new RaftChannel(environment.getTransport(), environment.createRandom());
        this.guard = new RestartGuard(peerNames);
        this.diskStall = new DiskStallDetector(settings.electionTimeout().multipliedBy(3), System::nanoTime);
        this.probeFile = directory.resolveSibling(directory.getFileName() + "-probe");
        // A new term preallocates a segment. A larger margin would deny the leadership to followers that can take it.
        this.diskProbe = new DiskProbe(probeFile, settings.segmentBytes() + VOTE_BYTES);
    }

    @Override
    public void start(Listener newListener) {
        listener = newListener;
    }

    /** Loads the log and joins the peers. A corrupt log is set aside: the restart rule makes an empty one safe. */
    public void open() throws IOException {
        requireWritableDisk();
        try {
            TornTailRepair.repairDirectory(
                    getGroupDirectory(), directory.resolveSibling(directory.getFileName() + "-torn-segment"));
            LogContinuity.ensureContinuity(getGroupDirectory());
            startServer();
        } catch (IOException | RuntimeException e) {
            if (isAccessFailure(e)) {
                throw createStartupException(e);
            }
            requireWritableDisk();
            startOnEmptyLog(e);
        }
        diskProbe.start();
        queryThread.start();
    }

    @Override
    public void proposeCommand(byte[] command) {
        RaftServer currentServer = server;
        if (currentServer == null) {
            return;
        }
        if (command.length > MAX_COMMAND_BYTES) {
            // Ratis would end the leadership.
            LOG.error("Dropping a command of {} bytes; the limit is {}", command.length, MAX_COMMAND_BYTES);
            return;
        }
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(currentServer.getId())
                .setGroupId(GROUP_ID)
                .setCallId(nextCallId++)
                .setMessage(Message.valueOf(ByteString.copyFrom(command)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        channel.executeAction(() -> submitRequest(currentServer, request));
    }

    @Override
    public long getCurrentTerm() {
        RaftServer currentServer = server;
        try {
            return currentServer != null && guard.isVerified()
                    ? currentServer.getDivision(GROUP_ID).getInfo().getCurrentTerm()
                    : 0;
        } catch (IOException e) {
            // The server is closing.
            return 0;
        }
    }

    @Override
    public boolean mayLackCommits(long term) {
        return guard.mayLackCommits(term);
    }

    @Override
    public List<String> getPeerNames() {
        return peerNames;
    }

    @Override
    public void transferLeadership(String peerName) {
        RaftServer currentServer = server;
        if (currentServer == null) {
            return;
        }
        var request = new TransferLeadershipRequest(
                clientId,
                currentServer.getId(),
                GROUP_ID,
                nextCallId++,
                RaftPeerId.valueOf(peerName),
                settings.electionTimeout().toMillis());
        channel.executeAction(() -> {
            try {
                var unused = currentServer.transferLeadershipAsync(request);
            } catch (IOException e) {
                LOG.info("A leadership transfer failed: {}", e.toString());
            }
        });
    }

    /** Takes the server's lock, which Ratis also holds during an fsync, so the main loop must not call it. */
    private static void submitRequest(RaftServer server, RaftClientRequest request) {
        try {
            // The server's own method hands the request to a further thread and waits for it.
            var division = (RaftClientAsynchronousProtocol) server.getDivision(GROUP_ID);
            var unused = division.submitClientRequestAsync(request).whenComplete((reply, error) -> {
                if (error != null || !reply.isSuccess()) {
                    LOG.info("A proposal failed: {}", String.valueOf(error != null ? error : reply.getException()));
                }
            });
        } catch (IOException e) {
            LOG.info("A proposal failed: {}", e.toString());
        }
    }

    /** Does not block. */
    public void handleMessage(String senderName, RaftMessage message) {
        if (peerNames.contains(senderName)) {
            lastMessageNanos = environment.getMainLoop().getNanos();
            channel.handleMessage(senderName, message);
        }
    }

    /** Must follow each session reset of the traffic class of {@link RaftMessage}. Does not block. */
    public void handleSessionReset(String nodeName) {
        channel.handleSessionReset(nodeName);
    }

    /** Returns whether this coordinator has caught up since its start, so that its vote counts in a majority. */
    public boolean isVerified() {
        return guard.isVerified();
    }

    /** Returns whether a peer has sent anything lately. A leader and its followers do so with each heartbeat. */
    public boolean hasPeerContact() {
        return environment.getMainLoop().getNanos() - lastMessageNanos < ReportSender.CONTACT_TIMEOUT_NANOS;
    }

    @Override
    public String describeFailure() {
        if (diskStall.isStalled() || channel.isServiceBlocked()) {
            return "has a stalled disk";
        }
        List<String> peers = guard.getConflictingPeers();
        return peers.isEmpty()
                ? diskProbe.getFailure()
                : "has a log from another history of the cluster than %s. Start the storage nodes, whose data decides, or start the coordinators with the unwanted one on empty directories"
                        .formatted(peers);
    }

    @Override
    public void recordHistory(long historyId) {
        if (historyId != 0 && historyId != guard.getHistoryId()) {
            guard.setHistoryId(historyId);
            channel.executeAction(() -> {
                try {
                    HistoryMarker.writeHistoryId(directory, historyId);
                } catch (IOException e) {
                    LOG.warn("Cannot record the cluster history in '{}': {}", directory, e.toString());
                }
            });
        }
    }

    @Override
    public void recordStorageHistory(String nodeName, long historyId) {
        guard.recordStorageHistory(nodeName, historyId);
    }

    /** Returns the peers whose terms this coordinator still needs before it may catch up. */
    public List<String> getUnansweredPeers() {
        return guard.getUnansweredPeers();
    }

    RestartGuard getGuard() {
        return guard;
    }

    @Override
    public void close() throws IOException {
        queryThread.interrupt();
        RaftServer currentServer;
        synchronized (this) {
            currentServer = server;
            server = null;
        }
        channel.close();
        diskProbe.close();
        if (currentServer != null) {
            currentServer.close();
        }
    }

    private void startServer() throws IOException {
        guard.setHistoryId(HistoryMarker.readHistoryId(directory));
        String name = environment.getEndpoint().name();
        List<RaftPeer> members = Stream.concat(Stream.of(name), peerNames.stream())
                .sorted()
                .map(member -> RaftPeer.newBuilder().setId(member).build())
                .toList();
        RatisStateMachine stateMachine = new RatisStateMachine(
                action -> environment.getMainLoop().execute(() -> action.accept(Objects.requireNonNull(listener))),
                reason -> {
                    if (server != null) {
                        failureHandler.accept(reason);
                    }
                });
        RaftServer newServer = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(name))
                .setGroup(RaftGroup.valueOf(GROUP_ID, members))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(stateMachine)
                .setProperties(settings.toProperties(directory))
                .setParameters(
                        TransportRpcType.createParameters(new TransportRpc(channel, guard, diskStall, peerNames)))
                .build();
        try {
            newServer.start();
        } catch (IOException | RuntimeException e) {
            newServer.close();
            throw e;
        }
        stateMachine.restoreLoadedSnapshot();
        server = newServer;
        channel.open(new GuardedService(
                newServer.getDivision(GROUP_ID),
                guard,
                getGroupDirectory(),
                environment.createRandom().nextLong()));
    }

    private Path getGroupDirectory() {
        return directory.resolve(GROUP_ID.getUuid().toString());
    }

    private void queryPeers() {
        int outvotedRoundCount = 0;
        while (server != null && !guard.isVerified()) {
            for (String peerName : guard.getPeersToQuery()) {
                try {
                    byte[] reply = channel.callPeer(peerName, RaftChannel.CallType.GET_LOG_END, new byte[0]);
                    guard.recordLogEnd(peerName, GuardedService.LOG_END_CODEC.fromBytes(reply));
                } catch (InterruptedIOException e) {
                    return;
                } catch (IOException e) {
                    LOG.warn(
                            "After a start, a coordinator joins only once it has reached all others, or a majority that is verified: {}",
                            e.getMessage());
                }
            }
            outvotedRoundCount = guard.isOutvoted() ? outvotedRoundCount + 1 : 0;
            if (outvotedRoundCount >= OUTVOTED_ROUND_COUNT) {
                replaceLogOfOtherHistory();
            } else if (guard.getUnansweredPeers().isEmpty() || guard.hasHistoryConflict()) {
                LockSupport.parkNanos(settings.electionTimeout().toNanos());
            }
        }
    }

    /** Keeps the files, which an operator may want to return to. */
    private synchronized void replaceLogOfOtherHistory() {
        RaftServer currentServer = server;
        if (currentServer == null) {
            return;
        }
        server = null;
        channel.open(null);
        Path otherDirectory =
                directory.resolveSibling(directory.getFileName() + "-other-history-" + environment.getEpochMillis());
        try {
            currentServer.close();
            var discard = new CompletableFuture<Boolean>();
            environment.getMainLoop().execute(() -> {
                Objects.requireNonNull(listener).discardState();
                discard.complete(true);
            });
            discard.get();
            Files.move(directory, otherDirectory);
            startServer();
            LOG.error(
                    "A peer and the storage nodes have another history of the cluster; moved the log to '{}' to copy the peer's",
                    otherDirectory);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException | ExecutionException | RuntimeException e) {
            if (!Thread.currentThread().isInterrupted()) {
                failureHandler.accept("Cannot replace the coordinator log in '%s': %s".formatted(directory, e));
            }
        }
    }

    /**
     * Ratis reports damaged files with many unspecific exceptions. So the files count as corrupt if it starts without them,
     * and are put back otherwise.
     */
    private void startOnEmptyLog(Exception loadFailure) throws IOException {
        Path corruptDirectory =
                directory.resolveSibling(directory.getFileName() + "-corrupt-" + environment.getEpochMillis());
        Files.move(directory, corruptDirectory);
        try {
            startServer();
        } catch (IOException | RuntimeException e) {
            FileUtils.deleteFully(directory);
            Files.move(corruptDirectory, directory);
            throw createStartupException(e);
        }
        LOG.error(
                "The coordinator log is corrupt; moved it to '{}' to copy a peer's: {}",
                corruptDirectory,
                loadFailure.toString());
    }

    /** Ratis reports a full disk with the same exceptions as a damaged file. */
    private void requireWritableDisk() {
        try {
            try {
                Files.write(probeFile, new byte[Math.toIntExact(settings.segmentBytes())]);
                PrivateFiles.forcePath(probeFile);
            } finally {
                Files.deleteIfExists(probeFile);
            }
        } catch (IOException e) {
            throw createStartupException(e);
        }
    }

    private StartupException createStartupException(Exception cause) {
        return new StartupException("Cannot load the coordinator log in '%s': %s".formatted(directory, cause), cause);
    }

    private boolean isAccessFailure(Throwable error) {
        return !Files.isDirectory(directory)
                || Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                        .anyMatch(cause -> ACCESS_FAILURE_TYPES.stream().anyMatch(type -> type.isInstance(cause)));
    }
}
