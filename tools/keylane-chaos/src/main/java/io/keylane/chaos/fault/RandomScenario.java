package io.keylane.chaos.fault;

import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Starts seeded episodes of overlapping faults for {@code duration}, each after the recovery from the previous one. */
public record RandomScenario(long seed, Duration duration, List<FaultType> enabledTypes, Duration maxFaultDuration)
        implements Scenario {
    @Override
    public void runFaults(Context context) throws Exception {
        Map<String, Role> rolesByNode =
                context.system().getNodes().stream().collect(Collectors.toMap(LocalNode::name, LocalNode::role));
        EpisodePlanner planner = new EpisodePlanner(seed, enabledTypes, maxFaultDuration, rolesByNode);
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        StatusResponse status = context.recovery().waitForRecovery();
        while (status != null && System.nanoTime() - deadlineNanos < 0) {
            List<Fault> faults = planner.planEpisode(status.leader());
            if (faults.isEmpty()) {
                Polling.sleepFor(Duration.ofMillis(100));
                continue;
            }
            long startEpochMillis = System.currentTimeMillis();
            context.injector().runEpisode(faults);
            long endEpochMillis = System.currentTimeMillis();
            status = context.recovery().waitForRecovery();
            if (status != null) {
                long nowMillis = System.currentTimeMillis();
                // The last episode may outlast the input, and the output has caught up.
                long gapEndMillis = Math.min(nowMillis, context.inputEndEpochMillis());
                context.log()
                        .logEvent("Healthy after %d ms: attempt %d, leader %s, longest output gap %d ms"
                                .formatted(
                                        nowMillis - endEpochMillis,
                                        status.attempt(),
                                        status.leader(),
                                        context.gaps()
                                                .findLongestGapMillis(startEpochMillis, nowMillis, gapEndMillis)));
            }
        }
    }
}
