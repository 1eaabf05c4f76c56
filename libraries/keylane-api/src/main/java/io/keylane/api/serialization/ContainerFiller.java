package io.keylane.api.serialization;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Fills the copy of a collection or map. For a subclass of a JDK class, it calls the JDK's methods and not their
 * overrides, since the subclass's copied fields already include the effects of those.
 */
final class ContainerFiller {
    private record SuperMethods(MethodHandle clear, MethodHandle insert) {}

    private static final ClassValue<Optional<SuperMethods>> SUPER_METHODS = new ClassValue<>() {
        @Override
        protected Optional<SuperMethods> computeValue(Class<?> type) {
            return findSuperMethods(type);
        }
    };

    private ContainerFiller() {}

    static void replaceElements(Collection<Object> collection, Object[] elements) throws InvocationTargetException {
        SuperMethods methods = SUPER_METHODS.get(collection.getClass()).orElse(null);
        if (methods == null) {
            collection.clear();
            Collections.addAll(collection, elements);
            return;
        }
        invokeMethod(methods.clear(), collection);
        for (Object element : elements) {
            invokeMethod(methods.insert(), collection, element);
        }
    }

    static void replaceEntries(Map<Object, Object> map, Object[] keys, Object[] values)
            throws InvocationTargetException {
        SuperMethods methods = SUPER_METHODS.get(map.getClass()).orElse(null);
        if (methods == null) {
            map.clear();
        } else {
            invokeMethod(methods.clear(), map);
        }
        for (int index = 0; index < keys.length; index++) {
            if (methods == null) {
                map.put(keys[index], values[index]);
            } else {
                invokeMethod(methods.insert(), map, keys[index], values[index]);
            }
        }
    }

    private static void invokeMethod(MethodHandle method, Object... arguments) throws InvocationTargetException {
        try {
            method.invokeWithArguments(arguments);
        } catch (RuntimeException | Error unchecked) {
            throw unchecked;
        } catch (Throwable checked) {
            throw new InvocationTargetException(checked);
        }
    }

    /** Returns nothing if the class's own methods must fill it: it is the JDK's, has its own storage, or is not open. */
    private static Optional<SuperMethods> findSuperMethods(Class<?> type) {
        Class<?> jdkClass = CopyPlan.findJdkClass(type);
        if (type == jdkClass || jdkClass == Object.class || Modifier.isAbstract(jdkClass.getModifiers())) {
            return Optional.empty();
        }
        // A special call starts its search at the caller's direct superclass.
        Class<?> caller = type;
        while (caller.getSuperclass() != jdkClass) {
            caller = caller.getSuperclass();
        }
        String name = "add";
        MethodType signature = MethodType.methodType(boolean.class, Object.class);
        // The add method of a queue calls another one that may be overridden.
        if (Map.class.isAssignableFrom(jdkClass)) {
            name = "put";
            signature = MethodType.genericMethodType(2);
        } else if (Deque.class.isAssignableFrom(jdkClass)) {
            name = "addLast";
            signature = signature.changeReturnType(void.class);
        } else if (Queue.class.isAssignableFrom(jdkClass)) {
            name = "offer";
        }
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(caller, MethodHandles.lookup());
            return Optional.of(new SuperMethods(
                    lookup.findSpecial(jdkClass, "clear", MethodType.methodType(void.class), caller),
                    lookup.findSpecial(jdkClass, name, signature, caller)));
        } catch (NoSuchMethodException | IllegalAccessException inaccessible) {
            return Optional.empty();
        }
    }
}
