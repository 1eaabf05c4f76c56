package io.keylane.store.lsm;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.ShardPosition;
import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.run.RunReference;
import java.util.ArrayList;
import java.util.List;

/**
 * The durable state of a store: each shard's position and runs, newest first.
 *
 * <pre>
 * magic, format version (4 bytes each), hash seed (8 bytes), shard count, shards, checksum
 * shard: id, attempt, epoch, watermark, run count, runs
 * run:   directory address, directory length, salt, attempt and epoch of its end
 * </pre>
 *
 * The version covers the formats of the data file too.
 */
record Manifest(long hashSeed, List<ShardEntry> shards) {
    private static final int MAGIC = 0x4b4c534d;
    static final int FORMAT_VERSION = 3;

    record ShardEntry(long id, ShardPosition position, List<RunEntry> runs) {}

    record RunEntry(RunReference reference, CheckpointId endCheckpoint) {}

    byte[] encode() {
        ByteWriter writer = new ByteWriter(128 * (shards.size() + 1));
        writer.writeInt(MAGIC);
        writer.writeInt(FORMAT_VERSION);
        writer.writeLong(hashSeed);
        writer.writeVarLong(shards.size());
        for (ShardEntry shard : shards) {
            writer.writeVarLong(shard.id());
            writer.writeInt(shard.position().checkpoint().attempt());
            writer.writeVarLong(shard.position().checkpoint().epoch());
            writer.writeLong(shard.position().watermark());
            writer.writeVarLong(shard.runs().size());
            for (RunEntry entry : shard.runs()) {
                RunReference run = entry.reference();
                writer.writeVarLong(run.address());
                writer.writeVarLong(run.directoryBytes());
                writer.writeInt(run.salt());
                writer.writeVarLong(entry.endCheckpoint().attempt());
                writer.writeVarLong(entry.endCheckpoint().epoch());
            }
        }
        Checksums.appendChecksum(writer, 0, MAGIC);
        return writer.toByteArray();
    }

    static Manifest decode(byte[] bytes) {
        try {
            Checksums.verifyChecksum(bytes, 0, bytes.length, MAGIC, 0);
        } catch (StoreException e) {
            throw StoreException.createCorruption(
                    "the manifest of length=%d has a wrong checksum".formatted(bytes.length));
        }
        try {
            return readManifest(new ByteReader(bytes, 0, bytes.length - Checksums.BYTES));
        } catch (MalformedBytesException e) {
            throw StoreException.createCorruption("the manifest is malformed: " + e.getMessage());
        }
    }

    private static Manifest readManifest(ByteReader reader) {
        int magic = reader.readInt();
        int version = reader.readInt();
        if (magic != MAGIC || version != FORMAT_VERSION) {
            throw new StoreException(
                    "Cannot read a store with magic=%x, formatVersion=%d: expected magic=%x, formatVersion=%d"
                            .formatted(magic, version, MAGIC, FORMAT_VERSION),
                    false,
                    null);
        }
        long hashSeed = reader.readLong();
        List<ShardEntry> shards = new ArrayList<>();
        for (int shardCount = reader.readVarInt(); shardCount > 0; shardCount--) {
            long id = reader.readVarLong();
            ShardPosition position =
                    new ShardPosition(new CheckpointId(reader.readInt(), reader.readVarLong()), reader.readLong());
            List<RunEntry> runs = new ArrayList<>();
            for (int runCount = reader.readVarInt(); runCount > 0; runCount--) {
                runs.add(new RunEntry(
                        new RunReference(reader.readVarLong(), reader.readVarInt(), reader.readInt()),
                        new CheckpointId(reader.readVarInt(), reader.readVarLong())));
            }
            shards.add(new ShardEntry(id, position, runs));
        }
        return new Manifest(hashSeed, shards);
    }
}
