package io.keylane.stateclient.lookup;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.LookupMessage.JobLayout;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import io.keylane.protocol.message.LookupMessage.NoticeRequest;
import io.keylane.protocol.message.LookupMessage.Subscription;
import io.keylane.protocol.message.LookupMessage.TermReport;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.Transport;
import io.keylane.stateclient.lookup.LookupException.Reason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes to a job at the coordinators, and keeps its recent views. A view ages from the last time at which a majority of the
 * coordinators confirmed it, however late its notice arrives. The last view outlives its leader, but may be outdated while {@link
 * #isLeaderSilent}.
 *
 * <p>Thread ownership: the main loop, except {@link #getLatestView}, {@link #getNoticeAgeNanos} and {@link #isIsolated}.
 */
final class JobFollower {
    private static final long MAX_RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ISOLATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A job stays aligned for this long after a request, so that only the first lookup of a series waits for an aligned checkpoint. */
    private static final long ALIGNMENT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record SupersededView(JobView view, long confirmedNanos) {}

    private final EventLoop loop;
    private final Transport transport;
    private final List<NodeEndpoint> coordinators;
    private final String jobName;
    private final long maxStalenessNanos;
    private final LeaderConfirmations confirmations;

    /** Newest first. All are of the job of {@code latestView}. */
    private final ArrayDeque<SupersededView> earlierViews = new ArrayDeque<>();

    private final RecentCommits recentCommits = new RecentCommits();

    private volatile @Nullable JobView latestView;
    private volatile @Nullable JobNotice latestNotice;
    private volatile long noticeNanos;
    private volatile long contactNanos;

    /** Until this time, no commit had followed those of {@code latestView}. */
    private long confirmedNanos;

    private long alignmentDeadlineNanos;

    JobFollower(Environment environment, List<NodeEndpoint> coordinators, String jobName, Duration maxStaleness) {
        this.loop = environment.getMainLoop();
        this.transport = environment.getTransport();
        this.coordinators = coordinators;
        this.jobName = jobName;
        this.maxStalenessNanos = maxStaleness.toNanos();
        this.noticeNanos = loop.getNanos();
        this.contactNanos = noticeNanos;
        this.alignmentDeadlineNanos = noticeNanos;
        this.confirmedNanos = noticeNanos - maxStalenessNanos;
        this.confirmations = new LeaderConfirmations(coordinators.size());
        coordinators.forEach(transport::registerEndpoint);
    }

    /** Makes the next subscriptions ask an elastic job for checkpoints without logged records. */
    void requestAlignedEpochs() {
        alignmentDeadlineNanos = loop.getNanos() + ALIGNMENT_NANOS;
    }

    void renewSubscription() {
        JobView view = latestView;
        var subscription = new Subscription(
                jobName,
                view == null ? null : view.getVersion(),
                loop.getNanos(),
                alignmentDeadlineNanos - loop.getNanos() > 0);
        coordinators.forEach(coordinator -> transport.sendMessage(coordinator.name(), subscription));
        discardStaleViews();
        if (view != null && isLeaderSilent()) {
            requestMissedNotice(view);
        }
        if (!isLeaderSilent() || (view != null && reachesStorage(view))) {
            contactNanos = loop.getNanos();
        }
        loop.schedule(Math.min(MAX_RENEWAL_INTERVAL_NANOS, maxStalenessNanos / 4), this::renewSubscription);
    }

    private void requestMissedNotice(JobView view) {
        Placement placement = view.getLayout().placement();
        var request = new NoticeRequest(view.getVersion(), view.getRevision());
        for (int index = 0; index < Placement.REPLICA_COUNT; index++) {
            transport.sendMessage(
                    placement.nodes().get(placement.getReplica(0, index)).name(), request);
        }
    }

    /** Such a notice describes a completed checkpoint, but does not confirm that it is the last. */
    void handleRelayedNotice(JobNotice notice) {
        JobView previous = latestView;
        if (previous != null
                && isLeaderSilent()
                && previous.getVersion().equals(notice.version())
                && notice.revision() > previous.getRevision()) {
            setLatestView(new JobView(notice, previous.getLayout()));
        }
    }

    private boolean reachesStorage(JobView view) {
        return view.getLayout().placement().nodes().stream()
                .anyMatch(node -> transport.isConnected(node.name(), TrafficClass.REQUEST));
    }

    boolean isIsolated() {
        return loop.getNanos() - contactNanos >= ISOLATION_TIMEOUT_NANOS;
    }

    void handleReport(String coordinatorName, TermReport report) {
        confirmations.addReport(coordinatorName, report);
        confirmLatestView();
    }

    void handleNotice(JobNotice notice) {
        JobView previous = latestView;
        if (isOutdated(notice, previous)) {
            return;
        }
        JobLayout layout = previous != null && previous.getVersion().equals(notice.version())
                ? previous.getLayout()
                : notice.layout();
        if (layout == null && notice.version().jobId() != 0) {
            return;
        }
        noticeNanos = loop.getNanos();
        if (previous == null || !previous.getVersion().hasSameJob(notice.version())) {
            earlierViews.clear();
            recentCommits.clearCommits();
        } else if (previous.getRevision() != notice.revision()) {
            earlierViews.addFirst(new SupersededView(previous, confirmedNanos));
        }
        if (notice.layout() != null) {
            notice.layout().placement().nodes().forEach(transport::registerEndpoint);
        }
        setLatestView(layout == null ? null : new JobView(notice, layout));
        latestNotice = notice;
        confirmLatestView();
    }

    private void setLatestView(@Nullable JobView view) {
        latestView = view;
        if (view != null) {
            recentCommits.addView(view);
        }
    }

    /** Returns whether {@code shard} has all input of {@code minimum} in {@code view}, which has logged input and does not precede that. */
    boolean hasAppliedInput(JobView view, int shard, LaneCheckpoint minimum) {
        int attempt = minimum.position().checkpoint().attempt();
        // An attempt logs input only after it has applied all that earlier ones have logged. A continuation keeps the
        // lanes.
        return attempt < view.getFirstAttempt()
                || minimum.lane() == view.getLane(shard)
                || recentCommits.hasAppliedInput(view, shard, minimum.position());
    }

    private void confirmLatestView() {
        JobNotice notice = latestNotice;
        if (notice != null) {
            confirmations
                    .findConfirmedNanos(notice)
                    .ifPresent(nanos -> confirmedNanos += Math.max(0, nanos - confirmedNanos));
        }
    }

    /** A former leader may still send notices. Revisions order those of one job, and terms those of different jobs. */
    private boolean isOutdated(JobNotice notice, @Nullable JobView view) {
        if (view != null && view.getVersion().hasSameJob(notice.version()) && notice.revision() != view.getRevision()) {
            return notice.revision() < view.getRevision();
        }
        if (view != null
                && notice.version().historyId() == 0
                && view.getVersion().historyId() != 0) {
            // The leader has an empty log, and has not heard the storage nodes.
            return true;
        }
        JobNotice latest = latestNotice;
        return latest != null
                && latest.version().historyId() == notice.version().historyId()
                && notice.term() < latest.term();
    }

    JobView getLatestView() {
        boolean hasNotice = latestNotice != null;
        JobView view = latestView;
        if (view != null) {
            return view;
        }
        throw hasNotice
                ? new LookupException(Reason.UNAVAILABLE, "The cluster has no job '%s'".formatted(jobName))
                : new LookupException(
                        Reason.UNAVAILABLE, "No leading coordinator has described job '%s' yet".formatted(jobName));
    }

    /** Returns the latest view, unless the job of {@code version} has been deleted or replaced. */
    @Nullable
    JobView findLatestView(LayoutVersion version) {
        JobView view = latestView;
        return view != null && view.getVersion().hasSameJob(version) ? view : null;
    }

    long getNoticeAgeNanos() {
        return loop.getNanos() - noticeNanos;
    }

    /** Returns whether the last confirmation is too old to exclude that the job has continued behind a network partition. */
    boolean isLeaderSilent() {
        return loop.getNanos() - confirmedNanos >= maxStalenessNanos;
    }

    /** Returns the oldest view from {@code minimum} on whose checkpoints a replica may still answer from, or else the latest. */
    JobView getOldestView(HistoryPosition minimum) {
        discardStaleViews();
        for (Iterator<SupersededView> views = earlierViews.descendingIterator(); views.hasNext(); ) {
            JobView view = views.next().view;
            if (!minimum.isAfter(view.getPosition())) {
                return view;
            }
        }
        return getLatestView();
    }

    /** Returns the newest view in which {@code shard} is at {@code checkpoint}. */
    @Nullable
    JobView findView(int shard, CheckpointId checkpoint) {
        JobView latest = getLatestView();
        if (latest.getCommit(shard).equals(checkpoint)) {
            return latest;
        }
        discardStaleViews();
        for (SupersededView earlier : earlierViews) {
            if (earlier.view.getCommit(shard).equals(checkpoint)) {
                return earlier.view;
            }
        }
        return null;
    }

    private void discardStaleViews() {
        while (!earlierViews.isEmpty()
                && loop.getNanos() - earlierViews.getLast().confirmedNanos >= maxStalenessNanos) {
            earlierViews.removeLast();
        }
    }
}
