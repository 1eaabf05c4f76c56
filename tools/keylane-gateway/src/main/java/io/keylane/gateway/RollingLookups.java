package io.keylane.gateway;

import io.keylane.api.rolling.RollingQuery;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.stateclient.lookup.KeyState;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.stateclient.lookup.LookupClient;
import io.keylane.transfer.state.StateFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads keys, and computes the values of their rolling states. Most need only the state's head. A tree node is read together with the
 * head: if that is unchanged, so is the tree, and otherwise the key is read again.
 */
record RollingLookups(LookupClient client, StateFormats formats, Executor executor) {
    /** {@code rollingValues} is by the index of the selected value state. */
    record KeyResult(KeyState state, Map<Integer, RollingValues> rollingValues) {}

    private static final int MAX_READ_COUNT = 8;

    CompletableFuture<List<KeyResult>> readKeys(Lookup lookup) {
        return readKeys(lookup, 1);
    }

    private CompletableFuture<List<KeyResult>> readKeys(Lookup lookup, int readCount) {
        return client.readKeys(lookup)
                .thenComposeAsync(
                        states -> {
                            List<CompletableFuture<KeyResult>> results = new ArrayList<>(states.size());
                            for (KeyState state : states) {
                                results.add(new KeyRead(lookup.keys().get(results.size()), state, readCount)
                                        .resolveStates(0));
                            }
                            return joinFutures(results);
                        },
                        executor);
    }

    private static <T> CompletableFuture<List<T>> joinFutures(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }

    private final class KeyRead {
        private final byte[] key;
        private final KeyState state;
        private final int readCount;
        private final Map<Integer, RollingValues> values = new HashMap<>();

        KeyRead(byte[] key, KeyState state, int readCount) {
            this.key = key;
            this.state = state;
            this.readCount = readCount;
        }

        CompletableFuture<KeyResult> resolveStates(int firstIndex) {
            int[] stateIds = state.selection().valueStateIds();
            for (int index = firstIndex; index < stateIds.length; index++) {
                StateFormat format = formats.getFormat(state.view(), stateIds[index]);
                RollingState<?> rolling = RollingState.findOwner(format.state());
                if (rolling != null && state.findValue(index) != null) {
                    int nodeStateId = state.view()
                            .getLayout()
                            .catalog()
                            .getStateId(format.schema().operator(), rolling.getNodeStateName());
                    return runQuery(
                            new RollingQuery(
                                    rolling,
                                    state.findValue(index),
                                    state.getExpiryWatermark(stateIds[index]),
                                    state.view()
                                            .getLayout()
                                            .catalog()
                                            .schemas()
                                            .get(stateIds[index])
                                            .computeMaxMissedEventTime()),
                            index,
                            nodeStateId);
                }
            }
            return CompletableFuture.completedFuture(new KeyResult(state, values));
        }

        private CompletableFuture<KeyResult> runQuery(RollingQuery query, int index, int nodeStateId) {
            RollingValues found = query.findValues();
            if (found != null) {
                values.put(index, found);
                return resolveStates(index + 1);
            }
            int headStateId = state.selection().valueStateIds()[index];
            List<byte[]> mapKeys = query.takeMissingKeys();
            return joinFutures(mapKeys.stream()
                            .map(mapKey -> client.readKeys(createLookup(
                                    new StateSelection(new int[] {headStateId}, new int[] {nodeStateId}, 1, mapKey))))
                            .toList())
                    .thenComposeAsync(
                            responses -> {
                                for (int nodeIndex = 0; nodeIndex < mapKeys.size(); nodeIndex++) {
                                    KeyState later = responses.get(nodeIndex).get(0);
                                    if (!Arrays.equals(later.findValue(0), state.findValue(index))
                                            || !query.isValidAt(later.getExpiryWatermark(headStateId))) {
                                        return readAgain();
                                    }
                                    List<KeyState.Element> page =
                                            later.getPage(0).elements();
                                    byte[] mapKey = mapKeys.get(nodeIndex);
                                    query.addNode(
                                            mapKey,
                                            !page.isEmpty()
                                                            && Arrays.equals(
                                                                    page.get(0).mapKey(), mapKey)
                                                    ? page.get(0).value()
                                                    : null);
                                }
                                return runQuery(query, index, nodeStateId);
                            },
                            executor);
        }

        private CompletableFuture<KeyResult> readAgain() {
            if (readCount == MAX_READ_COUNT) {
                throw new RequestException(
                        RequestException.Code.UNAVAILABLE,
                        "A rolling state has changed during each of %d reads".formatted(readCount));
            }
            return readKeys(createLookup(state.selection()), readCount + 1).thenApply(results -> results.get(0));
        }

        private Lookup createLookup(StateSelection selection) {
            return new Lookup(state.view(), List.of(key), selection, List.of(state.getCheckpoint()));
        }
    }
}
