package io.keylane.engine.worker;

import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.Message;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's own meters, and its periodic load reports and statistics for the leader. Thread ownership: the main loop. */
final class WorkerTelemetry {
    private static final long PHASE_REPORT_INTERVAL_NANOS = 500_000_000;

    private final WorkerContext context;
    private final CoordinatorLink link;
    private final long incarnation;
    private final Supplier<@Nullable Attempt> currentAttempt;
    private final Supplier<@Nullable Attempt> guestAttempt;
    private final AtomicLong unpublishedBytesGauge = new AtomicLong();
    private final AtomicLong backpressureGauge = new AtomicLong();

    WorkerTelemetry(
            WorkerContext context,
            CoordinatorLink link,
            long incarnation,
            Supplier<@Nullable Attempt> currentAttempt,
            Supplier<@Nullable Attempt> guestAttempt) {
        this.context = context;
        this.link = link;
        this.incarnation = incarnation;
        this.currentAttempt = currentAttempt;
        this.guestAttempt = guestAttempt;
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
        link.repeatAction(context.settings().membership().loadReportIntervalNanos(), this::sendLoadReports);
        link.repeatAction(PHASE_REPORT_INTERVAL_NANOS, this::sendPhaseReport);
        StatisticsSampler sampler = new StatisticsSampler(context);
        link.repeatAction(StatisticsSampler.INTERVAL_NANOS, () -> sendStatistics(sampler));
    }

    void updateGauges() {
        List<Attempt> lanes = listLanes();
        unpublishedBytesGauge.set(lanes.stream()
                .mapToLong(lane -> lane.reporter.getUnpublishedBytes())
                .sum());
        backpressureGauge.set(lanes.stream().anyMatch(lane -> lane.reporter.isBackpressured()) ? 1 : 0);
    }

    private List<Attempt> listLanes() {
        return Stream.concat(Stream.ofNullable(currentAttempt.get()), Stream.ofNullable(guestAttempt.get()))
                .toList();
    }

    private void sendLoadReports() {
        Attempt attempt = currentAttempt.get();
        if (attempt != null) {

            sendLoadReport(attempt, false);
        }
        Attempt guest = guestAttempt.get();
        if (guest != null) {
            sendLoadReport(guest, true);
        }
    }

    private void sendLoadReport(Attempt lane, boolean isGuest) {
        WorkerContext laneContext = lane.getContext();
        long[] busyNanos = IntStream.range(0, laneContext.job().graphs().size())
                .mapToLong(slot -> laneContext
                        .taskLoops()
                        .get(laneContext.getThreadIndex(slot))
                        .getBusyNanos())
                .toArray();
        link.sendToLeader(new ControlMessage.LoadReport(
                context.job().name(),
                incarnation,
                lane.getNumber(),
                context.environment().getMainLoop().getNanos(),
                busyNanos,
                lane.reporter.getRecordCounts(),
                false,
                isGuest));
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
        List<Attempt> lanes = listLanes();
        Message statistics = sampler.takeSample(lanes);
        if (!lanes.isEmpty()) {
            link.sendToLeader(statistics);
        }
    }
}
