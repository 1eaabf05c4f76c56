package io.keylane.coordinator.raft;

import io.keylane.node.PrivateFiles;
import io.keylane.protocol.tagged.TaggedCodec;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** Passes the calls of peers to the local Ratis server, as far as the {@link RestartGuard} permits. */
final class GuardedService implements RaftChannel.Service {
    /** A Ratis vote request, and the cluster history of the candidate's log. */
    record VoteRequest(long historyId, byte[] request) {}

    /** A Ratis vote reply, whether the voter was verified, and a number that differs after each of its restarts. */
    record VoteReply(boolean isVerified, long incarnation, byte[] reply) {}

    static final TaggedCodec<VoteRequest> VOTE_REQUEST_CODEC = TaggedCodec.createForMessages(VoteRequest.class);
    static final TaggedCodec<VoteReply> VOTE_REPLY_CODEC = TaggedCodec.createForMessages(VoteReply.class);
    static final TaggedCodec<RestartGuard.LogEnd> LOG_END_CODEC =
            TaggedCodec.createForMessages(RestartGuard.LogEnd.class);

    private final RaftServer.Division division;
    private final RaftServer server;
    private final RestartGuard guard;
    private final Path groupDirectory;
    private final long incarnation;

    GuardedService(RaftServer.Division division, RestartGuard guard, Path groupDirectory, long incarnation) {
        this.incarnation = incarnation;
        this.groupDirectory = groupDirectory;
        this.division = division;
        this.server = division.getRaftServer();
        this.guard = guard;
    }

    @Override
    public byte @Nullable [] serveCall(RaftChannel.CallType type, byte[] request) throws IOException {
        return switch (type) {
            case GET_LOG_END -> LOG_END_CODEC.toBytes(getLogEnd());
            case REQUEST_VOTE -> requestVote(VOTE_REQUEST_CODEC.fromBytes(request));
            case APPEND_ENTRIES -> appendEntries(AppendEntriesRequestProto.parseFrom(request));
            case INSTALL_SNAPSHOT -> installSnapshot(InstallSnapshotRequestProto.parseFrom(request));
            case START_ELECTION ->
                guard.isVerified()
                        ? server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(request))
                                .toByteArray()
                        : null;
        };
    }

    private RestartGuard.LogEnd getLogEnd() {
        // Read first, so that the other values are not from before the verification.
        boolean isVerified = guard.isVerified();
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastEntry == null) {
            lastEntry = division.getStateMachine().getLastAppliedTermIndex();
        }
        return new RestartGuard.LogEnd(
                division.getInfo().getCurrentTerm(),
                lastEntry.getTerm(),
                lastEntry.getIndex(),
                guard.getHistoryId(),
                isVerified);
    }

    private byte @Nullable [] requestVote(VoteRequest request) throws IOException {
        if (guard.isOtherHistory(request.historyId())) {
            return null;
        }
        boolean isVerified = guard.isVerified();
        return VOTE_REPLY_CODEC.toBytes(new VoteReply(
                isVerified,
                incarnation,
                server.requestVote(RequestVoteRequestProto.parseFrom(request.request()))
                        .toByteArray()));
    }

    private byte @Nullable [] appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (!guard.permitsLeader(request.getServerRequest().getRequestorId().toStringUtf8(), request.getLeaderTerm())) {
            return null;
        }
        AppendEntriesReplyProto reply = server.appendEntries(request);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            int entryCount = request.getEntriesCount();
            guard.recordMatch(
                    request.getLeaderTerm(),
                    entryCount > 0
                            ? TermIndex.valueOf(request.getEntries(entryCount - 1))
                            : TermIndex.valueOf(
                                    request.getPreviousLog().getTerm(),
                                    request.getPreviousLog().getIndex()));
        }
        return reply.toByteArray();
    }

    private byte @Nullable [] installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        if (!guard.permitsLeader(request.getServerRequest().getRequestorId().toStringUtf8(), request.getLeaderTerm())) {
            return null;
        }
        byte[] reply = server.installSnapshot(request).toByteArray();
        if (request.getSnapshotChunk().getDone()) {
            // Ratis syncs neither the copy nor its rename, though it replaces the log.
            Path snapshotDirectory = groupDirectory.resolve("sm");
            for (Path snapshot : TornTailRepair.listFiles(snapshotDirectory, TornTailRepair.SNAPSHOT_PATTERN)) {
                PrivateFiles.forcePath(snapshot);
            }
            PrivateFiles.forcePath(snapshotDirectory);
            PrivateFiles.forcePath(groupDirectory);
        }
        return reply;
    }
}
