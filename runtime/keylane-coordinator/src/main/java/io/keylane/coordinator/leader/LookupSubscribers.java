package io.keylane.coordinator.leader;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.coordinator.leader.backup.BackupHolders;
import io.keylane.coordinator.leader.checkpoint.CommittedOffsets;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.LookupMessage.JobLayout;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import io.keylane.protocol.message.LookupMessage.Subscription;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells readers of state about each committed change of their job. Thread ownership: the main loop. */
final class LookupSubscribers {
    private static final Duration SUBSCRIPTION_TIMEOUT = Duration.ofSeconds(1);

    private record Subscriber(Subscription subscription, long renewalNanos) {}

    private final LeaderContext context;
    private final JobControllers controllers;
    private final Map<String, Subscriber> subscribers = new TreeMap<>();

    /** The jobs that have had a subscriber in this leadership. */
    private final Set<String> subscribedJobNames = new HashSet<>();

    LookupSubscribers(LeaderContext context, JobControllers controllers) {
        this.controllers = controllers;
        this.context = context;
    }

    void handleSubscription(String senderName, Subscription subscription) {
        subscribers.put(senderName, new Subscriber(subscription, context.clock.getNanos()));
        JobRecord job = context.state.findJob(subscription.jobName());
        if ((job == null || job.lifecycle() instanceof Lifecycle.LogLost)
                && context.state.findLostJob(subscription.jobName()) != null) {
            // The lost job returns with its backup, so the reader keeps its view.
            return;
        }
        if (job != null) {
            subscribedJobNames.add(job.name());
            controllers.getController(job.name()).expectLookupsFor(SUBSCRIPTION_TIMEOUT);
            if (subscription.needsAlignedEpochs()) {
                controllers.getController(job.name()).alignEpochsFor(SUBSCRIPTION_TIMEOUT);
            }
            sendNotice(senderName, subscription, job, encodeExpiryWatermarks(job));
        } else if (controllers.isLogRestored()) {
            var version = new LayoutVersion(context.state.getIdentity().historyId(), 0, 0, 0);
            context.sendMessage(
                    senderName,
                    new JobNotice(
                            context.getDirectiveTerm(),
                            0,
                            version,
                            null,
                            ShardCommits.createEven(CheckpointId.INITIAL),
                            Map.of(),
                            subscription.sentNanos(),
                            0,
                            false,
                            null,
                            0,
                            0));
        }
    }

    /** Precedes the directives of a commit, so that a reader can use each checkpoint that a failing leader has revealed. */
    void announceUpdate(String jobName) {
        subscribers
                .values()
                .removeIf(subscriber -> context.clock.hasElapsed(subscriber.renewalNanos, SUBSCRIPTION_TIMEOUT));
        JobRecord job = context.state.findJob(jobName);
        if (job == null || !subscribedJobNames.contains(jobName)) {
            return;
        }
        Map<String, byte[]> watermarks = encodeExpiryWatermarks(job);
        subscribers.forEach((nodeName, subscriber) -> {
            if (subscriber.subscription.jobName().equals(jobName)) {
                sendNotice(nodeName, subscriber.subscription, job, watermarks);
            }
        });
        // These nodes relay the notice to a reader that misses it, and has its layout.
        var relay = new Subscription(jobName, getVersion(job), 0);
        new BackupHolders(job.placement(), nodeName -> false)
                .listNames()
                .forEach(nodeName -> sendNotice(nodeName, relay, job, watermarks));
    }

    private LayoutVersion getVersion(JobRecord job) {
        return new LayoutVersion(
                context.state.getIdentity().historyId(),
                job.jobId(),
                job.placement().version(),
                job.getCompleted().attempt(),
                job.storedCatalog().schemas().stream()
                        .map(StateSchema::missedInput)
                        .toList()
                        .hashCode());
    }

    private void sendNotice(String nodeName, Subscription subscription, JobRecord job, Map<String, byte[]> watermarks) {
        LayoutVersion version = getVersion(job);
        JobLayout layout = version.equals(subscription.knownVersion())
                ? null
                : new JobLayout(job.instanceId(), job.resolveStoredCatalog(), job.placement());
        ShardCommits commits =
                new ShardCommits(job.getCompleted(), job.recoveryPoint().computeShardLeads());
        HistoryPosition position = context.state.getHistory(job.name()).findPosition(job.getCompleted());
        context.sendJobMessage(
                job,
                nodeName,
                new JobNotice(
                        context.getDirectiveTerm(),
                        job.revision(),
                        version,
                        layout,
                        commits,
                        watermarks,
                        subscription.sentNanos(),
                        position.partialNumber(),
                        job.attempt().isElastic(),
                        controllers.getController(job.name()).committedOffsets.describeLoggedInput(job.recoveryPoint()),
                        CommittedOffsets.getFirstAttempt(job.recoveryPoint()),
                        position.checkpoint().epoch()));
    }

    private static Map<String, byte[]> encodeExpiryWatermarks(JobRecord job) {
        Map<String, byte[]> watermarksByOperator = new TreeMap<>();
        for (String operator : job.storedCatalog().listDeclaredOperators()) {
            watermarksByOperator.put(operator, encodeExpiryWatermarks(job.recoveryPoint(), operator));
        }
        return watermarksByOperator;
    }

    private static byte[] encodeExpiryWatermarks(RecoveryPoint point, String operator) {
        EventTimeState eventTime = point.getEventTime();
        long[] keyGroupWatermarks = point.keyGroupWatermarks();
        ByteWriter differences = new ByteWriter(keyGroupWatermarks.length);
        long previousWatermark = 0;
        for (int shard = 0; shard < keyGroupWatermarks.length; shard++) {
            long watermark = eventTime.getExpiryWatermark(operator, shard, keyGroupWatermarks);
            differences.writeSignedVarLong(watermark - previousWatermark);
            previousWatermark = watermark;
        }
        return differences.toByteArray();
    }
}
