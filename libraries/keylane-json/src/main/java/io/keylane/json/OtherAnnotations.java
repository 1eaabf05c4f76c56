package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFilter;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIdentityReference;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonRootName;
import com.fasterxml.jackson.annotation.JsonTypeId;
import com.fasterxml.jackson.annotation.JsonView;
import com.fasterxml.jackson.databind.annotation.JsonAppend;
import com.fasterxml.jackson.databind.annotation.JsonTypeIdResolver;
import com.fasterxml.jackson.databind.annotation.JsonTypeResolver;
import com.fasterxml.jackson.databind.introspect.Annotated;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes the Jackson annotations that change the JSON, and that neither the structure nor a rule of {@link
 * JsonRepresentation} covers. The text is stored, so it omits attributes with their default value, which Jackson may add.
 */
final class OtherAnnotations {
    /** Stored values are unreadable or misread after a change of these. */
    private static final List<Class<? extends Annotation>> VALUE_ANNOTATIONS = List.of(
            JsonIdentityInfo.class,
            JsonIdentityReference.class,
            JsonRawValue.class,
            JsonRootName.class,
            JsonTypeId.class,
            JsonTypeIdResolver.class,
            JsonTypeResolver.class);

    /** These only add or omit fields. */
    private static final List<Class<? extends Annotation>> KEY_ANNOTATIONS =
            List.of(JsonAppend.class, JsonBackReference.class, JsonFilter.class, JsonView.class);

    private OtherAnnotations() {}

    static String describeAnnotations(Annotated target, boolean isKey) {
        return Stream.concat(VALUE_ANNOTATIONS.stream(), isKey ? KEY_ANNOTATIONS.stream() : Stream.empty())
                .<Annotation>map(target::getAnnotation)
                .filter(Objects::nonNull)
                .map(OtherAnnotations::describeValue)
                .collect(Collectors.joining("+"));
    }

    private static String describeValue(Object value) {
        if (value instanceof Annotation annotation) {
            return Arrays.stream(annotation.annotationType().getDeclaredMethods())
                    // The scope of an object id names a class that may be renamed, and is not written.
                    .filter(attribute -> !attribute.getName().equals("scope"))
                    .filter(attribute ->
                            !Objects.deepEquals(readAttribute(annotation, attribute), attribute.getDefaultValue()))
                    .map(attribute -> attribute.getName() + "=" + describeValue(readAttribute(annotation, attribute)))
                    .sorted()
                    .collect(Collectors.joining(";", annotation.annotationType().getSimpleName() + "[", "]"));
        } else if (value instanceof Object[] elements) {
            return Arrays.stream(elements).map(OtherAnnotations::describeValue).collect(Collectors.joining("+"));
        }
        return value instanceof Class<?> type ? type.getSimpleName() : value.toString();
    }

    private static Object readAttribute(Annotation annotation, Method attribute) {
        try {
            return attribute.invoke(annotation);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("Cannot read attribute=" + attribute, exception);
        }
    }
}
