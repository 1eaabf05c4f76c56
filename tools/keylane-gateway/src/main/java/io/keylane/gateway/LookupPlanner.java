package io.keylane.gateway;

import io.keylane.api.Limits;
import io.keylane.gateway.ReaderTokens.Permissions;
import io.keylane.gateway.RequestException.Code;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.stateclient.lookup.JobView;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.transfer.state.ValueJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Resolves the names and keys of a request against a job's catalog and a reader's permissions. Thread-safe. */
final class LookupPlanner {
    private final StateFormats formats;

    LookupPlanner(StateFormats formats) {
        this.formats = formats;
    }

    /** Throws {@link RequestException} for a request that cannot be answered. */
    Lookup planLookup(LookupBody body, Permissions permissions, JobView view) {
        String instanceId = view.getLayout().jobInstanceId();
        List<StateSchema> schemas = view.getLayout().catalog().schemas();
        if (body.jobInstanceId != null && !body.jobInstanceId.equals(instanceId)) {
            throw new RequestException(
                    Code.JOB_REPLACED,
                    "The job has been restored or replaced, and now has job_instance_id='%s'".formatted(instanceId));
        } else if (view.getCommit(0).equals(CheckpointId.INITIAL) && schemas.isEmpty()) {
            throw new RequestException(Code.UNAVAILABLE, "The job has not completed a checkpoint yet");
        }
        List<Integer> stateIds =
                selectStates(body, permissions, view.getLayout().catalog());
        int[] valueIds = new int[stateIds.size()];
        int[] collectionIds = new int[stateIds.size()];
        int valueCount = 0;
        int collectionCount = 0;
        for (int stateId : stateIds) {
            if (formats.getFormat(view, stateId).schema().kind() == StateSchema.Kind.VALUE) {
                valueIds[valueCount++] = stateId;
            } else {
                collectionIds[collectionCount++] = stateId;
            }
        }
        if (body.pageStart.length > 0 && collectionCount == 0) {
            throw new RequestException(Code.INVALID_REQUEST, "cursor requires a map or list state");
        }
        var selection = new StateSelection(
                Arrays.copyOf(valueIds, valueCount),
                Arrays.copyOf(collectionIds, collectionCount),
                body.pageSize,
                body.pageStart);
        return new Lookup(
                view,
                serializeKeys(
                        body.keys, formats.getFormat(view, stateIds.get(0)).key()),
                selection,
                body.getMinCheckpoints(),
                body.inputRule);
    }

    /** A limited reader learns nothing about the states that it may not read, not even whether they exist. */
    private List<Integer> selectStates(LookupBody body, Permissions permissions, StateCatalog catalog) {
        permissions.findAmbiguousGrant(body.operator, catalog.schemas()).ifPresent(grant -> {
            throw new RequestException(
                    Code.FORBIDDEN,
                    "The grant '%s' of gateway.readers is ambiguous: it fits states of two operators".formatted(grant));
        });
        Map<String, Integer> permittedIds = new LinkedHashMap<>();
        for (int stateId = 0; stateId < catalog.schemas().size(); stateId++) {
            StateSchema schema = catalog.schemas().get(stateId);
            if (schema.operator().equals(body.operator)
                    && schema.kind() != StateSchema.Kind.TIMERS
                    && !schema.isRemoved()
                    && !formats.isRollingNodeState(schema)
                    && permissions.permitsState(schema.operator(), schema.state())) {
                permittedIds.put(schema.state(), stateId);
            }
        }
        if (permittedIds.isEmpty()) {
            throw permissions.equals(Permissions.ALL)
                    ? new RequestException(
                            Code.NOT_FOUND,
                            "The job has no operator '%s' with state; its keyed operators are %s"
                                    .formatted(body.operator, catalog.listDeclaredOperators()))
                    : new RequestException(
                            Code.FORBIDDEN, "This token may read no state of operator '%s'".formatted(body.operator));
        }
        List<Integer> stateIds = new ArrayList<>();
        for (String state : body.states == null ? permittedIds.keySet() : body.states) {
            Integer stateId = permittedIds.get(state);
            if (stateId == null) {
                throw permissions.permitsState(body.operator, state)
                        ? new RequestException(
                                Code.NOT_FOUND,
                                "Operator '%s' has no state '%s'; it has %s"
                                        .formatted(body.operator, state, permittedIds.keySet()))
                        : new RequestException(
                                Code.FORBIDDEN, "This token may not read '%s/%s'".formatted(body.operator, state));
            }
            stateIds.add(stateId);
        }
        return stateIds;
    }

    private static List<byte[]> serializeKeys(List<LookupBody.KeyText> keys, ValueJson<?> format) {
        boolean isString = format.isString();
        List<byte[]> serializedKeys = new ArrayList<>(keys.size());
        for (LookupBody.KeyText key : keys) {
            String text = isString ? key.string() : key.json();
            if (text == null) {
                throw createKeyRefusal(serializedKeys.size(), "expected a JSON string");
            }
            byte[] bytes;
            try {
                bytes = format.serializeArgument(text);
            } catch (StartupException refusal) {
                throw createKeyRefusal(serializedKeys.size(), String.valueOf(refusal.getMessage()));
            } catch (RuntimeException failure) {
                throw createKeyRefusal(
                        serializedKeys.size(),
                        "the key serializer throws " + failure.getClass().getName());
            }
            if (bytes.length > Limits.MAX_KEY_BYTES) {
                throw createKeyRefusal(
                        serializedKeys.size(),
                        "keyBytes=%d must not exceed %d".formatted(bytes.length, Limits.MAX_KEY_BYTES));
            }
            serializedKeys.add(bytes);
        }
        return serializedKeys;
    }

    private static RequestException createKeyRefusal(int keyIndex, String reason) {
        return new RequestException(Code.INVALID_REQUEST, "keys[%d]: %s".formatted(keyIndex, reason));
    }
}
