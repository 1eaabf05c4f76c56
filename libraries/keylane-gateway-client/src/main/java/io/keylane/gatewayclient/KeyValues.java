package io.keylane.gatewayclient;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The states of one key at one checkpoint. {@code values} has a field for each state that is not empty.
 *
 * @param appliedOffsets the partitions in which {@code values} end before the offset of an elastic checkpoint; otherwise empty
 */
public record KeyValues(
        JsonNode key, String jobInstanceId, String checkpoint, JsonNode values, List<AppliedOffset> appliedOffsets) {
    public KeyValues(JsonNode key, String jobInstanceId, String checkpoint, JsonNode values) {
        this(key, jobInstanceId, checkpoint, values, List.of());
    }

    /** The values have the effects of the partition's records before {@code offset}, and of no other. */
    public record AppliedOffset(String source, int partition, long offset) {}

    /** {@code mapKey} is null for an element of a list. */
    public record Entry(@Nullable JsonNode mapKey, JsonNode value) {}

    /** Only the last page has no {@code nextCursor}. An earlier one may be short or empty. */
    public record Page(List<Entry> entries, @Nullable String nextCursor) {}

    /** Returns the value of a value state, or the accumulator of a reducing or aggregating state. */
    public Optional<JsonNode> findValue(String state) {
        return Optional.ofNullable(values.get(state));
    }

    /** Returns the page of a map or list state. */
    public Page getPage(String state) {
        List<Entry> entries = new ArrayList<>();
        values.path(state)
                .path("entries")
                .forEach(entry -> entries.add(new Entry(entry.get("map_key"), entry.path("value"))));
        return new Page(
                List.copyOf(entries), values.path(state).path("next_cursor").textValue());
    }
}
