package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/** Collects the entries of one epoch by shard, in the format of {@code Entries}. Not thread-safe. */
public final class ShardEntries {
    private final Map<Integer, ByteWriter> writersByShard = new HashMap<>();

    public ByteWriter getWriter(int shard) {
        return writersByShard.computeIfAbsent(shard, unused -> new ByteWriter());
    }

    /** Appends the entries of {@code later}, which override equal keys. */
    public void addEntries(ShardEntries later) {
        later.writersByShard.forEach(
                (shard, writer) -> getWriter(shard).writeBytes(writer.getArray(), 0, writer.getSize()));
    }

    public long getByteCount() {
        return writersByShard.values().stream().mapToLong(ByteWriter::getSize).sum();
    }

    /** Returns and removes all entries. */
    public Map<Integer, byte[]> takeEntries() {
        Map<Integer, byte[]> entriesByShard = new HashMap<>();
        writersByShard.forEach((shard, writer) -> entriesByShard.put(shard, writer.toByteArray()));
        writersByShard.clear();
        return entriesByShard;
    }
}
