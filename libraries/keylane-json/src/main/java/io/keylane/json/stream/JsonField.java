package io.keylane.json.stream;

import java.util.Arrays;

/** A field name, encoded once for {@link JsonWriter}. Immutable. */
public final class JsonField {
    /** The quoted name and a colon, padded to at least two words. */
    final byte[] bytes;

    final int length;

    public JsonField(String name) {
        byte[] quoted = new JsonWriter().writeString(name).toByteArray();
        length = quoted.length + 1;
        bytes = Arrays.copyOf(quoted, Math.max(length, 2 * Long.BYTES));
        bytes[quoted.length] = ':';
    }
}
