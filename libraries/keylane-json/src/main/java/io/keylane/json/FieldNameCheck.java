package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that leaves a field null while an ignored field probably holds its value. In input, that is a field
 * with a similar name. In state, it is one that no format of the state describes, so that no check at start covered it.
 */
final class FieldNameCheck extends DelegatingDeserializer {
    /** Collects the ignored fields of the objects that are being read, the innermost last. */
    static final class Collector extends DeserializationProblemHandler {
        @Override
        public boolean handleUnknownProperty(
                DeserializationContext context,
                JsonParser parser,
                JsonDeserializer<?> deserializer,
                Object bean,
                String name) {
            if (context.getAttribute(IgnoredFields.class) == null) {
                context.setAttribute(IgnoredFields.class, new IgnoredFields(new ArrayList<>()));
            }
            getIgnoredNames(context).add(name);
            return false;
        }
    }

    private record IgnoredFields(List<String> names) {}

    private static final long serialVersionUID = 1;

    private final transient Map<String, AnnotatedMember> accessorsByName;

    private FieldNameCheck(JsonDeserializer<?> delegate, Map<String, AnnotatedMember> accessorsByName) {
        super(delegate);
        this.accessorsByName = accessorsByName;
    }

    static FieldNameCheck wrapDeserializer(JsonDeserializer<?> delegate, BeanDescription description) {
        Map<String, AnnotatedMember> accessors = new LinkedHashMap<>();
        for (BeanPropertyDefinition property : description.findProperties()) {
            AnnotatedMember accessor = property.getAccessor();
            if (accessor != null && ((AccessibleObject) accessor.getMember()).trySetAccessible()) {
                accessors.put(property.getName(), accessor);
            }
        }
        return new FieldNameCheck(delegate, accessors);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new FieldNameCheck(delegate, accessorsByName);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        int outerCount = getIgnoredNames(context).size();
        Object bean = _delegatee.deserialize(parser, context);
        List<String> names = getIgnoredNames(context);
        while (bean != null && names.size() > outerCount) {
            String name = names.remove(names.size() - 1);
            for (var field : accessorsByName.entrySet()) {
                if (mayReplace(name, field.getKey(), context)
                        && !accessorsByName.containsKey(name)
                        && isUnset(field.getValue(), bean)) {
                    throw new RefusedValueException(
                            parser,
                            "the field '%s' is missing, and the unknown field '%s' seems to replace it"
                                    .formatted(field.getKey(), name));
                }
            }
        }
        return bean;
    }

    private static List<String> getIgnoredNames(DeserializationContext context) {
        return context.getAttribute(IgnoredFields.class) instanceof IgnoredFields fields ? fields.names() : List.of();
    }

    private static boolean isUnset(AnnotatedMember accessor, Object bean) {
        Object value = accessor.getValue(bean);
        return value == null
                || value.equals(
                        accessor.getRawType().isPrimitive()
                                ? ClassUtil.defaultValue(accessor.getRawType())
                                : Optional.empty());
    }

    private static boolean mayReplace(String ignoredName, String declaredName, DeserializationContext context) {
        return context.getAttribute(StoredJsonDecoder.class) instanceof StoredJsonDecoder<?> decoder
                ? !decoder.isDescribed(ignoredName)
                : FieldNames.areSimilar(ignoredName, declaredName);
    }
}
