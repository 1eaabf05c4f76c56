package io.keylane.storage;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Measures a node's memory independently of the garbage collector, as the number of its reachable objects. */
final class RetainedObjects {
    private RetainedObjects() {}

    /** Follows arrays, collections and the classes of this module, except the simulated disk. */
    static int countObjects(StorageNode node) {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        ArrayDeque<Object> pending = new ArrayDeque<>(List.of(node));
        while (!pending.isEmpty()) {
            Object object = pending.remove();
            if (visited.add(object)) {
                listReferences(object).stream().filter(Objects::nonNull).forEach(pending::add);
            }
        }
        return visited.size();
    }

    private static Collection<?> listReferences(Object object) {
        if (object instanceof Collection<?> collection) {
            return collection;
        } else if (object instanceof Map<?, ?> map) {
            return map.values();
        } else if (object instanceof Object[] array) {
            return Arrays.asList(array);
        }
        String packageName = object.getClass().getPackageName();
        return !packageName.startsWith("io.keylane.storage") || packageName.endsWith(".testing")
                ? List.of()
                : Arrays.stream(object.getClass().getDeclaredFields())
                        .filter(field -> !field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                        .map(field -> readField(field, object))
                        .toList();
    }

    private static Object readField(Field field, Object object) {
        try {
            field.setAccessible(true);
            return field.get(object);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("Cannot read field=" + field, exception);
        }
    }
}
