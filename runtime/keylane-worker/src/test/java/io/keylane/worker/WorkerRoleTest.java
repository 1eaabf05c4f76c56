package io.keylane.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.node.StartupException;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.ConfigurationFile;
import io.keylane.protocol.SourcePosition;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerRoleTest {
    private static final String JOB = "worker.job=empty-input";

    @Test
    void buildsOneGraphPerTaskAndDiscoversPartitions() {
        PreparedJob job = prepareJob(JOB, "worker.job-arguments=[\"input\"]", "worker.tasks=3", "worker.threads=3");

        assertThat(job.graphs()).hasSize(3).doesNotHaveDuplicates();
        assertThat(job.startPositions())
                .containsExactly(new SourcePosition("source", 0, "topic-id", 42, Long.MIN_VALUE));
    }

    @Test
    void listsKnownJobsForUnknownName() {
        assertStartupError(() -> prepareJob("worker.job=frod"), "'frod'", "[empty-input]");
    }

    @Test
    void namesTheCauseOfInvalidJobArguments() {
        assertStartupError(() -> prepareJob(JOB), "Cannot start job 'empty-input': Expected one argument");
    }

    @Test
    void namesMissingTopic() {
        assertStartupError(() -> prepareJob(JOB, "worker.job-arguments=[\"übrig\"]"), "Topic 'übrig' does not exist");
    }

    @Test
    void masksArgumentsInError() {
        assertStartupError(
                () -> prepareJob(JOB, "worker.job-arguments=[\"--library\", \"s3cret\"]"),
                "UnsatisfiedLinkError: Cannot load --library <argument 2>");
    }

    @Test
    void hidesTransformedArgumentInError() {
        assertStartupError(
                () -> prepareJob(JOB, "worker.job-arguments=[\"--mode\", \"s3cret\"]"), "No enum constant <hidden>");
    }

    @Test
    void showsValueOfOptionOnlyOnRequest() {
        String arguments = "worker.job-arguments=[\"--key=s3cret\"]";
        assertStartupError(() -> prepareJob(JOB, arguments, "worker.show-exception-messages=true"), "'--key=s3cret'");
        assertStartupError(() -> prepareJob(JOB, arguments), "'--key=<argument 1>'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--topic input", "[1]", "[null]", "{}", "[\"a\"] b", "[\"a\""})
    void refusesArgumentsThatAreNotJsonArrayOfStrings(String text) {
        assertStartupError(() -> prepareJob(JOB, "worker.job-arguments=" + text), "worker.job-arguments", "JSON array");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "worker.job-arguments=[\"password=\"s3cret\"\"]",
                "worker.job-arguments [\"s3cret\"]",
                "worker.job-arguments [\"s3cret\", \"a=b\"]",
                "worker.job-arguments=[\"ssl.key.password:s3cret\"]",
                "worker.job-arguments=[\"--api-key=s3cret\"]",
                "worker.job-arguments=[\"ssl.key.password=s3cret\"]"
            })
    void quotesNoCredentialOfInvalidArguments(String assignment) {
        assertThatExceptionOfType(StartupException.class)
                .isThrownBy(() -> prepareJob(JOB, assignment))
                .withMessageNotContaining("s3cret");
    }

    @Test
    void dividesStateCacheAmongTasks() {
        WorkerSettings settings = WorkerConfiguration.createWorkerSettings(createConfiguration(
                "worker.state-cache=64MiB", "worker.tasks=4", "worker.threads=8", "worker.hedging=false"));

        assertThat(settings.taskLimits().stateCacheBytes()).isEqualTo(16 << 20);
        assertThat(settings.client().isHedgingEnabled()).isFalse();
    }

    @Test
    void mergesTasksOfOneThreadAndAddsUpTheirLimits() {
        String[] assignments = {
            JOB,
            "worker.job-arguments=[\"input\"]",
            "worker.state-cache=64MiB",
            "worker.tasks=10",
            "worker.threads=4",
            "worker.timer-rate=1000",
            "worker.max-reads-in-flight=100"
        };

        WorkerSettings settings = WorkerConfiguration.createWorkerSettings(createConfiguration(assignments));

        assertThat(prepareJob(assignments).graphs()).hasSize(4);
        assertThat(settings.taskLimits().mergedTaskCount()).isEqualTo(2.5);
        assertThat(settings.taskLimits().stateCacheBytes()).isEqualTo(16 << 20);
        assertThat(settings.taskLimits().timersPerSecond()).isEqualTo(2500);
        assertThat(settings.client().maxReadsInFlight()).isEqualTo(250);
    }

    @Test
    void refusesStateCacheThatIsTooSmallForItsTasks() {
        assertStartupError(
                () -> WorkerConfiguration.createWorkerSettings(
                        createConfiguration("worker.state-cache=1MiB", "worker.tasks=100")),
                "worker.state-cache",
                "worker.tasks=100");
    }

    private static PreparedJob prepareJob(String... assignments) {
        return WorkerRole.prepareJob(createConfiguration(assignments), Set.of());
    }

    private static Configuration createConfiguration(String... assignments) {
        return ConfigurationFile.fromOverrides(
                Stream.concat(Stream.of("node.data-directory=data"), Stream.of(assignments))
                        .toList(),
                Stream.concat(CommonSettings.ALL.stream(), new WorkerRole().getSettings().stream())
                        .toList());
    }

    private static void assertStartupError(ThrowingCallable call, String... expectedTexts) {
        assertThatExceptionOfType(StartupException.class).isThrownBy(call).withMessageContainingAll(expectedTexts);
    }
}
