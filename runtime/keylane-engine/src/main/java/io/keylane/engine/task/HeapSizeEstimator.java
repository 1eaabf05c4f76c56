package io.keylane.engine.task;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sums the heap sizes of object graphs. A large object that several of them share counts once. */
final class HeapSizeEstimator {
    private static final int HEADER_BYTES = 16;
    private static final int FIELD_BYTES = 4;
    private static final int MAP_ENTRY_BYTES = 40;

    /** A smaller graph counts each time that it is added, which keeps {@code countedObjects} small. */
    private static final int MIN_RETAINED_GRAPH_BYTES = 1024;

    /** {@code isJdkContainer} is false for a class that may compute its elements on demand. */
    private record Layout(int byteCount, List<Field> referenceFields, boolean isJdkContainer) {}

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            return analyzeClass(type);
        }
    };

    private final Set<Object> countedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Object> pendingObjects = new ArrayDeque<>();
    private long byteCount;

    long getByteCount() {
        return byteCount;
    }

    void addObject(Object root) {
        long oldByteCount = byteCount;
        List<Object> graph = new ArrayList<>();
        pendingObjects.add(root);
        for (Object value; (value = pendingObjects.pollLast()) != null; ) {
            if (!(value instanceof Enum) && countedObjects.add(value)) {
                graph.add(value);
                byteCount += visitObject(value);
            }
        }
        if (byteCount - oldByteCount < MIN_RETAINED_GRAPH_BYTES) {
            graph.forEach(countedObjects::remove);
        }
    }

    /** Queues the objects that {@code value} refers to, and returns its own size. */
    private long visitObject(Object value) {
        if (value instanceof Object[] elements) {
            Arrays.stream(elements).forEach(this::queueObject);
        }
        if (value.getClass().isArray()) {
            return HEADER_BYTES
                    + (long) Array.getLength(value)
                            * getFieldBytes(value.getClass().getComponentType());
        }
        Layout layout = LAYOUTS.get(value.getClass());
        for (Field field : layout.referenceFields()) {
            try {
                queueObject(field.get(value));
            } catch (IllegalAccessException exception) {
                throw new IllegalStateException(exception);
            }
        }
        return layout.byteCount() + (layout.isJdkContainer() ? visitContents(value) : 0);
    }

    /** The fields of the JDK's classes are not accessible. */
    @SuppressWarnings("ByteBufferBackingArray") // The whole array is on the heap.
    private long visitContents(Object value) {
        if (value instanceof CharSequence text) {
            return HEADER_BYTES + text.length() * (text.chars().allMatch(character -> character <= 0xff) ? 1L : 2L);
        } else if (value instanceof Collection<?> collection) {
            collection.forEach(this::queueObject);
            return (long) collection.size() * (value instanceof Set ? MAP_ENTRY_BYTES : FIELD_BYTES);
        } else if (value instanceof Map<?, ?> map) {
            map.keySet().forEach(this::queueObject);
            map.values().forEach(this::queueObject);
            return (long) map.size() * MAP_ENTRY_BYTES;
        } else if (value instanceof Map.Entry<?, ?> entry) {
            queueObject(entry.getKey());
            queueObject(entry.getValue());
        } else if (value instanceof Optional<?> optional) {
            queueObject(optional.orElse(null));
        } else if (value instanceof ByteBuffer buffer) {
            if (!buffer.hasArray()) {
                return buffer.capacity();
            }
            queueObject(buffer.array());
        } else if (value instanceof BigInteger number) {
            return number.bitLength() / Byte.SIZE;
        } else if (value instanceof BitSet bits) {
            return bits.size() / Byte.SIZE;
        }
        return 0;
    }

    private void queueObject(@Nullable Object value) {
        if (value != null) {
            pendingObjects.add(value);
        }
    }

    private static Layout analyzeClass(Class<?> type) {
        int byteCount = HEADER_BYTES;
        List<Field> referenceFields = new ArrayList<>();
        boolean isJdkContainer = false;
        for (Class<?> owner = type; owner != null && owner != Object.class; owner = owner.getSuperclass()) {
            boolean isJdkClass = owner.getName().startsWith("java.");
            isJdkContainer |= isJdkClass && !Modifier.isAbstract(owner.getModifiers());
            for (Field field : owner.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    byteCount += getFieldBytes(field.getType());
                    if (!isJdkClass && !field.getType().isPrimitive() && field.trySetAccessible()) {
                        referenceFields.add(field);
                    }
                }
            }
        }
        return new Layout(byteCount, referenceFields, isJdkContainer);
    }

    private static int getFieldBytes(Class<?> type) {
        if (type == byte.class || type == boolean.class) {
            return Byte.BYTES;
        } else if (type == char.class || type == short.class) {
            return Short.BYTES;
        }
        return type == long.class || type == double.class ? Long.BYTES : FIELD_BYTES;
    }
}
