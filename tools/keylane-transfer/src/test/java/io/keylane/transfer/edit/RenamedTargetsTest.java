package io.keylane.transfer.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.JobGraph;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.savepoint.TestSavepoints;
import io.keylane.transfer.state.ErasureRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RenamedTargetsTest {
    private static final ErasureRequest REQUEST = TestSavepoints.createErasure(List.of("key"));

    @Test
    void namesUnknownOperatorOfEarlierInstanceThatLacksTarget() {
        assertThat(RenamedTargets.listCandidates(REQUEST, "earlier", createCatalog("former")))
                .containsExactly("former");
    }

    @Test
    void namesOperatorWhoseRemovalTheJobConfirms() {
        JobGraph graph = TestSavepoints.buildGraph();
        graph.confirmRemoval("former");
        var request = new ErasureRequest("id", graph, "counts", List.of(), REQUEST.keySerializer());

        assertThat(RenamedTargets.listCandidates(request, "earlier", createCatalog("former")))
                .containsExactly("former");
    }

    @Test
    void namesUnknownMapOfEarlierInstanceThatLacksTarget() {
        var request =
                new ErasureRequest("id", REQUEST.graph(), "counts", List.of("counts/renamed"), REQUEST.keySerializer());

        assertThat(RenamedTargets.listCandidates(request, "earlier", createCatalog("counts")))
                .containsExactly("counts/map");
    }

    @Test
    void namesNothingIfSavepointHasTargetOrSameInstance() {
        assertThat(RenamedTargets.listCandidates(REQUEST, "earlier", createCatalog("former", "counts")))
                .isEmpty();
        assertThat(RenamedTargets.listCandidates(REQUEST, REQUEST.deletions().jobInstanceId(), createCatalog("former")))
                .isEmpty();
    }

    /** An import has renamed "counts" to "renamed", and the job has given the former name to another operator. */
    @KnownIssue("erasure-5: nothing records that an import has renamed an operator.")
    @Test
    void failsToNameRenamedOperatorWhoseFormerNameIsDeclaredAgain() {
        var request = new ErasureRequest("id", REQUEST.graph(), "renamed", List.of(), REQUEST.keySerializer());

        List<String> candidates = RenamedTargets.listCandidates(request, "earlier", createCatalog("counts"));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(candidates).containsExactly("counts"));
    }

    private static StateCatalog createCatalog(String... operators) {
        return new StateCatalog(Stream.of(operators)
                .map(operator -> new StateSchema(operator, "map", StateSchema.Kind.MAP, "", "", ""))
                .toList());
    }
}
