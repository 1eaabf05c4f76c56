package io.keylane.store.lsm.core;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.ShardPosition;
import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.Extent;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunBoundary;
import io.keylane.store.run.RunReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The durable state of a store: each shard's position and runs, newest first.
 *
 * <pre>
 * magic, format version (4 bytes each), hash seed (8 bytes), shard count, shards, import count, imports, checksum
 * shard: id, attempt, epoch, watermark, flags (1 byte), run count, runs
 * run:   directory address, directory length, salt, attempt and epoch of its end, reclaimed expiry time,
 *        attempt and epoch since which the shard was idle
 * import: shard id, run count, runs, part count; with parts: run id, directory length, parts
 * part:  distance from the previous part's address, length
 * </pre>
 *
 * Version 6 lacks the last two fields of a run, and its ends may be false, so all runs of a shard get the shard's position.
 * Version 5 differs from it only in the format of its runs. Version 4 has no flags and no reclaimed expiry times, and version 3 no imports either.
 */
public record Manifest(long hashSeed, List<ShardEntry> shards, List<ImportEntry> imports) {
    private static final int MAGIC = 0x4b4c534d;
    private static final int FORMAT_VERSION = 7;
    private static final int MIN_FORMAT_VERSION = 3;
    private static final int MIN_FLAGS_VERSION = 5;
    private static final int MIN_BOUNDARY_VERSION = 7;
    private static final int DIVERGENT_FLAG = 1;
    private static final int UNOPENED_RUN_FLAG = 2;
    private static final int UNVERIFIED_FLAG = 4;

    /** The last version that changed the formats of the data file. */
    static final int RUN_FORMAT_VERSION = 5;

    public record ShardEntry(
            long id,
            ShardPosition position,
            boolean isDivergent,
            boolean isUnverified,
            boolean hasUnopenedRun,
            List<RunEntry> runs) {}

    public record RunEntry(RunReference reference, RunBoundary boundary, long reclaimedExpiry) {
        public RunEntry(Run run) {
            this(run.getReference(), run.getBoundary(), run.getReclaimedExpiry());
        }
    }

    /** What has been copied for an unfinished import. */
    record ImportEntry(long shardId, List<RunEntry> runs, Optional<PartialRunEntry> partialRun) {}

    /** {@code parts} is not empty. */
    record PartialRunEntry(long runId, int directoryBytes, List<Extent> parts) {}

    public byte[] encode() {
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
            writer.writeByte((shard.isDivergent() ? DIVERGENT_FLAG : 0)
                    | (shard.isUnverified() ? UNVERIFIED_FLAG : 0)
                    | (shard.hasUnopenedRun() ? UNOPENED_RUN_FLAG : 0));
            writeRuns(writer, shard.runs());
        }
        writer.writeVarLong(imports.size());
        for (ImportEntry entry : imports) {
            writer.writeVarLong(entry.shardId());
            writeRuns(writer, entry.runs());
            entry.partialRun().ifPresentOrElse(run -> writePartialRun(writer, run), () -> writer.writeVarLong(0));
        }
        Checksums.appendChecksum(writer, 0, MAGIC);
        return writer.toByteArray();
    }

    private static void writeRuns(ByteWriter writer, List<RunEntry> runs) {
        writer.writeVarLong(runs.size());
        for (RunEntry entry : runs) {
            RunReference run = entry.reference();
            writer.writeVarLong(run.address());
            writer.writeVarLong(run.directoryBytes());
            writer.writeInt(run.salt());
            writeCheckpoint(writer, entry.boundary().end());
            writer.writeLong(entry.reclaimedExpiry());
            writeCheckpoint(writer, entry.boundary().idleSince());
        }
    }

    private static void writeCheckpoint(ByteWriter writer, CheckpointId checkpoint) {
        writer.writeVarLong(checkpoint.attempt());
        writer.writeVarLong(checkpoint.epoch());
    }

    private static CheckpointId readCheckpoint(ByteReader reader) {
        return new CheckpointId(reader.readVarInt(), reader.readVarLong());
    }

    /** All runs together represent {@code checkpoint}. */
    private static List<RunEntry> readRuns(ByteReader reader, int version, CheckpointId checkpoint) {
        List<RunEntry> runs = new ArrayList<>();
        for (int runCount = reader.readVarInt(); runCount > 0; runCount--) {
            RunReference reference = new RunReference(reader.readVarLong(), reader.readVarInt(), reader.readInt());
            CheckpointId end = readCheckpoint(reader);
            long reclaimedExpiry = version < MIN_FLAGS_VERSION ? Long.MIN_VALUE : reader.readLong();
            RunBoundary boundary = version < MIN_BOUNDARY_VERSION
                    ? RunBoundary.createAt(checkpoint)
                    : new RunBoundary(readCheckpoint(reader), end);
            runs.add(new RunEntry(reference, boundary, reclaimedExpiry));
        }
        return runs;
    }

    private static void writePartialRun(ByteWriter writer, PartialRunEntry run) {
        writer.writeVarLong(run.parts().size());
        writer.writeLong(run.runId());
        writer.writeVarLong(run.directoryBytes());
        long address = 0;
        for (Extent part : run.parts()) {
            writer.writeSignedVarLong(part.address - address);
            writer.writeVarLong(part.byteCount);
            address = part.address;
        }
    }

    private static Optional<PartialRunEntry> readPartialRun(ByteReader reader) {
        int partCount = reader.readVarInt();
        if (partCount == 0) {
            return Optional.empty();
        }
        PartialRunEntry run = new PartialRunEntry(reader.readLong(), reader.readVarInt(), new ArrayList<>());
        for (long address = 0; run.parts().size() < partCount; ) {
            address += reader.readSignedVarLong();
            run.parts().add(new Extent(address, reader.readVarInt()));
        }
        return Optional.of(run);
    }

    public static Manifest decode(byte[] bytes) {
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
        if (magic != MAGIC || version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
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
            int flags = version < MIN_FLAGS_VERSION ? 0 : reader.readByte();
            shards.add(new ShardEntry(
                    id,
                    position,
                    (flags & DIVERGENT_FLAG) != 0,
                    (flags & UNVERIFIED_FLAG) != 0,
                    (flags & UNOPENED_RUN_FLAG) != 0,
                    readRuns(reader, version, position.checkpoint())));
        }
        List<ImportEntry> imports = new ArrayList<>();
        for (int importCount = version == MIN_FORMAT_VERSION ? 0 : reader.readVarInt();
                importCount > 0;
                importCount--) {
            imports.add(new ImportEntry(
                    reader.readVarLong(), readRuns(reader, version, CheckpointId.INITIAL), readPartialRun(reader)));
        }
        return new Manifest(hashSeed, shards, imports);
    }
}
