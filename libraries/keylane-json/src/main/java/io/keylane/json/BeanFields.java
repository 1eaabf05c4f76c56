package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.annotation.JsonAppend;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayBuilderDeserializer;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a class, as {@link FieldNameCheck} needs them.
 *
 * @param valueClass the class itself, also if a builder creates it
 * @param properties in their order in an array
 * @param mandatoryProperties the primitive and required properties that are not a constructor's, which Jackson checks
 * @param writtenNames the fields that Jackson writes for the class, even if it does not read them
 * @param typeProperty the field with the class's type id, or null
 * @param hasAlternativeNames whether several field names can bind one property, as aliases or in another case
 * @param scalarClass the type of a {@code @JsonValue} that is written as a plain number or boolean, or null
 */
record BeanFields(
        Class<?> valueClass,
        boolean isArray,
        List<SettableBeanProperty> properties,
        List<SettableBeanProperty> mandatoryProperties,
        Set<String> writtenNames,
        @Nullable String typeProperty,
        boolean hasAlternativeNames,
        @Nullable Class<?> scalarClass) {
    static BeanFields listFields(BeanDeserializerBase deserializer, DeserializationContext context) {
        DeserializationConfig config = context.getConfig();
        BeanDescription description = config.introspect(deserializer.getValueType());
        if (deserializer instanceof BuilderBasedDeserializer
                || deserializer instanceof BeanAsArrayBuilderDeserializer) {
            JsonPOJOBuilder.Value builder = description.findPOJOBuilderConfig();
            AnnotatedMethod method = description.findMethod(
                    builder == null ? JsonPOJOBuilder.DEFAULT_BUILD_METHOD : builder.buildMethodName, null);
            description = method == null ? description : config.introspect(method.getType());
        }
        List<SettableBeanProperty> properties = new ArrayList<>();
        // A delegating constructor receives the whole object instead.
        if (!deserializer.getValueInstantiator().canCreateUsingDelegate()) {
            deserializer.properties().forEachRemaining(properties::add);
        }
        List<String> orderedNames = config.introspect(deserializer.getValueType()).findProperties().stream()
                .map(BeanPropertyDefinition::getName)
                .toList();
        properties.sort(Comparator.comparingInt(property -> orderedNames.indexOf(property.getName())));
        List<BeanPropertyDefinition> readable = description.findProperties().stream()
                .filter(BeanPropertyDefinition::couldSerialize)
                .toList();
        List<SettableBeanProperty> mandatory = new ArrayList<>();
        for (SettableBeanProperty property : properties) {
            if (!(property instanceof CreatorProperty)
                    && (context.getActiveView() == null || property.visibleInView(context.getActiveView()))
                    && (property.isRequired() || isMandatoryPrimitive(property, description, config))) {
                mandatory.add(property);
            }
        }
        return new BeanFields(
                description.getBeanClass(),
                deserializer instanceof BeanAsArrayDeserializer
                        || deserializer instanceof BeanAsArrayBuilderDeserializer,
                properties,
                mandatory,
                listWrittenNames(description, readable),
                findTypeProperty(description.getClassInfo().getAnnotation(JsonTypeInfo.class)),
                deserializer.isCaseInsensitive()
                        || properties.stream().anyMatch(property -> !property.findAliases(config)
                                .isEmpty()),
                findScalarClass(description));
    }

    private static @Nullable Class<?> findScalarClass(BeanDescription description) {
        AnnotatedMember accessor = description.findJsonValueAccessor();
        return accessor != null
                        && ScalarDeserializer.isScalar(accessor.getRawType())
                        && accessor.getRawType() != Character.class
                        && !accessor.hasAnnotation(JsonSerialize.class)
                        && !accessor.hasAnnotation(com.fasterxml.jackson.annotation.JsonFormat.class)
                        && description.getClassInfo().getAnnotation(JsonSerialize.class) == null
                ? accessor.getRawType()
                : null;
    }

    /** Returns null unless {@code typeInfo} puts a type id among the fields of the object itself. */
    static @Nullable String findTypeProperty(@Nullable JsonTypeInfo typeInfo) {
        return typeInfo != null
                        && (typeInfo.include() == JsonTypeInfo.As.PROPERTY
                                || typeInfo.include() == JsonTypeInfo.As.EXISTING_PROPERTY)
                ? JsonShape.getTypeProperty(typeInfo)
                : null;
    }

    /** Only a declaration makes a primitive optional: of its null value, an injected value, or an omitted default. */
    private static boolean isMandatoryPrimitive(
            SettableBeanProperty property, BeanDescription description, DeserializationConfig config) {
        AnnotatedMember member = property.getMember();
        if (!property.getType().isPrimitive()
                || property.getMetadata().getValueNulls() == Nulls.SKIP
                || property.getMetadata().getValueNulls() == Nulls.AS_EMPTY
                || (member != null && config.getAnnotationIntrospector().findInjectableValue(member) != null)) {
            return false;
        }
        var inclusion =
                description.findPropertyInclusion(config.getDefaultPropertyInclusion(description.getBeanClass()));
        for (BeanPropertyDefinition definition : description.findProperties()) {
            // The name of an unwrapped property has a prefix or suffix.
            if (definition.couldSerialize()
                    && (definition.getName().equals(property.getName())
                            || (member != null && member.equals(definition.getNonConstructorMutator())))) {
                inclusion = inclusion.withOverrides(definition.findInclusion());
            }
        }
        return inclusion.getValueInclusion() != Include.NON_DEFAULT && inclusion.getValueInclusion() != Include.CUSTOM;
    }

    private static Set<String> listWrittenNames(BeanDescription description, List<BeanPropertyDefinition> readable) {
        Set<String> names = new HashSet<>();
        readable.forEach(property -> names.add(property.getName()));
        JsonTypeInfo typeInfo = description.getClassInfo().getAnnotation(JsonTypeInfo.class);
        if (typeInfo != null) {
            names.add(JsonShape.getTypeProperty(typeInfo));
        }
        JsonAppend appended = description.getClassInfo().getAnnotation(JsonAppend.class);
        if (appended != null) {
            Arrays.stream(appended.attrs())
                    .forEach(attribute ->
                            names.add(attribute.propName().isEmpty() ? attribute.value() : attribute.propName()));
            Arrays.stream(appended.props()).forEach(property -> names.add(property.name()));
        }
        return names;
    }
}
