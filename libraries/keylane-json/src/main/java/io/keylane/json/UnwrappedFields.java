package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One of the classes that share the fields of an object through {@code @JsonUnwrapped}. Jackson reports no unknown field of
 * such an object, since each class sees those of the others.
 *
 * @param unwrapper gives the name of a property its prefix and suffix
 * @param missingNames the properties of the class that the object lacks
 */
record UnwrappedFields(
        BeanDeserializerBase deserializer, BeanFields declared, NameTransformer unwrapper, List<String> missingNames) {
    private record Pending(List<UnwrappedFields> parts) {}

    /** Returns the unwrapped parts of the objects that are being read, the innermost last. */
    static List<UnwrappedFields> getPendingParts(DeserializationContext context) {
        return context.getAttribute(Pending.class) instanceof Pending pending ? pending.parts() : List.of();
    }

    /** Returns whether the class has an any-setter or unwrapped parts of its own. */
    static boolean readsUndeclaredFields(BeanDeserializerBase deserializer, DeserializationContext context) {
        BeanDescription description = context.getConfig().introspect(deserializer.getValueType());
        return description.findAnySetterAccessor() != null
                || description.findProperties().stream()
                        .map(BeanPropertyDefinition::getPrimaryMember)
                        .anyMatch(member -> member != null
                                && (member.hasAnnotation(JsonUnwrapped.class)
                                        || member.hasAnnotation(JsonAnySetter.class)));
    }

    void addToPendingParts(DeserializationContext context) {
        if (context.getAttribute(Pending.class) == null) {
            context.setAttribute(Pending.class, new Pending(new ArrayList<>()));
        }
        getPendingParts(context).add(this);
    }

    /** Returns whether the class reads, writes or explicitly ignores the field {@code name}. */
    boolean isKnown(String name, DeserializationContext context) {
        if (deserializer.findProperty(name) != null
                || declared.writtenNames().stream().map(unwrapper::transform).anyMatch(name::equals)) {
            return true;
        }
        BeanDescription description = context.getConfig().introspect(deserializer.getValueType());
        var ignorals =
                context.getConfig().getDefaultPropertyIgnorals(description.getBeanClass(), description.getClassInfo());
        // An ignored name lacks the prefix and suffix of its field.
        return description.findAnySetterAccessor() != null
                || (ignorals != null && ignorals.getIgnoreUnknown())
                || Stream.concat(
                                description.getIgnoredPropertyNames().stream(),
                                ignorals == null ? Stream.empty() : ignorals.getIgnored().stream())
                        .anyMatch(name::contains);
    }
}
