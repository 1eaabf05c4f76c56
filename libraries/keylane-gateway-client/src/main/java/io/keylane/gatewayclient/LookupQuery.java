package io.keylane.gatewayclient;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What to look up. Immutable. */
public final class LookupQuery {
    private final Map<String, Object> fields;

    private LookupQuery(Map<String, Object> fields) {
        this.fields = fields;
    }

    /**
     * Selects all states that the token may read, for up to 1,000 keys.
     *
     * @param keys strings, numbers, or objects whose JSON is that of the key in {@code keylane state export}
     */
    public static LookupQuery forKeys(String operator, List<?> keys) {
        return new LookupQuery(Map.of("operator", operator, "keys", List.copyOf(keys)));
    }

    public LookupQuery withStates(String... states) {
        return withField("states", List.of(states));
    }

    /** Sets the most entries in a page of a map or list, from 1 to 1,000. The default is 100. */
    public LookupQuery withLimit(int limit) {
        return withField("limit", limit);
    }

    /** Continues at {@link KeyValues.Page#nextCursor}. The query must have one key and one state. */
    public LookupQuery withCursor(String cursor) {
        return withField("cursor", cursor);
    }

    /** Reads no key at a checkpoint before that of {@code earlier}, and fails if the job has been replaced since. */
    public LookupQuery withMinCheckpoint(KeyValues earlier) {
        return withField("min_checkpoint", earlier.checkpoint()).withField("job_instance_id", earlier.jobInstanceId());
    }

    /** Like {@link #withMinCheckpoint}, with one earlier result per key. No key then waits for the checkpoint of another. */
    public LookupQuery withMinCheckpoints(List<KeyValues> earlier) {
        List<String> instanceIds =
                earlier.stream().map(KeyValues::jobInstanceId).distinct().toList();
        if (instanceIds.size() != 1) {
            throw new IllegalArgumentException("earlier must have one jobInstanceId, but has " + instanceIds);
        }
        return withField(
                        "min_checkpoint",
                        earlier.stream().map(KeyValues::checkpoint).toList())
                .withField("job_instance_id", instanceIds.get(0));
    }

    /** Makes an elastic job align its checkpoints, so that each result names a listed one and has no {@link KeyValues#appliedOffsets}. */
    public LookupQuery withAllInput() {
        return withField("accepts_applied_offsets", false);
    }

    /** Makes each result name a listed checkpoint, and a minimum bound only that. Results may have {@link KeyValues#appliedOffsets}. */
    public LookupQuery withAppliedOffsets() {
        return withField("accepts_applied_offsets", true);
    }

    Map<String, Object> getFields() {
        return fields;
    }

    private LookupQuery withField(String name, Object value) {
        Map<String, Object> newFields = new HashMap<>(fields);
        newFields.put(name, value);
        return new LookupQuery(newFields);
    }
}
