package io.keylane.files;

import com.fasterxml.jackson.core.TreeNode;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerFactory;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import io.keylane.files.RowType.Property;
import io.keylane.json.JsonFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@link JsonFormat} binds at one position of a row, at any depth. It determines the JSON form of a table's value. Thread-safe. */
public final class ValueType {
    private record Declaration(JavaType type, boolean hasCustomDeserializer, boolean isRow) {}

    private static final ObjectMapper MAPPER = JsonFormat.createMapperBuilder().build();
    private static final DeserializationConfig CONFIG = MAPPER.getDeserializationConfig();
    private static final AnnotationIntrospector ANNOTATIONS = CONFIG.getAnnotationIntrospector();

    /** Row classes may be recursive, so members are resolved on demand. */
    private final Map<Declaration, ValueType> resolvedTypes;

    private final JavaType type;
    private final boolean isOptional;
    private final boolean hasCustomDeserializer;
    private final Class<?> valueClass;
    private final @Nullable BeanDescription bean;

    private ValueType(Declaration declaration, Map<Declaration, ValueType> resolvedTypes) {
        this.resolvedTypes = resolvedTypes;
        isOptional = declaration.type.isReferenceType();
        JavaType declaredType = isOptional ? declaration.type.getContentType() : declaration.type;
        BeanDescription declaredBean = findBean(declaredType);
        if (declaredBean != null && !declaration.isRow) {
            declaredType = refineType(declaredBean.getClassInfo(), declaredType);
            declaredBean = findBean(declaredType);
        }
        ValueInstantiator creators = declaredBean == null ? null : findCreators(declaredBean);
        JavaType delegateType = creators == null ? null : findDelegateType(creators);
        if (declaration.isRow && delegateType != null && findBean(delegateType) == null) {
            // A map or tree names no columns, so the properties of the row class do.
            delegateType = null;
        }
        type = Objects.requireNonNullElse(delegateType, declaredType);
        bean = delegateType == null ? declaredBean : findBean(delegateType);
        hasCustomDeserializer =
                declaration.hasCustomDeserializer || (bean != null && declaresDeserializer(bean.getClassInfo()));
        Class<?> rawClass = type.isPrimitive() ? ClassUtil.wrapperType(type.getRawClass()) : type.getRawClass();
        valueClass = creators == null || delegateType != null || hasCustomDeserializer
                ? rawClass
                : selectScalarClass(creators, rawClass);
    }

    static ValueType forClass(Class<?> rowClass) {
        return new ValueType(new Declaration(MAPPER.constructType(rowClass), false, true), new ConcurrentHashMap<>());
    }

    /** Is not primitive. An {@code Optional}, and a class that is created from one value, have the class of that value. */
    public Class<?> getValueClass() {
        return valueClass;
    }

    public boolean isNumber() {
        return Number.class.isAssignableFrom(valueClass);
    }

    boolean isOptional() {
        return isOptional;
    }

    /** Returns whether the job's own deserializer, converter or pattern decides which JSON it accepts. */
    public boolean hasCustomDeserializer() {
        return hasCustomDeserializer;
    }

    public boolean isSequence() {
        return type.isCollectionLikeType() || type.isArrayType();
    }

    /** Returns whether the type is a class whose properties have their own types, unlike the values of a map. */
    public boolean isBean() {
        return bean != null;
    }

    /** Returns the type of a sequence's elements or a map's values, and otherwise that of {@code Object}. */
    public ValueType getElementType() {
        return resolveType(type.getContentType(), hasCustomDeserializer);
    }

    public ValueType getKeyType() {
        return resolveType(type.getKeyType(), hasCustomDeserializer);
    }

    /** Returns the type of a field without a property, or null if the class itself declares no use for such a field. */
    public synchronized @Nullable ValueType findOtherFieldType() {
        AnnotatedMember anySetter = bean == null ? null : bean.findAnySetterAccessor();
        if (anySetter != null) {
            return resolveType(
                    anySetter instanceof AnnotatedMethod method
                            ? method.getParameterType(1)
                            : anySetter.getType().getContentType(),
                    hasCustomDeserializer);
        }
        boolean hasOnlyKnownFields = bean != null
                && !hasCustomDeserializer
                && bean.findPOJOBuilder() == null
                && ANNOTATIONS.findPolymorphicTypeInfo(CONFIG, bean.getClassInfo()) == null;
        return hasOnlyKnownFields ? null : getElementType();
    }

    /** Includes those of unwrapped objects and, as optional ones, those of declared subtypes. */
    synchronized List<Property> listProperties() {
        if (bean == null) {
            return List.of();
        }
        Map<String, Property> propertiesByName = new LinkedHashMap<>();
        addProperties(bean, NameTransformer.NOP, true, propertiesByName);
        for (NamedType subtype :
                CONFIG.getSubtypeResolver().collectAndResolveSubtypesByClass(CONFIG, bean.getClassInfo())) {
            addProperties(
                    CONFIG.introspect(MAPPER.constructType(subtype.getType())),
                    NameTransformer.NOP,
                    false,
                    propertiesByName);
        }
        return new ArrayList<>(propertiesByName.values());
    }

    private void addProperties(
            BeanDescription owner, NameTransformer names, boolean isRequired, Map<String, Property> propertiesByName) {
        List<BeanPropertyDefinition> definitions = owner.findProperties();
        // With a builder or a deserializer, a class may have only getters.
        boolean hasMutators = definitions.stream().anyMatch(BeanPropertyDefinition::couldDeserialize);
        var ignorals = CONFIG.getDefaultPropertyIgnorals(owner.getBeanClass(), owner.getClassInfo());
        Set<String> ignoredNames = ignorals == null ? Set.of() : ignorals.findIgnoredForDeserialization();
        for (BeanPropertyDefinition definition : definitions) {
            AnnotatedMember member = definition.getPrimaryMember();
            if (member == null
                    || ignoredNames.contains(definition.getName())
                    || owner.getIgnoredPropertyNames().contains(definition.getName())) {
                continue;
            }
            boolean needsColumn = isRequired && (definition.couldDeserialize() || !hasMutators);
            NameTransformer unwrapper = ANNOTATIONS.findUnwrappingNameTransformer(member);
            BeanDescription unwrapped = unwrapper == null ? null : findBean(definition.getPrimaryType());
            if (unwrapped != null) {
                addProperties(
                        unwrapped, NameTransformer.chainedTransformer(names, unwrapper), needsColumn, propertiesByName);
                continue;
            }
            List<PropertyName> aliases = Objects.requireNonNullElse(ANNOTATIONS.findPropertyAliases(member), List.of());
            String name = names.transform(definition.getName());
            propertiesByName.putIfAbsent(
                    name,
                    new Property(
                            new SerializedString(name),
                            Stream.concat(Stream.of(name), aliases.stream().map(PropertyName::getSimpleName))
                                    .toList(),
                            resolveType(
                                    refineType(member, definition.getPrimaryType()),
                                    hasCustomDeserializer || declaresDeserializer(member)),
                            needsColumn));
        }
    }

    private ValueType resolveType(@Nullable JavaType memberType, boolean isCustom) {
        return resolvedTypes.computeIfAbsent(
                new Declaration(Objects.requireNonNullElseGet(memberType, TypeFactory::unknownType), isCustom, false),
                declaration -> new ValueType(declaration, resolvedTypes));
    }

    /** Applies {@code as}, {@code contentAs} and {@code keyAs} of {@code @JsonDeserialize}. */
    private static JavaType refineType(Annotated element, JavaType type) {
        try {
            return ANNOTATIONS.refineDeserializationType(CONFIG, element, type);
        } catch (JsonMappingException invalidDefinition) {
            // The binding reports it.
            return type;
        }
    }

    private static boolean declaresDeserializer(Annotated element) {
        var format = ANNOTATIONS.findFormat(element);
        return (format != null && format.hasPattern())
                || ANNOTATIONS.findDeserializer(element) != null
                || ANNOTATIONS.findContentDeserializer(element) != null
                || ANNOTATIONS.findKeyDeserializer(element) != null
                || ANNOTATIONS.findDeserializationConverter(element) != null
                || (element instanceof AnnotatedMember member
                        && ANNOTATIONS.findDeserializationContentConverter(member) != null);
    }

    private static @Nullable BeanDescription findBean(JavaType type) {
        return type.isContainerType()
                        || type.isEnumType()
                        || type.isPrimitive()
                        || type.isTypeOrSubTypeOf(TreeNode.class)
                        || ClassUtil.isJDKClass(type.getRawClass())
                ? null
                : CONFIG.introspect(type);
    }

    /** Returns null if Jackson cannot create the class, which may then have a deserializer of its own. */
    private static @Nullable ValueInstantiator findCreators(BeanDescription bean) {
        var context = ((DefaultDeserializationContext) MAPPER.getDeserializationContext()).createDummyInstance(CONFIG);
        try {
            return BeanDeserializerFactory.instance.findValueInstantiator(context, bean);
        } catch (JsonMappingException | IllegalArgumentException invalidDefinition) {
            return null;
        }
    }

    private static @Nullable JavaType findDelegateType(ValueInstantiator creators) {
        if (creators.canCreateFromObjectWith()) {
            return null;
        }
        return creators.canCreateUsingDelegate()
                ? creators.getDelegateType(CONFIG)
                : creators.getArrayDelegateType(CONFIG);
    }

    private static Class<?> selectScalarClass(ValueInstantiator creators, Class<?> beanClass) {
        if (creators.canCreateFromString()) {
            return beanClass;
        } else if (creators.canCreateFromBigDecimal()) {
            return BigDecimal.class;
        } else if (creators.canCreateFromDouble()) {
            return Double.class;
        } else if (creators.canCreateFromLong() || creators.canCreateFromInt() || creators.canCreateFromBigInteger()) {
            return Long.class;
        }
        return creators.canCreateFromBoolean() ? Boolean.class : beanClass;
    }
}
