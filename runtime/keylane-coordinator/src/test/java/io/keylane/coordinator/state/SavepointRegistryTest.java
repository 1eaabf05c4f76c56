package io.keylane.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.testsupport.KnownIssue;
import java.util.List;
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
            1, List.of(monday, tuesday, restoredTuesday, createLocation("unrelated", "/other", "b")));

    @Test
    void listsSavepointsOfDeletedJobForJobThatWasRestoredFromIt() {
        assertThat(registry.listErasedLocations("second", name -> name.equals("second") ? LIVE_JOB : null))
                .containsExactlyInAnyOrder(monday, tuesday, restoredTuesday);
    }

    @Test
    void listsNoFurtherSavepointOfLiveJobForItsShadow() {
        assertThat(registry.listErasedLocations("second", name -> LIVE_JOB)).containsExactly(restoredTuesday);
    }

    @KnownIssue("operator-3: only the restored savepoint's location links a job to its former name.")
    @Test
    void failsToListSavepointOfFormerNameAfterRestoredOneIsDeleted() {
        List<SavepointLocation> locations = new SavepointRegistry(3, List.of(monday))
                .listErasedLocations("second", name -> name.equals("second") ? LIVE_JOB : null);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(locations).contains(monday));
    }

    private static SavepointLocation createLocation(String jobName, String path, String instanceId) {
        return new SavepointLocation(jobName, "host", path, instanceId, new CheckpointId(1, 5));
    }
}
