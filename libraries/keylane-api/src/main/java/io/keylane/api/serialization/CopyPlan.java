package io.keylane.api.serialization;

import io.keylane.api.function.UnattributedException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How {@link ObjectCopier} treats one class.
 *
 * @param constructor a record's canonical one, or one that runs no code of the class; null for arrays, JDK classes and
 *     their subclasses
 * @param fields if {@code constructor} is null, those that a subclass adds to its JDK superclass
 * @param usesJdkFields whether {@link JdkFields} copies the class
 */
record CopyPlan(boolean isShared, @Nullable Constructor<?> constructor, List<Field> fields, boolean usesJdkFields) {
    private static final Set<Class<?>> IMMUTABLE_CLASSES = Set.of(
            String.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            BigDecimal.class,
            BigInteger.class,
            UUID.class);

    /** The subclasses of these are shared, although they have mutable fields such as caches. */
    private static final Set<String> SHARED_SUPERCLASSES = Set.of(
            "java.lang.Enum",
            "java.lang.Throwable",
            "org.apache.avro.Schema",
            "com.google.protobuf.AbstractMessageLite",
            "com.google.protobuf.ByteString",
            "com.google.protobuf.Descriptors$GenericDescriptor",
            "com.fasterxml.jackson.databind.node.JsonNodeFactory",
            "com.fasterxml.jackson.databind.node.ValueNode");

    static CopyPlan analyzeClass(Class<?> type) {
        if (type.isHidden() || isImmutable(type, new HashSet<>())) {
            return new CopyPlan(true, null, List.of(), false);
        }
        List<Field> fields = listFields(type);
        try {
            return fields == null
                    ? new CopyPlan(
                            false,
                            null,
                            listSubclassFields(type),
                            isView(type) || JdkFields.isDataClass(findJdkClass(type)))
                    : new CopyPlan(false, findConstructor(type, fields), fields, false);
        } catch (ReflectiveOperationException exception) {
            throw createRefusal(type, "it has no usable constructor", exception);
        }
    }

    /** The job is at fault, so no record becomes a dead letter for it. */
    static RuntimeException createRefusal(Class<?> type, String reason, @Nullable Exception cause) {
        return new UnattributedException(new IllegalArgumentException(
                "Cannot copy an object of class=%s between two steps: %s".formatted(type.getName(), reason), cause));
    }

    /** Returns {@code type}, or else its nearest superclass that belongs to the JDK. */
    static Class<?> findJdkClass(Class<?> type) {
        return type.getClassLoader() == null || type.getClassLoader() == ClassLoader.getPlatformClassLoader()
                ? type
                : findJdkClass(type.getSuperclass());
    }

    /** The backing collection of a view or wrapper determines its key equality and order. Those of a list are fixed. */
    private static boolean isView(Class<?> type) {
        return (Map.class.isAssignableFrom(type) || Collection.class.isAssignableFrom(type))
                && !List.class.isAssignableFrom(type)
                && type.getEnclosingClass() != null
                && type == findJdkClass(type)
                && !type.getName().startsWith("java.util.ImmutableCollections$");
    }

    private static List<Field> listSubclassFields(Class<?> type) {
        Class<?> jdkClass = type.isArray() ? type : findJdkClass(type);
        return Stream.<Class<?>>iterate(type, owner -> owner != jdkClass, Class::getSuperclass)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
                .toList();
    }

    private static boolean isImmutable(Class<?> type, Set<Class<?>> visitedTypes) {
        if (isKnownImmutable(type) || !visitedTypes.add(type)) {
            return true;
        }
        List<Field> fields = listFields(type);
        return fields != null
                && fields.stream()
                        .allMatch(field -> Modifier.isFinal(field.getModifiers())
                                && (isKnownImmutable(field.getType())
                                        || (Modifier.isFinal(field.getType().getModifiers())
                                                && isImmutable(field.getType(), visitedTypes))));
    }

    private static boolean isKnownImmutable(Class<?> type) {
        return type.isPrimitive()
                || IMMUTABLE_CLASSES.contains(type)
                || type.getName().startsWith("java.time.")
                || Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                        .anyMatch(owner -> SHARED_SUPERCLASSES.contains(owner.getName()));
    }

    /** Returns the instance fields, or null if some are inaccessible. Those of a record are in their order. */
    private static @Nullable List<Field> listFields(Class<?> type) {
        if (type.isArray() || type.getName().startsWith("java.")) {
            return null;
        }
        List<Field> fields = new ArrayList<>();
        // The fields of AbstractList and AbstractMap hold no data.
        for (Class<?> owner = type;
                owner != null && !owner.getName().matches("java\\.util\\.Abstract\\w+");
                owner = owner.getSuperclass()) {
            Arrays.stream(owner.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .forEach(fields::add);
        }
        if (type.isRecord()) {
            List<String> names = Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getName)
                    .toList();
            fields.sort(Comparator.comparingInt(field -> names.indexOf(field.getName())));
        }
        return fields.stream().allMatch(Field::trySetAccessible) ? fields : null;
    }

    private static Constructor<?> findConstructor(Class<?> type, List<Field> fields)
            throws ReflectiveOperationException {
        if (type.isRecord()) {
            Constructor<?> canonical = type.getDeclaredConstructor(
                    fields.stream().map(Field::getType).toArray(Class<?>[]::new));
            canonical.setAccessible(true);
            return canonical;
        }
        return findSuperConstructor(type, Object.class);
    }

    /** Returns a constructor of {@code type} that runs only the one without parameters of {@code superclass}. */
    static Constructor<?> findSuperConstructor(Class<?> type, Class<?> superclass) throws ReflectiveOperationException {
        // The module jdk.unsupported exports this class for copying libraries. A direct call gives a compiler warning.
        Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
        return (Constructor<?>) factory.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                .invoke(factory.getMethod("getReflectionFactory").invoke(null), type, superclass.getConstructor());
    }
}
