package io.keylane.storage.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileDiskTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void preservesBytesAcrossDirectAndBufferedAppends(@TempDir Path directory) throws IOException {
        try (FileDisk disk = new FileDisk(directory)) {
            for (String name : List.of("first", "second")) {
                ByteWriter expected = new ByteWriter();
                for (int length : new int[] {64 << 10, 1, 100_000, 4095, (5 << 20) + 17, 65_535, 65_537}) {
                    appendAndVerify(disk, name, length, expected);
                }
                disk.truncateFile(name, 70_001);
                expected.truncate(70_001);
                appendAndVerify(disk, name, 200_000, expected);
            }
        }
    }

    private void appendAndVerify(Disk disk, String name, int length, ByteWriter expected) throws IOException {
        byte[] bytes = new byte[length + 10];
        random.nextBytes(bytes);
        disk.appendBytes(name, bytes, length);
        disk.syncFile(name);
        expected.writeBytes(bytes, 0, length);

        assertThat(disk.getFileSize(name)).isEqualTo(expected.getSize());
        assertThat(disk.readBytes(name, 0, expected.getSize())).isEqualTo(expected.toByteArray());
        assertThat(disk.readFromDevice(name, 0, expected.getSize())).isEqualTo(expected.toByteArray());
    }
}
