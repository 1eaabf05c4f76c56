package io.keylane.kafka.publish;

import io.keylane.api.connector.TargetClaim;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds the instances that published before release 0.4.0, in the records of the progress partition. Their progress has no job name,
 * so a topic's last writer counts as a claim under every name, until the topic has a stored claim.
 */
final class UnclaimedOutput {
    /** Each attempt writes stream 0. The streams that record a continuation or replacement have a suffix after the instance id. */
    private static final Pattern FIRST_STREAM_KEY = Pattern.compile("keylane-([0-9a-f-]{36})-0");

    /** In the order of their last records. */
    private final Map<String, byte[]> progressByInstanceId = new LinkedHashMap<>();

    private final Set<Uuid> claimedTopicIds = new HashSet<>();

    void addClaim(ClaimRecord claim) {
        claimedTopicIds.add(claim.topicId());
    }

    void addProgress(Record record) {
        Matcher key = FIRST_STREAM_KEY.matcher(record.hasKey() ? Utils.utf8(record.key()) : "");
        if (key.matches()) {
            progressByInstanceId.remove(key.group(1));
            if (record.hasValue()) {
                progressByInstanceId.put(key.group(1), Utils.toArray(record.value()));
            }
        }
    }

    Collection<TargetClaim> listClaims(Set<Uuid> topicIds) {
        Map<Uuid, TargetClaim> claimsByTopicId = new HashMap<>();
        progressByInstanceId.forEach((instanceId, progress) -> {
            for (ProgressRecord.Topic topic :
                    ProgressRecord.decodeRecord(progress).topics()) {
                if (topicIds.contains(topic.id()) && !topic.isFormer() && !claimedTopicIds.contains(topic.id())) {
                    String target = "topic '%s' (before release 0.4.0, so perhaps under another job name)"
                            .formatted(topic.name());
                    claimsByTopicId.put(topic.id(), new TargetClaim(target, instanceId));
                }
            }
        });
        return claimsByTopicId.values();
    }
}
