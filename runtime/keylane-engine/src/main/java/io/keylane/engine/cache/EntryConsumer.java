package io.keylane.engine.cache;

/** Receives whole entries of one shard, in the format of {@code Entries}. */
public interface EntryConsumer {
    void acceptEntries(int shard, byte[] bytes, int offset, int length);
}
