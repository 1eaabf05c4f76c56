package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.FileStoreDisk;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.lsm.core.Manifest;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LsmCorruptionTest {
    private static final long CACHE_BYTES = 4 << 20;

    private final SplittableRandom random = new SplittableRandom(1);

    private static StateStore openStore(StoreDisk disk) {
        return LsmStateStore.open(disk, CACHE_BYTES, new SimpleMeterRegistry());
    }

    /** Writes two runs to shard 0, and returns its values. */
    private Map<String, String> fillStore(StoreDisk disk) {
        try (StateStore store = openStore(disk)) {
            for (int epoch = 1; epoch <= 2; epoch++) {
                store.applySegment(0, createPosition(epoch), createSegment(epoch));
                flushShard(store, 0);
            }
            return scanShard(store, 0);
        }
    }

    private byte[] createSegment(int epoch) {
        Segment segment = new Segment();
        random.ints(400, 0, 1000).forEach(key -> segment.put("key" + key, "value" + epoch));
        return segment.encode();
    }

    private static void assertCorruption(Throwable failure) {
        assertThat(failure).isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.isCorruption())
                .isTrue());
    }

    @Test
    void reportsCorruptionOrReturnsRightValuesAfterAnyBitFlip() {
        SimulatedStoreDisk original = new SimulatedStoreDisk();
        Map<String, String> expectedValues = fillStore(original);
        int detectedCount = 0;
        for (long address = 0; address < original.getDataBytes(); address += 53) {
            SimulatedStoreDisk disk = original.copyAfterPowerLoss(random);
            disk.flipBit(address, random.nextInt(Byte.SIZE));
            try (StateStore store = openStore(disk)) {
                expectedValues.forEach(
                        (key, value) -> assertThat(readValue(store, 0, key)).isEqualTo(value));
                assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
            } catch (StoreException e) {
                assertCorruption(e);
                detectedCount++;
            }
        }
        assertThat(detectedCount).isPositive();
    }

    @Test
    void detectsIntactBlockOfAnotherRun() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        SimulatedStoreDisk otherDisk = new SimulatedStoreDisk();
        for (SimulatedStoreDisk target : List.of(disk, otherDisk)) {
            try (StateStore store = openStore(target)) {
                store.applySegment(
                        0,
                        createPosition(1),
                        new Segment().put("a", target == disk ? "new" : "old").encode());
                flushShard(store, 0);
            }
        }
        byte[] stalePage = new byte[4096];
        otherDisk.readData(0, stalePage, 0, stalePage.length);
        disk.writeData(0, stalePage, 0, stalePage.length);

        try (StateStore store = openStore(disk)) {
            assertCorruption(catchThrowable(() -> readValue(store, 0, "a")));
        }
    }

    @Test
    void reportsDamageThatCompactionFindsUntilShardIsReplaced() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        fillStore(disk);
        disk.flipBit(3000, 0);
        try (StateStore store = openStore(disk)) {
            byte[] entries = new Segment().put("z", "1").encode();
            store.applySegment(0, createPosition(3), entries);
            assertThat(store.purgeShards(List.of(0L)).join()).isFalse();
            store.applySegment(1, createPosition(1), entries);

            assertCorruption(catchThrowable(() -> readValue(store, 0, "z")));
            assertCorruption(catchThrowable(() -> store.applySegment(0, createPosition(4), entries)));
            assertThat(readValue(store, 1, "z")).isEqualTo("1");

            store.deleteShard(0);
            store.applySegment(0, createPosition(1), new Segment().put("z", "2").encode());
            assertThat(readValue(store, 0, "z")).isEqualTo("2");
        }
    }

    @Test
    void confinesAnyBitFlipToOneShardAndFindsItByVerification() {
        SimulatedStoreDisk original = new SimulatedStoreDisk();
        Map<String, String> firstValues = fillStore(original);
        List<Map<String, String>> expectedValues = List.of(firstValues, fillSecondShard(original));
        byte[] contents = new byte[(int) original.getDataBytes()];
        original.readFromDevice(0, contents);
        for (int address = 0; address < contents.length; address += 47) {
            SimulatedStoreDisk disk = original.copyAfterPowerLoss(random);
            disk.flipBit(address, random.nextInt(Byte.SIZE));
            try (StateStore store = openStore(disk)) {
                int damagedCount = 0;
                for (int shard = 0; shard < 2; shard++) {
                    if (isIntact(store, shard)) {
                        assertThat(scanShard(store, shard)).isEqualTo(expectedValues.get(shard));
                    } else {
                        damagedCount++;
                    }
                }
                // Only a zero byte can be padding, which has no checksum.
                assertThat(damagedCount).as("address=%d", address).isBetween(contents[address] == 0 ? 0 : 1, 1);
            }
        }
    }

    private Map<String, String> fillSecondShard(StoreDisk disk) {
        try (StateStore store = openStore(disk)) {
            store.applySegment(1, createPosition(1), createSegment(1));
            flushShard(store, 1);
            return scanShard(store, 1);
        }
    }

    private static boolean isIntact(StateStore store, long shard) {
        try (ShardSnapshot snapshot = store.openSnapshot(shard)) {
            long stepBytes;
            do {
                stepBytes = snapshot.verifyChecksums(1000);
            } while (stepBytes > 0);
            return true;
        } catch (StoreException e) {
            assertCorruption(e);
            return false;
        }
    }

    @Test
    void keepsOnlyTruncatedShardDamagedAcrossRestarts(@TempDir Path directory) throws IOException {
        Map<String, String> expectedValues = fillSecondShard(new FileStoreDisk(directory));
        fillStore(new FileStoreDisk(directory));
        try (RandomAccessFile file =
                new RandomAccessFile(directory.resolve("data").toFile(), "rw")) {
            file.setLength(file.length() - 4096);
        }
        for (int epoch = 1; epoch <= 3; epoch++) {
            try (StateStore store = openStore(new FileStoreDisk(directory))) {
                store.applySegment(2, createPosition(epoch), createSegment(epoch));
                flushShard(store, 2);

                assertThat(store.isDamaged(0)).isTrue();
                assertThat(isIntact(store, 0)).isFalse();
                assertCorruption(catchThrowable(() -> readValue(store, 0, "absent")));
                assertThat(isIntact(store, 1)).isTrue();
                assertThat(scanShard(store, 1)).isEqualTo(expectedValues);
            }
        }
    }

    @Test
    void opensRunAgainAfterStartsAtWhichItWasUnreadable() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        Map<String, String> expectedValues = fillStore(disk);
        long directoryAddress = Manifest.decode(disk.readManifests().get(0))
                .shards()
                .get(0)
                .runs()
                .get(1)
                .reference()
                .address();
        disk.flipBit(directoryAddress, 0);
        for (int epoch = 1; epoch <= 2; epoch++) {
            try (StateStore store = openStore(disk)) {
                assertThat(store.isDamaged(0)).isTrue();
                store.applySegment(1, createPosition(epoch), createSegment(epoch));
                flushShard(store, 1);
                assertThat(store.overwriteFreeSpace().join()).isFalse();
            }
        }
        disk.flipBit(directoryAddress, 0);

        try (StateStore store = openStore(disk)) {
            assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
            assertThat(isIntact(store, 1)).isTrue();
        }
    }

    @Test
    void freesSpaceOfUnopenedRunWithItsShard() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        fillStore(disk);
        disk.truncateData(disk.getDataBytes() - 4096);

        try (StateStore store = openStore(disk)) {
            assertThat(store.isDamaged(0)).isTrue();
            store.deleteShard(0);
            assertThat(store.overwriteFreeSpace().join()).isTrue();
        }
        assertThat(disk.getDataBytes()).isZero();
    }

    @Test
    void suspectsShardWhoseFilterIsDamaged() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        Map<String, String> expectedValues = fillStore(disk);
        var run = Manifest.decode(disk.readManifests().get(0))
                .shards()
                .get(0)
                .runs()
                .get(0)
                .reference();
        // The small filters follow the directory.
        disk.flipBit(run.address() + run.directoryBytes(), 0);

        try (StateStore store = openStore(disk)) {
            waitUntil(() -> store.pollSuspectedShard().equals(OptionalLong.of(0)));
            assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
        }
    }

    @Test
    void restoresEitherCopyOfManifestFromTheOther(@TempDir Path directory) throws IOException {
        Map<String, String> expectedValues = fillStore(new FileStoreDisk(directory));
        for (String name : List.of("manifest", "manifest.copy", "manifest")) {
            Files.writeString(directory.resolve(name), "damaged");
            try (StateStore store = openStore(new FileStoreDisk(directory))) {
                assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
            }
        }
    }

    @Test
    void refusesDataWithoutManifest(@TempDir Path directory) throws IOException {
        fillStore(new FileStoreDisk(directory));
        Files.delete(directory.resolve("manifest"));
        Files.delete(directory.resolve("manifest.copy"));

        assertCorruption(catchThrowable(() -> openStore(new FileStoreDisk(directory))));
    }

    @Test
    void refusesEveryTruncatedOrChangedManifest() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        fillStore(disk);
        byte[] manifest = disk.readManifests().get(0);
        for (int index = 0; index < manifest.length; index++) {
            byte[] truncated = Arrays.copyOf(manifest, index);
            byte[] changed = manifest.clone();
            changed[index] ^= (byte) (1 + random.nextInt(255));
            assertCorruption(catchThrowable(() -> Manifest.decode(truncated)));
            assertCorruption(catchThrowable(() -> Manifest.decode(changed)));
        }
    }

    @Test
    void opensOrThrowsStoreExceptionForMutatedManifestWithValidChecksum() {
        SimulatedStoreDisk original = new SimulatedStoreDisk();
        fillStore(original);
        byte[] manifest = original.readManifests().get(0);
        for (int attempt = 0; attempt < 500; attempt++) {
            ByteWriter mutated = new ByteWriter();
            mutated.writeBytes(manifest, 0, manifest.length - Checksums.BYTES);
            mutated.getArray()[random.nextInt(mutated.getSize())] = (byte) random.nextInt();
            Checksums.appendChecksum(mutated, 0, new ByteReader(manifest).readInt());
            SimulatedStoreDisk disk = original.copyAfterPowerLoss(random);
            disk.replaceManifest(mutated.toByteArray());

            Throwable failure = catchThrowable(() -> openStore(disk).close());
            assertThat(failure == null || failure instanceof StoreException)
                    .as("failure=%s", failure)
                    .isTrue();
        }
    }

    @Test
    void appliesNothingOfMalformedSegment() {
        byte[] segment = new Segment().put("a", "1").put("b", "2", 1000).encode();
        try (StateStore store = openStore(new SimulatedStoreDisk())) {
            assertThatThrownBy(
                            () -> store.applySegment(0, createPosition(1), Arrays.copyOf(segment, segment.length - 1)))
                    .isInstanceOf(MalformedBytesException.class);

            assertThat(store.getPosition(0)).isEqualTo(ShardPosition.INITIAL);
            assertThat(readValue(store, 0, "a")).isNull();
        }
    }
}
