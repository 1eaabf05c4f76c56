package io.keylane.stateclient.lookup;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import java.util.List;

/**
 * A read of several keys.
 *
 * @param view the view whose catalog has defined the bytes of {@code keys} and the ids of {@code selection}
 * @param minCheckpoint no key is read at an earlier checkpoint
 */
public record Lookup(JobView view, List<byte[]> keys, StateSelection selection, CheckpointId minCheckpoint) {}
