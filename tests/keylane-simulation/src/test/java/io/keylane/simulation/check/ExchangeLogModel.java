package io.keylane.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.engine.model.JobModel.KeyedOffset;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.LaneSections;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Decodes the staged exchange logs of a job with one source. It shares no code with the replay, which it checks. */
final class ExchangeLogModel {
    private ExchangeLogModel() {}

    /** {@code getLog} receives a shard and a committed epoch, and {@code checkEffectCount} each record after the cursors with its logged count. */
    static List<KeyedOffset> listUnappliedRecords(
            LogReplay replay,
            BiFunction<Integer, Long, List<byte[]>> getLog,
            ObjLongConsumer<KeyedOffset> checkEffectCount) {
        EpochVector vector = replay.vector();
        List<KeyedOffset> unapplied = new ArrayList<>();
        int logIndex = 0;
        for (int sender = 0; sender < vector.workers().size(); sender++) {
            for (int shard : vector.logShards().get(sender)) {
                List<KeyedOffset> records = new ArrayList<>();
                for (long epoch = vector.getLowestCursor(sender) + 1; epoch <= vector.getWorkerEpoch(sender); epoch++) {
                    List<KeyedOffset> epochRecords = new ArrayList<>();
                    byte[] effectCounts = new byte[0];
                    List<byte[]> sections = getLog.apply(shard, epoch);
                    for (int receiver = 0; receiver < sections.size(); receiver++) {
                        byte[] payload = LaneSections.extractPayload(sections.get(receiver));
                        if (receiver == sender) {
                            effectCounts = payload;
                        } else if (epoch > vector.workers().get(receiver).getCursor(sender)) {
                            epochRecords.addAll(decodeSection(payload));
                        }
                    }
                    for (KeyedOffset record : epochRecords) {
                        checkEffectCount.accept(record, findEffectCount(effectCounts, record));
                    }
                    records.addAll(epochRecords);
                }
                for (int position = 0; position < records.size(); position++) {
                    if (position
                            >= findFirstUnappliedPosition(
                                    replay, logIndex, records.get(position).key())) {
                        unapplied.add(records.get(position));
                    }
                }
                logIndex++;
            }
        }
        return unapplied;
    }

    private static long findEffectCount(byte[] effectCounts, KeyedOffset record) {
        long effectCount = 1;
        for (ByteReader reader = new ByteReader(effectCounts); reader.getRemainingBytes() > 0; ) {
            boolean isInPartition = reader.readVarInt() == record.partition();
            long distance = record.offset() - reader.readVarLong();
            boolean isInRange = distance <= reader.readVarLong() && distance >= 0;
            long rangeCount = reader.readVarLong();
            effectCount = isInPartition && isInRange ? rangeCount : effectCount;
        }
        return effectCount;
    }

    private static long findFirstUnappliedPosition(LogReplay replay, int logIndex, String key) {
        byte[] bytes = key.getBytes(UTF_8);
        return replay.deferredKeys().stream()
                .filter(deferred -> deferred.logIndex() == logIndex
                        && deferred.keyHash() == KeyGroups.hashKey(bytes, 0, bytes.length))
                .mapToLong(LogReplay.DeferredKey::position)
                .findFirst()
                .orElse(replay.positions()[logIndex]);
    }

    private static List<KeyedOffset> decodeSection(byte[] payload) {
        ByteReader reader = new ByteReader(OutboxCodec.decodeOutbox(payload));
        reader.skipBytes(2 * Long.BYTES);
        skipNumbers(reader, 5);
        skipNumbers(reader, reader.readVarInt());
        List<KeyedOffset> records = new ArrayList<>();
        while (reader.getRemainingBytes() > 0) {
            skipNumbers(reader, 3);
            records.addAll(decodeChunk(reader.readSizedBytes()));
        }
        return records;
    }

    private static void skipNumbers(ByteReader reader, int count) {
        IntStream.range(0, count).forEach(index -> reader.readVarLong());
    }

    private static List<KeyedOffset> decodeChunk(byte[] chunk) {
        List<KeyedOffset> records = new ArrayList<>();
        for (ByteReader reader = new ByteReader(chunk); reader.getRemainingBytes() > 0; reader.readSizedBytes()) {
            reader.readVarInt();
            records.add(new KeyedOffset(
                    new String(reader.readSizedBytes(), UTF_8), reader.readVarInt() - 1, reader.readVarLong() - 1));
        }
        return records;
    }
}
