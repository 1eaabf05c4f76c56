package io.keylane.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class SavepointRegistryTest {
    private static final JobRecord LIVE_JOB = JobRecord.create(
            1,
            "job",
            new Change.CreateJob(
                    "live", new Placement(1, List.of(new NodeEndpoint("node", "", 0)), new int[3], List.of())),
            0);

    private final SavepointLocation monday = createLocation("first", "/monday", "a");
    private final SavepointLocation tuesday = createLocation("first", "/tuesday", "a");
    private final SavepointLocation restoredTuesday = createLocation("second", "/tuesday", "a");
    private final SavepointRegistry registry = new SavepointRegistry(
            1, List.of(monday, tuesday, restoredTuesday, createLocation("unrelated", "/other", "b")), List.of());

    @Test
    void listsSavepointsOfDeletedJobForJobThatWasRestoredFromIt() {
        assertThat(registry.listErasedLocations("second", name -> name.equals("second") ? LIVE_JOB : null))
                .containsExactlyInAnyOrder(monday, tuesday, restoredTuesday);
    }

    @Test
    void listsNoFurtherSavepointOfLiveJobForItsShadow() {
        assertThat(registry.listErasedLocations("second", name -> LIVE_JOB)).containsExactly(restoredTuesday);
    }

    @Test
    void listsSavepointOfFormerNameAfterRestoredOneIsDeleted() {
        SavepointRegistry changed = registry.applyChange(new Change.RegisterSavepoint(tuesday, false))
                .applyChange(new Change.RegisterSavepoint(restoredTuesday, false));

        assertThat(changed.listErasedLocations("second", name -> name.equals("second") ? LIVE_JOB : null))
                .containsExactly(monday);
        assertThat(SavepointRegistry.EMPTY.mergeRegistry(changed).links()).isEqualTo(changed.links());
    }

    @Test
    void keepsNoLinkForEntryOfEarlierRelease() {
        assertThat(registry.applyChange(new Change.RegisterSavepoint(tuesday, false, false))
                        .links())
                .isEmpty();
    }

    @Test
    void listsSavepointOfDeletedJobWhoseExportWasImportedUnderOtherName() {
        var state = new ClusterState();
        state.applyCommand(new Command("", 0, new Change.RegisterSavepoint(monday, true)));
        String importName = ImportNames.toImportName("second");
        state.applyCommand(new Command(importName, 0, new Change.CreateJob("imported", LIVE_JOB.placement())));
        var finish = new Change.FinishImport(
                false,
                StateCatalog.EMPTY,
                List.of(),
                new long[1],
                null,
                Map.of(),
                0,
                null,
                List.of(),
                List.of(),
                ImportOrigin.fromInstance("a"),
                null);
        state.applyCommand(new Command(
                importName, Objects.requireNonNull(state.findJob(importName)).revision(), finish));

        ClusterState reloaded = ClusterState.fromBytes(state.toBytes());

        assertThat(reloaded.getSavepoints().listErasedLocations("second", reloaded::findJob))
                .containsExactly(monday);
    }

    private static SavepointLocation createLocation(String jobName, String path, String instanceId) {
        return new SavepointLocation(jobName, "host", path, instanceId, new CheckpointId(1, 5));
    }
}
