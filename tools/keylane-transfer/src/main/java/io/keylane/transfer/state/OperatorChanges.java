package io.keylane.transfer.state;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.node.StartupException;
import io.keylane.protocol.SourcePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares the operators of an export's header with those of the importing job. An operator that the header does not list
 * may be a renamed one if a listed one is missing. Its watermark must then not restart, or closed windows would open.
 */
final class OperatorChanges {
    private final ExportHeader header;
    private final List<String> sources;

    /** Listed as declared, but not in the job. */
    private final List<String> missingNames;

    /** In the job, but not listed. */
    private final List<String> unlistedNames = new ArrayList<>();

    private boolean hasAddedOperator;

    /** Whether the output of other operators reaches an added one below the watermark of a key group. */
    private boolean hasTrailingInput;

    OperatorChanges(ExportHeader header, JobGraph graph) {
        this.header = header;
        sources = graph.getOperations(Operation.Read.class).stream()
                .map(Operation.Read::name)
                .toList();
        missingNames = new ArrayList<>(header.listDeclaredOperators());
        for (GraphNode node : graph.getNodes()) {
            if (node.operation() instanceof Operation.Process<?, ?, ?> process
                    && !missingNames.removeIf(process.name()::equals)) {
                hasAddedOperator = true;
                hasTrailingInput |= IntStream.range(1, node.keyedDepth())
                        .anyMatch(
                                depth -> graph.getOutputDelayMillis(depth) > 0 || header.keyGroupWatermarks() != null);
                if (header.findOperator(process.name()) == null) {
                    unlistedNames.add(process.name());
                }
            }
        }
    }

    List<String> getUnlistedNames() {
        return unlistedNames;
    }

    /**
     * Returns whether an added operator must start without a watermark, because its input is behind {@code minWatermark}.
     *
     * @throws StartupException if that depends on which operators are new, and the header does not say so
     */
    boolean needsCatchUp(List<SourcePosition> positions, long minWatermark) {
        List<String> newSources = new ArrayList<>(sources);
        positions.forEach(position -> newSources.remove(position.source()));
        // A header that no export wrote may list only the operators that are ahead.
        boolean isExport = header.checkpoint() != null;
        if (header.operators() == null || header.keyGroupCount() == null) {
            if (isExport && minWatermark > Long.MIN_VALUE && !newSources.isEmpty()) {
                throw new StartupException(
                        ("The export has no offset for source='%s', whose records an added operator would drop as late"
                                        + " unless the header has key_group_count and lists all operators of the exported job."
                                        + " Add them, as in \"operators\":[{\"name\":\"OPERATOR\"}], or import for the exported version"
                                        + " and upgrade afterwards")
                                .formatted(newSources.get(0)));
            }
            return false;
        }
        // That holds for a source that was removed, but also for an idle one.
        boolean hasSourceBehind = positions.stream()
                .anyMatch(position -> sources.contains(position.source()) && position.watermark() < minWatermark);
        boolean hasRemovedOperator =
                header.listDeclaredOperators().size() < header.listOperators().size();
        boolean mayBeRenamed = !missingNames.isEmpty() && !unlistedNames.isEmpty();
        boolean isInputBehind = !newSources.isEmpty()
                || (hasSourceBehind && (!mayBeRenamed || hasRemovedOperator))
                || (hasTrailingInput && isExport);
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
