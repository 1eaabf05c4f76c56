package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.StorageMessage.KeySearch;
import io.keylane.stateclient.PageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the entries of erased keys while the job runs. Timers and map keys have no index, so the first round has the storage
 * nodes read them all. Each later round reads only the changes since the start of the previous one. A round during which
 * nothing is written therefore completes the result.
 *
 * <p>Thread ownership: the loop of the current round's reader. Rounds do not overlap.
 */
public final class ErasureSearch {
    /** A page takes a storage node's reader about 5 ms. */
    private static final int EXAMINED_ENTRIES_PER_PAGE = 64 << 10;

    private static final int MAX_OPEN_RANGE_COUNT = 256;

    /** While the job runs, this limits the readers that the search takes from it. */
    private static final int OPEN_LARGE_RANGES_PER_NODE = 2;

    private static final int OPEN_SMALL_RANGES_PER_NODE = 16;

    /** The state that a round reads: that at {@code floor}, or a later one. */
    public record Source(PageReader reader, CheckpointId floor, StateCatalog catalog, Placement placement) {}

    private record Query(ShardRange range, KeySearch search) {}

    private final ErasedKeys keys;
    private final List<byte[]> operatorKeys;
    private final List<FoundEntries> entriesByKeyIndex;
    private final BitSet matchedIndexes = new BitSet();
    private CheckpointId searchedCheckpoint = CheckpointId.INITIAL;
    private volatile double finishedFraction;
    private final AtomicLong pageCount = new AtomicLong();

    /** @param operatorKeys the keys of the first target; if empty, the first round reads all entries of all shards */
    public ErasureSearch(ErasedKeys keys, List<byte[]> operatorKeys) {
        this.keys = keys;
        this.operatorKeys = operatorKeys;
        entriesByKeyIndex =
                Stream.generate(FoundEntries::new).limit(keys.countKeys()).toList();
    }

    /** Runs a round for the keys from {@code startIndex} on. The earlier ones must have been erased. */
    public CompletableFuture<Boolean> runRound(Source source, int startIndex) {
        return searchEntries(source, startIndex, keys.countKeys(), false).thenApply(isComplete -> {
            searchedCheckpoint = source.floor();
            return isComplete;
        });
    }

    /** Completes the entries of the keys {@code [startIndex, endIndex)}, provided that nothing is written meanwhile. */
    CompletableFuture<Boolean> runFinalRound(Source source, int startIndex, int endIndex) {
        return searchEntries(source, startIndex, endIndex, true);
    }

    private CompletableFuture<Boolean> searchEntries(Source source, int startIndex, int endIndex, boolean isJobPaused) {
        KeyMatcher matcher = new KeyMatcher(keys, source.catalog(), startIndex, endIndex);
        KeySearch search = matcher.createSearch(searchedCheckpoint);
        int shardCount = source.placement().getShardCount();
        List<byte[]> searchedKeys = operatorKeys.isEmpty() ? operatorKeys : operatorKeys.subList(startIndex, endIndex);
        int nodeCount =
                isJobPaused ? MAX_OPEN_RANGE_COUNT : source.placement().nodes().size();
        if (isFirstRound()) {
            // An interrupted first round starts again.
            entriesByKeyIndex.subList(startIndex, endIndex).forEach(FoundEntries::clearKeys);
        }
        if (!isFirstRound() || operatorKeys.isEmpty()) {
            Stream<Query> shardQueries = Arrays.stream(keys.listShards(searchedKeys, shardCount))
                    .mapToObj(shard -> new Query(ShardRange.ofShard(shard), search));
            return new Scan(source, matcher, shardQueries, OPEN_SMALL_RANGES_PER_NODE * nodeCount).openRanges();
        }
        Stream<ShardRange> timerRanges = ErasedKeys.streamKeyGroups(searchedKeys, shardCount)
                .boxed()
                .flatMap(shard -> ShardRange.listTimerRanges(shard).stream());
        Stream<ShardRange> mapRanges = Arrays.stream(search.mapKeyStateIds())
                .boxed()
                .flatMap(stateId ->
                        IntStream.range(0, shardCount).mapToObj(shard -> ShardRange.ofAllKeys(shard, stateId)));
        Stream<Query> largeQueries = Stream.concat(timerRanges, mapRanges).map(range -> new Query(range, search));
        Stream<Query> keyQueries =
                IntStream.range(startIndex, endIndex).boxed().flatMap(index -> listKeyQueries(source, index));
        return new Scan(source, matcher, largeQueries, OPEN_LARGE_RANGES_PER_NODE * nodeCount)
                .openRanges()
                .thenCompose(isComplete ->
                        new Scan(source, matcher, keyQueries, OPEN_SMALL_RANGES_PER_NODE * nodeCount).openRanges());
    }

    private Stream<Query> listKeyQueries(Source source, int keyIndex) {
        byte[] key = operatorKeys.get(keyIndex);
        int shard = KeyGroups.getKeyGroup(key, source.placement().getShardCount());
        KeySearch search =
                new KeyMatcher(keys, source.catalog(), keyIndex, keyIndex + 1).createSearch(searchedCheckpoint);
        return Arrays.stream(search.keyStateIds())
                .filter(stateId -> source.catalog().schemas().get(stateId).kind() != StateSchema.Kind.TIMERS)
                .mapToObj(stateId -> new Query(ShardRange.ofState(shard, stateId, key), search));
    }

    private boolean isFirstRound() {
        return searchedCheckpoint.equals(CheckpointId.INITIAL);
    }

    FoundEntries getEntries(int keyIndex) {
        return entriesByKeyIndex.get(keyIndex);
    }

    int getKeyCount() {
        return keys.countKeys();
    }

    /** Returns the indexes of the keys that had an entry, without those of keys that equal an earlier one. */
    public Set<Integer> listMatchedIndexes() {
        return matchedIndexes.stream().boxed().collect(Collectors.toSet());
    }

    /** Returns how much of the current scan is finished. Any thread may call it, and the next method. */
    public double getFinishedFraction() {
        return finishedFraction;
    }

    public long getPageCount() {
        return pageCount.get();
    }

    private final class Scan {
        private final Source source;
        private final KeyMatcher matcher;
        private final List<Query> queries;
        private final int maxOpenCount;
        private final CompletableFuture<Boolean> result = new CompletableFuture<>();
        private int openedCount;
        private int finishedCount;

        Scan(Source source, KeyMatcher matcher, Stream<Query> queries, int maxOpenCount) {
            this.source = source;
            this.matcher = matcher;
            this.queries = new ArrayList<>(queries.toList());
            // Adjacent shards are on the same nodes.
            Collections.shuffle(this.queries, new Random(keys.hashSeed()));
            this.maxOpenCount = Math.min(MAX_OPEN_RANGE_COUNT, maxOpenCount);
        }

        CompletableFuture<Boolean> openRanges() {
            while (openedCount - finishedCount < maxOpenCount && openedCount < queries.size()) {
                Query query = queries.get(openedCount++);
                requestPage(query.range, query.search);
            }
            if (finishedCount == queries.size()) {
                result.complete(true);
            }
            return result;
        }

        private void requestPage(ShardRange range, KeySearch search) {
            source.reader()
                    .searchKeys(
                            range.shard(),
                            source.floor(),
                            range.fromKey(),
                            range.toKey(),
                            EXAMINED_ENTRIES_PER_PAGE,
                            search,
                            (page, isLast) -> {
                                pageCount.incrementAndGet();
                                addMatches(range.shard(), page);
                                if (isLast) {
                                    finishedFraction = (double) ++finishedCount / queries.size();
                                    var unused = openRanges();
                                } else {
                                    requestPage(range.continueAfter(page), search);
                                }
                            });
        }

        private void addMatches(int shard, byte[] page) {
            EntryCursor cursor = new EntryCursor();
            for (ByteReader reader = new ByteReader(page); reader.getRemainingBytes() > 0; ) {
                cursor.readEntry(reader);
                byte[] storageKey = Arrays.copyOfRange(page, cursor.getKeyOffset(), cursor.getCellOffset());
                int[] keyIndexes = matcher.findKeyIndexes(storageKey);
                if (keyIndexes.length > 0 && cursor.isPresent()) {
                    Arrays.stream(keyIndexes).forEach(matchedIndexes::set);
                    getEntries(keyIndexes[0]).addKey(shard, storageKey, isFirstRound());
                }
            }
        }
    }
}
