package io.keylane.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.keylane.api.serialization.ResolvingFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Describes a type as the structure of a {@link ResolvingFormat}. It names no application class, so such classes may be renamed or moved. */
final class JsonShape {
    private final ObjectMapper mapper;
    private final List<JavaType> enclosingTypes = new ArrayList<>();
    private boolean hasSet;

    private JsonShape(ObjectMapper mapper) {
        this.mapper = mapper;
    }

    static String describeType(ObjectMapper mapper, Class<?> valueClass) {
        return new JsonShape(mapper).describeShape(mapper.constructType(valueClass));
    }

    static boolean containsSet(ObjectMapper mapper, Class<?> valueClass) {
        JsonShape shape = new JsonShape(mapper);
        shape.describeShape(mapper.constructType(valueClass));
        return shape.hasSet;
    }

    private String describeShape(JavaType type) {
        hasSet |= type.isTypeOrSubTypeOf(Set.class);
        if (type.isMapLikeType()) {
            return "Map<%s,%s>".formatted(describeShape(type.getKeyType()), describeShape(type.getContentType()));
        } else if (type.isContainerType()) {
            return "List<" + describeShape(type.getContentType()) + ">";
        } else if (type.isReferenceType()) {
            return describeShape(type.getContentType());
        } else if (type.isEnumType()) {
            return Arrays.stream(type.getRawClass().getEnumConstants())
                    .map(this::describeConstant)
                    .collect(Collectors.joining(",", "enum(", ")"));
        } else if (type.isPrimitive() || isLibraryClass(type.getRawClass())) {
            return type.getRawClass().getSimpleName();
        } else if (enclosingTypes.contains(type)) {
            return "#" + enclosingTypes.indexOf(type);
        }
        enclosingTypes.add(type);
        String properties = mapper.getSerializationConfig().introspect(type).findProperties().stream()
                .filter(BeanPropertyDefinition::couldSerialize)
                .map(this::describeProperty)
                .collect(Collectors.joining(",", "record(", ")"));
        enclosingTypes.remove(type);
        return properties;
    }

    private String describeProperty(BeanPropertyDefinition property) {
        return ResolvingFormat.escapeName(property.getName()) + ":" + describeShape(property.getPrimaryType())
                + (property.isRequired() ? "!" : "");
    }

    private String describeConstant(Object constant) {
        JsonNode json = mapper.valueToTree(constant);
        return ResolvingFormat.escapeName(json.isTextual() ? json.textValue() : json.toString());
    }

    private static boolean isLibraryClass(Class<?> type) {
        return type.getName().startsWith("java.") || type.getName().startsWith("com.fasterxml.jackson.");
    }
}
