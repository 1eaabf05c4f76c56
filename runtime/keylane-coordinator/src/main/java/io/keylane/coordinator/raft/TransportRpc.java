package io.keylane.coordinator.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;

/** The calls of the local Ratis server to its peers. Ratis makes them from its own threads. */
final class TransportRpc implements RaftServerRpc, ServerFactory {
    private record Follower(long leaderTerm, FollowerInfo info) {}

    private static final long STALLED_CALL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final RaftChannel channel;
    private final RestartGuard guard;
    private final DiskStallDetector diskStall;
    private final List<String> peerNames;
    private final VoteTally tally;
    private final Map<String, Follower> followers = new ConcurrentHashMap<>();

    TransportRpc(RaftChannel channel, RestartGuard guard, DiskStallDetector diskStall, List<String> peerNames) {
        this.diskStall = diskStall;
        this.channel = channel;
        this.guard = guard;
        this.peerNames = peerNames;
        this.tally = new VoteTally(guard.getMajorityCount());
    }

    /** Ratis counts a vote that involves an unverified coordinator only if all other peers grant theirs too. */
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        requireWorkingDisk();
        String voterName = getReceiver(request.getServerRequest());
        boolean isCandidateVerified = guard.isVerified();
        GuardedService.VoteReply vote = callVoter(voterName, request);
        RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(vote.reply());
        if (!reply.getServerReply().getSuccess()) {
            return reply;
        } else if (isCandidateVerified && vote.isVerified()) {
            boolean isCounted = request.getPreVote()
                    || tally.tryCountVote(
                            request.getCandidateTerm(),
                            voterName,
                            vote.incarnation(),
                            (name, incarnation) -> callVoter(name, request).incarnation() == incarnation);
            return isCounted ? reply : rejectVote(reply);
        }
        int unverifiedCount = isCandidateVerified ? 0 : 1;
        for (String peerName : peerNames) {
            GuardedService.VoteReply peerVote = peerName.equals(voterName) ? vote : callVoter(peerName, request);
            if (!RequestVoteReplyProto.parseFrom(peerVote.reply())
                    .getServerReply()
                    .getSuccess()) {
                return rejectVote(reply);
            }
            unverifiedCount += peerVote.isVerified() ? 0 : 1;
        }
        if (!request.getPreVote()) {
            guard.recordUnanimousVote(request.getCandidateTerm(), unverifiedCount);
        }
        // Ratis ignores the vote of a peer with an empty log. With two empty disks, nobody could be elected.
        return reply.toBuilder().clearLastEntry().build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        diskStall.recordMatchIndex(peerNames.stream()
                .map(followers::get)
                .mapToLong(peer -> peer != null && peer.leaderTerm() == request.getLeaderTerm()
                        ? peer.info().getMatchIndex()
                        : RaftLog.INVALID_LOG_INDEX)
                .sorted()
                .skip(Math.max(0, peerNames.size() - guard.getMajorityCount()))
                .findFirst()
                .orElse(RaftLog.INVALID_LOG_INDEX));
        requireWorkingDisk();
        String peerName = getReceiver(request.getServerRequest());
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                channel.callPeer(peerName, RaftChannel.CallType.APPEND_ENTRIES, request.toByteArray()));
        Follower follower = followers.get(peerName);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && follower != null
                && follower.leaderTerm() == request.getLeaderTerm()
                && reply.getNextIndex() <= follower.info().getMatchIndex()) {
            // The follower's log went backwards. Ratis keeps returning to matchIndex + 1, and only this call lowers it.
            follower.info().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(channel.callPeer(
                getReceiver(request.getServerRequest()), RaftChannel.CallType.INSTALL_SNAPSHOT, request.toByteArray()));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(channel.callPeer(
                getReceiver(request.getServerRequest()), RaftChannel.CallType.START_ELECTION, request.toByteArray()));
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        diskStall.handleLeadership(server.getRaftLog()::getFlushIndex);
        followers.put(follower.getId().toString(), new Follower(server.getInfo().getCurrentTerm(), follower));
        return LogAppender.newLogAppenderDefault(server, state, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new TransportRpcType();
    }

    // The transport owns all addresses and connections, so the remaining methods have nothing to do.

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved("transport", 0);
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception exception, boolean shouldReconnect) {}

    @Override
    public void close() {}

    /** Without heartbeats, the followers elect another leader and this one steps down, which needs no disk write. */
    private void requireWorkingDisk() throws IOException {
        if (diskStall.isStalled()) {
            // Ratis repeats a failed call at once.
            LockSupport.parkNanos(STALLED_CALL_DELAY_NANOS);
            throw new IOException("This coordinator's disk is stalled");
        }
    }

    private GuardedService.VoteReply callVoter(String voterName, RequestVoteRequestProto request) throws IOException {
        return GuardedService.VOTE_REPLY_CODEC.fromBytes(channel.callPeer(
                voterName,
                RaftChannel.CallType.REQUEST_VOTE,
                GuardedService.VOTE_REQUEST_CODEC.toBytes(
                        new GuardedService.VoteRequest(guard.getHistoryId(), request.toByteArray()))));
    }

    private static RequestVoteReplyProto rejectVote(RequestVoteReplyProto reply) {
        return reply.toBuilder()
                .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
                .build();
    }

    private static String getReceiver(RaftRpcRequestProto request) {
        return request.getReplyId().toStringUtf8();
    }
}
