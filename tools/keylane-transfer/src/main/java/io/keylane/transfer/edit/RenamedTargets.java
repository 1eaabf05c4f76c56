package io.keylane.transfer.edit;

import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.ErasureRequest;
import java.util.List;
import java.util.stream.Stream;

/** An import can rename operators and states, and nothing records that. So a savepoint of an earlier job instance may have a target under another name. */
final class RenamedTargets {
    private RenamedTargets() {}

    /** Returns the operators and map states of {@code saved} that the job lacks, if they may be a target of {@code request} that {@code saved} lacks. */
    static List<String> listCandidates(ErasureRequest request, String savedInstanceId, StateCatalog saved) {
        if (savedInstanceId.equals(request.deletions().jobInstanceId())) {
            return List.of();
        }
        var declared = new StateCatalog(StateSchema.describeGraph(request.graph()).stream()
                .filter(schema -> !schema.isRemoved())
                .toList());
        return Stream.concat(
                        selectCandidates(List.of(request.operator()), listOperators(saved), listOperators(declared)),
                        selectCandidates(
                                request.mapNames(),
                                ErasureRequest.listMapNames(saved),
                                ErasureRequest.listMapNames(declared)))
                .toList();
    }

    private static Stream<String> selectCandidates(
            List<String> targetNames, List<String> savedNames, List<String> declaredNames) {
        return savedNames.containsAll(targetNames)
                ? Stream.empty()
                : savedNames.stream().filter(name -> !declaredNames.contains(name));
    }

    private static List<String> listOperators(StateCatalog catalog) {
        return catalog.schemas().stream().map(StateSchema::operator).distinct().toList();
    }
}
