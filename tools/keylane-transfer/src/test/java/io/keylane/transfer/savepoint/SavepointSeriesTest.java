package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavepointSeriesTest {
    private static final Instant NOW = Instant.parse("2030-01-02T03:04:05Z");

    @TempDir
    Path directory;

    @Test
    void resumesInterruptedSavepointAndCountsOnlyCompleteOnes() throws IOException {
        SavepointSeries series = createSeries("aaaaaaaa-1");
        String first = addSavepoint(series, NOW);
        String second = addSavepoint(series, NOW.minusSeconds(3600));
        Path interrupted = Files.createDirectory(
                Path.of(series.selectNext(NOW.plusSeconds(60)).toString()));

        assertThat(series.selectNext(NOW.plusSeconds(120))).hasToString(interrupted.toString());
        assertThat(series.findBase()).hasToString(second);
        assertThat(series.listExpired(2)).isEmpty();
        assertThat(series.listExpired(1)).singleElement().hasToString(first);
    }

    @Test
    void keepsSavepointsOfOtherInstanceAndOtherNames() throws IOException {
        addSavepoint(createSeries("aaaaaaaa-1"), NOW);
        Files.createDirectory(directory.resolve("1-before-upgrade"));
        SavepointSeries series = createSeries("bbbbbbbb-1");
        assertThat(series.findBase()).isNull();

        addSavepoint(series, NOW.plusSeconds(60));

        assertThat(series.listExpired(1)).isEmpty();
    }

    private SavepointSeries createSeries(String instanceId) {
        return new SavepointSeries(new SavepointDirectory(directory, SavepointAccess.LOCAL), instanceId);
    }

    private static String addSavepoint(SavepointSeries series, Instant time) throws IOException {
        Path savepoint = Files.createDirectory(Path.of(series.selectNext(time).toString()));
        new SavepointManifest(
                        "job",
                        series.jobInstanceId(),
                        CheckpointId.INITIAL,
                        0,
                        0,
                        List.of(),
                        StateCatalog.EMPTY,
                        new long[0],
                        new long[0],
                        null,
                        SavepointRuns.NONE,
                        null,
                        null,
                        null)
                .writeManifest(savepoint);
        return savepoint.toString();
    }
}
