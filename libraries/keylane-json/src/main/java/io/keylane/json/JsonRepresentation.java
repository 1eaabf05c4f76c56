package io.keylane.json;

import static io.keylane.api.serialization.FormatAnnotations.LOSS_PREFIX;

import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonFormat.Value;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.Converter;
import io.keylane.api.serialization.FormatAnnotations;
import java.text.SimpleDateFormat;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Annotates a {@link JsonShape} with the declarations that give stored JSON its meaning. For a key it adds those that
 * only change the bytes. The annotations are stored, so a declaration must keep its text in later releases.
 */
final class JsonRepresentation {
    /** The other features change no bytes, or are described where they apply. */
    private static final Set<SerializationFeature> KEY_FEATURES = Set.of(
            SerializationFeature.WRAP_ROOT_VALUE,
            SerializationFeature.WRITE_DATES_WITH_ZONE_ID,
            SerializationFeature.WRITE_DATES_WITH_CONTEXT_TIME_ZONE,
            SerializationFeature.WRITE_DATE_KEYS_AS_TIMESTAMPS,
            SerializationFeature.WRITE_CHAR_ARRAYS_AS_JSON_ARRAYS,
            SerializationFeature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED,
            SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

    private final SerializationConfig config;
    private final DeserializationConfig readConfig;
    private final boolean isKey;

    JsonRepresentation(SerializationConfig config, DeserializationConfig readConfig, boolean isKey) {
        this.config = config;
        this.readConfig = readConfig;
        this.isKey = isKey;
    }

    String annotateRoot(String shape) {
        String features = KEY_FEATURES.stream()
                .filter(feature -> isKey && config.isEnabled(feature) != feature.enabledByDefault())
                .map(Enum::name)
                .sorted()
                .collect(Collectors.joining("+"));
        return FormatAnnotations.markRoot(annotateIfPresent(shape, "features", features));
    }

    String annotateProperty(String shape, BeanDescription bean, BeanPropertyDefinition property) {
        AnnotatedMember member = property.getPrimaryMember();
        JsonUnwrapped unwrapped = member.getAnnotation(JsonUnwrapped.class);
        if (unwrapped != null && unwrapped.enabled()) {
            shape = annotateIfPresent(shape, "unwrapped", unwrapped.prefix() + "*" + unwrapped.suffix());
        }
        shape = annotateIfPresent(shape, "serializer", describeSerializers(member));
        shape = annotateIfPresent(shape, "annotations", OtherAnnotations.describeAnnotations(member, isKey));
        if (isKey) {
            JsonInclude.Value inclusion = bean.findPropertyInclusion(config.getDefaultInclusion(
                            bean.getBeanClass(), property.getRawPrimaryType(), config.getDefaultPropertyInclusion()))
                    .withOverrides(property.findInclusion());
            shape = annotateIfPresent(shape, "include", describeInclusion(inclusion.getValueInclusion()));
            return annotateIfPresent(shape, "content", describeInclusion(inclusion.getContentInclusion()));
        }
        shape = annotateReading(shape, property);
        List<PropertyName> aliases = config.getAnnotationIntrospector().findPropertyAliases(member);
        return aliases == null
                ? shape
                : FormatAnnotations.annotateType(
                        shape,
                        FormatAnnotations.ALIASES,
                        "",
                        aliases.stream().map(PropertyName::getSimpleName).toList());
    }

    /** Adds the declarations that refuse or drop a part of what the class writes. */
    private String annotateReading(String shape, BeanPropertyDefinition property) {
        AnnotationIntrospector introspector = readConfig.getAnnotationIntrospector();
        AnnotatedMember mutator = Objects.requireNonNullElse(property.getMutator(), property.getPrimaryMember());
        JsonSetter.Value setter = JsonSetter.Value.merge(
                JsonSetter.Value.merge(
                        readConfig.getDefaultSetterInfo(),
                        readConfig
                                .getConfigOverride(property.getRawPrimaryType())
                                .getSetterInfo()),
                introspector.findSetterInfo(mutator));
        if (setter.getValueNulls() == Nulls.FAIL
                && !property.getRawPrimaryType().isPrimitive()) {
            // Jackson takes an absent parameter of a constructor for null.
            shape = annotateIfPresent(
                    shape,
                    property.hasConstructorParameter() ? FormatAnnotations.MANDATORY : LOSS_PREFIX + "nulls",
                    "FAIL");
        }
        Nulls contentNulls = setter.getContentNulls();
        if (property.getPrimaryType().isContainerType() && (contentNulls == Nulls.FAIL || contentNulls == Nulls.SKIP)) {
            shape = annotateIfPresent(shape, LOSS_PREFIX + "content-nulls", contentNulls.name());
        }
        boolean isReadOnly = introspector.findPropertyAccess(property.getPrimaryMember()) == Access.READ_ONLY;
        return annotateIfPresent(shape, LOSS_PREFIX + "access", isReadOnly ? Access.READ_ONLY.name() : "");
    }

    /** {@code member} is the property that has {@code type}, or has it as its content. */
    String annotateType(String shape, JavaType type, @Nullable AnnotatedMember member) {
        BeanDescription description = config.introspectClassAnnotations(type);
        Value format = Value.mergeAll(
                config.getDefaultPropertyFormat(type.getRawClass()),
                config.getAnnotationIntrospector().findFormat(description.getClassInfo()),
                member == null ? null : config.getAnnotationIntrospector().findFormat(member));
        shape = annotateIfPresent(shape, "class-serializer", describeSerializers(description.getClassInfo()));
        if (isKey && format.hasShape()) {
            shape = annotateIfPresent(shape, "shape", format.getShape().name());
        }
        shape = annotateIfPresent(
                shape, "class-annotations", OtherAnnotations.describeAnnotations(description.getClassInfo(), isKey));
        if (type.isContainerType()) {
            shape = annotateContainer(shape, type, format, member);
            return type.isTypeOrSubTypeOf(Set.class) ? annotateIfPresent(shape, FormatAnnotations.SET, "true") : shape;
        } else if (TimeDeserializer.isTimeClass(type.getRawClass())
                || type.getRawClass().getPackageName().equals("java.time")) {
            return annotateTime(shape, type, format);
        }
        shape = annotateIfPresent(shape, "type-id", describeTypeId(type, description, member));
        if (type.isPrimitive() || JsonShape.isLibraryClass(type.getRawClass())) {
            return shape;
        }
        shape = annotateClass(shape, type, format);
        BeanDescription bean = config.introspect(type);
        AnnotatedMember keyAccessor = bean.findJsonKeyAccessor();
        shape = annotateIfPresent(shape, "map-key", keyAccessor == null ? "" : keyAccessor.getName());
        shape = annotateIfPresent(shape, "any-getter", isKey && bean.findAnyGetter() != null ? "true" : "");
        return isKey ? annotateIfPresent(shape, "ignored", describeIgnoredProperties(type, member)) : shape;
    }

    private String annotateContainer(String shape, JavaType type, Value format, @Nullable AnnotatedMember member) {
        if (!type.isMapLikeType()) {
            boolean isUnwrapped = Objects.requireNonNullElse(
                    format.getFeature(Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED),
                    config.isEnabled(SerializationFeature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED));
            return annotateIfPresent(shape, "single-element", isUnwrapped ? "unwrapped" : "");
        } else if (member == null) {
            return shape;
        }
        AnnotationIntrospector introspector = config.getAnnotationIntrospector();
        Set<String> ignoredKeys =
                introspector.findPropertyIgnoralByName(config, member).getIgnored();
        Set<String> includedKeys =
                introspector.findPropertyInclusionByName(config, member).getIncluded();
        String prefix = isKey ? "" : LOSS_PREFIX;
        shape = annotateIfPresent(shape, prefix + "ignored-keys", String.join("+", new TreeSet<>(ignoredKeys)));
        shape = annotateIfPresent(
                shape, prefix + "included-keys", includedKeys == null ? "" : new TreeSet<>(includedKeys).toString());
        return annotateIfPresent(
                shape,
                "sorted",
                isKey ? Objects.toString(format.getFeature(Feature.WRITE_SORTED_MAP_ENTRIES), "") : "");
    }

    String annotateTypeName(String shape, String typeName, @Nullable List<String> otherTypeIds) {
        if (isKey) {
            return annotateIfPresent(shape, "type-name", typeName);
        }
        return otherTypeIds == null
                ? shape
                : FormatAnnotations.annotateType(shape, FormatAnnotations.TYPE_IDS, typeName, otherTypeIds);
    }

    /** Names the properties that the structure lists, but Jackson does not write. */
    private String describeIgnoredProperties(JavaType type, @Nullable AnnotatedMember member) {
        BeanDescription description = config.introspect(type);
        AnnotationIntrospector introspector = config.getAnnotationIntrospector();
        if (Objects.equals(introspector.isIgnorableType(description.getClassInfo()), true)) {
            return "*";
        }
        Set<String> ignoredNames = new HashSet<>();
        var ignorals = config.getDefaultPropertyIgnorals(type.getRawClass(), description.getClassInfo());
        if (ignorals != null) {
            ignoredNames.addAll(ignorals.findIgnoredForSerialization());
        }
        if (member != null) {
            ignoredNames.addAll(
                    introspector.findPropertyIgnoralByName(config, member).findIgnoredForSerialization());
        }
        List<Set<String>> includedNames = Stream.<Annotated>of(description.getClassInfo(), member)
                .filter(Objects::nonNull)
                .map(target ->
                        introspector.findPropertyInclusionByName(config, target).getIncluded())
                .filter(Objects::nonNull)
                .toList();
        return description.findProperties().stream()
                .filter(BeanPropertyDefinition::couldSerialize)
                .map(BeanPropertyDefinition::getName)
                .filter(name ->
                        ignoredNames.contains(name) || includedNames.stream().anyMatch(names -> !names.contains(name)))
                .collect(Collectors.joining("+"));
    }

    private String annotateClass(String shape, JavaType type, Value format) {
        BeanDescription description = config.introspect(type);
        AnnotatedMember valueAccessor = description.findJsonValueAccessor();
        if (valueAccessor != null) {
            // The structure of an enum has these values, but that of a class has its properties.
            JavaType valueType = valueAccessor.getType();
            boolean isScalar = !valueType.isContainerType()
                    && (valueType.isPrimitive() || JsonShape.isLibraryClass(valueType.getRawClass()));
            String value = isScalar
                    ? annotateType(valueType.getRawClass().getSimpleName(), valueType, valueAccessor)
                    : "composite";
            return type.isEnumType() ? shape : annotateIfPresent(shape, "value", value);
        } else if (type.isEnumType()) {
            boolean hasIndexes = format.getShape().isNumeric()
                    || format.getShape() == Shape.ARRAY
                    || config.isEnabled(SerializationFeature.WRITE_ENUM_KEYS_USING_INDEX)
                    || (!format.hasShape() && config.isEnabled(SerializationFeature.WRITE_ENUMS_USING_INDEX));
            List<String> constants = Arrays.stream(type.getRawClass().getEnumConstants())
                    .map(constant -> ((Enum<?>) constant).name() + "=" + ((Enum<?>) constant).ordinal())
                    .toList();
            return hasIndexes ? FormatAnnotations.annotateType(shape, "indexes", "true", constants) : shape;
        }
        String positions = description.findProperties().stream()
                .filter(property -> format.getShape() == Shape.ARRAY && property.couldSerialize())
                .map(BeanPropertyDefinition::getName)
                .collect(Collectors.joining("+"));
        return annotateIfPresent(shape, "array", positions);
    }

    private String annotateTime(String shape, JavaType type, Value format) {
        boolean isLegacyTime = !type.getRawClass().getPackageName().equals("java.time");
        String pattern =
                !format.hasPattern() && isLegacyTime && config.getDateFormat() instanceof SimpleDateFormat dates
                        ? dates.toPattern()
                        : format.getPattern();
        shape = annotateIfPresent(shape, "pattern", pattern);
        if (isKey || !pattern.isEmpty()) {
            String defaultZone =
                    config.hasExplicitTimeZone() ? config.getTimeZone().getID() : "";
            shape = annotateIfPresent(
                    shape,
                    "timezone",
                    format.hasTimeZone() ? format.getTimeZone().getID() : defaultZone);
            shape = annotateIfPresent(
                    shape, "locale", format.hasLocale() ? format.getLocale().toString() : "");
        }
        if (isKey) {
            shape = annotateIfPresent(
                    shape, "zone-id", Objects.toString(format.getFeature(Feature.WRITE_DATES_WITH_ZONE_ID), ""));
        }
        boolean adjustsZone = Objects.requireNonNullElse(
                format.getFeature(Feature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE),
                readConfig.isEnabled(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE));
        if (!isKey
                && adjustsZone
                && (type.hasRawClass(OffsetDateTime.class) || type.hasRawClass(ZonedDateTime.class))) {
            shape = annotateIfPresent(shape, LOSS_PREFIX + "offset", "ADJUST_DATES_TO_CONTEXT_TIME_ZONE");
        }
        boolean isNumeric = format.hasShape()
                ? format.getShape() != Shape.STRING
                : !format.hasPattern()
                        && config.isEnabled(
                                type.hasRawClass(Duration.class)
                                        ? SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS
                                        : SerializationFeature.WRITE_DATES_AS_TIMESTAMPS);
        if (isNumeric) {
            boolean hasNanos = Objects.requireNonNullElse(
                    format.getFeature(Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS),
                    config.isEnabled(SerializationFeature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS));
            shape = annotateIfPresent(shape, "timestamp", format.getShape() + (hasNanos ? "+nanos" : "+millis"));
        }
        // The structure has only the simple name, which java.util.Date shares.
        return annotateIfPresent(shape, "package", type.hasRawClass(java.sql.Date.class) ? "java.sql" : "");
    }

    private String describeTypeId(JavaType type, BeanDescription description, @Nullable AnnotatedMember member) {
        JsonTypeInfo typeInfo = member != null && member.hasAnnotation(JsonTypeInfo.class)
                ? member.getAnnotation(JsonTypeInfo.class)
                : description.getClassInfo().getAnnotation(JsonTypeInfo.class);
        // A class that is its own default also reads the values that it stored before it had subtypes.
        if (typeInfo == null
                || typeInfo.use() == JsonTypeInfo.Id.NONE
                || (!isKey && type.hasRawClass(typeInfo.defaultImpl()))) {
            return "";
        }
        boolean isProperty = !isKey && typeInfo.include() == JsonTypeInfo.As.EXISTING_PROPERTY;
        return "%s+%s+%s"
                .formatted(
                        typeInfo.use(),
                        isProperty ? JsonTypeInfo.As.PROPERTY : typeInfo.include(),
                        JsonShape.getTypeProperty(typeInfo));
    }

    private static String describeSerializers(Annotated target) {
        JsonSerialize declared = target.getAnnotation(JsonSerialize.class);
        return declared == null
                ? ""
                : Stream.<Class<?>>of(
                                declared.using(),
                                declared.contentUsing(),
                                declared.keyUsing(),
                                declared.converter(),
                                declared.contentConverter())
                        .filter(type -> type != JsonSerializer.None.class && type != Converter.None.class)
                        .map(Class::getSimpleName)
                        .collect(Collectors.joining("+"));
    }

    private static String describeInclusion(Include inclusion) {
        return inclusion == Include.ALWAYS || inclusion == Include.USE_DEFAULTS ? "" : inclusion.name();
    }

    private static String annotateIfPresent(String shape, String name, String value) {
        return value.isEmpty() ? shape : FormatAnnotations.annotateType(shape, name, value);
    }
}
