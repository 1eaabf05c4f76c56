package io.keylane.simulation.check;

import static io.keylane.engine.model.PromiseViolation.Promise.P3;

import io.keylane.engine.model.Observation;
import io.keylane.engine.model.PromiseViolation;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Requires that the visible output of each key is a prefix of its output in completed checkpoints. */
final class OutputChecker {
    private final Map<List<String>, Queue<Observation>> unpublishedOutputs = new HashMap<>();
    private long unpublishedCount;
    private long publishedCount;

    void addCommittedOutputs(List<Observation> outputs) {
        outputs.forEach(output -> getQueue(output).add(output));
        unpublishedCount += outputs.size();
    }

    void checkVisibleOutputs(List<Observation> outputs) {
        for (Observation output : outputs) {
            Observation expected = getQueue(output).poll();
            if (!output.equals(expected)) {
                throw new PromiseViolation(
                        P3, "%s is visible, but the key's next committed output is %s", output, expected);
            }
        }
        unpublishedCount -= outputs.size();
        publishedCount += outputs.size();
    }

    long getUnpublishedCount() {
        return unpublishedCount;
    }

    long getPublishedCount() {
        return publishedCount;
    }

    private Queue<Observation> getQueue(Observation output) {
        return unpublishedOutputs.computeIfAbsent(
                List.of(output.operator(), output.key()), unused -> new ArrayDeque<>());
    }
}
