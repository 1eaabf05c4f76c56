package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.disk.FileStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LsmConcurrencyTest {
    private static final int KEY_COUNT = 2000;
    private static final int KEYS_PER_SEGMENT = 100;
    private static final int EPOCH_COUNT = 4000;
    private static final int CYCLE_EPOCH_COUNT = KEY_COUNT / KEYS_PER_SEGMENT;

    @TempDir
    Path directory;

    /** Each key is rewritten every {@code CYCLE_EPOCH_COUNT} epochs, with its name and the epoch as value. */
    private static void applyEpoch(StateStore store, int epoch) {
        Segment segment = new Segment();
        for (int key = epoch % CYCLE_EPOCH_COUNT; key < KEY_COUNT; key += CYCLE_EPOCH_COUNT) {
            segment.put("key" + key, "key" + key + "=" + epoch);
        }
        store.applySegment(0, createPosition(epoch), segment.encode());
    }

    private static void checkValue(String key, String value, long minEpoch) {
        assertThat(value).startsWith(key + "=");
        assertThat(Long.parseLong(value.substring(key.length() + 1))).isGreaterThan(minEpoch - CYCLE_EPOCH_COUNT);
    }

    @Test
    void readersSeeCurrentValuesWhileMemoryAndExtentsAreReusedAndThreadsAreInterrupted() throws Exception {
        ExecutorService executor = Executors.newCachedThreadPool();
        AtomicBoolean isDone = new AtomicBoolean();
        AtomicReference<Thread> interruptedThread = new AtomicReference<>();
        try (StateStore store =
                LsmStateStore.open(new FileStoreDisk(directory), 512 << 10, new SimpleMeterRegistry())) {
            IntStream.rangeClosed(1, CYCLE_EPOCH_COUNT).forEach(epoch -> applyEpoch(store, epoch));
            Future<?> pointReader = executor.submit(() -> {
                interruptedThread.set(Thread.currentThread());
                for (int count = 0; !isDone.get(); count++) {
                    String key = "key" + count % KEY_COUNT;
                    long epoch = store.getPosition(0).checkpoint().epoch();
                    checkValue(key, readValue(store, 0, key), epoch);
                }
            });
            Future<?> scanner = executor.submit(() -> {
                while (!isDone.get()) {
                    long epoch = store.getPosition(0).checkpoint().epoch();
                    assertThat(scanShard(store, 0))
                            .hasSize(KEY_COUNT)
                            .allSatisfy((key, value) -> checkValue(key, value, epoch));
                }
            });
            waitUntil(() -> interruptedThread.get() != null);
            for (int epoch = CYCLE_EPOCH_COUNT + 1; epoch <= EPOCH_COUNT; epoch++) {
                applyEpoch(store, epoch);
                interruptedThread.get().interrupt();
                if (epoch % 50 == 0) {
                    flushShard(store, 0);
                }
            }
            isDone.set(true);
            pointReader.get();
            scanner.get();
        } finally {
            isDone.set(true);
            executor.shutdown();
        }
    }
}
