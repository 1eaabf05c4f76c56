package fraudchecker.distributed.report;

import fraudchecker.distributed.digest.Digest;
import fraudchecker.distributed.digest.DigestTable;
import fraudchecker.distributed.digest.EventBlocks;
import fraudchecker.distributed.digest.OutputTopic;
import fraudchecker.distributed.digest.RecordDigester;
import fraudchecker.distributed.log.ModelEntry;
import fraudchecker.distributed.log.Share;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.verify.Defect;
import fraudchecker.verify.Findings;
import fraudchecker.verify.VerifyReport;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Compares the sum of the watchers' digests with the sum of the models', for all events of the announced stages. */
public final class DigestComparison {
    /**
     * @param topics the counts are those of {@link Digest}; a defect is a bucket that differs, or a defective record
     * @param messages examples of the defects, and reasons why the logs are incomplete
     */
    public record Result(
            boolean passed,
            long inputRecordCount,
            Map<String, VerifyReport.TopicReport> topics,
            List<String> messages) {}

    private final long endIndex;
    private final boolean hasLaterStages;
    private final long endBlock;

    /** The timers of all lower buckets are due under the job's final watermark. */
    private final long firstOptionalBucket;

    /** The timers of this and all higher buckets are not due. */
    private final long firstPrematureBucket;

    /** With {@code hasLaterStages}, it ignores the output after {@code endIndex}, and the rejections, whose digests have no time. */
    public DigestComparison(Workload workload, long endIndex, boolean hasLaterStages) {
        this.hasLaterStages = hasLaterStages;
        this.endBlock = new EventBlocks(workload).getBlock(endIndex);
        this.endIndex = endIndex;
        long highestWatermark = new EventGenerator(workload).getNominalTime(endIndex)
                - workload.job().maxOutOfOrdernessMs()
                - 1;
        RecordDigester digester = new RecordDigester(workload, 1);
        // A partition's last valid event may precede the end of the last stage by one bucket.
        this.firstOptionalBucket =
                digester.getTimerBucket(highestWatermark - workload.disorderMs() - digester.timerBucketMs());
        this.firstPrematureBucket = digester.getTimerBucket(highestWatermark) + 1;
    }

    public Result compareLogs(List<ModelEntry> modelEntries, List<WatchEntry> watchEntries) {
        List<String> messages = new ArrayList<>();
        checkShares(
                "model up to event " + endIndex,
                modelEntries.stream()
                        .filter(entry -> entry.endIndex() == endIndex)
                        .map(ModelEntry::share)
                        .toList(),
                messages);
        checkShares(
                "watcher",
                watchEntries.stream().map(WatchEntry::share).distinct().toList(),
                messages);
        List<Digest> expected = modelEntries.stream()
                .filter(entry -> entry.endIndex() <= endIndex)
                .flatMap(entry -> entry.digests().stream())
                .toList();
        List<Digest> actual =
                watchEntries.stream().flatMap(entry -> entry.digests().stream()).toList();
        Map<String, VerifyReport.TopicReport> reports = new LinkedHashMap<>();
        for (OutputTopic topic : OutputTopic.values()) {
            Findings findings = new Findings();
            List<Digest> expectedOfTopic = selectComparable(expected, topic);
            List<Digest> actualOfTopic = selectComparable(actual, topic);
            compareDigests(expectedOfTopic, actualOfTopic, findings);
            watchEntries.stream()
                    .flatMap(entry -> entry.defects().stream())
                    .filter(defect -> defect.topic() == topic)
                    .forEach(defect -> findings.addDefect(
                            defect.defect(), () -> defect.count() + " records, such as " + defect.example()));
            findings.formatExamples().forEach(example -> messages.add(topic.getLabel() + " " + example));
            reports.put(
                    topic.getLabel(),
                    new VerifyReport.TopicReport(
                            sumCounts(expectedOfTopic), sumCounts(actualOfTopic), findings.getCounts()));
        }
        return new Result(messages.isEmpty(), endIndex, reports, messages);
    }

    /** Without this check, a share that neither a model nor a watcher covers would pass. */
    private static void checkShares(String logKind, List<Share> shares, List<String> messages) {
        int count = shares.isEmpty() ? 1 : shares.get(0).count();
        List<Share> expected = IntStream.range(0, count)
                .mapToObj(index -> new Share(index, count))
                .toList();
        if (shares.size() != count || !shares.containsAll(expected)) {
            messages.add("incomplete: expected one %s for each of %d shares, but found %s"
                    .formatted(
                            logKind,
                            count,
                            shares.stream().map(Share::index).sorted().toList()));
        }
    }

    private List<Digest> selectComparable(List<Digest> digests, OutputTopic topic) {
        return digests.stream()
                .filter(digest -> digest.topic() == topic)
                .filter(this::isComparable)
                .toList();
    }

    private boolean isComparable(Digest digest) {
        if (digest.topic().isWrittenByTimers()) {
            return digest.bucket() < firstOptionalBucket
                    || (!hasLaterStages && digest.bucket() >= firstPrematureBucket);
        }
        return !hasLaterStages || (digest.topic() == OutputTopic.SCORES && digest.bucket() < endBlock);
    }

    private static void compareDigests(List<Digest> expected, List<Digest> actual, Findings findings) {
        DigestTable differences = new DigestTable();
        actual.forEach(differences::addDigest);
        expected.forEach(differences::subtractDigest);
        for (Digest difference : differences.drainDigests()) {
            if (difference.count() != 0) {
                findings.addDefect(
                        difference.count() < 0 ? Defect.MISSING : Defect.UNEXPECTED,
                        () -> "the count of bucket %d differs by %d"
                                .formatted(difference.bucket(), difference.count()));
            } else if (difference.checksum() != 0) {
                findings.addDefect(
                        Defect.WRONG_VALUE, () -> "the checksum of bucket " + difference.bucket() + " differs");
            }
        }
    }

    private static long sumCounts(List<Digest> digests) {
        return digests.stream().mapToLong(Digest::count).sum();
    }
}
