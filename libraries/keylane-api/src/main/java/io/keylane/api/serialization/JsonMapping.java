package io.keylane.api.serialization;

/**
 * The JSON form of a {@link Serializer}'s values, for {@code state export} and {@code state import}. A serializer that
 * is not built in implements it; otherwise its values travel as Base64.
 */
public interface JsonMapping<T> {
    /** Returns one JSON value without a line break. */
    String toJson(T value);

    /** The inverse of {@link #toJson}. It throws a {@link RuntimeException} if {@code json} is not such a value. */
    T fromJson(String json);
}
