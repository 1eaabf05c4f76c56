package io.keylane.json;

import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.reflect.Modifier;
import java.util.Set;
import java.util.stream.Collectors;

/** Accesses the primitive fields of an instance without its setters, for {@link DerivedFields}. */
final class InitialFields {
    private InitialFields() {}

    /** Changes each mutable primitive field, except those of the properties that {@code accessor} does not read. */
    static void changePrimitives(Object instance, AnnotatedMember accessor, DeserializationConfig config) {
        var description = config.introspect(config.constructType(instance.getClass()));
        Set<String> otherNames = description.findProperties().stream()
                .filter(property -> !accessor.equals(property.getAccessor()))
                .map(BeanPropertyDefinition::getInternalName)
                .collect(Collectors.toSet());
        for (AnnotatedField field : description.getClassInfo().fields()) {
            if (field.getRawType().isPrimitive()
                    && !Modifier.isFinal(field.getModifiers())
                    && !otherNames.contains(field.getName())
                    && field.getAnnotated().trySetAccessible()) {
                field.setValue(instance, selectOtherValue(field.getValue(instance)));
            }
        }
    }

    /** Returns whether the property of {@code accessor} has a primitive field of its name, with Java's default value. */
    static boolean hasDefaultInOwnField(Object instance, AnnotatedMember accessor, DeserializationConfig config) {
        var description = config.introspect(config.constructType(instance.getClass()));
        for (AnnotatedField field : description.getClassInfo().fields()) {
            if (field.getRawType().isPrimitive()
                    && description.findProperties().stream()
                            .anyMatch(property -> accessor.equals(property.getAccessor())
                                    && property.getInternalName().equals(field.getName()))
                    && field.getAnnotated().trySetAccessible()) {
                return field.getValue(instance).equals(ClassUtil.defaultValue(field.getRawType()));
            }
        }
        return false;
    }

    /** Reflection widens a byte to each numeric type. */
    private static Object selectOtherValue(Object value) {
        if (value instanceof Boolean flag) {
            return !flag;
        } else if (value instanceof Number number) {
            return (byte) (number.doubleValue() == 100 ? 101 : 100);
        }
        return value.equals('a') ? 'b' : 'a';
    }
}
