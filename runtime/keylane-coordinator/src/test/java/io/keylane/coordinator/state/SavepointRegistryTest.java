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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SavepointRegistryTest {
    private static final JobRecord LIVE_JOB = JobRecord.create(
            1,
            "job",
            new Change.CreateJob(
                    "live", new Placement(1, List.of(new NodeEndpoint("node", "", 0)), new int[3], List.of())),
            0);

    private final ClusterState state = new ClusterState();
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
        JobRecord original = JobRecord.create(2, "first", new Change.CreateJob("a", LIVE_JOB.placement()), 0);

        assertThat(registry.listErasedLocations("second", name -> name.equals("first") ? original : LIVE_JOB))
                .containsExactly(restoredTuesday);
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
        registerSavepoint(monday);
        importJob("second", "imported", "a");

        assertThat(listErasedLocations("second")).containsExactly(monday);
    }

    @Test
    void listsSavepointOfDeletedJobButNotOfLaterJobWithItsName() {
        registerSavepoint(monday);
        importJob("second", "imported", "a");
        createJob("first", "unrelated");
        registerSavepoint(createLocation("first", "/later", "unrelated"));

        assertThat(listErasedLocations("second")).containsExactly(monday);
    }

    @Test
    void listsSavepointOfFormerNameWhoseLastInstanceHadNone() {
        registerSavepoint(monday);
        createJob("first", "restarted");
        applyChange("first", new Change.DeleteJob());
        importJob("second", "imported", "restarted");

        assertThat(listErasedLocations("second")).containsExactly(monday);
    }

    @Test
    void listsNoSavepointOfRestoredJobForShadowOfItsPredecessor() {
        createJob("first", "a");
        registerSavepoint(monday);
        importJob("first", "abandoned", "a");
        registerSavepoint(createLocation("first", "/abandoned", "abandoned"));
        importJob("first", "current", "a");
        importJob("second", "shadow", "a");

        assertThat(listErasedLocations("second")).isEmpty();
        assertThat(listSharedLocations("second")).isEmpty();
    }

    /** The replacing state is that of the shadow, or of an export that names no instance. */
    @ParameterizedTest
    @ValueSource(strings = {"shadow", ""})
    void listsNoSavepointOfReplacedInstanceForItsShadow(String parentInstanceId) {
        createJob("first", "a");
        registerSavepoint(monday);
        importJob("second", "shadow", "a");
        importJob("first", "current", parentInstanceId);

        assertThat(listErasedLocations("second")).isEmpty();
        assertThat(listSharedLocations("second")).isEmpty();
        assertThat(listErasedLocations("first")).containsExactly(monday);
    }

    /** The deleted job has restored a savepoint of "first", and one of an unrelated job. */
    @Test
    void listsNoSavepointOfExistingJobThatDeletedShadowHasRestored() {
        createJob("first", "a");
        createJob("unrelated", "b");
        registerSavepoint(monday);
        registerSavepoint(createLocation("unrelated", "/other", "b"));
        registerSavepoint(createLocation("deleted", "/monday", "a"));
        registerSavepoint(createLocation("deleted", "/other", "b"));
        importJob("second", "shadow", "a");

        assertThat(listErasedLocations("second")).isEmpty();
        assertThat(listSharedLocations("second")).isEmpty();
        assertThat(listErasedLocations("first"))
                .extracting(SavepointLocation::path)
                .containsOnly("/monday");
        assertThat(listSharedLocations("first")).isEmpty();
    }

    @Test
    void sharesSavepointOfDeletedJobWithLaterJobThatContinuesItUnderItsName() {
        createJob("first", "a");
        registerSavepoint(monday);
        applyChange("first", new Change.DeleteJob());
        importJob("second", "renamed", "a");
        importJob("first", "current", "a");
        registerSavepoint(createLocation("first", "/current", "current"));

        assertThat(listErasedLocations("second")).isEmpty();
        assertThat(listSharedLocations("second")).containsExactly(monday);
        assertThat(listSharedLocations("first")).isEmpty();
    }

    /** An earlier release has not recorded whether its import replaced the instance "a", or followed its deletion. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void sharesSavepointThatPrecedesImportOfEarlierRelease(int replacementCount) {
        createJob("first", "a");
        registerSavepoint(monday);
        importJob("second", "shadow", "a");
        importJob("first", "instance-0", null);
        registerSavepoint(createLocation("first", "/imported", "instance-0"));
        for (int index = 0; index < replacementCount; index++) {
            importJob("first", "instance-" + (index + 1), "instance-" + index);
        }

        assertThat(listErasedLocations("second")).isEmpty();
        assertThat(listSharedLocations("second")).containsExactly(monday);
    }

    private List<SavepointLocation> listSharedLocations(String jobName) {
        return state.getSavepoints().listSharedLocations(jobName, state::findJob);
    }

    private List<SavepointLocation> listErasedLocations(String jobName) {
        ClusterState reloaded = ClusterState.fromBytes(state.toBytes());
        return reloaded.getSavepoints().listErasedLocations(jobName, reloaded::findJob);
    }

    private void registerSavepoint(SavepointLocation location) {
        var command = new Command("", state.getSavepoints().revision(), new Change.RegisterSavepoint(location, true));
        assertThat(state.applyCommand(command)).isTrue();
    }

    private void createJob(String jobName, String instanceId) {
        applyChange(jobName, new Change.CreateJob(instanceId, LIVE_JOB.placement()));
    }

    /** {@code parentInstanceId} is null for an import by an earlier release. */
    private void importJob(String jobName, String instanceId, @Nullable String parentInstanceId) {
        String importName = ImportNames.toImportName(jobName);
        createJob(importName, instanceId);
        applyChange(
                importName,
                new Change.FinishImport(
                        true,
                        StateCatalog.EMPTY,
                        List.of(),
                        new long[1],
                        null,
                        Map.of(),
                        0,
                        null,
                        List.of(),
                        List.of(),
                        parentInstanceId == null ? null : ImportOrigin.fromInstance(parentInstanceId),
                        null));
    }

    private void applyChange(String jobName, Change change) {
        JobRecord job = state.findJob(jobName);
        assertThat(state.applyCommand(new Command(jobName, job == null ? 0 : job.revision(), change)))
                .isTrue();
    }

    private static SavepointLocation createLocation(String jobName, String path, String instanceId) {
        return new SavepointLocation(jobName, "host", path, instanceId, new CheckpointId(1, 5));
    }
}
