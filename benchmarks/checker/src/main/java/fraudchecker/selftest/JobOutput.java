package fraudchecker.selftest;

import fraudchecker.model.Hold;
import fraudchecker.model.JobResult;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.Rejection;
import fraudchecker.model.Score;
import fraudchecker.verify.InputSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The mutable output of a simulated job. */
final class JobOutput {
    final List<Score> scores = new ArrayList<>();
    final List<Hold> expiredHolds = new ArrayList<>();
    final List<MerchantWindow> windows = new ArrayList<>();
    final List<Rejection> rejections = new ArrayList<>();

    /** The scores that are written to another partition than the other scores of their card. */
    final Set<Score> misroutedScores = new HashSet<>();

    /** Returns the model's output. The scores of each card are adjacent, in sequence order. */
    static JobOutput computeOutput(InputSnapshot input) throws Exception {
        JobOutput output = new JobOutput();
        List<Score> sharedScores = Collections.synchronizedList(output.scores);
        JobResult result = input.runModel(partition -> (score, deterministic) -> sharedScores.add(score));
        output.scores.sort(Comparator.comparing(Score::cardId).thenComparingLong(Score::sequence));
        output.expiredHolds.addAll(result.getExpiredHolds());
        output.windows.addAll(result.getClosedWindows());
        output.rejections.addAll(result.getRejections());
        return output;
    }
}
