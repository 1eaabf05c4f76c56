package io.keylane.api.serialization;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Composes the methods of {@link ValueEncoding} into one method handle tree per record class, which the JIT compiles
 * like handwritten code. Recursive types are refused, so the type bounds the depth of decoding.
 */
final class CodecCompiler {
    private static final Map<Class<?>, String> METHOD_SUFFIXES = Map.ofEntries(
            Map.entry(boolean.class, "Boolean"),
            Map.entry(byte.class, "Byte"),
            Map.entry(short.class, "Short"),
            Map.entry(char.class, "Char"),
            Map.entry(int.class, "Int"),
            Map.entry(long.class, "Long"),
            Map.entry(float.class, "Float"),
            Map.entry(double.class, "Double"),
            Map.entry(String.class, "String"),
            Map.entry(byte[].class, "ByteArray"),
            Map.entry(int[].class, "IntArray"),
            Map.entry(long[].class, "LongArray"),
            Map.entry(float[].class, "FloatArray"),
            Map.entry(double[].class, "DoubleArray"),
            Map.entry(BigDecimal.class, "Decimal"),
            Map.entry(Instant.class, "Instant"),
            Map.entry(UUID.class, "Uuid"));

    private static final Map<String, Method> ENCODING_METHODS = Arrays.stream(ValueEncoding.class.getDeclaredMethods())
            .collect(Collectors.toMap(Method::getName, method -> method));

    private final boolean isStrict;
    private final Set<Class<?>> enclosingRecords = new HashSet<>();

    private CodecCompiler(boolean isStrict) {
        this.isStrict = isStrict;
    }

    /** Returns the codec of the components of {@code recordClass}, without a header. */
    static Codec compileRoot(Class<?> recordClass, boolean isStrict) {
        String path = recordClass.getSimpleName();
        if (!recordClass.isRecord()) {
            throw new IllegalArgumentException("recordClass=" + recordClass.getName() + " must be a record");
        }
        try {
            return new CodecCompiler(isStrict).compileComponents(recordClass, path);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException(
                    "Cannot access recordClass=%s: its module must open the package".formatted(recordClass.getName()),
                    exception);
        }
    }

    private Codec compileType(AnnotatedType type, String path) throws ReflectiveOperationException {
        if (type.getType() instanceof Class<?> valueClass && valueClass.isPrimitive()) {
            return compileBuiltIn(valueClass);
        }
        boolean isNullable = !isStrict || type.isAnnotationPresent(Nullable.class);
        return addNullCheck(compileReference(type, path), isNullable, path);
    }

    private Codec compileReference(AnnotatedType type, String path) throws ReflectiveOperationException {
        if (type.getType() instanceof Class<?> valueClass) {
            Class<?> unboxedClass = methodType(valueClass).unwrap().returnType();
            if (METHOD_SUFFIXES.containsKey(valueClass)) {
                return compileBuiltIn(valueClass);
            } else if (METHOD_SUFFIXES.containsKey(unboxedClass)) {
                Codec box = compileBuiltIn(unboxedClass).castTo(valueClass);
                return addHeader(new Codec(box.format() + "?", true, box.encoder(), box.decoder()), 0, path);
            } else if (valueClass.isEnum()) {
                return compileEnum(valueClass);
            } else if (valueClass.isRecord()) {
                return addHeader(compileComponents(valueClass, path), valueClass.getRecordComponents().length, path);
            }
        } else if (type instanceof AnnotatedParameterizedType annotated
                && type.getType() instanceof ParameterizedType parameterized) {
            AnnotatedType[] arguments = annotated.getAnnotatedActualTypeArguments();
            if (parameterized.getRawType() == List.class) {
                return compileCollection("List", arguments, path);
            } else if (parameterized.getRawType() == Set.class) {
                return compileCollection("Set", arguments, path);
            } else if (parameterized.getRawType() == Map.class) {
                return compileCollection("Map", arguments, path);
            }
        }
        throw new IllegalArgumentException(("Cannot serialize %s of type=%s: expected a primitive or its box, String,"
                        + " BigDecimal, Instant, UUID, an enum, byte[], int[], long[], float[], double[],"
                        + " a non-generic record, List<E>, Set<E> or Map<K, V>")
                .formatted(path, type.getType().getTypeName()));
    }

    private static Codec compileBuiltIn(Class<?> valueClass) throws IllegalAccessException {
        String suffix = METHOD_SUFFIXES.get(valueClass);
        return new Codec(
                valueClass.getSimpleName(),
                !valueClass.isArray(),
                findMethod("write" + suffix),
                findMethod("read" + suffix));
    }

    private static Codec compileEnum(Class<?> enumClass) throws IllegalAccessException {
        Object[] constants = enumClass.getEnumConstants();
        String format = Arrays.stream(constants)
                .map(constant -> ((Enum<?>) constant).name())
                .collect(Collectors.joining(",", "enum(", ")"));
        MethodHandle decoder = dropArguments(findMethod("readEnum").bindTo(constants), 1, ByteReader.class);
        return new Codec(format, true, findMethod("writeEnum"), decoder).castTo(enumClass);
    }

    private Codec compileCollection(String name, AnnotatedType[] arguments, String path)
            throws ReflectiveOperationException {
        MethodHandle encoder = findMethod("write" + name);
        MethodHandle decoder = findMethod("read" + name);
        String[] formats = new String[arguments.length];
        for (int index = 0; index < arguments.length; index++) {
            Codec element = compileType(arguments[index], path + "[]").castTo(Object.class);
            encoder = encoder.bindTo(element.encoder());
            decoder = decoder.bindTo(element.decoder());
            formats[index] = element.format();
        }
        return new Codec(name + "<" + String.join(",", formats) + ">", false, encoder, decoder);
    }

    private Codec compileComponents(Class<?> recordClass, String path) throws ReflectiveOperationException {
        if (!enclosingRecords.add(recordClass)) {
            throw new IllegalArgumentException(
                    "Cannot serialize %s: record=%s must not contain itself".formatted(path, recordClass.getName()));
        }
        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(recordClass, MethodHandles.lookup());
        RecordComponent[] components = recordClass.getRecordComponents();
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        MethodHandle encoder = MethodHandles.empty(methodType(void.class, recordClass, ByteWriter.class));
        MethodHandle decoder = dropArguments(
                lookup.findConstructor(recordClass, methodType(void.class, types)), types.length, ByteReader.class);
        Deque<String> formats = new ArrayDeque<>();
        boolean isImmutable = true;
        // The outermost fold runs first, so the components are added from last to first.
        for (int index = components.length - 1; index >= 0; index--) {
            RecordComponent component = components[index];
            Codec codec = compileType(component.getAnnotatedType(), path + "." + component.getName());
            MethodHandle accessor = lookup.unreflect(component.getAccessor());
            encoder = foldArguments(encoder, filterArguments(codec.encoder(), 0, accessor));
            decoder = foldArguments(decoder, index, codec.decoder());
            formats.addFirst(component.getName() + ":" + codec.format());
            isImmutable &= codec.isImmutable()
                    || (component.getType().isArray() && component.isAnnotationPresent(Unmodified.class));
        }
        enclosingRecords.remove(recordClass);
        String format = "record(" + String.join(",", formats) + ")";
        return new Codec(format, isImmutable, encoder, decoder);
    }

    /** Prefixes {@code codec}, which has no header, with a constant one. */
    private static Codec addHeader(Codec codec, int header, String path) throws IllegalAccessException {
        MethodHandle encoder = foldArguments(codec.encoder(), 1, insertArguments(findMethod("writeHeader"), 0, header));
        MethodHandle decoder = foldArguments(
                dropArguments(codec.decoder(), 0, int.class),
                insertArguments(findMethod("checkHeader"), 0, header, path));
        return new Codec(codec.format(), codec.isImmutable(), encoder, decoder);
    }

    /** Completes a codec whose decoder takes the header as an argument. */
    private static Codec addNullCheck(Codec codec, boolean isNullable, String path) throws IllegalAccessException {
        Class<?> type = codec.decoder().type().returnType();
        MethodHandle nullEncoder = isNullable
                ? insertArguments(findMethod("writeHeader"), 0, -1)
                : dropArguments(findMethod("rejectNullValue").bindTo(path), 0, ByteWriter.class);
        MethodHandle nullDecoder = isNullable
                ? MethodHandles.zero(type)
                : findMethod("rejectNullHeader").bindTo(path).asType(methodType(type));
        MethodHandle encoder = guardWithTest(
                findMethod("isNull").asType(methodType(boolean.class, type)),
                dropArguments(nullEncoder, 0, type),
                codec.encoder());
        MethodHandle decoder = guardWithTest(
                findMethod("isNullHeader"),
                dropArguments(nullDecoder, 0, int.class, ByteReader.class),
                codec.decoder());
        String format = isNullable ? codec.format() : codec.format() + "!";
        return new Codec(format, codec.isImmutable(), encoder, foldArguments(decoder, findMethod("readHeader")));
    }

    private static MethodHandle findMethod(String name) throws IllegalAccessException {
        return MethodHandles.lookup().unreflect(ENCODING_METHODS.get(name));
    }
}
