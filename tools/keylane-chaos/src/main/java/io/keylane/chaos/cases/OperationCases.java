package io.keylane.chaos.cases;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.Action;
import io.keylane.chaos.cluster.CommandRunner;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.launcher.process.Role;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Faults during the commands of an operator. */
final class OperationCases {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration DOWNTIME = Duration.ofSeconds(2);

    /** The kills hit different steps of the operation. */
    private static final List<Duration> KILL_DELAYS =
            List.of(Duration.ofMillis(1000), Duration.ofMillis(2500), Duration.ofMillis(7000));

    private OperationCases() {}

    static void interruptUpgrade(Trial trial) throws Exception {
        SystemUnderTest system = trial.getSystem();
        CommandRunner commands = system.getCommands();
        List<String> workerNames = system.getNodeNames(Role.WORKER);
        ProcessIdentity oldWorker = system.getProcess(trial.getWorkerName());
        system.replaceProcesses(workerNames, () -> {
            CommandRunner.Execution upgrade =
                    commands.startCommand("cluster", "upgrade", commands.getDirectoryOption());
            trial.requireCondition(
                    "SIGTERM arrives after the old workers have ended",
                    oldWorker.waitForExit(TIMEOUT) && upgrade.process().isAlive());
            upgrade.process().destroy();
            upgrade.waitForSuccess();
        });
        trial.requireCondition("all workers run again", trial.waitForRecovery());
    }

    static void exportDuringRestart(Trial trial) throws Exception {
        SystemUnderTest system = trial.getSystem();
        CommandRunner commands = system.getCommands();
        List<String> names = system.getNodes().stream().map(LocalNode::name).toList();
        system.killNodes(names);
        system.replaceProcesses(names, () -> {
            CommandRunner.Execution export = commands.startCommand("state", "export", commands.getDirectoryOption());
            Polling.waitUntil(
                    Duration.ofSeconds(5), () -> system.getProcess(names.get(0)).isAlive());
            Action.runConcurrently(names.stream()
                    .<Action>map(name -> () -> {
                        if (!commands.tryCommand("cluster", "start-node", commands.getDirectoryOption(), name)) {
                            trial.requireCondition(name + " starts", false);
                        }
                    })
                    .toList());
            trial.requireCondition("the export succeeds", export.waitForSuccess());
            Files.delete(export.outputFile());
        });
        trial.requireCondition("all nodes run again", trial.waitForRecovery());
    }

    /** Kills a storage node, the leader and, unless {@code operation} replaces the workers, one of those. */
    static void killNodesDuring(Trial trial, FaultType operation) throws Exception {
        List<String> storageNames = trial.getSystem().getNodeNames(Role.STORAGE);
        List<String> workerNames = trial.getSystem().getNodeNames(Role.WORKER);
        boolean isHealthy = true;
        for (int round = 0; isHealthy && round < KILL_DELAYS.size(); round++) {
            List<String> names = new ArrayList<>(
                    List.of(storageNames.get(round), trial.getStatus().leader()));
            if (operation != FaultType.UPGRADE) {
                names.add(workerNames.get(round % workerNames.size()));
            }
            Collections.rotate(names, round);
            String target = operation == FaultType.DECOMMISSION ? storageNames.get(storageNames.size() - 1) : Fault.JOB;
            List<Fault> faults = new ArrayList<>(List.of(Fault.createFault(operation, target, Duration.ofSeconds(6))));
            for (int index = 0; index < names.size(); index++) {
                faults.add(new Fault(
                        FaultType.KILL,
                        List.of(names.get(index)),
                        List.of(),
                        KILL_DELAYS.get(round).plusMillis(400L * index),
                        DOWNTIME,
                        0));
            }
            trial.runFaults(faults.toArray(Fault[]::new));
            isHealthy = trial.waitForRecovery();
        }
        trial.requireCondition("the operation ends and the cluster recovers", isHealthy);
    }
}
