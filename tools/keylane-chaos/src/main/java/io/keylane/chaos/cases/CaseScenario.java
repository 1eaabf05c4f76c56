package io.keylane.chaos.cases;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.RepeatingTask;
import io.keylane.chaos.fault.Scenario;
import io.keylane.chaos.probe.ProbeClient;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs cases one after another, each on the recovered cluster. */
public final class CaseScenario implements Scenario {
    /** Keeps the start, or the recovery from the previous case, out of the normal p99. */
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(10);

    private static final Duration MAX_TIME_PER_CASE = Duration.ofMinutes(15);
    private static final Duration STATUS_PAUSE = Duration.ofMillis(250);

    private final List<FaultCase> cases;
    private final Duration soakDuration;
    private final List<CaseResult> results = new ArrayList<>();

    /** {@code soakDuration} is that of {@link FaultCase#CPU_SATURATION}. */
    public CaseScenario(List<FaultCase> cases, Duration soakDuration) {
        this.cases = cases;
        this.soakDuration = soakDuration;
    }

    /** Returns an upper bound for the time in which the scenario needs input. */
    public Duration getMaxDuration() {
        return MAX_TIME_PER_CASE
                .multipliedBy(cases.size())
                .plus(soakDuration.multipliedBy(Collections.frequency(cases, FaultCase.CPU_SATURATION)));
    }

    public List<CaseResult> getResults() {
        return results;
    }

    @Override
    public void runFaults(Context context) throws Exception {

        try (ProbeClient probes = new ProbeClient(context.system().getKafka().getTopics(), context.violations())) {
            boolean isHealthy = context.recovery().waitForAllWorkers() != null;
            for (int index = 0; isHealthy && index < cases.size(); index++) {
                isHealthy = runCase(context, probes, index);
            }
        }
    }

    /** Returns false after a violation. */
    private boolean runCase(Context context, ProbeClient probes, int index) throws Exception {
        FaultCase faultCase = cases.get(index);
        Polling.sleepFor(WARM_UP_TIME.plus(Trial.BASELINE_DURATION));
        // The workers take turns, because one that fails again soon is readmitted later.
        List<String> workerNames = context.system().getNodeNames(Role.WORKER);
        context.log().logEvent("Case " + faultCase);
        Trial trial = new Trial(
                context,
                probes,
                context.system().getClient().getStatus(),
                workerNames.get(index % workerNames.size()),
                soakDuration);
        RepeatingTask poller = new RepeatingTask("status-poller", STATUS_PAUSE, trial::pollStatus);
        StatusResponse status;
        try {
            faultCase.runCase(trial);
            probes.clearState();
            status = context.recovery().waitForAllWorkers();
        } finally {
            poller.stopTask();
        }
        if (status == null) {
            return false;
        }
        CaseResult result = trial.createResult(faultCase, status);
        results.add(result);
        context.log().logEvent("%s%n  Findings: %s".formatted(result.formatLines(), result.findings()));
        return true;
    }
}
