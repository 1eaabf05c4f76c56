package io.keylane.coordinator.planning;

import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The workers of a layout.
 *
 * @param speeds by name, the fraction of its requested CPU time that a worker gets; 1 if absent
 */
public record WorkerPool(List<AssignedWorker> workers, Map<String, Double> speeds) {
    int countTasks() {
        return workers.stream().mapToInt(worker -> worker.tasks().length).sum();
    }

    double getSpeed(AssignedWorker worker) {
        return speeds.getOrDefault(worker.endpoint().name(), 1.0);
    }

    AssignedWorker findWorker(int task) {
        return workers.stream()
                .filter(worker -> Arrays.stream(worker.tasks()).anyMatch(other -> other == task))
                .findFirst()
                .orElseThrow();
    }
}
