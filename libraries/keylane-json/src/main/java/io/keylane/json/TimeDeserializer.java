package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.TreeTraversingParser;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Time;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses a time whose unit Jackson would guess, or of which it would drop a part. */
final class TimeDeserializer extends DelegatingDeserializer {
    /** A reader's attribute: whether its mapper is configured for times as numbers, which defines their unit. */
    static final String HAS_NUMERIC_TIMES = "keylane.has-numeric-times";

    private static final Set<Class<?>> TIME_CLASSES = Set.of(
            Instant.class,
            OffsetDateTime.class,
            ZonedDateTime.class,
            LocalDate.class,
            LocalDateTime.class,
            LocalTime.class,
            Duration.class,
            Calendar.class,
            GregorianCalendar.class);

    private static final Set<Class<?>> EPOCH_CLASSES =
            Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class, Duration.class);

    private static final long serialVersionUID = 1;
    private static final Pattern NUMBER = Pattern.compile("\\s*+-?[0-9.]++\\s*+");
    private static final Pattern SUBMILLISECOND_DIGITS = Pattern.compile("\\.\\d{3}0*[1-9]");
    private static final Map<Class<?>, Pattern> DROPPED_PARTS = Map.of(
            LocalDate.class, Pattern.compile("T"),
            LocalTime.class, Pattern.compile("T"),
            LocalDateTime.class, Pattern.compile("Z"),
            Date.class, SUBMILLISECOND_DIGITS,
            Time.class, SUBMILLISECOND_DIGITS,
            Calendar.class, SUBMILLISECOND_DIGITS,
            GregorianCalendar.class, SUBMILLISECOND_DIGITS);

    /**
     * What a property declares about its times.
     *
     * @param hasUnit whether a number is valid
     * @param hasTimeOfDay whether Jackson writes a {@code java.sql.Date} with its time of day
     * @param writesMillis whether Jackson writes milliseconds, which it would read as seconds
     * @param zone applies to a text without an offset, instead of the mapper's
     */
    private record Declaration(
            boolean hasUnit,
            boolean hasTimeOfDay,
            boolean writesMillis,
            @Nullable TimePattern pattern,
            @Nullable TimeZone zone) {}

    private final Class<?> timeClass;
    private final transient Declaration declaration;

    TimeDeserializer(JsonDeserializer<?> delegate, Class<?> timeClass) {
        this(delegate, timeClass, new Declaration(false, false, false, null, null));
    }

    private TimeDeserializer(JsonDeserializer<?> delegate, Class<?> timeClass, Declaration declaration) {
        super(delegate);
        this.timeClass = timeClass;
        this.declaration = declaration;
    }

    static boolean isTimeClass(Class<?> type) {
        return TIME_CLASSES.contains(type) || Date.class.isAssignableFrom(type);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new TimeDeserializer(delegate, timeClass, declaration);
    }

    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        var contextual = super.createContextual(context, property);
        var format = ExactBinding.findFormat(context, property, timeClass);
        // NUMBER_INT alone does not say whether an instant is in seconds or milliseconds.
        boolean declaresUnit = format.getFeature(Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) != null
                || (timeClass == Duration.class && format.hasPattern())
                || (format.getShape().isNumeric()
                        && (format.getShape() != Shape.NUMBER_INT
                                || timeClass == LocalDate.class
                                || Date.class.isAssignableFrom(timeClass)));
        // With a shape or zone, Jackson writes a java.sql.Date with its time of day.
        boolean declaresTimeOfDay =
                timeClass == java.sql.Date.class && (format.getShape() == Shape.STRING || format.hasTimeZone());
        boolean writesMillis = EPOCH_CLASSES.contains(timeClass)
                && (format.getShape() == Shape.NUMBER_INT
                        || Objects.equals(format.getFeature(Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS), false))
                && !(timeClass == Duration.class && format.hasPattern())
                && (property == null || property.getAnnotation(JsonSerialize.class) == null);
        return new TimeDeserializer(
                contextual.getDelegatee(),
                timeClass,
                new Declaration(
                        declaresUnit,
                        declaresTimeOfDay,
                        writesMillis,
                        TimePattern.findPattern(timeClass, format, context),
                        format.hasTimeZone() ? format.getTimeZone() : null));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        try {
            return readTime(parser, context);
        } catch (RuntimeException quotesValue) {
            throw RefusedValueException.forType(parser, timeClass);
        }
    }

    private Object readTime(JsonParser parser, DeserializationContext context) throws IOException {
        boolean isStored = StoredJsonDecoder.isStored(context);
        TimePattern pattern = declaration.pattern;
        JsonParser input = pattern == null ? new SeparatorParser(parser) : parser;
        Object time = null;
        if (isStored && declaration.writesMillis && parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            // A fraction is always in seconds.
            input = new TreeTraversingParser(DecimalNode.valueOf(BigDecimal.valueOf(parser.getLongValue(), 3)));
            input.nextToken();
        } else if (parser.currentToken().isNumeric() && !declaration.hasUnit) {
            checkUnit(timeClass, parser, context);
        } else if (parser.hasToken(JsonToken.VALUE_STRING) && pattern == null) {
            time = parseText(input.getText(), parser, context);
        } else if (parser.hasToken(JsonToken.VALUE_STRING)
                && pattern != null
                && !isStored
                && !pattern.matcher().test(parser.getText().strip())) {
            throw createRefusal(timeClass, pattern, parser);
        }
        try {
            return time == null ? _delegatee.deserialize(input, context) : time;
        } catch (MismatchedInputException quotesValue) {
            if (isStored && pattern != null && timeClass == ZonedDateTime.class) {
                return parseIsoText(parser, pattern);
            }
            throw createRefusal(timeClass, pattern, parser);
        }
    }

    /** Release 0.2.0 stored a {@code ZonedDateTime} as ISO 8601 text despite its pattern. */
    private static ZonedDateTime parseIsoText(JsonParser parser, TimePattern pattern) throws IOException {
        try {
            return ZonedDateTime.parse(parser.getValueAsString(""));
        } catch (DateTimeParseException quotesValue) {
            throw createRefusal(ZonedDateTime.class, pattern, parser);
        }
    }

    private @Nullable Object parseText(String text, JsonParser parser, DeserializationContext context)
            throws IOException {
        if (declaration.hasUnit && NUMBER.matcher(text).matches()) {
            return null;
        }
        return checkAndParseText(
                text,
                declaration.hasTimeOfDay ? Date.class : timeClass,
                Objects.requireNonNullElse(declaration.zone, context.getTimeZone()),
                parser,
                context);
    }

    /** Returns null if {@code text} is left to Jackson, which reads it without a loss. */
    static @Nullable Object checkAndParseText(
            String text, Class<?> timeClass, TimeZone defaultZone, JsonParser parser, DeserializationContext context)
            throws IOException {
        Pattern droppedPart = DROPPED_PARTS.get(timeClass);
        boolean isStored = StoredJsonDecoder.isStored(context);
        if (!isStored
                && (text.isBlank()
                        || (droppedPart != null && droppedPart.matcher(text).find()))) {
            throw new RefusedValueException(parser, "the value is not a valid " + timeClass.getSimpleName());
        } else if (NUMBER.matcher(text).matches()) {
            checkUnit(timeClass, parser, context);
            return null;
        }
        try {
            return context.getConfig().getDateFormat() instanceof StdDateFormat
                    ? LegacyTimes.parseTime(timeClass, text.strip(), defaultZone)
                    : null;
        } catch (DateTimeParseException quotesValue) {
            if (!isStored) {
                throw createRefusal(timeClass, null, parser);
            }
            // Stored state has whatever text the mapper wrote.
            return null;
        }
    }

    private static void checkUnit(Class<?> timeClass, JsonParser parser, DeserializationContext context)
            throws IOException {
        if (!Objects.equals(context.getAttribute(HAS_NUMERIC_TIMES), true)
                && context.getAttribute(StoredJsonDecoder.class) == null) {
            throw new RefusedValueException(
                    parser,
                    ("the value is not a valid %s: a number has no unit. Use ISO 8601 text or a long field;"
                                    + " for milliseconds, disable READ_DATE_TIMESTAMPS_AS_NANOSECONDS")
                            .formatted(timeClass.getSimpleName()));
        }
    }

    private static RefusedValueException createRefusal(
            Class<?> timeClass, @Nullable TimePattern pattern, JsonParser parser) {
        return new RefusedValueException(
                parser,
                "the value is not a valid %s: expected %s"
                        .formatted(
                                timeClass.getSimpleName(),
                                pattern == null ? "ISO 8601 text" : "the pattern " + pattern.pattern()));
    }

    /** RFC 3339 allows a space between the date and the time, and databases export that. */
    private static final class SeparatorParser extends JsonParserDelegate {
        private static final int DATE_LENGTH = 10;

        SeparatorParser(JsonParser parser) {
            super(parser);
        }

        @Override
        public String getText() throws IOException {
            String text = delegate.getText();
            return text.indexOf(' ') == DATE_LENGTH ? text.strip().replace(' ', 'T') : text;
        }
    }
}
