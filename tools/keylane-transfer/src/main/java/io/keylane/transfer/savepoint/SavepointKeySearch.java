package io.keylane.transfer.savepoint;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.KeyMatcher;
import io.keylane.transfer.editor.ShardRange;
import io.keylane.transfer.state.ErasureRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Searches a savepoint for the keys of an erasure under other names than those of its targets. It changes nothing. */
public final class SavepointKeySearch {
    private static final long HASH_SEED = 1;

    private final StateCatalog catalog;
    private final List<KeyMatcher> pendingMatchers;
    private final Map<String, KeyMatcher> matchersByName = new TreeMap<>();
    private final Set<Integer> shards = new TreeSet<>();
    private final Set<String> matchedNames = new TreeSet<>();

    private SavepointKeySearch(
            SavepointManifest manifest, PendingErasures pending, ErasureRequest request, List<String> names) {
        catalog = manifest.catalog();
        pendingMatchers = pending.keys().stream().map(this::createMatcher).toList();
        List<byte[]> operatorKeys = new ArrayList<>();
        List<ErasedKeys.KeyDigest> keyDigests = new ArrayList<>();
        List<ErasedKeys.KeyDigest> mapKeyDigests = new ArrayList<>();
        // The savepoint may have the key formats of an earlier release.
        for (StateCatalog formats : List.of(catalog, request.describeDeclaredStates())) {
            operatorKeys.addAll(request.serializeKeys(formats));
            for (ErasedKeys.Target target : request.hashKeys(formats, HASH_SEED).targets()) {
                (target.mapState().isEmpty() ? keyDigests : mapKeyDigests).addAll(target.digests());
            }
        }
        Map<String, ErasedKeys.Target> targetsByName = new TreeMap<>();
        for (StateSchema schema : catalog.schemas()) {
            targetsByName.put(schema.operator(), new ErasedKeys.Target(schema.operator(), "", keyDigests));
            targetsByName.put(
                    ErasureRequest.formatName(schema),
                    new ErasedKeys.Target(schema.operator(), schema.state(), mapKeyDigests));
        }
        for (String name : names) {
            var keys = new ErasedKeys(HASH_SEED, List.of(Objects.requireNonNull(targetsByName.get(name))));
            matchersByName.put(name, createMatcher(keys));
            Arrays.stream(keys.listShards(operatorKeys, manifest.shardFileBytes().length))
                    .forEach(shards::add);
        }
    }

    /** Returns those operators and maps of {@code names} that have a key of {@code request} which no {@link PendingErasures} cover. */
    public static Set<String> selectNamesWithKeys(
            SavepointStorage storage, ErasureRequest request, List<String> names, Duration lockTimeout)
            throws IOException {
        if (names.isEmpty()) {
            return Set.of();
        }
        // The update provides the lock, and a temporary directory that suits the savepoint's encryption.
        try (SavepointUpdate update = storage.beginUpdate(lockTimeout)) {
            SavepointManifest manifest = SavepointManifest.readManifest(storage);
            var search =
                    new SavepointKeySearch(manifest, PendingErasures.readErasures(storage, manifest), request, names);
            for (int shard : search.shards) {
                search.searchShard(storage, update, manifest, shard);
            }
            return search.matchedNames;
        }
    }

    private void searchShard(SavepointStorage storage, SavepointUpdate update, SavepointManifest manifest, int shard)
            throws IOException {
        SavepointRuns runs = manifest.runs();
        if (runs == null) {
            try (ShardFile input = ShardFile.openFile(
                    storage.requireDirectory("A savepoint with format_version=1"), shard, manifest)) {
                while (input.getOffset() < manifest.shardFileBytes()[shard]) {
                    searchBlock(input.readBlock());
                }
            }
            return;
        }
        var source = new RunSource(storage, runs);
        try (var store = new TemporaryStore(update.createTemporaryDirectory(source.key()))) {
            store.loadShard(source, shard);
            store.scanPages(ShardRange.ofShard(shard), (pageShard, page, isLast) -> searchBlock(page));
        }
    }

    private void searchBlock(byte[] block) {
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(block); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            byte[] storageKey = Arrays.copyOfRange(block, cursor.getKeyOffset(), cursor.getCellOffset());
            matchersByName.forEach((name, matcher) -> {
                if (matcher.findKeyIndexes(storageKey).length > 0
                        && pendingMatchers.stream()
                                .allMatch(pending -> pending.findKeyIndexes(storageKey).length == 0)) {
                    matchedNames.add(name);
                }
            });
        }
    }

    private KeyMatcher createMatcher(ErasedKeys keys) {
        return new KeyMatcher(keys, catalog, 0, keys.countKeys());
    }
}
