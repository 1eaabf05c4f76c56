package io.keylane.api.serialization;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Copies the fields of JDK data classes whose public methods do not give their whole state, such as the collection behind
 * a view. Reflection cannot access them, so this uses {@code sun.misc.Unsafe}, which the module jdk.unsupported exports.
 */
final class JdkFields {
    interface ValueCopier {
        @Nullable
        Object copyValue(@Nullable Object value) throws ReflectiveOperationException;
    }

    /** {@code offset} is that of {@code Unsafe}. */
    private record Accessor(long offset, boolean isPrimitive, Method getter, Method setter) {}

    /** The mutable JDK classes that hold only data, apart from collections, buffers and those that can be cloned. */
    private static final Pattern DATA_CLASS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.StringBuffer",
            "java\\.util\\.(\\w+SummaryStatistics|StringJoiner|Random|SplittableRandom|StringTokenizer|EventObject)",
            "java\\.util\\.concurrent\\.atomic\\.(?!\\w+Updater).*",
            "java\\.util\\.regex\\.(Matcher|IntHashSet)",
            "java\\.util\\.zip\\.(CRC32C?|Adler32)",
            "java\\.io\\.(ByteArray(In|Out)putStream|(String|CharArray)(Reader|Writer))",
            "java\\.text\\.(Parse|Field)Position"));

    private static final ClassValue<List<Accessor>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Accessor> computeValue(Class<?> type) {
            try {
                return listAccessors(type);
            } catch (ReflectiveOperationException exception) {
                throw CopyPlan.createRefusal(type, "its fields are inaccessible", exception);
            }
        }
    };

    private static final Object UNSAFE = findUnsafe();

    private JdkFields() {}

    static boolean isDataClass(Class<?> type) {
        return DATA_CLASS.matcher(type.getName()).matches();
    }

    /** Returns an instance on which no constructor has run. */
    static Object allocateInstance(Class<?> type) throws ReflectiveOperationException {
        return UNSAFE.getClass().getMethod("allocateInstance", Class.class).invoke(UNSAFE, type);
    }

    static void copyFields(Object original, Object copy, ValueCopier copier) throws ReflectiveOperationException {
        for (Accessor field : ACCESSORS.get(original.getClass())) {
            Object value = field.getter().invoke(UNSAFE, original, field.offset());
            field.setter().invoke(UNSAFE, copy, field.offset(), field.isPrimitive() ? value : copier.copyValue(value));
        }
    }

    private static List<Accessor> listAccessors(Class<?> type) throws ReflectiveOperationException {
        Class<?> unsafeClass = UNSAFE.getClass();
        List<Accessor> accessors = new ArrayList<>();
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    Class<?> valueType = field.getType().isPrimitive() ? field.getType() : Object.class;
                    String name = valueType.getSimpleName();
                    String suffix = name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
                    accessors.add(new Accessor(
                            (Long) unsafeClass
                                    .getMethod("objectFieldOffset", Field.class)
                                    .invoke(UNSAFE, field),
                            valueType.isPrimitive(),
                            unsafeClass.getMethod("get" + suffix, Object.class, long.class),
                            unsafeClass.getMethod("put" + suffix, Object.class, long.class, valueType)));
                }
            }
        }
        return accessors;
    }

    /** A direct use gives a compiler warning. */
    private static Object findUnsafe() {
        try {
            Field field = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
            field.setAccessible(true);
            return field.get(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("The module jdk.unsupported is missing", exception);
        }
    }
}
