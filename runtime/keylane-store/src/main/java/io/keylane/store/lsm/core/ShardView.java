package io.keylane.store.lsm.core;

import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable lists of a shard's memtables and runs, newest first. Every memtable is newer than every run. */
public record ShardView(Memtable[] memtables, Run[] runs, RunGroup[] runGroups) {
    static final ShardView EMPTY = new ShardView(new Memtable[0], new Run[0]);

    public ShardView(Memtable[] memtables, Run[] runs) {
        this(memtables, runs, RunGroup.createGroups(runs));
    }

    public ShardView addMemtable(Memtable memtable) {
        Memtable[] newMemtables = new Memtable[memtables.length + 1];
        newMemtables[0] = memtable;
        System.arraycopy(memtables, 0, newMemtables, 1, memtables.length);
        return new ShardView(newMemtables, runs, runGroups);
    }

    /** Replaces the oldest memtable with a run, which is null if no entry remained. */
    public ShardView replaceOldestMemtable(@Nullable Run run) {
        return new ShardView(Arrays.copyOf(memtables, memtables.length - 1), spliceRuns(0, 0, run));
    }

    /** Replaces adjacent runs with their merged run, which is null if no entry remained. */
    public ShardView replaceRuns(List<Run> inputs, @Nullable Run output) {
        return new ShardView(memtables, spliceRuns(Arrays.asList(runs).indexOf(inputs.get(0)), inputs.size(), output));
    }

    private Run[] spliceRuns(int start, int removedCount, @Nullable Run addedRun) {
        List<Run> newRuns = new ArrayList<>(Arrays.asList(runs));
        newRuns.subList(start, start + removedCount).clear();
        if (addedRun != null) {
            newRuns.add(start, addedRun);
        }
        return newRuns.toArray(new Run[0]);
    }
}
