package io.keylane.transfer.savepoint;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.node.StartupException;
import io.keylane.protocol.tagged.TaggedCodec;
import io.keylane.storage.savepoint.PartCipher;
import io.keylane.transfer.editor.ErasedKeys;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The erasures whose entries a savepoint's runs still have. A restore deletes them, and a rewrite drops them. Hashes do not
 * hide keys from guessing, so the manifest has them encrypted like the runs.
 *
 * @param keys one element per set of targets, because a restore reads all entries for each
 * @param shards those that may have an erased entry, which may be a deleted one
 */
record PendingErasures(List<String> erasureIds, List<ErasedKeys> keys, int[] shards) {
    private static final PendingErasures NONE = new PendingErasures(List.of(), List.of(), new int[0]);
    private static final TaggedCodec<PendingErasures> CODEC = TaggedCodec.createForStorage(PendingErasures.class);

    /** No run has a part with this index. */
    private static final int CIPHER_PART_INDEX = -1;

    static PendingErasures readErasures(SavepointStorage storage, SavepointManifest manifest) {
        String text = manifest.pendingErasures();
        if (text == null) {
            return NONE;
        }
        byte[] bytes = createCipher(storage, manifest)
                .decryptPart(CIPHER_PART_INDEX, Base64.getDecoder().decode(text));
        if (bytes == null) {
            throw new StartupException("The pending_erasures of %s are damaged".formatted(storage));
        }
        return CODEC.readValue(new ByteReader(bytes));
    }

    /** Returns {@code manifest} with these erasures. */
    SavepointManifest storeErasures(SavepointStorage storage, SavepointManifest manifest) {
        ByteWriter writer = new ByteWriter();
        CODEC.writeValue(this, writer);
        byte[] bytes = createCipher(storage, manifest).encryptPart(CIPHER_PART_INDEX, writer.toByteArray());
        SavepointManifest newManifest = manifest.withRuns(
                Objects.requireNonNull(manifest.runs()), Base64.getEncoder().encodeToString(bytes));
        // Each restore reads them, so a list that exceeds a limit must fail before the commit.
        readErasures(storage, newManifest);
        return newManifest;
    }

    private static PartCipher createCipher(SavepointStorage storage, SavepointManifest manifest) {
        return new PartCipher(
                storage.unwrapKey(Objects.requireNonNull(manifest.runs()).wrappedKey())
                        .bytes(),
                0);
    }

    /** Returns the seed for the keys of a further erasure. */
    long selectHashSeed() {
        return keys.isEmpty() ? new SecureRandom().nextLong() : keys.get(0).hashSeed();
    }

    PendingErasures addErasure(String erasureId, ErasedKeys addedKeys, int[] addedShards) {
        if (erasureIds.contains(erasureId) || addedKeys.targets().isEmpty()) {
            return this;
        }
        List<ErasedKeys> newKeys = new ArrayList<>(keys);
        newKeys.replaceAll(earlier -> earlier.tryConcatenate(addedKeys).orElse(earlier));
        if (newKeys.equals(keys) && addedKeys.countKeys() > 0) {
            newKeys.add(addedKeys);
        }
        return new PendingErasures(
                Stream.concat(erasureIds.stream(), Stream.of(erasureId)).toList(),
                newKeys,
                IntStream.concat(Arrays.stream(shards), Arrays.stream(addedShards))
                        .distinct()
                        .toArray());
    }
}
