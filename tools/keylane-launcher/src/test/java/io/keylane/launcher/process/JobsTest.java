package io.keylane.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.worker.JobCode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each version of the job refuses to define a graph, with a message that names the version. */
class JobsTest {
    private Path home;
    private String installedJar;

    @BeforeEach
    void installFirstVersion(@TempDir Path directory) throws IOException {
        home = directory;
        System.setProperty("keylane.home", home.toString());
        installedJar = buildJar("jobs/job-1.jar", "CountJob", "version-1");
    }

    @AfterEach
    void clearHome() {
        System.clearProperty("keylane.home");
        Thread.currentThread().setContextClassLoader(JobsTest.class.getClassLoader());
    }

    @Test
    void prefersClassPathToJobsDirectory() throws IOException {
        String newJar = buildJar("build/job-2.jar", "CountJob", "version-2");
        assertLoadResult(List.of(), "version-1");
        assertLoadResult(List.of(newJar), "version-2");
        assertLoadResult(List.of(buildJar("build/job-3.jar", "RenamedJob", "version-3")), "version-3");

        Path file = Files.createFile(home.resolve("keylane.properties"));
        List<String> command = new Installation(home)
                .createNodeCommand(new NodeConfiguration(Role.WORKER, file, List.of()), 1, List.of(), List.of(newJar));
        assertThat(command.get(command.indexOf("-cp") + 1)).endsWith(newJar + File.pathSeparator + installedJar);
    }

    /** The version of a job depends on the order of its jars, which the JVM leaves to the file system. */
    @Test
    void expandsWildcardInOrderOfNames() throws IOException {
        Path directory = Files.createDirectory(home.resolve("libraries"));
        for (String name : List.of("c.jar", "a.jar", "e.jar", "b.jar", "d.jar")) {
            Files.createFile(directory.resolve(name));
        }

        assertThat(Jobs.resolveClassPath(List.of(directory + "/*"))).hasSize(5).isSorted();
    }

    @Test
    void namesSchemeOfUriInClassPath() {
        assertThatThrownBy(() -> Jobs.resolveClassPath(List.of(installedJar + ":s3://bucket/job.jar")))
                .hasMessageEndingWith("unsupported scheme s3");
    }

    @Test
    void masksArgumentsUnlessTheyAreShown() {
        assertThatThrownBy(() -> Jobs.buildGraph("count", List.of("--api-key=s3cret"), List.of(), false))
                .hasMessageEndingWith("[--api-key=<argument 1>]");
        assertThatThrownBy(() -> Jobs.buildGraph("count", List.of("--api-key=s3cret"), List.of(), true))
                .hasMessageEndingWith("[--api-key=s3cret]");
        assertThatThrownBy(() -> Jobs.buildGraph("count", List.of("CountJob", "s3cret"), List.of(), false))
                .hasMessageContainingAll("at CountJob.defineGraph", "Caused by: java.lang.Exception: <argument 2>");
    }

    @ParameterizedTest
    @ValueSource(classes = {AssertionError.class, UnsatisfiedLinkError.class, Throwable.class})
    void masksArgumentsInAnyThrowable(Class<?> type) {
        List<String> arguments = List.of("--" + type.getSimpleName(), "s3cret");

        assertThatThrownBy(() -> Jobs.buildGraph("count", arguments, List.of(), false))
                .hasMessageContaining(type.getName() + ": <argument 2>")
                .hasNoCause();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --enum    | No enum constant <hidden>
            --base64  | The key <hidden>= has expired
            --bytes   | The bytes [<hidden>] are no key
            --list    | The keys [<hidden>] are unknown
            --cause   | Caused by: java.lang.NumberFormatException: For input string: "<hidden>"
            """)
    void hidesTransformedArguments(String option, String expectedText) {
        assertThatThrownBy(() -> Jobs.buildGraph("count", List.of(option, "9f2c4e7ab1d"), List.of(), false))
                .hasMessageContaining(expectedText)
                .message()
                .doesNotContainIgnoringCase("4e7ab");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --plural | Unrecognized <hidden>: <argument 2>
            --range  | The size must be from 1 to 9000000000
            --count  | Expected 3 arguments, but got 2
            """)
    void showsTextThatNoArgumentDetermines(String option, String expectedText) {
        assertThatThrownBy(() -> Jobs.buildGraph("count", List.of(option, "s3cret"), List.of(), false))
                .hasMessageEndingWith(expectedText);
    }

    @Test
    void hidesInnerWordsOfExtendedArgument() {
        // The constants of this class are among those of the stack trace.
        String secret = "q".repeat(4) + "-" + "z".repeat(4) + "-" + "j".repeat(4);

        assertThatThrownBy(() -> Jobs.buildGraph("count", List.of("--affix", secret), List.of(), false))
                .hasMessageEndingWith("header <hidden> is invalid");
    }

    @Test
    void leavesClassesOfJobVisibleToItsConnectors() {
        assertLoadResult(List.of(), "version-1");

        assertThat(Thread.currentThread().getContextClassLoader().getResource("CountJob.class"))
                .isNotNull();
    }

    @Test
    void refusesTwoVersionsInOneDirectoryButAcceptsCopies() throws IOException {
        Files.copy(Path.of(installedJar), home.resolve("jobs/copy.jar"));
        assertLoadResult(List.of(), "version-1");
        buildJar("jobs/job-2.jar", "CountJob", "version-2");
        assertLoadResult(List.of(), "job-2.jar have different versions of job 'count'");
    }

    @Test
    void refusesClassPathThatLacksTheJob() throws IOException {
        List<String> classPath =
                List.of(Files.createDirectory(home.resolve("empty")).toString());
        assertThatThrownBy(() -> Jobs.requireJob("count", classPath))
                .hasMessageContainingAll("has no job", "job-1.jar");
    }

    @Test
    void replacesStoredJobJarInOverlay() throws IOException {
        String storedJar = buildJar("build/job-2.jar", "CountJob", "version-2");
        String newJar = buildJar("build/job-3.jar", "CountJob", "version-3");
        assertLoadResult(Jobs.overlayClassPath(List.of(newJar), List.of(storedJar)), "version-3");
    }

    private static void assertLoadResult(List<String> classPath, String expectedMessage) {
        assertThatThrownBy(() -> Jobs.buildGraph("count", List.of(), classPath, false))
                .hasMessageContaining(expectedMessage);
    }

    private String buildJar(String name, String className, String version) throws IOException {
        Path classes = home.resolve(version);
        Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(classes.resolve(JobCode.SERVICE_FILE), className);
        Path source = Files.writeString(classes.resolve(className + ".java"), """
                public class %s implements io.keylane.api.Job {
                    public String getName() { return "count"; }
                    @SuppressWarnings("unchecked")
                    static <T extends Throwable> void throwUnchecked(Throwable failure) throws T { throw (T) failure; }
                    public void defineGraph(io.keylane.api.JobGraph graph, java.util.List<String> arguments) {
                        if (arguments.size() > 1) {
                            switch (arguments.get(0)) {
                                case "--AssertionError" -> throw new AssertionError(arguments.get(1));
                                case "--UnsatisfiedLinkError" -> throw new UnsatisfiedLinkError(arguments.get(1));
                                case "--Throwable" -> throwUnchecked(new Throwable(arguments.get(1)));
                                case "--enum" -> Thread.State.valueOf(arguments.get(1).toUpperCase());
                                case "--base64" -> throw new IllegalArgumentException("The key "
                                        + java.util.Base64.getEncoder().encodeToString(arguments.get(1).getBytes()) + " has expired");
                                case "--bytes" -> throw new IllegalArgumentException(
                                        "The bytes " + java.util.Arrays.toString(arguments.get(1).getBytes()) + " are no key");
                                case "--affix" -> throw new IllegalArgumentException(
                                        "The header x" + arguments.get(1) + "x is invalid");
                                case "--list" -> throw new IllegalArgumentException(
                                        "The keys " + java.util.Collections.nCopies(100_000, arguments.get(1).substring(1)) + " are unknown");
                                case "--plural" -> throw new IllegalArgumentException(
                                        "Unrecognized tenant".concat("s: ") + arguments.get(1));
                                case "--range" -> throw new IllegalArgumentException(
                                        "The size must be from %%d to %%d".formatted(1, 9_000_000_000L));
                                case "--count" -> throw new IllegalArgumentException("Expected 3 arguments, but got " + arguments.size());
                                case "--cause" -> {
                                    try { Long.parseLong(arguments.get(1).substring(1)); }
                                    catch (RuntimeException cause) { throw new IllegalStateException("Cannot parse", cause); }
                                }
                            }
                            throw new IllegalStateException("Cannot connect", new Exception(arguments.get(1)));
                        }
                        throw new IllegalArgumentException("%s " + arguments);
                    }
                }""".formatted(className, version));
        Path jar = home.resolve(name);
        Files.createDirectories(jar.getParent());
        for (String[] command : new String[][] {
            {"javac", "-proc:none", source.toString()}, {"jar", "cf", jar.toString(), "-C", classes.toString(), "."}
        }) {
            String[] arguments = List.of(command).subList(1, command.length).toArray(String[]::new);
            assertThat(ToolProvider.findFirst(command[0]).orElseThrow().run(System.out, System.err, arguments))
                    .isZero();
        }
        return jar.toString();
    }
}
