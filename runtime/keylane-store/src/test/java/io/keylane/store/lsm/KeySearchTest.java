package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.ScanRange;
import io.keylane.store.StoreFixtures;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeySearchTest {
    private final ManualRuntime runtime = new ManualRuntime();
    private final LsmStateStore store = LsmStateStore.open(
            new SimulatedStoreDisk(),
            new StoreMemory(512 << 20, 1 << 20),
            1,
            StoreSizes.DEFAULT,
            runtime,
            new SimpleMeterRegistry());

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 100})
    void findsMatchingKeysOfLaterRunsAndMemtablesInPagesOfAnySize(int pageEntryCount) {
        flushSegment(1, new Segment().put("a-old!", "v").put("b", "v").put("c-deleted!", "v"));
        flushSegment(2, new Segment());
        flushSegment(3, new Segment().delete("c-deleted!").put("d", "v").put("e-flushed!", "v"));
        store.applySegment(
                0,
                createPosition(4),
                new Segment().put("f-new!", "v").put("g", "v").encode());

        assertThat(searchKeys(CheckpointId.INITIAL, pageEntryCount)).containsExactly("a-old!", "e-flushed!", "f-new!");
        assertThat(searchKeys(createPosition(1).checkpoint(), pageEntryCount)).containsExactly("e-flushed!", "f-new!");
        assertThat(searchKeys(createPosition(3).checkpoint(), pageEntryCount)).containsExactly("f-new!");
    }

    private void flushSegment(long epoch, Segment segment) {
        store.applySegment(0, createPosition(epoch), segment.encode());
        store.requestFlush();
        runtime.runUntil(() -> store.getDurablePosition(0).equals(createPosition(epoch)));
    }

    /** Returns the keys that end with an exclamation mark. */
    private List<String> searchKeys(CheckpointId changedAfter, int pageEntryCount) {
        List<String> keys = new ArrayList<>();
        EntryCursor cursor = new EntryCursor();
        String fromKey = "";
        for (boolean isLast = false; !isLast; ) {
            ByteWriter page = new ByteWriter();
            var range = new ScanRange(StoreFixtures.toBytes(fromKey), new byte[0], pageEntryCount, 1 << 20);
            isLast = store.searchKeys(
                    0, range, changedAfter, (bytes, offset, length) -> bytes[offset + length - 1] == '!', page);
            for (ByteReader reader = new ByteReader(page.toByteArray()); reader.getRemainingBytes() > 0; ) {
                cursor.readEntry(reader);
                String key = new String(
                        page.getArray(), cursor.getKeyOffset(), cursor.getKeyLength(), StandardCharsets.ISO_8859_1);
                if (cursor.isPresent()) {
                    keys.add(key);
                }
                fromKey = key + "\0";
            }
        }
        return keys;
    }
}
