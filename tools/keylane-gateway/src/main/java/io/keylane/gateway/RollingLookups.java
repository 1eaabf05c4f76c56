package io.keylane.gateway;

import io.keylane.api.rolling.RollingQuery;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.LookupMessage.PageRange;
import io.keylane.stateclient.lookup.KeyState;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.stateclient.lookup.LookupClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys, and computes the values of their rolling states. Most need only the state's head. A key that needs tree nodes is read
 * again with all nodes that it has needed so far, so each result is that of one checkpoint, however often the key changes.
 */
record RollingLookups(LookupClient client, StateFormats formats, MemoryBudget.Reservation memory, Executor executor) {
    /** {@code rollingValues} is by the index of the selected value state. */
    record KeyResult(KeyState state, Map<Integer, RollingValues> rollingValues) {}

    /** Exceeds the depth of any tree by the reads in which the pages reach their largest size. */
    private static final int MAX_READ_COUNT = 24;

    private static final int MAX_PAGE_SIZE = 256;

    CompletableFuture<List<KeyResult>> readKeys(Lookup lookup) {
        return readStates(lookup, 0)
                .thenComposeAsync(
                        states -> {
                            List<CompletableFuture<KeyResult>> results = new ArrayList<>(states.size());
                            for (KeyState state : states) {
                                results.add(resolveKey(lookup, lookup.keys().get(results.size()), state, 1, 1));
                            }
                            return joinFutures(results);
                        },
                        executor);
    }

    /** Reserves the results, less the {@code replacedBytes} of an earlier read, before they wait for the executor. */
    private CompletableFuture<List<KeyState>> readStates(Lookup lookup, long replacedBytes) {
        return client.readKeys(lookup).thenApply(states -> {
            memory.addBytes(states.stream()
                            .mapToLong(state -> state.result().countBytes())
                            .sum()
                    - replacedBytes);
            return states;
        });
    }

    private static <T> CompletableFuture<List<T>> joinFutures(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<KeyResult> resolveKey(
            Lookup request, byte[] key, KeyState state, int pageSize, int readCount) {
        Map<Integer, RollingValues> values = new HashMap<>();
        List<PageRange> missingPages = new ArrayList<>();
        for (int index = 0; index < state.selection().valueStateIds().length; index++) {
            RollingValues found = findValues(state, index, pageSize, missingPages);
            if (found != null) {
                values.put(index, found);
            }
        }
        if (missingPages.isEmpty()) {
            return CompletableFuture.completedFuture(new KeyResult(state, values));
        } else if (readCount == MAX_READ_COUNT) {
            throw new RequestException(
                    RequestException.Code.UNAVAILABLE,
                    "A rolling state has needed further nodes after each of %d reads".formatted(readCount));
        }
        var lookup = new Lookup(
                state.view(),
                List.of(key),
                state.selection().addPages(missingPages),
                List.of(state.getLaneCheckpoint()),
                request.inputRule());
        return readStates(lookup, state.result().countBytes())
                .thenComposeAsync(
                        states -> {
                            KeyState later = states.get(0);
                            // The windows of a busy key move on to later nodes between two reads.
                            boolean hasChanged = !Arrays.equals(
                                    later.result().cells(), state.result().cells());
                            int nextPageSize = hasChanged ? Math.min(MAX_PAGE_SIZE, 2 * pageSize) : pageSize;
                            return resolveKey(request, key, later, nextPageSize, readCount + 1);
                        },
                        executor);
    }

    /** Returns null unless the value state at {@code index} is a present rolling state, or after adding to {@code missingPages}. */
    private @Nullable RollingValues findValues(KeyState state, int index, int pageSize, List<PageRange> missingPages) {
        int stateId = state.selection().valueStateIds()[index];
        RollingState<?> rolling =
                RollingState.findOwner(formats.getFormat(state.view(), stateId).state());
        byte[] head = rolling == null ? null : state.findValue(index);
        if (rolling == null || head == null) {
            return null;
        }
        StateCatalog catalog = state.view().getLayout().catalog();
        StateSchema schema = catalog.schemas().get(stateId);
        int nodeStateId = catalog.getStateId(schema.operator(), rolling.getNodeStateName());
        var query = new RollingQuery(
                rolling,
                head,
                state.view().getExpiryWatermark(schema.operator(), state.shard()),
                state.getExpiryWatermark(stateId),
                schema.resolveMissedInput()::computeMaxEventTime);
        for (int page = state.selection().collectionStateIds().length;
                page < state.selection().countPages();
                page++) {
            PageRange range = state.selection().getPage(page);
            if (range.stateId() == nodeStateId) {
                // The first node is absent or expired, unless the page has it.
                query.addNode(range.start(), null);
                state.getPage(page).elements().forEach(node -> query.addNode(node.mapKey(), node.value()));
            }
        }
        RollingValues values = query.findValues();
        if (values == null) {
            query.listPageStarts(pageSize)
                    .forEach(start -> missingPages.add(new PageRange(nodeStateId, start, pageSize)));
        }
        return values;
    }
}
