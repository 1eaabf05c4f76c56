package fraudchecker.verify;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;

/**
 * @param partiallyCheckedScoreCount scores of which late events leave only event_id, sequence and digest determined
 * @param sampleShare the share of the keys whose records were compared one by one
 * @param topics keyed by topic name without the prefix
 * @param messages warnings and examples of defects
 */
public record VerifyReport(
        boolean passed,
        long inputRecordCount,
        long cardCount,
        long lateEventCount,
        long partiallyCheckedScoreCount,
        boolean observationChecked,
        double sampleShare,
        Map<String, TopicReport> topics,
        double modelSeconds,
        double totalSeconds,
        @JsonIgnore List<String> messages) {

    public record TopicReport(long expectedCount, long actualCount, Map<String, Long> defects) {}
}
