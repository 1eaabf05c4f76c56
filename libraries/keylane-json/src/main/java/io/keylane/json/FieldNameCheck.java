package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

    private static final long serialVersionUID = 1;

    /** Is set on first use, when Jackson has resolved the properties. Threads that race compute equal values. */
    private transient volatile @Nullable BeanFields fields;

    /** The field with a type id that the enclosing property declares, or null. */
    private final @Nullable String typeProperty;

    /** Gives the name of a property its prefix and suffix. Null unless the object is unwrapped. */
    private final transient @Nullable NameTransformer unwrapper;

    FieldNameCheck(JsonDeserializer<?> delegate) {
        this(delegate, null, null);
    }

    private FieldNameCheck(
            JsonDeserializer<?> delegate, @Nullable String typeProperty, @Nullable NameTransformer unwrapper) {
        super(delegate);
        this.typeProperty = typeProperty;
        this.unwrapper = unwrapper;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new FieldNameCheck(delegate, typeProperty, unwrapper);
    }

    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        JsonDeserializer<?> contextual = super.createContextual(context, property);
        String name = property == null ? null : BeanFields.findTypeProperty(property.getAnnotation(JsonTypeInfo.class));
        return name == null ? contextual : new FieldNameCheck(contextual.getDelegatee(), name, unwrapper);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
        JsonDeserializer<?> unwrapping = _delegatee.unwrappingDeserializer(transformer);
        NameTransformer chained =
                unwrapper == null ? transformer : NameTransformer.chainedTransformer(transformer, unwrapper);
        // The caller recognizes by identity a class that cannot be unwrapped.
        return unwrapping == _delegatee ? this : new FieldNameCheck(unwrapping, typeProperty, chained);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        if (!(_delegatee instanceof BeanDeserializerBase deserializer)
                || parser.currentToken() == null
                || DerivedFields.isProbing(context)) {
            return _delegatee.deserialize(parser, context);
        } else if (parser.currentToken().isScalarValue()) {
            // Jackson passes a fraction to a constructor's double parameter without a deserializer.
            boolean isRounded = parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && !StoredJsonDecoder.isStored(context);
            return _delegatee.deserialize(
                    isRounded && deserializer.getValueInstantiator().canCreateFromDouble()
                            ? new ExactParser(parser, double.class, false)
                            : parser,
                    context);
        }
        BeanFields declared = fields;
        if (declared == null) {
            declared = BeanFields.listFields(deserializer, context);
            fields = declared;
        }
        if (parser.isExpectedStartArrayToken()) {
            return readArray(parser, declared, context);
        } else if (DerivedFields.isEnabled(context)
                && !declared.mandatoryProperties().isEmpty()) {
            var derived = new DerivedFields(_delegatee, parser, context);
            return readObject(FieldTracker.wrapParser(derived.createParser()), declared, derived, context);
        }
        return readObject(FieldTracker.wrapParser(parser), declared, null, context);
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
            FieldTracker parser, BeanFields declared, @Nullable DerivedFields derived, DeserializationContext context)
            throws IOException {
        int outerCount = getIgnoredNames(context).size();
        int outerPartCount = UnwrappedFields.getPendingParts(context).size();
        Object bean = bindObject(parser, declared, context);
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
            checkUnwrappedParts(parser, declared, outerPartCount, context);
        }
        // Jackson writes no field for an unwrapped object that is null.
        if (isAbsentPart(parser, declared)) {
            return bean;
        }
        for (SettableBeanProperty property : declared.mandatoryProperties()) {
            if (isComplete
                    && isMissing(property, declared, parser)
                    && !isDerived(bean, property, declared, derived, context)) {
                checkOptional(property, parser, context);
            }
        }
        return bean;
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

    private static boolean isDerived(
            @Nullable Object bean,
            SettableBeanProperty property,
            BeanFields declared,
            @Nullable DerivedFields derived,
            DeserializationContext context)
            throws IOException {
        if (bean == null || derived == null || property.isRequired()) {
            return false;
        }
        AnnotatedMember accessor = declared.findAccessor(property, context.getConfig());
        int ignoredCount = getIgnoredNames(context).size();
        boolean isDerived = accessor != null && derived.isDerived(bean, property, accessor);
        // The probe has reported the ignored fields again.
        if (getIgnoredNames(context).size() > ignoredCount) {
            getIgnoredNames(context)
                    .subList(ignoredCount, getIgnoredNames(context).size())
                    .clear();
        }
        return isDerived;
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
