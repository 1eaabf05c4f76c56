package io.keylane.transfer.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.InstanceLink;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.savepoint.TestSavepoints;
import io.keylane.transfer.state.ErasureRequest;
import io.keylane.transfer.state.NameChecksums;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RenamedTargetsTest {
    private static final ErasureRequest REQUEST = TestSavepoints.createErasure(List.of("key"));

    @Test
    void namesUnknownOperatorOfEarlierInstanceThatLacksTarget() {
        assertThat(RenamedTargets.listCandidates(REQUEST, List.of(), "earlier", createCatalog("former")))
                .containsExactly("former");
    }

    @Test
    void namesOperatorWhoseRemovalTheJobConfirms() {
        JobGraph graph = TestSavepoints.buildGraph();
        graph.confirmRemoval("former");
        var request = new ErasureRequest("id", graph, "counts", List.of(), REQUEST.keySerializer());

        assertThat(RenamedTargets.listCandidates(request, List.of(), "earlier", createCatalog("former")))
                .containsExactly("former");
    }

    @Test
    void namesUnknownMapOfEarlierInstanceThatLacksTarget() {
        var request =
                new ErasureRequest("id", REQUEST.graph(), "counts", List.of("counts/renamed"), REQUEST.keySerializer());

        assertThat(RenamedTargets.listCandidates(request, List.of(), "earlier", createCatalog("counts")))
                .containsExactly("counts/map");
    }

    @Test
    void namesNothingIfSavepointHasTargetOrSameInstance() {
        assertThat(RenamedTargets.listCandidates(REQUEST, List.of(), "earlier", createCatalog("former", "counts")))
                .isEmpty();
        assertThat(RenamedTargets.listCandidates(
                        REQUEST, List.of(), REQUEST.deletions().jobInstanceId(), createCatalog("former")))
                .isEmpty();
    }

    /** An import has renamed "counts" to "renamed", and the job has given the former name to another operator. */
    @Test
    void namesRenamedOperatorWhoseFormerNameIsDeclaredAgain() {
        var request = new ErasureRequest("id", REQUEST.graph(), "renamed", List.of(), REQUEST.keySerializer());
        var origin = new ImportOrigin("earlier", List.of(), List.of("renamed"));

        assertThat(RenamedTargets.listCandidates(request, createLinks(origin), "earlier", createCatalog("counts")))
                .containsExactly("counts");
    }

    @Test
    void namesSwappedOperatorsOnlyInSavepointsOnOtherSideOfImport() {
        List<InstanceLink> links = createLinks(new ImportOrigin(
                "earlier",
                Stream.of("counts", "other").map(NameChecksums::computeChecksum).toList(),
                List.of()));
        StateCatalog saved = createCatalog("counts", "other", "third");

        assertThat(RenamedTargets.listCandidates(REQUEST, links, "earlier", saved))
                .containsExactly("counts", "other");
        assertThat(RenamedTargets.listCandidates(REQUEST, links, "imported", saved))
                .isEmpty();
        var restored = REQUEST.withDeletions(new ErasureRequest.Deletions("earlier", new TreeMap<>()));
        assertThat(RenamedTargets.listCandidates(restored, links, "imported", saved))
                .containsExactly("counts", "other");
    }

    @KnownIssue("erasure-5: an export of 0.4.0 has no checksums of its names.")
    @Test
    void failsToNameOperatorsThatWereSwappedInExportOfEarlierRelease() {
        List<InstanceLink> links = createLinks(new ImportOrigin("earlier", List.of(), List.of("counts", "other")));
        List<String> candidates =
                RenamedTargets.listCandidates(REQUEST, links, "earlier", createCatalog("counts", "other"));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(candidates).contains("other"));
    }

    /** The job of {@code REQUEST} was restored from the instance "imported", which has {@code origin}. */
    private static List<InstanceLink> createLinks(ImportOrigin origin) {
        return List.of(
                new InstanceLink("job", "imported", origin),
                new InstanceLink("job", REQUEST.deletions().jobInstanceId(), ImportOrigin.fromInstance("imported")));
    }

    private static StateCatalog createCatalog(String... operators) {
        return new StateCatalog(Stream.of(operators)
                .map(operator -> new StateSchema(operator, "map", StateSchema.Kind.MAP, "", "", ""))
                .toList());
    }
}
