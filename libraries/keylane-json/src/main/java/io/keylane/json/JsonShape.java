package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import io.keylane.api.serialization.FormatAnnotations;
import io.keylane.api.serialization.Layout;
import io.keylane.api.serialization.ResolvingFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a type as the structure of a {@link ResolvingFormat}. It names a class only if the JSON does. */
final class JsonShape {
    private static final Set<JsonTypeInfo.Id> NAMING_IDS = Set.of(
            JsonTypeInfo.Id.CLASS, JsonTypeInfo.Id.MINIMAL_CLASS, JsonTypeInfo.Id.NAME, JsonTypeInfo.Id.SIMPLE_NAME);

    private final ObjectMapper mapper;
    private final List<JavaType> enclosingTypes = new ArrayList<>();
    private boolean hasUnorderedContainer;
    private final Set<String> typeProperties = new HashSet<>();

    private final Set<Class<?>> describedClasses = new HashSet<>();
    private final @Nullable JsonRepresentation representation;

    /** The classes whose fields a structure describes, and the properties that hold type ids. */
    record Coverage(Set<Class<?>> classes, Set<String> typeProperties) {}

    private JsonShape(ObjectMapper mapper) {
        this(mapper, null);
    }

    private JsonShape(ObjectMapper mapper, @Nullable JsonRepresentation representation) {
        this.mapper = mapper;
        this.representation = representation;
    }

    static String describeAnnotatedType(ObjectMapper mapper, Class<?> valueClass, boolean isKey) {
        var representation =
                new JsonRepresentation(mapper.getSerializationConfig(), mapper.getDeserializationConfig(), isKey);
        return representation.annotateRoot(
                new JsonShape(mapper, representation).describeShape(mapper.constructType(valueClass), null));
    }

    static Coverage findCoverage(ObjectMapper mapper, Class<?> valueClass) {
        JsonShape shape = new JsonShape(mapper);
        shape.describeShape(mapper.constructType(valueClass), null);
        return new Coverage(shape.describedClasses, shape.typeProperties);
    }

    static String getTypeProperty(JsonTypeInfo typeInfo) {
        return typeInfo.property().isEmpty()
                ? Objects.requireNonNullElse(typeInfo.use().getDefaultPropertyName(), "")
                : typeInfo.property();
    }

    static String describeType(ObjectMapper mapper, Class<?> valueClass) {
        return new JsonShape(mapper).describeShape(mapper.constructType(valueClass), null);
    }

    /** Returns whether Jackson may write a field twice: as a type id, and as a property of the class. */
    static List<String> listRepeatedTypeProperties(ObjectMapper mapper, Class<?> valueClass) {
        JsonShape shape = new JsonShape(mapper);
        String structure = shape.describeShape(mapper.constructType(valueClass), null);
        return shape.typeProperties.stream()
                .filter(name -> ResolvingFormat.hasField(structure, name))
                .toList();
    }

    static boolean containsUnorderedContainer(ObjectMapper mapper, Class<?> valueClass) {
        JsonShape shape = new JsonShape(mapper);
        shape.describeShape(mapper.constructType(valueClass), null);
        return shape.hasUnorderedContainer;
    }

    /** {@code member} is the property of that type, whose annotations may list subtypes. */
    private String describeShape(JavaType type, @Nullable AnnotatedMember member) {
        String shape = describeShapeWithoutTypeName(type, member);
        return representation == null
                ? shape
                : representation.annotateTypeName(shape, findTypeName(type, member), listOtherTypeIds(type, member));
    }

    /** Returns the ids that a value of {@code type} may have besides its own, or null if it has no known kind of id. */
    private @Nullable List<String> listOtherTypeIds(JavaType type, @Nullable AnnotatedMember member) {
        JsonTypeInfo typeInfo = findTypeInfo(type, member);
        if (typeInfo == null
                || !NAMING_IDS.contains(typeInfo.use())
                || type.isContainerType()
                || isLibraryClass(type.getRawClass())) {
            return null;
        }
        boolean namesClass = typeInfo.use() == JsonTypeInfo.Id.CLASS || typeInfo.use() == JsonTypeInfo.Id.MINIMAL_CLASS;
        // The name of a class needs no declaration, and a default class reads each unknown logical name.
        if (namesClass ? !ClassUtil.isConcrete(type.getRawClass()) : type.hasRawClass(typeInfo.defaultImpl())) {
            return List.of(FormatAnnotations.ANY_TYPE_ID);
        }
        Map<Class<?>, NamedType> permitted = new HashMap<>();
        addPermittedSubclasses(type.getRawClass(), permitted);
        return Stream.concat(
                        permitted.values().stream(),
                        mapper
                                .getSubtypeResolver()
                                .collectAndResolveSubtypesByTypeId(mapper.getSerializationConfig(), member, type)
                                .stream())
                .filter(subtype ->
                        type.isTypeOrSuperTypeOf(subtype.getType()) && ClassUtil.isConcrete(subtype.getType()))
                .map(subtype -> getTypeId(subtype, typeInfo))
                .distinct()
                .sorted()
                .toList();
    }

    /** The name of a subtype is already that of its entry in the structure. */
    private String describeShapeWithoutTypeName(JavaType type, @Nullable AnnotatedMember member) {
        String shape = describeStructure(type, member);
        return representation == null || type.isReferenceType()
                ? shape
                : representation.annotateType(shape, type, member);
    }

    /** Returns the type id of an object of exactly {@code type}, or an empty string if it has no known one. */
    private String findTypeName(JavaType type, @Nullable AnnotatedMember member) {
        JsonTypeInfo typeInfo = findTypeInfo(type, member);
        if (typeInfo == null
                || !NAMING_IDS.contains(typeInfo.use())
                || !ClassUtil.isConcrete(type.getRawClass())
                || isLibraryClass(type.getRawClass())) {
            return "";
        }
        NamedType namedType = mapper
                .getSubtypeResolver()
                .collectAndResolveSubtypesByClass(mapper.getSerializationConfig(), member, type)
                .stream()
                .filter(subtype -> type.hasRawClass(subtype.getType()))
                .findFirst()
                .orElseGet(() -> new NamedType(type.getRawClass()));
        return getTypeId(namedType, typeInfo);
    }

    private @Nullable JsonTypeInfo findTypeInfo(JavaType type, @Nullable AnnotatedMember member) {
        return member != null && member.hasAnnotation(JsonTypeInfo.class)
                ? member.getAnnotation(JsonTypeInfo.class)
                : mapper.getSerializationConfig()
                        .introspectClassAnnotations(type)
                        .getClassInfo()
                        .getAnnotation(JsonTypeInfo.class);
    }

    private String describeStructure(JavaType type, @Nullable AnnotatedMember member) {
        hasUnorderedContainer |= type.isTypeOrSubTypeOf(Set.class) || isUnsortedMap(type);
        if (type.isMapLikeType()) {
            return "Map<%s,%s>"
                    .formatted(describeShape(type.getKeyType(), null), describeShape(type.getContentType(), member));
        } else if (type.isContainerType()) {
            return "List<" + describeShape(type.getContentType(), member) + ">";
        } else if (type.isReferenceType()) {
            return describeShape(type.getContentType(), member);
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
        describedClasses.add(type.getRawClass());
        BeanDescription bean = mapper.getSerializationConfig().introspect(type);
        Stream<String> properties = bean.findProperties().stream()
                .filter(BeanPropertyDefinition::couldSerialize)
                .map(property -> describeProperty(bean, property));
        String shape = Stream.concat(properties, describeSubtypes(type, member))
                .collect(Collectors.joining(",", "record(", ")"));
        enclosingTypes.remove(type);
        return shape;
    }

    private Stream<String> describeSubtypes(JavaType type, @Nullable AnnotatedMember member) {
        var config = mapper.getSerializationConfig();
        JsonTypeInfo typeInfo = findTypeInfo(type, member);
        if (typeInfo == null) {
            return Stream.empty();
        }
        if (typeInfo.include() == JsonTypeInfo.As.PROPERTY || typeInfo.include() == JsonTypeInfo.As.EXTERNAL_PROPERTY) {
            typeProperties.add(getTypeProperty(typeInfo));
        }
        Map<Class<?>, NamedType> subtypes = new HashMap<>();
        addPermittedSubclasses(type.getRawClass(), subtypes);
        mapper.getSubtypeResolver()
                .collectAndResolveSubtypesByClass(config, member, type)
                .forEach(subtype -> subtypes.put(subtype.getType(), subtype));
        return subtypes.values().stream()
                .filter(subtype -> !type.hasRawClass(subtype.getType())
                        && type.isTypeOrSuperTypeOf(subtype.getType())
                        && ClassUtil.isConcrete(subtype.getType()))
                .map(subtype -> Layout.SUBTYPE_PREFIX + ResolvingFormat.escapeName(getTypeId(subtype, typeInfo)) + ":"
                        + describeShapeWithoutTypeName(mapper.constructType(subtype.getType()), null))
                .sorted();
    }

    private static void addPermittedSubclasses(Class<?> parent, Map<Class<?>, NamedType> subtypes) {
        for (Class<?> child : Objects.requireNonNullElse(parent.getPermittedSubclasses(), new Class<?>[0])) {
            JsonTypeName name = child.getAnnotation(JsonTypeName.class);
            subtypes.put(child, new NamedType(child, name == null ? null : name.value()));
            addPermittedSubclasses(child, subtypes);
        }
    }

    private static String getTypeId(NamedType subtype, JsonTypeInfo typeInfo) {
        String className = subtype.getType().getName();
        return switch (typeInfo.use()) {
            case CLASS -> className;
            case MINIMAL_CLASS -> className.substring(Math.max(0, className.lastIndexOf('.')));
            case SIMPLE_NAME ->
                subtype.hasName() ? subtype.getName() : subtype.getType().getSimpleName();
            default -> subtype.hasName() ? subtype.getName() : className.substring(className.lastIndexOf('.') + 1);
        };
    }

    private String describeProperty(BeanDescription bean, BeanPropertyDefinition property) {
        String shape = describeShape(property.getPrimaryType(), property.getPrimaryMember());
        return ResolvingFormat.escapeName(property.getName()) + ":"
                + (representation == null ? shape : representation.annotateProperty(shape, bean, property))
                + (property.isRequired() ? "!" : "");
    }

    private String describeConstant(Object constant) {
        JsonNode json = mapper.valueToTree(constant);
        return ResolvingFormat.escapeName(json.isTextual() ? json.textValue() : json.toString());
    }

    static boolean isLibraryClass(Class<?> type) {
        return type.getName().startsWith("java.") || type.getName().startsWith("com.fasterxml.jackson.");
    }

    /** Jackson sorts only comparable keys. Those of an untyped map are strings. */
    private static boolean isUnsortedMap(JavaType type) {
        return type.isMapLikeType()
                && !type.isTypeOrSubTypeOf(SortedMap.class)
                && !type.getKeyType().isTypeOrSubTypeOf(Comparable.class)
                && !type.getKeyType().isTypeOrSuperTypeOf(String.class);
    }
}
