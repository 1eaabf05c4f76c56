package io.keylane.api.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Searches the byte arrays and strings of a record for the input of a format call. */
final class RecordContent {
    private static final int MAX_OBJECT_COUNT = 1 << 20;

    /** A header or whitespace that the job may have removed before the call. */
    private static final int MAX_FRAMING_BYTES = 256;

    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> pending = new ArrayDeque<>();

    private RecordContent() {}

    /** Returns whether {@code input} equals an array or string of {@code record}, apart from framing. */
    static boolean containsInput(Object record, byte[] input) {
        var content = new RecordContent();
        content.addObject(record);
        while (!content.pending.isEmpty()) {
            Object value = content.pending.removeFirst();
            if (value instanceof byte[] bytes) {
                // A conversion to a String replaces malformed UTF-8.
                if (isCopy(input, bytes) || isCopy(input, new String(bytes, UTF_8).getBytes(UTF_8))) {
                    return true;
                }
            } else if (value instanceof CharSequence text) {
                if (isCopy(input, text.toString().getBytes(UTF_8))) {
                    return true;
                }
            } else {
                content.addMembers(value);
            }
        }
        return false;
    }

    /** A minor part proves nothing: a response such as "503", or an empty one, may also occur in a valid record. */
    private static boolean isCopy(byte[] input, byte[] original) {
        int framingBytes = original.length - input.length;
        return framingBytes <= Math.min(MAX_FRAMING_BYTES, Math.max(0, input.length - 1))
                && IntStream.rangeClosed(0, framingBytes)
                        .anyMatch(
                                start -> Arrays.equals(input, 0, input.length, original, start, start + input.length));
    }

    @SuppressWarnings("ByteBufferBackingArray") // A format's input is also a whole array.
    private void addMembers(Object value) {
        if (value instanceof Collection<?> elements) {
            elements.forEach(this::addObject);
        } else if (value instanceof Object[] elements) {
            Arrays.stream(elements).forEach(this::addObject);
        } else if (value instanceof Map<?, ?> map) {
            addMembers(map.keySet());
            addMembers(map.values());
        } else if (value instanceof Map.Entry<?, ?> entry) {
            addObject(entry.getKey());
            addObject(entry.getValue());
        } else if (value instanceof Optional<?> optional) {
            optional.ifPresent(this::addObject);
        } else if (value instanceof ByteBuffer buffer) {
            addObject(buffer.hasArray() ? buffer.array() : null);
        } else {
            for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    addField(value, field);
                }
            }
        }
    }

    private void addField(Object owner, Field field) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive() && field.trySetAccessible()) {
            try {
                addObject(field.get(owner));
            } catch (IllegalAccessException exception) {
                throw new IllegalStateException(exception);
            }
        }
    }

    private void addObject(@Nullable Object value) {
        if (value != null && visited.size() < MAX_OBJECT_COUNT && visited.add(value)) {
            pending.add(value);
        }
    }
}
