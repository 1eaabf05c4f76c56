package io.keylane.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobCodeTest {
    @TempDir
    Path home;

    private long timeMillis = 1_000_000_000_000L;

    @Test
    void dependsOnClassesResourcesAndLibrariesButNotOnBuild() throws IOException {
        Path job = writeJar("a/job.jar", Map.of("Job.class", "1", "limit.txt", "1", "META-INF/MANIFEST.MF", "1"));
        Path library = writeJar("a/library.jar", Map.of("Rule.class", "1"));
        Path rebuilt = writeJar("b/copy.jar", Map.of("Job.class", "1", "limit.txt", "1", "META-INF/MANIFEST.MF", "2"));
        assertThat(JobCode.computeHash(job, List.of(job, library)))
                .isEqualTo(JobCode.computeHash(rebuilt, List.of(library, rebuilt)))
                .isNotIn(
                        JobCode.computeHash(
                                writeJar("c/job.jar", Map.of("Job.class", "2", "limit.txt", "1")), List.of(library)),
                        JobCode.computeHash(
                                writeJar("d/job.jar", Map.of("Job.class", "1", "limit.txt", "2")), List.of(library)),
                        JobCode.computeHash(job, List.of(writeJar("e/library.jar", Map.of("Rule.class", "2")))));
    }

    @ParameterizedTest
    @CsvSource({"rules.txt,true", "spring/rules.SF,true", "maven/job/pom.properties,false", "SIGNER.RSA,false"})
    void coversMetaInfExceptBuildMetadata(String name, boolean isCovered) throws IOException {
        Path first = writeJar("first.jar", Map.of("META-INF/" + name, "1"));
        Path second = writeJar("second.jar", Map.of("META-INF/" + name, "2"));

        assertThat(JobCode.computeHash(first, List.of()).equals(JobCode.computeHash(second, List.of())))
                .isNotEqualTo(isCovered);
    }

    @Test
    void hashesDirectoryLikeJar() throws IOException {
        Path classes = Files.createDirectories(home.resolve("classes/META-INF")).getParent();
        Files.writeString(classes.resolve("Job.class"), "1");
        Files.writeString(classes.resolve("limit.txt"), "1");
        Files.writeString(classes.resolve("META-INF/MANIFEST.MF"), "1");
        String jarHash =
                JobCode.computeHash(writeJar("job.jar", Map.of("Job.class", "1", "limit.txt", "1")), List.of());
        assertThat(JobCode.computeHash(classes, List.of())).isEqualTo(jarHash);

        Files.writeString(classes.resolve("limit.txt"), "2");
        assertThat(JobCode.computeHash(classes, List.of())).isNotEqualTo(jarHash);
    }

    @Test
    void refusesDataDirectoryInClassPathDirectory() throws IOException {
        Path root = home.toRealPath();
        JobCode.requireSeparateData(List.of(root.resolve("classes")), root.resolve("cluster/worker-0"));

        assertThatThrownBy(() -> JobCode.requireSeparateData(List.of(root), root.resolve("cluster/worker-0")))
                .hasMessageContaining("contains node.data-directory");
    }

    @Test
    void omitsKeylaneAndOtherJobs() throws IOException {
        Path library = writeJar("jobs/library.jar", Map.of("Rule.class", ""));
        List<Path> classPath = List.of(
                writeJar("lib/keylane.jar", Map.of("Api.class", "")),
                writeJar("jobs/other.jar", Map.of(JobCode.SERVICE_FILE, "Other")),
                library);
        assertThat(JobCode.selectEntries(classPath, home)).containsExactly(library);
    }

    @Test
    void coversJarsThatManifestsName() throws IOException {
        Path job = writeJar(
                "jobs/job.jar",
                Map.of(
                        JobCode.SERVICE_FILE,
                        "Job",
                        "META-INF/MANIFEST.MF",
                        "Class-Path: . ../my%20libs/first.jar missing.jar ../lib/keylane.jar\n"));
        writeJar("my libs/first.jar", Map.of("META-INF/MANIFEST.MF", "Class-Path: second.jar first.jar\n"));
        writeJar("my libs/second.jar", Map.of("Rule.class", "1"));
        writeJar("lib/keylane.jar", Map.of("Api.class", "1"));
        String hash = computeReachableHash(job);

        writeJar("lib/keylane.jar", Map.of("Api.class", "2"));
        Files.writeString(home.resolve("jobs/Unrelated.class"), "1");
        assertThat(computeReachableHash(job)).isEqualTo(hash);
        writeJar("my libs/second.jar", Map.of("Rule.class", "2"));
        assertThat(computeReachableHash(job)).isNotEqualTo(hash);
    }

    @Test
    void coversServicesAndVersionedClassesButNotOrderOfLibraries() throws IOException {
        Path job = writeJar("job.jar", Map.of("Job.class", "1"));
        Path first = writeJar("first.jar", Map.of("META-INF/services/Rule", "1"));
        Path second = writeJar("second.jar", Map.of("META-INF/versions/17/Rule.class", "1"));

        assertThat(JobCode.computeHash(job, List.of(first, second)))
                .isEqualTo(JobCode.computeHash(job, List.of(second, first)))
                .isNotIn(JobCode.computeHash(job, List.of(first)), JobCode.computeHash(job, List.of(second)));
    }

    @Test
    void coversOrderOfLibrariesWithDifferentFilesOfOneName() throws IOException {
        writeJar("patch.jar", Map.of("rule.txt", "2"));
        writeJar("library.jar", Map.of("rule.txt", "1"));
        String hash = computeReachableHash(
                writeJar("job.jar", Map.of("META-INF/MANIFEST.MF", "Class-Path: patch.jar library.jar\n")));

        Path job = writeJar("job.jar", Map.of("META-INF/MANIFEST.MF", "Class-Path: library.jar patch.jar\n"));

        assertThat(computeReachableHash(job)).isNotEqualTo(hash);
    }

    @ParameterizedTest
    @CsvSource({
        "libs, rule.txt, false",
        "libs, module-info.class, true",
        "other, META-INF/LICENSE.txt, true",
        "other, Rule.class, false"
    })
    void coversOrderOfConflictingFilesExceptDescriptors(String secondDirectory, String fileName, boolean isSameVersion)
            throws IOException {
        assertThat(computeHashesOfBothOrders(secondDirectory, fileName)).hasSize(isSameVersion ? 1 : 2);
    }

    @Test
    void coversOrderOfLibrariesThatAnotherDirectorySeparates() throws IOException {
        Path job = writeJar("libs/job.jar", Map.of("Job.class", "1"));
        Path library = writeJar("libs/library.jar", Map.of("rule.txt", "1"));
        Path patch = writeJar("patches/patch.jar", Map.of("rule.txt", "2"));

        assertThat(Stream.of(List.of(job, library, patch), List.of(job, patch, library)))
                .map(classPath -> JobCode.computeHash(job, JobCode.selectReachableEntries(job, classPath, home)))
                .doesNotHaveDuplicates();
    }

    /** A service loader reads all files of one name, in the order of the class path. */
    @ParameterizedTest
    @CsvSource({"3, 2", "2, 1"})
    void coversOrderOfLaterFilesOnlyIfTheyDiffer(String thirdContent, int expectedHashCount) throws IOException {
        Path job = writeJar("libs/job.jar", Map.of("META-INF/services/Rule", "1"));
        Path second = writeJar("libs/second.jar", Map.of("META-INF/services/Rule", "2", "Second.class", "1"));
        Path third = writeJar("libs/third.jar", Map.of("META-INF/services/Rule", thirdContent, "Third.class", "1"));

        assertThat(Stream.of(List.of(job, second, third), List.of(job, third, second))
                        .map(classPath -> computeReachableHash(job, classPath))
                        .distinct())
                .hasSize(expectedHashCount);
    }

    @Test
    void coversOrderOfManifestEntryAndLaterLibrary() throws IOException {
        Path job = writeJar("job.jar", Map.of("META-INF/MANIFEST.MF", "Class-Path: library.jar\n"));
        writeJar("library.jar", Map.of("rule.txt", "1"));
        Path patch = writeJar("patches/patch.jar", Map.of("rule.txt", "2"));

        assertThat(computeReachableHash(job, List.of(job, patch)))
                .isNotEqualTo(computeReachableHash(job, List.of(patch, job)));
    }

    @Test
    void coversOrderOfJobAndLibraryInJobsDirectory() throws IOException {
        Path job = writeJar("jobs/job.jar", Map.of(JobCode.SERVICE_FILE, "Job", "rule.txt", "1"));
        Path library = writeJar("jobs/library.jar", Map.of("rule.txt", "2"));
        String hash = computeReachableHash(job, List.of(job, library));

        Path renamedJob = Files.move(job, job.resolveSibling("renamed.jar"));

        assertThat(computeReachableHash(renamedJob, List.of(library, renamedJob)))
                .isNotEqualTo(hash);
    }

    private Set<String> computeHashesOfBothOrders(String secondDirectory, String fileName) throws IOException {
        Path job = writeJar("job.jar", Map.of("Job.class", "1"));
        Path first = writeJar("libs/first.jar", Map.of(fileName, "1"));
        Path second = writeJar(secondDirectory + "/second.jar", Map.of(fileName, "2"));
        return Stream.of(List.of(job, first, second), List.of(job, second, first))
                .map(classPath -> JobCode.computeHash(job, JobCode.selectReachableEntries(job, classPath, home)))
                .collect(Collectors.toSet());
    }

    private String computeReachableHash(Path job) {
        return computeReachableHash(job, List.of(job));
    }

    private String computeReachableHash(Path job, List<Path> classPath) {
        return JobCode.computeHash(job, JobCode.selectReachableEntries(job, classPath, home));
    }

    private Path writeJar(String name, Map<String, String> files) throws IOException {
        Path jar = home.resolve(name);
        Files.createDirectories(jar.getParent());
        try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
            for (var file : files.entrySet()) {
                var entry = new ZipEntry(file.getKey());
                entry.setTime(timeMillis += 60_000);
                output.putNextEntry(entry);
                output.write(file.getValue().getBytes(UTF_8));
            }
        }
        return jar;
    }
}
