package io.keylane.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsTest {
    @TempDir
    Path directory;

    @Test
    void growsHeapWithStateCache() throws IOException {
        assertThat(getHeapMebibytes("256MiB")).isGreaterThanOrEqualTo(getHeapMebibytes("128MiB") + 128);
    }

    @Test
    void omitsDefaultsThatConflictWithUserOptions() throws IOException {
        List<String> userOptions = List.of("-XX:+UseG1GC", "-Xmx200m");
        assertThat(JvmOptions.selectOptions(describeWorker("128MiB"), 1, userOptions))
                .containsExactly(
                        "-XX:InlineSmallCode=800",
                        "-XX:FreqInlineSize=120",
                        "-XX:Tier3BackEdgeThreshold=4000",
                        "-XX:+UseG1GC",
                        "-Xmx200m");
    }

    @Test
    void makesHeapResidentOnlyIfAllLocalNodesFitInMemory() throws IOException {
        assertThat(JvmOptions.selectOptions(describeWorker("4MiB"), 1, List.of()))
                .contains("-XX:+AlwaysPreTouch");
        assertThat(JvmOptions.selectOptions(describeWorker("4MiB"), 100_000, List.of()))
                .doesNotContain("-XX:+AlwaysPreTouch");
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes(@JsonSubTypes.Type(value = Comment.class, name = "comment"))
    interface Post {}

    record Comment(Post reply) implements Post {
        public static void main(String[] arguments) {
            JsonFormat.forClass(Post.class)
                    .fromJson("{\"@type\":\"comment\",\"reply\":".repeat(1000) + "null" + "}".repeat(1000));
        }
    }

    static final class InvalidCommentReader {
        public static void main(String[] arguments) {
            String json = "{\"@type\":\"comment\",\"reply\":".repeat(1000) + "7" + "}".repeat(1000);

            assertThatExceptionOfType(MalformedBytesException.class)
                    .isThrownBy(() -> JsonFormat.forClass(Post.class).fromJson(json));
        }
    }

    @Test
    void hasStackForJsonAtItsNestingLimit() throws Exception {
        runWithCommonOptions(Comment.class);
    }

    @Test
    void declaresJsonInvalidAtItsNestingLimit() throws Exception {
        runWithCommonOptions(InvalidCommentReader.class);
    }

    private void runWithCommonOptions(Class<?> mainClass) throws Exception {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmOptions.getCommonOptions());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
        Path log = directory.resolve("output.log");

        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();

        assertThat(process.waitFor()).as(() -> contentOf(log.toFile())).isZero();
    }

    private long getHeapMebibytes(String stateCache) throws IOException {
        return JvmOptions.selectOptions(describeWorker(stateCache), 1, List.of()).stream()
                .filter(option -> option.startsWith("-Xmx"))
                .mapToLong(option -> Long.parseLong(option.replaceAll("\\D", "")))
                .sum();
    }

    private NodeConfiguration describeWorker(String stateCache) throws IOException {
        Path file = Files.writeString(directory.resolve("worker.properties"), "worker.tasks=1");
        return new NodeConfiguration(Role.WORKER, file, List.of("worker.state-cache=" + stateCache));
    }
}
