package io.keylane.chaos.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoriesTest {
    @TempDir
    Path directory;

    @Test
    void replacesTargetWithCopy() throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve("image/log")).resolve("0"), "old");
        Files.writeString(Files.createDirectories(directory.resolve("node/log")).resolve("1"), "new");

        DataDirectories.copyDirectory(directory.resolve("image"), directory.resolve("node"));

        assertThat(directory.resolve("node/log/0")).hasContent("old");
        assertThat(directory.resolve("node/log/1")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void corruptsOnlyUsedPartOfPreallocatedFile(long seed) throws IOException {
        byte[] original = new byte[200_000];
        Arrays.fill(original, 0, 100, (byte) 1);
        Path file = Files.write(directory.resolve("log"), original);
        Files.createFile(directory.resolve("lock"));

        assertThat(DataDirectories.corruptFiles(directory, new Random(seed))).hasSize(1);

        byte[] corrupted = Files.readAllBytes(file);
        assertThat(Arrays.mismatch(corrupted, original)).isBetween(0, 99);
        assertThat(Arrays.equals(corrupted, 100, corrupted.length, original, 100, original.length))
                .isTrue();
    }
}
