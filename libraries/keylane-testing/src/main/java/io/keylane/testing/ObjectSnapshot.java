package io.keylane.testing;

import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.function.Callback;
import io.keylane.api.function.Counter;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.Histogram;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.State;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that are reachable from some objects, by path. It follows containers, records, lambdas, and the fields of
 * classes outside libraries. A library's objects are opaque, because their internal caches change without harm.
 */
final class ObjectSnapshot {
    /** Bounds the time that a function with a large lookup table adds to each record. */
    private static final int MAX_ELEMENT_COUNT = 256;

    private static final int MAX_DEPTH = 16;
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return findFields(type);
        }
    };

    private record Entry(String path, Object value) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Set<Object> enclosingObjects = Collections.newSetFromMap(new IdentityHashMap<>());

    void excludeObject(Object object) {
        enclosingObjects.add(object);
    }

    void addStaticFields(Class<?> type) {
        FIELDS.get(type).stream()
                .filter(ObjectSnapshot::isStatic)
                .forEach(field -> addObject(type.getSimpleName() + "." + field.getName(), readField(field, null)));
    }

    /** Adds the fields that the class of {@code function} declares, without the variables that it captures. */
    void addInstanceFields(Object function) {
        excludeObject(function);
        FIELDS.get(function.getClass()).stream()
                .filter(field -> !isStatic(field) && !field.isSynthetic())
                .forEach(field -> addObject("function." + field.getName(), readField(field, function)));
    }

    void addObject(String path, @Nullable Object object) {
        if (object == null || isScalar(object)) {
            entries.add(new Entry(path, String.valueOf(object)));
        } else if (object instanceof State<?> state) {
            entries.add(new Entry(path, state.getName()));
        } else if (object instanceof BroadcastState<?, ?> state) {
            entries.add(new Entry(path, state.name()));
        } else if (enclosingObjects.size() < MAX_DEPTH && enclosingObjects.add(object)) {
            addParts(path, object);
            enclosingObjects.remove(object);
        }
    }

    /** Describes the first value that differs, or returns null. */
    @Nullable
    String findDifference(ObjectSnapshot other) {
        for (int index = 0; index < Math.max(entries.size(), other.entries.size()); index++) {
            Entry first = index < entries.size() ? entries.get(index) : null;
            Entry second = index < other.entries.size() ? other.entries.get(index) : null;
            if (first == null || second == null || !first.path().equals(second.path())) {
                return Objects.requireNonNullElse(first, second).path();
            } else if (!first.equals(second)) {
                return "%s (%s, then %s)".formatted(first.path(), first.value(), second.value());
            }
        }
        return null;
    }

    private void addParts(String path, Object object) {
        if (object instanceof Collection<?> collection) {
            addElements(path, collection.size(), collection.stream());
        } else if (object instanceof Map<?, ?> map) {
            addElements(
                    path,
                    map.size(),
                    map.entrySet().stream().map(entry -> Arrays.asList(entry.getKey(), entry.getValue())));
        } else if (object.getClass().isArray()) {
            int length = Array.getLength(object);
            addElements(path, length, IntStream.range(0, length).mapToObj(index -> Array.get(object, index)));
        } else if (object instanceof Optional<?> optional) {
            addObject(path, optional.orElse(null));
        } else if (object instanceof AtomicReference<?> reference) {
            addObject(path, reference.get());
        } else if (!isEngineObject(object)) {
            entries.add(new Entry(path, object.getClass()));
            for (Field field : FIELDS.get(object.getClass())) {
                if (!isStatic(field)) {
                    addObject(path + "." + field.getName(), readField(field, object));
                }
            }
        }
    }

    private void addElements(String path, int size, Stream<?> elements) {
        entries.add(new Entry(path + ".size", size));
        Iterator<?> iterator = elements.iterator();
        for (int index = 0; index < MAX_ELEMENT_COUNT && iterator.hasNext(); index++) {
            addObject(path + "[" + index + "]", iterator.next());
        }
    }

    private static boolean isEngineObject(Object object) {
        return object instanceof Serializer
                || object instanceof Counter
                || object instanceof Histogram
                || object instanceof FunctionContext
                || Proxy.isProxyClass(object.getClass());
    }

    private static boolean isScalar(Object object) {
        return object instanceof Number
                || object instanceof CharSequence
                || object instanceof Boolean
                || object instanceof Character
                || object instanceof Enum
                || object instanceof Class
                || object instanceof AtomicBoolean
                || object instanceof UUID
                || object instanceof TemporalAccessor
                || object instanceof TemporalAmount
                || object instanceof Date;
    }

    private static List<Field> findFields(Class<?> type) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> owner = type; owner != null && !isOpaque(owner); owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
                // Synthetic static fields belong to tools such as coverage agents. Generated messages memoize sizes.
                boolean isIncidental = (field.isSynthetic() && isStatic(field))
                        || field.getName().startsWith("memoized");
                if (!isIncidental && field.trySetAccessible()) {
                    fields.add(field);
                }
            }
        }
        return List.copyOf(fields);
    }

    /** A build tool keeps the classes of the project under test in directories, and libraries in jars. */
    private static boolean isOpaque(Class<?> type) {
        var source = type.getProtectionDomain().getCodeSource();
        boolean isLibrary = source == null
                || source.getLocation() == null
                || source.getLocation().getPath().endsWith(".jar");
        return isLibrary
                && !type.isRecord()
                && !type.isHidden()
                && !KeyedFunction.class.isAssignableFrom(type)
                && !Callback.class.isAssignableFrom(type)
                && !type.getName().startsWith("io.keylane.api.");
    }

    private static boolean isStatic(Field field) {
        return Modifier.isStatic(field.getModifiers());
    }

    private static @Nullable Object readField(Field field, @Nullable Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("field=%s was made accessible".formatted(field), exception);
        }
    }
}
