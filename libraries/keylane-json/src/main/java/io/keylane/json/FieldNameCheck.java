package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.NullsConstantProvider;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that lacks a primitive or required field, or lacks any field while an ignored one probably holds its
 * value. In input, that is a field with a similar name. In state, it is any field of a class that no check at start covered.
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
                String name)
                throws IOException {
            if (context.getAttribute(IgnoredFields.class) == null) {
                context.setAttribute(IgnoredFields.class, new IgnoredFields(new ArrayList<>()));
            }
            JsonToken token = parser.currentToken();
            boolean isStoredText = token == JsonToken.VALUE_STRING && StoredJsonDecoder.isStored(context);
            getIgnoredNames(context).add(new IgnoredField(name, token, isStoredText ? parser.getText() : ""));
            return false;
        }
    }

    private record IgnoredFields(List<IgnoredField> names) {}

    static final String MISSING_VALUE = "the value is missing or null";

    static final String CONFLICTING_VALUES = "name one property, and have different values";

    /** Jackson's error for a constructor's parameter that occurs again after it has called the constructor. */
    static final String REPEATED_PARAMETER = "No fallback setter/field defined for creator property";

    private static final long serialVersionUID = 1;

    /** Is set on first use, when Jackson has resolved the properties. Threads that race compute equal values. */
    private transient volatile @Nullable BeanFields fields;

    /** The field with a type id that the enclosing property declares, or null. */
    private final @Nullable String typeProperty;

    /** Gives the name of a property its prefix and suffix. Null unless the object is unwrapped. */
    private final transient @Nullable NameTransformer unwrapper;

    /** Whether the enclosing property declares another JSON type for a class that is written as a scalar. */
    private final boolean declaresType;

    FieldNameCheck(JsonDeserializer<?> delegate) {
        this(delegate, null, null, false);
    }

    private FieldNameCheck(
            JsonDeserializer<?> delegate,
            @Nullable String typeProperty,
            @Nullable NameTransformer unwrapper,
            boolean declaresType) {
        super(delegate);
        this.declaresType = declaresType;
        this.typeProperty = typeProperty;
        this.unwrapper = unwrapper;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new FieldNameCheck(delegate, typeProperty, unwrapper, declaresType);
    }

    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        JsonDeserializer<?> contextual = super.createContextual(context, property);
        String name = property == null ? null : BeanFields.findTypeProperty(property.getAnnotation(JsonTypeInfo.class));
        boolean hasOtherType = property != null
                && (ExactBinding.findFormat(context, property, handledType()).getShape() == Shape.STRING
                        || property.getAnnotation(JsonSerialize.class) != null);
        return name == null && !hasOtherType
                ? contextual
                : new FieldNameCheck(
                        contextual.getDelegatee(), name == null ? typeProperty : name, unwrapper, hasOtherType);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
        JsonDeserializer<?> unwrapping = _delegatee.unwrappingDeserializer(transformer);
        NameTransformer chained =
                unwrapper == null ? transformer : NameTransformer.chainedTransformer(transformer, unwrapper);
        // The caller recognizes by identity a class that cannot be unwrapped.
        return unwrapping == _delegatee ? this : new FieldNameCheck(unwrapping, typeProperty, chained, declaresType);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        if (!(_delegatee instanceof BeanDeserializerBase deserializer) || parser.currentToken() == null) {
            return _delegatee.deserialize(parser, context);
        } else if (parser.currentToken().isScalarValue()) {
            return _delegatee.deserialize(
                    StoredJsonDecoder.isStored(context) ? parser : checkScalar(parser, deserializer, context), context);
        }
        BeanFields declared = getFields(deserializer, context);
        if (parser.isExpectedStartArrayToken()) {
            return readArray(parser, declared, context);
        }
        return readObject(parser, declared, null, context);
    }

    /** Reads a {@code @JsonMerge} property, whose missing fields keep the values of {@code mergedBean}. */
    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context, Object mergedBean)
            throws IOException {
        if (_delegatee instanceof BeanDeserializerBase deserializer
                && parser.currentToken() != null
                && !StoredJsonDecoder.isStored(context)) {
            BeanFields declared = getFields(deserializer, context);
            if (parser.isExpectedStartObjectToken()) {
                return readObject(parser, declared, mergedBean, context);
            } else if (parser.currentToken().isScalarValue()
                    || (parser.isExpectedStartArrayToken() && !declared.isArray())) {
                // Jackson would skip the value.
                throw new RefusedValueException(
                        parser, "the value is not a valid " + handledType().getSimpleName());
            }
        }
        return super.deserialize(parser, context, mergedBean);
    }

    private BeanFields getFields(BeanDeserializerBase deserializer, DeserializationContext context) {
        BeanFields declared = fields;
        if (declared == null) {
            declared = BeanFields.listFields(deserializer, context);
            fields = declared;
        }
        return declared;
    }

    /** Returns the parser to read with. Jackson converts a scalar for a constructor's parameter without a deserializer. */
    private JsonParser checkScalar(JsonParser parser, BeanDeserializerBase deserializer, DeserializationContext context)
            throws IOException {
        ValueInstantiator instantiator = deserializer.getValueInstantiator();
        boolean isDelegated = instantiator.canCreateUsingDelegate() || deserializer.getObjectIdReader() != null;
        if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
            if (instantiator.canCreateFromDouble() && !instantiator.canCreateFromBigDecimal() && !isDelegated) {
                // Jackson converts a buffered number from a BigDecimal, without a call of this method.
                new ExactParser(parser, double.class, false).getDoubleValue();
            } else if (instantiator.canCreateFromDouble() || (instantiator.canCreateFromBigDecimal() && !isDelegated)) {
                return new ExactParser(parser, double.class, false);
            }
        } else if (parser.hasToken(JsonToken.VALUE_NUMBER_INT) && !isDelegated) {
            if (instantiator.canCreateFromDouble()
                    && !instantiator.canCreateFromLong()
                    && !instantiator.canCreateFromBigInteger()
                    && parser.getNumberType() != JsonParser.NumberType.INT) {
                ExactParser.checkDigits(parser, parser.getText(), Double.parseDouble(parser.getText()));
            }
        } else if (parser.hasToken(JsonToken.VALUE_STRING) && !isDelegated && !instantiator.canCreateFromString()) {
            Class<?> scalarClass = getFields(deserializer, context).scalarClass();
            if (scalarClass != null) {
                ScalarDeserializer.checkToken(parser, scalarClass, declaresType);
            }
        }
        return parser;
    }

    private @Nullable Object readArray(JsonParser parser, BeanFields declared, DeserializationContext context)
            throws IOException {
        JsonStreamContext array = parser.getParsingContext();
        Object bean = _delegatee.deserialize(parser, context);
        if (declared.isArray()) {
            for (SettableBeanProperty property : declared.mandatoryProperties()) {
                if (declared.properties().indexOf(property) >= array.getEntryCount()) {
                    checkOptional(property, parser, context);
                }
            }
        }
        return bean;
    }

    private @Nullable Object readObject(
            JsonParser source, BeanFields declared, @Nullable Object mergedBean, DeserializationContext context)
            throws IOException {
        FieldTracker parser = FieldTracker.wrapParser(
                declared.hasAlternativeNames() && BufferedObject.isEnabled(context)
                        ? removeRedundantFields(source, declared, context)
                        : source);
        int outerCount = getIgnoredNames(context).size();
        int outerPartCount = UnwrappedFields.getPendingParts(context).size();
        Object bean = mergedBean == null
                ? bindObject(parser, declared, context)
                : super.deserialize(parser, context, mergedBean);
        boolean isComplete = parser.isAtEndOfObject();
        List<IgnoredField> ignoredNames = getIgnoredNames(context);
        while (ignoredNames.size() > outerCount) {
            IgnoredField ignored = ignoredNames.remove(ignoredNames.size() - 1);
            for (SettableBeanProperty property : declared.properties()) {
                if (isComplete
                        && mayReplace(ignored, property, declared, context)
                        && isMissing(property, declared, parser)) {
                    throw createReplacementError(parser, property.getName(), ignored.name());
                }
            }
        }
        if (isComplete && !StoredJsonDecoder.isStored(context)) {
            checkAlternativeNames(parser, declared);
            checkUnwrappedParts(parser, declared, outerPartCount, context);
        }
        // Jackson writes no field for an unwrapped object that is null.
        if (mergedBean != null || isAbsentPart(parser, declared)) {
            return bean;
        }
        for (SettableBeanProperty property : declared.mandatoryProperties()) {
            if (isComplete && isMissing(property, declared, parser)) {
                checkOptional(property, parser, context);
            }
        }
        return bean;
    }

    /** Refuses two names of one property, so that the input is read again with {@link #removeRedundantFields}. */
    private void checkAlternativeNames(FieldTracker parser, BeanFields declared) throws IOException {
        if (!declared.hasAlternativeNames()) {
            return;
        }
        Map<String, String> firstNames = new HashMap<>();
        for (String name : parser.getClosedObjectNames()) {
            SettableBeanProperty property = findBoundProperty(name, declared);
            String firstName = property == null ? null : firstNames.putIfAbsent(property.getName(), name);
            if (firstName != null && !firstName.equals(name)) {
                throw createConflictError(parser, firstName, name);
            }
        }
    }

    /** Returns a parser with one field per property, the last as in Jackson, unless that would discard a value. */
    private JsonParser removeRedundantFields(JsonParser parser, BeanFields declared, DeserializationContext context)
            throws IOException {
        BufferedObject buffered = new BufferedObject(parser, context);
        Map<String, Object> values = buffered.readCanonicalValues(name -> findBoundProperty(name, declared) != null);
        Map<String, String> retainedNames = new HashMap<>();
        Set<String> redundantNames = new HashSet<>();
        for (Map.Entry<String, Object> field : values.entrySet()) {
            SettableBeanProperty property = Objects.requireNonNull(findBoundProperty(field.getKey(), declared));
            String previousName = retainedNames.putIfAbsent(property.getName(), field.getKey());
            if (previousName == null) {
                continue;
            }
            Object previousValue = values.get(previousName);
            if (JsonToken.VALUE_NULL.equals(previousValue) || field.getValue().equals(previousValue)) {
                redundantNames.add(previousName);
                retainedNames.put(property.getName(), field.getKey());
            } else if (JsonToken.VALUE_NULL.equals(field.getValue())
                    && NullsConstantProvider.isSkipper(property.getNullValueProvider())) {
                redundantNames.add(field.getKey());
            } else {
                throw createConflictError(parser, previousName, field.getKey());
            }
        }
        if (!redundantNames.isEmpty()) {
            buffered.removeFields(redundantNames);
        }
        return buffered.createParser();
    }

    private @Nullable SettableBeanProperty findBoundProperty(String name, BeanFields declared) {
        SettableBeanProperty property = ((BeanDeserializerBase) _delegatee).findProperty(name);
        // A class must read what it writes, even if another getter has the name of an alias.
        return property == null
                        || (!name.equals(property.getName())
                                && declared.writtenNames().contains(name))
                ? null
                : property;
    }

    private static RefusedValueException createConflictError(JsonParser parser, String firstName, String secondName) {
        return new RefusedValueException(
                parser, "the fields '%s' and '%s' %s".formatted(firstName, secondName, CONFLICTING_VALUES));
    }

    /** Returns null for an unwrapped object that lacks all of its fields, if its constructor needs one of them. */
    private @Nullable Object bindObject(FieldTracker parser, BeanFields declared, DeserializationContext context)
            throws IOException {
        try {
            return _delegatee.deserialize(parser, context);
        } catch (MismatchedInputException exception) {
            if (parser.isAtOutermostEnd()
                    && isAbsentPart(parser, declared)
                    && !UnwrappedFields.readsUndeclaredFields((BeanDeserializerBase) _delegatee, context)) {
                return null;
            }
            throw exception;
        }
    }

    private boolean isAbsentPart(FieldTracker parser, BeanFields declared) {
        return unwrapper != null && declared.properties().stream().noneMatch(property -> isPresent(property, parser));
    }

    /** Compares the fields that no part of an object knows with the properties that any part lacks. */
    private void checkUnwrappedParts(
            FieldTracker parser, BeanFields declared, int outerPartCount, DeserializationContext context)
            throws RefusedValueException {
        if (unwrapper == null && UnwrappedFields.getPendingParts(context).size() == outerPartCount) {
            return;
        }
        List<String> missingNames = declared.properties().stream()
                .filter(property -> isMissing(property, declared, parser))
                .map(SettableBeanProperty::getName)
                .toList();
        new UnwrappedFields(
                        (BeanDeserializerBase) _delegatee,
                        declared,
                        unwrapper == null ? NameTransformer.NOP : unwrapper,
                        missingNames)
                .addToPendingParts(context);
        if (unwrapper != null) {
            return;
        }
        List<UnwrappedFields> pendingParts = UnwrappedFields.getPendingParts(context);
        List<UnwrappedFields> parts = pendingParts.subList(outerPartCount, pendingParts.size());
        for (String missingName :
                parts.stream().flatMap(part -> part.missingNames().stream()).toList()) {
            for (String name : parser.getClosedObjectNames()) {
                if (FieldNames.areSimilar(name, missingName)
                        && parts.stream().noneMatch(part -> part.isKnown(name, context))) {
                    throw createReplacementError(parser, missingName, name);
                }
            }
        }
        parts.clear();
    }

    private static RefusedValueException createReplacementError(
            JsonParser parser, String missingName, String unknownName) {
        return new RefusedValueException(
                parser,
                "the field '%s' is missing, and the unknown field '%s' seems to replace it"
                        .formatted(missingName, unknownName));
    }

    /** Jackson consumes and checks a type id before {@code parser} sees the object. */
    private boolean isMissing(SettableBeanProperty property, BeanFields declared, FieldTracker parser) {
        return !isPresent(property, parser)
                && !property.getName().equals(typeProperty)
                && !property.getName().equals(declared.typeProperty());
    }

    private boolean isPresent(SettableBeanProperty property, FieldTracker parser) {
        List<String> names = parser.getClosedObjectNames();
        // A name may also be an alias, or differ in case.
        return names.contains(property.getName())
                || names.stream()
                        .map(((BeanDeserializerBase) _delegatee)::findProperty)
                        .anyMatch(found -> found != null && found.getName().equals(property.getName()));
    }

    private void checkOptional(SettableBeanProperty property, JsonParser parser, DeserializationContext context)
            throws JsonMappingException {
        if (!StoredJsonDecoder.isStored(context)
                && (property.isRequired() || context.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES))) {
            var refusal = new RefusedValueException(parser, MISSING_VALUE);
            refusal.prependPath(handledType(), property.getName());
            throw refusal;
        }
    }

    private static List<IgnoredField> getIgnoredNames(DeserializationContext context) {
        return context.getAttribute(IgnoredFields.class) instanceof IgnoredFields fields ? fields.names() : List.of();
    }

    private boolean mayReplace(
            IgnoredField ignored, SettableBeanProperty property, BeanFields declared, DeserializationContext context) {
        String ignoredName = ignored.name();
        return (context.getAttribute(StoredJsonDecoder.class) instanceof StoredJsonDecoder<?> decoder
                        ? decoder.isUnchecked(declared.valueClass(), ignoredName) && ignored.mayBeValueOf(property)
                        : FieldNames.areSimilar(ignoredName, property.getName()))
                && !declared.writtenNames().contains(ignoredName)
                && !ignoredName.equals(typeProperty);
    }
}
