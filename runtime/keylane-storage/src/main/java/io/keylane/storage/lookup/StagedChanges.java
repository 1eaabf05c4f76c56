package io.keylane.storage.lookup;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.PrefixDeletes;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.storage.replica.ShardReplica;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether a segment that a replica has received could change the result of a lookup. It runs on the main loop. */
final class StagedChanges {
    /** Lanes stage hundreds of epochs without a leader. To search them all for each key would delay the job's acknowledgments. */
    private static final int MAX_SEARCHED_LANE_BYTES = 128 << 10;

    private StagedChanges() {}

    /** A staged segment's checkpoint may be complete, and has a watermark that only the coordinators know. */
    static boolean canChangeResult(ShardReplica shard, KeyQuery query, KeyResult result) {
        if (shard.getTip().equals(result.checkpoint())) {
            return false;
        } else if (!shard.getCommitted().equals(result.checkpoint())
                || result.hasExpiringCell()
                || shard.exceedsStagedLaneBytes(MAX_SEARCHED_LANE_BYTES)) {
            return true;
        }
        List<byte[]> prefixes = listStatePrefixes(query).stream()
                .flatMap(prefix -> Stream.of(prefix, PrefixDeletes.createKey(prefix)))
                .toList();
        return shard.mayHaveStagedEntries(entries ->
                hasEntry(entries, entry -> prefixes.stream().anyMatch(prefix -> hasKeyPrefix(entries, entry, prefix))));
    }

    private static List<byte[]> listStatePrefixes(KeyQuery query) {
        return IntStream.concat(
                        Arrays.stream(query.selection().valueStateIds()),
                        IntStream.range(0, query.selection().countPages())
                                .map(index -> query.selection().getPage(index).stateId()))
                .mapToObj(stateId -> {
                    ByteWriter prefix = new ByteWriter();
                    StorageKeys.writeStatePrefix(prefix, stateId, query.key());
                    return prefix.toByteArray();
                })
                .toList();
    }

    private static boolean hasEntry(byte[] entries, Predicate<EntryCursor> condition) {
        EntryCursor entry = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            entry.readEntry(reader);
            if (condition.test(entry)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasKeyPrefix(byte[] entries, EntryCursor entry, byte[] prefix) {
        int offset = entry.getKeyOffset();
        return entry.getKeyLength() >= prefix.length
                && Arrays.equals(entries, offset, offset + prefix.length, prefix, 0, prefix.length);
    }
}
