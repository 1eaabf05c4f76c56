package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.storage.object.ObjectName;
import io.keylane.transfer.savepoint.SavepointSeries.Round;
import io.keylane.transfer.savepoint.TestSavepoints.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavepointSeriesTest {
    private static final Instant NOW = Instant.parse("2030-01-02T03:04:05Z");
    private static final TestRun SHARED_RUN = TestSavepoints.createRun("shared");
    private static final TestRun OTHER_RUN = TestSavepoints.createRun("other");

    @TempDir
    Path directory;

    private SavepointSeries series;

    @BeforeEach
    void createSeries() {
        series = openSeries(TestSavepoints.INSTANCE_ID, SavepointAccess.LOCAL);
    }

    @Test
    void resumesInterruptedSavepointAndCountsOnlyCompleteOnes() throws IOException {
        Round first = addSavepoint(NOW, SHARED_RUN);
        Round second = addSavepoint(NOW.minusSeconds(3600), SHARED_RUN);
        Path interrupted = Files.createDirectory(getPath(series.planRound(NOW.plusSeconds(60))));

        Round next = series.planRound(NOW.plusSeconds(120));

        assertThat(next.storage()).hasToString(interrupted.toString());
        assertThat(next.base()).hasToString(second.storage().toString());
        assertThat(listExpired(second, 2)).isEmpty();
        assertThat(listExpired(second, 1)).containsExactly(getPath(first));
    }

    @Test
    void startsNewSavepointIfInterruptedOneHasForeignFile() throws IOException {
        Path interrupted = Files.createDirectory(getPath(series.planRound(NOW)));
        Files.createFile(interrupted.resolve("NOTES.txt"));

        assertThat(getPath(addSavepoint(NOW, SHARED_RUN))).isNotEqualTo(interrupted);
    }

    @Test
    void keepsSavepointsOfOtherInstanceAndOtherNames() throws IOException {
        addSavepoint(NOW, SHARED_RUN);
        Files.createDirectory(directory.resolve("1-before-upgrade"));
        series = openSeries("bbbbbbbb-1", SavepointAccess.LOCAL);

        Round round = addSavepoint(NOW.plusSeconds(60), SHARED_RUN);

        assertThat(round.base()).isNull();
        assertThat(listExpired(round, 1)).isEmpty();
    }

    @Test
    void neitherCountsNorDeletesOtherInstanceUnderNameOfSeries() throws IOException {
        Round first = addSavepoint(NOW, SHARED_RUN);
        TestSavepoints.createSavepoint(series.planRound(NOW).storage(), null, "bbbbbbbb-1", 1, List.of(OTHER_RUN));

        Round last = addSavepoint(NOW, SHARED_RUN);

        assertThat(last.base()).hasToString(first.storage().toString());
        assertThat(listExpired(last, 2)).isEmpty();
        assertThat(listExpired(last, 1)).containsExactly(getPath(first));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAfterDamagedSavepointAndDoesNotCountIt(boolean damagesManifest) throws IOException {
        Round first = addSavepoint(NOW, SHARED_RUN);
        Path damaged = getPath(addSavepoint(NOW, SHARED_RUN, OTHER_RUN));
        Path file = damagesManifest
                ? damaged.resolve(SavepointManifest.FILE_NAME)
                : RunFile.getPath(damaged, 0, OTHER_RUN.summary().runId());
        Files.write(file, flipBit(Files.readAllBytes(file)));

        assertThat(listExpired(addSavepoint(NOW, SHARED_RUN), 2)).isEmpty();
        assertThat(listExpired(addSavepoint(NOW, SHARED_RUN), 2)).containsExactly(damaged, getPath(first));
    }

    /** Jackson takes leading zeros for UTF-32, and reports the following text as an I/O error. */
    @Test
    void continuesAfterManifestWhoseFirstSectorIsZeroed() throws IOException {
        Round first = addSavepoint(NOW, SHARED_RUN);
        Path damaged = getPath(addSavepoint(NOW, SHARED_RUN));
        Files.write(damaged.resolve(SavepointManifest.FILE_NAME), new byte[512], StandardOpenOption.WRITE);

        Round next = addSavepoint(NOW, SHARED_RUN);

        assertThat(next.base()).hasToString(first.storage().toString());
        assertThat(listExpired(next, 2)).isEmpty();
        assertThat(listExpired(next, 1)).containsExactly(damaged, getPath(first));
    }

    @Test
    void replacesDamagedObjectOfBase() throws IOException {
        var store = new MemoryObjectStore();
        series = new SavepointSeries(store.openStorage("job"), TestSavepoints.INSTANCE_ID);
        addSavepoint(NOW, SHARED_RUN);
        store.objects.replaceAll((name, bytes) -> name.key().endsWith(".run") ? flipBit(bytes) : bytes);

        Round round = addSavepoint(NOW, SHARED_RUN, OTHER_RUN);

        assertThat(TestSavepoints.restoreKeys(round.storage())).containsExactly("other", "shared");
    }

    @Test
    void reportsUndeletableSavepointAndDeletesOlderOnes() throws IOException {
        Path oldest = getPath(addSavepoint(NOW, SHARED_RUN));
        Files.createFile(getPath(addSavepoint(NOW, SHARED_RUN)).resolve("NOTES.txt"));

        List<String> failures = series.deleteExpired(
                addSavepoint(NOW, SHARED_RUN), 1, RunVerifier.LOCAL, SavepointStorage::deleteSavepoint);

        assertThat(failures).singleElement().asString().contains("NOTES.txt");
        assertThat(oldest).doesNotExist();
    }

    @Test
    void continuesEncryptedSeriesOnlyWithKey() throws IOException {
        series = openSeries(TestSavepoints.INSTANCE_ID, TestSavepoints.createEncryptedAccess(directory, 1));
        addSavepoint(NOW, SHARED_RUN);

        assertThatThrownBy(() -> openSeries(TestSavepoints.INSTANCE_ID, SavepointAccess.LOCAL)
                        .planRound(NOW))
                .hasMessageContaining("is encrypted");
        series = openSeries(TestSavepoints.INSTANCE_ID, TestSavepoints.createEncryptedAccess(directory, 2));
        assertThat(addSavepoint(NOW, SHARED_RUN).base()).isNull();
    }

    /** SeaweedFS lists the prefix of a deleted savepoint for some time. */
    @Test
    void neitherContinuesNorDeletesListedPrefixWithoutObjects() throws IOException {
        List<String> emptyNames = List.of(
                getPath(series.planRound(NOW)).getFileName().toString(),
                getPath(series.planRound(NOW.plusSeconds(60))).getFileName().toString());
        var store = new MemoryObjectStore() {
            @Override
            public List<String> listDirectories(ObjectName parent) throws IOException {
                return Stream.concat(super.listDirectories(parent).stream(), emptyNames.stream())
                        .distinct()
                        .toList();
            }
        };
        series = new SavepointSeries(store.openStorage("job"), TestSavepoints.INSTANCE_ID);

        Round round = addSavepoint(NOW.plusSeconds(120), SHARED_RUN);

        assertThat(getPath(round).getFileName().toString()).isNotIn(emptyNames);
        assertThat(listExpired(round, 1)).isEmpty();
    }

    private SavepointSeries openSeries(String instanceId, SavepointAccess access) {
        return new SavepointSeries(new SavepointDirectory(directory, access), instanceId);
    }

    private Round addSavepoint(Instant time, TestRun... runs) throws IOException {
        Round round = series.planRound(time);
        TestSavepoints.createSavepoint(round.storage(), round.base(), round.jobInstanceId(), 1, List.of(runs));
        return round;
    }

    private List<Path> listExpired(Round round, int keptCount) {
        List<Path> expired = new ArrayList<>();
        assertThat(series.deleteExpired(
                        round, keptCount, RunVerifier.LOCAL, storage -> expired.add(Path.of(storage.toString()))))
                .isEmpty();
        return expired;
    }

    private static Path getPath(Round round) {
        return Path.of(round.storage().toString());
    }

    private static byte[] flipBit(byte[] bytes) {
        bytes[bytes.length / 2] ^= 1;
        return bytes;
    }
}
