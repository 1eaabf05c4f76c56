package io.keylane.kafka.publish;

import io.keylane.api.connector.TargetClaim;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The claims of one job name on the output topics, in partition 0 of the progress topic. A claim is valid unless another valid one
 * for its topic was appended between its check and itself, so all readers agree on the winner of a race. Methods block.
 */
public final class ClaimLog implements AutoCloseable {
    private final StreamConfig config;
    private final String jobName;
    private final BrokerClient client;
    private final RetryLoop retries;
    private final ProgressLog log;

    /** {@code config} is that of the claiming instance's stream 0, which each attempt writes. */
    public ClaimLog(StreamConfig config, String jobName) {
        this.config = config;
        this.jobName = jobName;
        client = config.clients().openClient();
        client.watchTopic(config.progressTopic());
        retries = new RetryLoop(
                client,
                "access the claims of the output topics",
                config.settings().maxBlockMillis());
        log = new ProgressLog(config.progressTopic(), config.transactionalId());
    }

    /** See {@link io.keylane.api.connector.Destination#listClaims}. */
    public List<TargetClaim> listClaims() {
        var claims = new Claims();
        claims.readClaims(config.lookUpEndOffset(retries, log), claim -> true);
        return claims.selectClaims(describeTopics().keySet());
    }

    /**
     * See {@link io.keylane.api.connector.Destination#claimTargets}. Each claim is read back before the next, in the order of the
     * topic ids, so two racing instances cannot each win a topic that the other needs.
     */
    public void claimTopics(String instanceId, Map<Uuid, String> namesById, Consumer<List<TargetClaim>> checkClaims) {
        var unclaimed = new TreeMap<>(namesById);
        Set<Uuid> claimedIds = config.catalog().getClaimedTopicIds(config.transactionalId());
        unclaimed.keySet().removeAll(claimedIds);
        var claims = new Claims();
        while (!unclaimed.isEmpty()) {
            long endOffset = config.lookUpEndOffset(retries, log);
            claims.readClaims(endOffset, claim -> {
                if (claim.instanceId().equals(instanceId)) {
                    claimedIds.add(claim.topicId());
                    unclaimed.remove(claim.topicId());
                }
                return !unclaimed.isEmpty();
            });
            Set<Uuid> checkedIds = new HashSet<>(unclaimed.keySet());
            if (!claims.selectClaims(checkedIds).isEmpty()) {
                ProgressLog.Entry progress = log.findLastEntry(retries, endOffset);
                // After a recreation, the progress can name a topic that the instance has neither claimed nor written.
                checkedIds.removeIf(topicId -> progress != null
                        && !claims.hasClaim(instanceId, unclaimed.get(topicId))
                        && isTopicWritten(progress, topicId));
            }
            if (!unclaimed.isEmpty()) {
                checkClaims.accept(claims.selectClaims(checkedIds));
                Map.Entry<Uuid, String> topic = unclaimed.firstEntry();
                appendClaim(new ClaimRecord(jobName, topic.getValue(), topic.getKey(), instanceId, endOffset));
            }
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private void appendClaim(ClaimRecord claim) {
        var session = new TransactionSession(client, config.transactionalId(), config.settings());
        new TransactionCommitter(client, session, log, config)
                .appendRecord(claim.encodeRecord(), claim.checkedOffset());
    }

    /** Releases before 0.4.0 published without claims. Progress of version 1 names no topic, so it counts for each. */
    private static boolean isTopicWritten(ProgressLog.Entry progress, Uuid topicId) {
        return ProgressRecord.isVersion1(progress.value())
                || ProgressRecord.decodeRecord(progress.value()).topics().stream()
                        .anyMatch(topic -> topic.id().equals(topicId) && !topic.isFormer());
    }

    /** Returns the names of the output topics by their current ids. */
    public Map<Uuid, String> describeTopics() {
        Map<Uuid, String> namesById = new LinkedHashMap<>();
        for (String name : config.topics()) {
            namesById.put(
                    ClusterAdmin.forOutputTopics(retries).describeTopic(name).id(), name);
        }
        return namesById;
    }

    /** The job name's valid claims below {@code nextOffset}, in order. */
    private final class Claims {
        private final List<ClaimRecord> stored = new ArrayList<>();
        private final UnclaimedOutput unclaimed = new UnclaimedOutput();
        private final Map<Uuid, Long> lastOffsetsByTopicId = new HashMap<>();
        private long nextOffset;

        /** Continues up to {@code endOffset}, or to the first claim for which {@code visitor} returns false. */
        void readClaims(long endOffset, Predicate<ClaimRecord> visitor) {
            LogScanner.scanBatches(retries, log.getPartition(), nextOffset, endOffset, batch -> {
                nextOffset = batch.nextOffset();
                if (batch.isTransactional()) {
                    batch.forEach(unclaimed::addProgress);
                    return true;
                }
                for (var record : batch) {
                    ClaimRecord claim = ClaimRecord.decodeRecord(record.key(), record.value());
                    if (claim == null) {
                        continue;
                    }
                    unclaimed.addClaim(claim);
                    if (claim.jobName().equals(jobName)
                            && lastOffsetsByTopicId.getOrDefault(claim.topicId(), -1L) < claim.checkedOffset()) {
                        lastOffsetsByTopicId.put(claim.topicId(), record.offset());
                        stored.add(claim);
                        if (!visitor.test(claim)) {
                            return false;
                        }
                    }
                }
                return true;
            });
        }

        boolean hasClaim(String instanceId, @Nullable String topic) {
            return stored.stream()
                    .anyMatch(claim -> claim.instanceId().equals(instanceId)
                            && claim.topic().equals(topic));
        }

        List<TargetClaim> selectClaims(Set<Uuid> topicIds) {
            return Stream.concat(
                            unclaimed.listClaims(topicIds).stream(),
                            stored.stream()
                                    .filter(claim -> topicIds.contains(claim.topicId()))
                                    .map(claim ->
                                            new TargetClaim("topic '%s'".formatted(claim.topic()), claim.instanceId())))
                    .toList();
        }
    }
}
