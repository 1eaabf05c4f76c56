package io.keylane.engine.exchange;

import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.List;

/** The worker of each task of an attempt, and its local index: its position among the tasks of that worker. Immutable. */
public final class TaskLocations {
    private final List<AssignedWorker> workers;
    private final int[] workerIndexes;
    private final int[] localIndexes;

    public TaskLocations(List<AssignedWorker> workers) {
        this.workers = workers;
        workerIndexes = new int
                [workers.stream().mapToInt(worker -> worker.tasks().length).sum()];
        localIndexes = new int[workerIndexes.length];
        for (int workerIndex = 0; workerIndex < workers.size(); workerIndex++) {
            int[] tasks = getTasks(workerIndex);
            for (int localIndex = 0; localIndex < tasks.length; localIndex++) {
                workerIndexes[tasks[localIndex]] = workerIndex;
                localIndexes[tasks[localIndex]] = localIndex;
            }
        }
    }

    int getWorkerCount() {
        return workers.size();
    }

    int getTaskCount() {
        return workerIndexes.length;
    }

    int[] getTasks(int workerIndex) {
        return workers.get(workerIndex).tasks();
    }

    String getWorkerName(int workerIndex) {
        return workers.get(workerIndex).endpoint().name();
    }

    public int getWorkerIndex(int task) {
        return workerIndexes[task];
    }

    /** Returns the first shard of each worker: the lowest one of its first task. */
    int[] findFirstShards(int[] keyGroupOwners) {
        int[] firstShards = new int[workers.size()];
        for (int shard = keyGroupOwners.length - 1; shard >= 0; shard--) {
            if (getLocalIndex(keyGroupOwners[shard]) == 0) {
                firstShards[getWorkerIndex(keyGroupOwners[shard])] = shard;
            }
        }
        return firstShards;
    }

    int getLocalIndex(int task) {
        return localIndexes[task];
    }
}
