package io.keylane.transfer.state;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.node.StartupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the operators of an export's header with those of the importing job. An operator that the header does not list
 * may be a renamed one if a listed one is missing. Its watermark must then not restart, or closed windows would open.
 */
final class OperatorChanges {
    /** Listed as declared, but not in the job. */
    private final List<String> missingNames = new ArrayList<>();

    /** In the job, but not listed. */
    private final List<String> unlistedNames = new ArrayList<>();

    private final List<String> removedNames = new ArrayList<>();
    private boolean hasAddedOperator;
    private boolean hasAddedOperatorAfterDelay;

    OperatorChanges(List<ExportHeader.@Nullable OperatorTime> operators, JobGraph graph) {
        for (ExportHeader.OperatorTime operator : operators) {
            boolean isRemoved =
                    Boolean.TRUE.equals(Objects.requireNonNull(operator).isRemoved());
            (isRemoved ? removedNames : missingNames).add(Objects.requireNonNull(operator.name()));
        }
        for (GraphNode node : graph.getNodes()) {
            if (node.operation() instanceof Operation.Process<?, ?, ?> process
                    && !missingNames.removeIf(process.name()::equals)) {
                hasAddedOperator = true;
                hasAddedOperatorAfterDelay |=
                        IntStream.range(1, node.keyedDepth()).anyMatch(depth -> graph.getOutputDelayMillis(depth) > 0);
                if (!removedNames.contains(process.name())) {
                    unlistedNames.add(process.name());
                }
            }
        }
    }

    /**
     * Returns whether an added operator must start without a watermark.
     *
     * @param hasSourceBehind true for a source that was removed, but also for an idle one
     * @param listsAllOperators false for a header that no export wrote, which may list only those that are ahead
     * @throws StartupException if that is so, unless the operator is a renamed one
     */
    boolean needsCatchUp(boolean hasNewSource, boolean hasSourceBehind, boolean listsAllOperators) {
        boolean mayBeRenamed = !missingNames.isEmpty() && !unlistedNames.isEmpty();
        boolean isInputBehind = hasNewSource
                || (hasSourceBehind && (!mayBeRenamed || !removedNames.isEmpty()))
                || (hasAddedOperatorAfterDelay && listsAllOperators);
        if (isInputBehind && mayBeRenamed) {
            throw new StartupException(
                    ("The header lists operator='%s', which the job lacks, but not operator='%s'. A renamed operator keeps its"
                                    + " watermark, but an added one would drop records as late with it. In the header's operators,"
                                    + " rename the former, or give it \"is_removed\":true")
                            .formatted(missingNames.get(0), unlistedNames.get(0)));
        }
        return isInputBehind && hasAddedOperator;
    }
}
