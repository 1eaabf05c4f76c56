package io.keylane.api.serialization;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Makes deep copies of records that have no serializer, so that a function which changes one affects no other code.
 * Immutable objects are not copied. Neither are those that are not data: lambdas, exceptions, and JDK types such as
 * files and threads. One instance copies one object graph.
 */
public final class ObjectCopier {
    private static final ClassValue<CopyPlan> PLANS = new ClassValue<>() {
        @Override
        protected CopyPlan computeValue(Class<?> type) {
            return CopyPlan.analyzeClass(type);
        }
    };

    /** Keeps cycles and shared references within the graph. */
    private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>(4);

    private ObjectCopier() {}

    /** Returns whether {@link #copyIfMutable} returns each object of exactly this class as it is. */
    public static boolean isShared(Class<?> type) {
        return PLANS.get(type).isShared();
    }

    @SuppressWarnings("unchecked") // A copy has the class, or else the collection interfaces, of its original.
    public static <T> T copyIfMutable(T value) {
        try {
            return isShared(value.getClass()) ? value : (T) Objects.requireNonNull(new ObjectCopier().copyValue(value));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException(
                    "Cannot copy an object of class=" + value.getClass().getName(), exception);
        }
    }

    private @Nullable Object copyValue(@Nullable Object value) throws ReflectiveOperationException {
        if (value == null || isShared(value.getClass())) {
            return value;
        }
        Object copy = copies.get(value);
        return copy != null ? copy : registerCopy(value, createCopy(value, PLANS.get(value.getClass())));
    }

    private Object createCopy(Object value, CopyPlan plan) throws ReflectiveOperationException {
        Constructor<?> constructor = plan.constructor();
        if (constructor != null) {
            return value instanceof Record
                    ? copyRecord(value, constructor, plan.fields())
                    : copyFields(value, constructor, plan.fields());
        } else if (value.getClass().isArray()) {
            return copyArray(value);
        } else if (value instanceof Collection<?> collection) {
            return copyCollection(collection);
        } else if (value instanceof Map<?, ?> map) {
            return copyMap(map);
        }
        return copyJdkValue(value);
    }

    private Object copyRecord(Object record, Constructor<?> constructor, List<Field> fields)
            throws ReflectiveOperationException {
        @Nullable Object[] components = new Object[fields.size()];
        for (int index = 0; index < components.length; index++) {
            components[index] = fields.get(index).get(record);
        }
        return replaceWithCopies(components) ? constructor.newInstance(components) : record;
    }

    private Object copyFields(Object value, Constructor<?> constructor, List<Field> fields)
            throws ReflectiveOperationException {
        Object copy = registerCopy(value, constructor.newInstance());
        for (Field field : fields) {
            field.set(copy, copyValue(field.get(value)));
        }
        return copy;
    }

    private Object copyArray(Object array) throws ReflectiveOperationException {
        int length = Array.getLength(array);
        Object copy = registerCopy(array, Array.newInstance(array.getClass().getComponentType(), length));
        System.arraycopy(array, 0, copy, 0, length);
        if (copy instanceof Object[] elements) {
            replaceWithCopies(elements);
        }
        return copy;
    }

    @SuppressWarnings("unchecked") // The copy receives copies of its own elements.
    private Object copyCollection(Collection<?> collection) throws ReflectiveOperationException {
        Object[] elements = collection.toArray();
        if (!replaceWithCopies(elements) && isUnmodifiable(collection)) {
            return collection;
        }
        var copy = (Collection<Object>) createContainer(collection);
        copy.clear();
        Collections.addAll(copy, elements);
        return copy;
    }

    @SuppressWarnings("unchecked") // The copy receives copies of its own entries.
    private Object copyMap(Map<?, ?> map) throws ReflectiveOperationException {
        Object[] keys = map.keySet().toArray();
        Object[] values = map.values().toArray();
        boolean hasMutableKey = replaceWithCopies(keys);
        if (!replaceWithCopies(values) && !hasMutableKey && isUnmodifiable(map)) {
            return map;
        }
        var copy = (Map<Object, Object>) createContainer(map);
        copy.clear();
        for (int index = 0; index < keys.length; index++) {
            copy.put(keys[index], values[index]);
        }
        return copy;
    }

    /** Recognizes the results of {@code List.of} and the like. A view is not one: its backing collection may change. */
    private static boolean isUnmodifiable(Object container) {
        return container.getClass().getName().startsWith("java.util.ImmutableCollections$");
    }

    /** Returns a modifiable collection or map with the ordering of {@code original}, and its class if that is public. */
    private static Object createContainer(Object original) throws ReflectiveOperationException {
        Class<?> type = original.getClass();
        Class<?> publicType = type;
        while (!Modifier.isPublic(publicType.getModifiers())) {
            publicType = publicType.getSuperclass();
        }
        if (Cloneable.class.isAssignableFrom(publicType)) {
            return publicType.getMethod("clone").invoke(original);
        } else if (original instanceof PriorityQueue<?> queue) {
            return new PriorityQueue<>(queue.comparator());
        } else if (publicType == type && type.getEnclosingClass() == null) {
            return type.getConstructor().newInstance();
        } else if (original instanceof SortedMap<?, ?> map) {
            return new TreeMap<>(map.comparator());
        } else if (original instanceof SortedSet<?> set) {
            return new TreeSet<>(set.comparator());
        } else if (original instanceof Map) {
            return new LinkedHashMap<>();
        }
        return original instanceof Set ? new LinkedHashSet<>() : new ArrayList<>();
    }

    @SuppressWarnings("UnnecessaryStringBuilder") // The copy needs the class of its original.
    private Object copyJdkValue(Object value) throws ReflectiveOperationException {
        if (value instanceof Optional<?> optional) {
            return Optional.ofNullable(copyValue(optional.orElse(null)));
        } else if (value instanceof Map.Entry<?, ?> entry) {
            var copy = new AbstractMap.SimpleEntry<>(copyValue(entry.getKey()), copyValue(entry.getValue()));
            return entry instanceof AbstractMap.SimpleImmutableEntry
                    ? new AbstractMap.SimpleImmutableEntry<>(copy)
                    : copy;
        } else if (value instanceof AtomicReference<?> reference) {
            return new AtomicReference<>(copyValue(reference.get()));
        } else if (value instanceof AtomicLong number) {
            return new AtomicLong(number.get());
        } else if (value instanceof AtomicInteger number) {
            return new AtomicInteger(number.get());
        } else if (value instanceof AtomicBoolean flag) {
            return new AtomicBoolean(flag.get());
        } else if (value instanceof StringBuilder text) {
            return new StringBuilder(text);
        } else if (value instanceof ByteBuffer buffer) {
            return ByteBuffer.allocate(buffer.remaining())
                    .order(buffer.order())
                    .put(buffer.duplicate())
                    .flip();
        } else if (value instanceof Date || value instanceof Calendar || value instanceof BitSet) {
            return value.getClass().getMethod("clone").invoke(value);
        }
        return value;
    }

    /** Returns whether any element was mutable. */
    private boolean replaceWithCopies(@Nullable Object[] elements) throws ReflectiveOperationException {
        boolean hasChanged = false;
        for (int index = 0; index < elements.length; index++) {
            Object original = elements[index];
            elements[index] = copyValue(original);
            hasChanged |= elements[index] != original;
        }
        return hasChanged;
    }

    private Object registerCopy(Object original, Object copy) {
        copies.put(original, copy);
        return copy;
    }
}
