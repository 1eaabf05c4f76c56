package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskProbeTest {
    @TempDir
    Path directory;

    @Test
    void reportsFullDiskAlthoughSmallFileFits() {
        try (var probe = new DiskProbe(directory.resolve("probe"), Long.MAX_VALUE)) {
            probe.probeDisk();

            assertThat(probe.getFailure()).startsWith("has a full disk").contains(directory.toString());
        }
    }

    @Test
    void reusesAndDeletesFileOfEarlierProcess() throws IOException {
        Path probeFile = Files.write(directory.resolve("probe"), new byte[100]);
        try (var probe = new DiskProbe(probeFile, 1)) {
            probe.probeDisk();

            assertThat(probe.getFailure()).isEmpty();
            assertThat(directory).isEmptyDirectory();
        }
    }
}
