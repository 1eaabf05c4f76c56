package io.keylane.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.model.JobModel.KeyedOffset;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.format.KeyGroups;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Decodes the staged exchange logs of a job with one source. It shares no code with the replay, which it checks. */
final class ExchangeLogModel {
    private ExchangeLogModel() {}

    /** {@code getLog} receives a shard and a committed epoch. */
    static List<KeyedOffset> listUnappliedRecords(LogReplay replay, BiFunction<Integer, Long, byte[]> getLog) {
        EpochVector vector = replay.vector();
        List<KeyedOffset> unapplied = new ArrayList<>();
        int logIndex = 0;
        for (int sender = 0; sender < vector.workers().size(); sender++) {
            for (int shard : vector.logShards().get(sender)) {
                List<KeyedOffset> records = new ArrayList<>();
                for (long epoch = vector.getLowestCursor(sender) + 1; epoch <= vector.getWorkerEpoch(sender); epoch++) {
                    for (ByteReader log = new ByteReader(getLog.apply(shard, epoch)); log.getRemainingBytes() > 0; ) {
                        long cursor = vector.workers().get(log.readVarInt()).getCursor(sender);
                        log.readVarInt();
                        byte[] chunk = log.readSizedBytes();
                        records.addAll(epoch > cursor ? decodeChunk(chunk) : List.of());
                    }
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

    private static long findFirstUnappliedPosition(LogReplay replay, int logIndex, String key) {
        byte[] bytes = key.getBytes(UTF_8);
        return replay.deferredKeys().stream()
                .filter(deferred -> deferred.logIndex() == logIndex
                        && deferred.keyHash() == KeyGroups.hashKey(bytes, 0, bytes.length))
                .mapToLong(LogReplay.DeferredKey::position)
                .findFirst()
                .orElse(replay.positions()[logIndex]);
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
