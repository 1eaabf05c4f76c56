package io.keylane.api.broadcast;

import io.keylane.api.JobGraph;

/**
 * The result of {@link JobGraph#broadcast}, which keyed functions pass to their reader. All tasks of a worker share its values, so no
 * function may change one.
 *
 * @param index the position in {@link JobGraph#getBroadcastStates}
 */
public record BroadcastState<K extends Comparable<? super K>, V>(
        String name, int index, BroadcastSource<?, K, V> source) {}
