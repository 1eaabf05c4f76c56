package io.keylane.coordinator.monitoring;

import io.keylane.api.function.RecordOutcome;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.DashboardResponse;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.KeyStatus;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gauges of all jobs. Only the leader has them. Thread ownership: the main loop. */
public final class JobMeters {
    private record Figure(MultiGauge gauge, ToDoubleFunction<DashboardResponse> reader) {}

    private final MeterRegistry registry;
    private final List<Figure> figures = new ArrayList<>();
    private final MultiGauge states;
    private final MultiGauge findings;
    private final MultiGauge recordCounts;

    public JobMeters(MeterRegistry registry, LongSupplier epochMillis) {
        this.registry = registry;
        states = MultiGauge.builder("keylane.job.state")
                .description("1 for the job's current state, 0 for the others")
                .register(registry);
        findings = MultiGauge.builder("keylane.job.findings")
                .description("The number of findings of the diagnosis with each cause")
                .register(registry);
        recordCounts = MultiGauge.builder("keylane.job.record.outcomes")
                .description("The committed number of irregular records since the job was created or imported")
                .register(registry);
        addFigure(
                "keylane.job.output.age.seconds",
                "The time since the trigger of the newest checkpoint whose output is visible",
                job -> toSeconds(job.status().outputAgeMillis()));
        addFigure("keylane.job.attempt", "The current attempt", job -> job.status()
                .attempt());
        addFigure(
                "keylane.job.checkpoint.age.seconds",
                "The time since the last completed checkpoint",
                job -> readCheckpoint(
                        job, checkpoint -> (epochMillis.getAsLong() - checkpoint.completionEpochMillis()) / 1e3));
        addFigure(
                "keylane.job.checkpoint.duration.seconds",
                "The time from its trigger to its commit",
                job -> readCheckpoint(job, checkpoint -> checkpoint.durationMillis() / 1e3));
        addFigure(
                "keylane.job.unpublished.epochs",
                "Completed epochs whose output is not known to be visible",
                job -> readCheckpoint(job, checkpoint ->
                        (double) Math.max(0, checkpoint.epoch() - job.status().publishedEpoch())));
        addFigure(
                "keylane.job.under.replicated.shards",
                "Shards with a replica that lags or is unreachable",
                job -> job.status().hasUnknownReplicas()
                        ? Double.NaN
                        : job.status().underReplicatedShardCount());
        addFigure("keylane.job.slow.keys", "Keys whose queue limits their task's input", job ->
                (double) job.status().keys().stream().filter(KeyStatus::isSlow).count());
        addFigure(
                "keylane.job.watermark.seconds",
                "The lowest committed watermark, as Unix time",
                JobMeters::readWatermark);
    }

    /** Replaces all values. {@code jobs} is empty unless this coordinator leads. */
    public void updateMeters(List<DashboardResponse> jobs) {
        for (Figure figure : figures) {
            figure.gauge()
                    .register(
                            jobs.stream()
                                    .map(job -> MultiGauge.Row.of(
                                            createTags(job), figure.reader().applyAsDouble(job)))
                                    .toList(),
                            true);
        }
        recordCounts.register(
                jobs.stream()
                        .flatMap(job -> Stream.concat(
                                createZeroRows(job),
                                job.status().recordCounts().stream()
                                        .map(count -> MultiGauge.Row.of(
                                                createTags(job)
                                                        .and(
                                                                "outcome",
                                                                count.outcome().getLabel(),
                                                                "operator",
                                                                count.operator()),
                                                count.count()))))
                        .toList(),
                true);
        findings.register(
                jobs.stream()
                        .flatMap(job -> Arrays.stream(Finding.Cause.values())
                                .map(cause -> MultiGauge.Row.of(
                                        createTags(job).and("cause", cause.name()),
                                        job.status().findings().stream()
                                                .filter(finding -> finding.cause() == cause)
                                                .count())))
                        .toList(),
                true);
        states.register(
                jobs.stream()
                        .flatMap(job -> Arrays.stream(JobState.values())
                                .map(state -> MultiGauge.Row.of(
                                        createTags(job).and("state", state.name()),
                                        job.status().jobState() == state ? 1 : 0)))
                        .toList(),
                true);
    }

    /** Gives each outcome a series before its first record, so that a sum over operators rises from 0. */
    private static Stream<MultiGauge.Row<Number>> createZeroRows(DashboardResponse job) {
        return Arrays.stream(RecordOutcome.values())
                .filter(outcome -> job.status().recordCounts().stream().noneMatch(count -> count.outcome() == outcome))
                .map(outcome ->
                        MultiGauge.Row.of(createTags(job).and("outcome", outcome.getLabel(), "operator", ""), 0));
    }

    private void addFigure(String name, String description, ToDoubleFunction<DashboardResponse> reader) {
        figures.add(new Figure(MultiGauge.builder(name).description(description).register(registry), reader));
    }

    /** Prometheus sets the label {@code job} itself. */
    private static Tags createTags(DashboardResponse job) {
        return Tags.of("job_name", job.status().job());
    }

    private static double readCheckpoint(DashboardResponse job, ToDoubleFunction<CheckpointSummary> reader) {
        CheckpointSummary checkpoint = job.status().lastCheckpoint();
        return checkpoint == null ? Double.NaN : reader.applyAsDouble(checkpoint);
    }

    private static double readWatermark(DashboardResponse job) {
        Long watermark = job.samples().isEmpty()
                ? null
                : job.samples().get(job.samples().size() - 1).watermark();
        return toSeconds(watermark);
    }

    private static double toSeconds(@Nullable Long millis) {
        return millis == null ? Double.NaN : millis / 1e3;
    }
}
