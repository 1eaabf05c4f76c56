package io.keylane.engine.worker;

import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.Message;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's own meters, and its periodic load reports and statistics for the leader. Thread ownership: the main loop. */
final class WorkerTelemetry {
    private static final long PHASE_REPORT_INTERVAL_NANOS = 500_000_000;

    private final WorkerContext context;
    private final CoordinatorLink link;
    private final long incarnation;
    private final Supplier<@Nullable Attempt> currentAttempt;
    private final AtomicLong unpublishedBytesGauge = new AtomicLong();
    private final AtomicLong backpressureGauge = new AtomicLong();

    WorkerTelemetry(
            WorkerContext context, CoordinatorLink link, long incarnation, Supplier<@Nullable Attempt> currentAttempt) {
        this.context = context;
        this.link = link;
        this.incarnation = incarnation;
        this.currentAttempt = currentAttempt;
        MeterRegistry registry = context.registry();
        List<TimedLoop> taskLoops = context.taskLoops();
        registry.gauge("keylane.worker.unpublished.bytes", unpublishedBytesGauge);
        registry.gauge("keylane.worker.exchange.backpressured", backpressureGauge);
        for (int slotIndex = 0; slotIndex < taskLoops.size(); slotIndex++) {
            FunctionCounter.builder(
                            "keylane.worker.busy.seconds", taskLoops.get(slotIndex), slot -> slot.getBusyNanos() / 1e9)
                    .tag("slot", Integer.toString(slotIndex))
                    .register(registry);
        }
    }

    void start() {
        link.repeatAction(context.settings().membership().loadReportIntervalNanos(), this::sendLoadReport);
        link.repeatAction(PHASE_REPORT_INTERVAL_NANOS, this::sendPhaseReport);
        StatisticsSampler sampler = new StatisticsSampler(context);
        link.repeatAction(StatisticsSampler.INTERVAL_NANOS, () -> sendStatistics(sampler));
    }

    void updateGauges() {
        Attempt attempt = currentAttempt.get();
        unpublishedBytesGauge.set(attempt == null ? 0 : attempt.reporter.getUnpublishedBytes());
        backpressureGauge.set(attempt != null && attempt.reporter.isBackpressured() ? 1 : 0);
    }

    private void sendLoadReport() {
        Attempt attempt = currentAttempt.get();
        if (attempt != null) {
            context.threads().updatePlan(attempt.reporter.getTaskLoads());
            long[] busyNanos = IntStream.range(0, context.job().graphs().size())
                    .mapToLong(slot -> context.taskLoops()
                            .get(context.threads().getThreadIndex(slot))
                            .getBusyNanos())
                    .toArray();
            link.sendToLeader(new ControlMessage.LoadReport(
                    context.job().name(),
                    incarnation,
                    attempt.getNumber(),
                    context.environment().getMainLoop().getNanos(),
                    busyNanos,
                    attempt.reporter.getRecordCounts(),
                    context.threads().hasBetterPlan()));
        }
    }

    private void sendPhaseReport() {
        Attempt attempt = currentAttempt.get();
        if (attempt == null) {
            return;
        }
        List<ControlMessage.EpochTimes> epochs = attempt.getPhases().takeVisibleEpochs();
        if (!epochs.isEmpty()) {
            link.sendToLeader(new ControlMessage.PhaseReport(context.job().name(), attempt.getNumber(), epochs));
        }
    }

    private void sendStatistics(StatisticsSampler sampler) {
        Attempt attempt = currentAttempt.get();
        Message statistics = sampler.takeSample(attempt == null ? List.of() : attempt.reporter.getKeyReports());
        if (attempt != null) {
            link.sendToLeader(statistics);
        }
    }
}
