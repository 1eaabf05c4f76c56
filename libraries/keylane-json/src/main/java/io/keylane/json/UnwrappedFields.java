package io.keylane.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One of the classes that share the fields of an object through {@code @JsonUnwrapped}. Jackson reports no unknown field of
 * such an object, since each class sees those of the others.
 *
 * @param missingNames the properties of the class that the object lacks
 */
record UnwrappedFields(BeanDeserializerBase deserializer, BeanFields declared, List<String> missingNames) {
    private record Pending(List<UnwrappedFields> parts) {}

    /** Returns the unwrapped parts of the objects that are being read, the innermost last. */
    static List<UnwrappedFields> getPendingParts(DeserializationContext context) {
        return context.getAttribute(Pending.class) instanceof Pending pending ? pending.parts() : List.of();
    }

    void addToPendingParts(DeserializationContext context) {
        if (context.getAttribute(Pending.class) == null) {
            context.setAttribute(Pending.class, new Pending(new ArrayList<>()));
        }
        getPendingParts(context).add(this);
    }

    /** Returns whether the class reads, writes or explicitly ignores the field {@code name}. */
    boolean isKnown(String name, DeserializationContext context) {
        if (deserializer.findProperty(name) != null || declared.writtenNames().contains(name)) {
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
