package io.keylane.transfer.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.admin.ClusterUnavailableException;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.stateclient.StateClient;
import io.keylane.transfer.editor.ShardRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckpointScannerTest {
    private static final int SHARD_COUNT = 100;
    /** The watermark of each shard is its index. */
    private static final PinnedCheckpoint CHECKPOINT = new PinnedCheckpoint(
            1,
            "instance",
            1,
            new CheckpointId(1, 7),
            List.of(),
            new StateCatalog(
                    Collections.nCopies(8, new StateSchema("operator", "state", StateSchema.Kind.VALUE, "", "", ""))),
            new Placement(1, List.of(), new int[0], List.of()),
            LongStream.range(0, SHARD_COUNT).toArray(),
            new EventTimeState(List.of(), SHARD_COUNT),
            Map.of(),
            List.of(),
            null);

    /** Every shard has these entries. */
    private final NavigableMap<byte[], Long> expiryByKey = new TreeMap<>(Arrays::compareUnsigned);

    private final CheckpointScanner scanner = new CheckpointScanner(CHECKPOINT, this::servePage, Duration.ZERO);
    private int requestCount;

    @Test
    void dropsEntriesThatAreExpiredAtTheWatermarkOfTheirShard() throws IOException {
        addEntry(new byte[] {1}, State.NO_EXPIRY);
        addEntry(new byte[] {2}, 10);
        addEntry(new byte[] {3}, 11);
        assertThat(scanExpiries(ShardRange.ofShard(9))).containsExactly(State.NO_EXPIRY, 10L, 11L);
        assertThat(scanExpiries(ShardRange.ofShard(10))).containsExactly(State.NO_EXPIRY, 11L);
    }

    @Test
    void limitsRangeToOneKeyThatEndsWithHighestByte() throws IOException {
        byte[] key = {1, (byte) 0xff};
        addEntry(new byte[] {1, (byte) 0xfe}, 1);
        addEntry(key, 2);
        addEntry(new byte[] {2, 0}, 3);
        assertThat(scanExpiries(ShardRange.ofState(0, 0, key))).containsExactly(2L);
    }

    @Test
    void boundsPagesAheadOfVisitor() throws IOException {
        IntStream.range(0, 5).forEach(index -> addEntry(new byte[] {(byte) index}, State.NO_EXPIRY));
        List<StateEntry> entries = new ArrayList<>();
        scanner.scanRanges(
                IntStream.range(0, SHARD_COUNT).mapToObj(ShardRange::ofShard).toList(), entry -> {
                    assertThat(requestCount - entries.size())
                            .isLessThanOrEqualTo(CheckpointScanner.MAX_OPEN_RANGE_COUNT);
                    entries.add(entry);
                });
        assertThat(entries).hasSize(5 * SHARD_COUNT);
    }

    @Test
    void failsWhenNoReplicaAnswers() {
        var silentScanner = new CheckpointScanner(CHECKPOINT, (range, callback) -> {}, Duration.ZERO);
        assertThatThrownBy(() -> silentScanner.scanRanges(List.of(ShardRange.ofShard(0)), entry -> {}))
                .isInstanceOf(ClusterUnavailableException.class)
                .hasMessageContaining("checkpoint 1-7");
    }

    private void addEntry(byte[] key, long expiry) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeStatePrefix(writer, 0, key);
        expiryByKey.put(writer.toByteArray(), expiry);
    }

    private List<Long> scanExpiries(ShardRange range) throws IOException {
        List<Long> expiries = new ArrayList<>();
        scanner.scanRanges(List.of(range), entry -> expiries.add(entry.expiry()));
        return expiries;
    }

    /** Serves one entry per page. */
    private void servePage(ShardRange range, StateClient.PageCallback callback) {
        requestCount++;
        NavigableMap<byte[], Long> entries = range.toKey().length == 0
                ? expiryByKey.tailMap(range.fromKey(), true)
                : expiryByKey.subMap(range.fromKey(), true, range.toKey(), false);
        ByteWriter writer = new ByteWriter();
        entries.entrySet().stream().limit(1).forEach(entry -> {
            Entries.writeKey(writer, entry.getKey(), 0, entry.getKey().length);
            Entries.writeCell(writer, new byte[0], 0, 0, entry.getValue());
        });
        callback.handlePage(writer.toByteArray(), entries.size() <= 1);
    }
}
