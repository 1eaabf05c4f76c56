package io.keylane.transfer.edit;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.InstanceLink;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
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
        var origin = new ImportOrigin("earlier", List.of(), List.of("renamed"), true);

        assertThat(RenamedTargets.listCandidates(request, createLinks(origin), "earlier", createCatalog("counts")))
                .containsExactly("counts");
    }

    @Test
    void namesSwappedOperatorsOnlyInSavepointsOnOtherSideOfImport() {
        List<InstanceLink> links = createLinks(new ImportOrigin(
                "earlier",
                Stream.of("counts", "other").map(NameChecksums::computeChecksum).toList(),
                List.of(),
                true));
        StateCatalog saved = createCatalog("counts", "other", "third");

        assertThat(RenamedTargets.listCandidates(REQUEST, links, "earlier", saved))
                .containsExactly("counts", "other");
        assertThat(RenamedTargets.listCandidates(REQUEST, links, "imported", saved))
                .isEmpty();
        var restored = REQUEST.withDeletions(new ErasureRequest.Deletions("earlier", new TreeMap<>()));
        assertThat(RenamedTargets.listCandidates(restored, links, "imported", saved))
                .containsExactly("counts", "other");
    }

    @Test
    void searchesOtherOperatorsUnlessEachImportHasVerifiedTheName() {
        StateCatalog saved = createCatalog("counts", "other");
        List<InstanceLink> links =
                createLinks(new ImportOrigin("earlier", List.of(), List.of("counts", "other"), true));
        List<InstanceLink> verifiedLinks = createLinks(new ImportOrigin("earlier", List.of(), List.of(), true));

        assertThat(RenamedTargets.listSwapCandidates(REQUEST, links, "earlier", saved))
                .containsExactly("other");
        assertThat(RenamedTargets.listSwapCandidates(REQUEST, List.of(), "earlier", saved))
                .containsExactly("other");
        assertThat(RenamedTargets.listSwapCandidates(REQUEST, links, "imported", saved))
                .isEmpty();
        assertThat(RenamedTargets.listSwapCandidates(REQUEST, verifiedLinks, "earlier", saved))
                .isEmpty();
    }

    @Test
    void searchesOtherMapsAfterImportButNotAfterRestore() {
        var request =
                new ErasureRequest("id", REQUEST.graph(), "counts", List.of("counts/map"), REQUEST.keySerializer());
        StateCatalog saved = createCatalog("counts", "other");
        List<InstanceLink> links = createLinks(new ImportOrigin("earlier", List.of(), List.of(), true));

        assertThat(RenamedTargets.listSwapCandidates(request, links, "earlier", saved))
                .containsExactly("other/map");
        assertThat(RenamedTargets.listSwapCandidates(
                        request, createLinks(ImportOrigin.fromInstance("earlier")), "earlier", saved))
                .isEmpty();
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
