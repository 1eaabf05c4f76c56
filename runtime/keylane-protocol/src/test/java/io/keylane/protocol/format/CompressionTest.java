package io.keylane.protocol.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CompressionTest {
    /** Runs in a new JVM, which has not loaded the native library. */
    static final class FirstUse {
        private FirstUse() {}

        public static void main(String[] arguments) throws IOException {
            byte[] bytes = {1, 2, 3};
            assertThatThrownBy(() -> Compression.compressBytes(new byte[0], bytes))
                    .isInstanceOf(LinkageError.class);
            assertThatThrownBy(() -> Compression.decompressBytes(bytes, 0, 1)).isInstanceOf(LinkageError.class);

            Files.createDirectory(Path.of(System.getProperty("java.io.tmpdir")));

            byte[] frame = Compression.compressBytes(new byte[0], bytes);
            assertThat(Compression.decompressBytes(frame, 0, bytes.length)).isEqualTo(bytes);
        }
    }

    @Test
    void loadsLibraryOnceTemporaryDirectoryIsWritable(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory.resolve("missing"),
                        "-Djava.library.path=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        FirstUse.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }
}
