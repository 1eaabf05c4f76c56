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
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.IOException;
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

    private final Class<?> timeClass;

    TimeDeserializer(JsonDeserializer<?> delegate, Class<?> timeClass) {
        super(delegate);
        this.timeClass = timeClass;
    }

    static boolean isTimeClass(Class<?> type) {
        return TIME_CLASSES.contains(type) || Date.class.isAssignableFrom(type);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new TimeDeserializer(delegate, timeClass);
    }

    /** A property that declares a pattern or a unit is not checked. */
    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        var contextual = super.createContextual(context, property);
        var format = ExactBinding.findFormat(context, property, timeClass);
        // NUMBER_INT alone does not say whether an instant is in seconds or milliseconds.
        boolean declaresUnit = format.getFeature(Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) != null
                || (format.getShape().isNumeric()
                        && (format.getShape() != Shape.NUMBER_INT
                                || timeClass == LocalDate.class
                                || Date.class.isAssignableFrom(timeClass)));
        // With a shape or zone, Jackson writes a java.sql.Date with its time of day.
        boolean declaresTimeOfDay =
                timeClass == java.sql.Date.class && (format.getShape() == Shape.STRING || format.hasTimeZone());
        return format.hasPattern() || declaresUnit || declaresTimeOfDay ? contextual.getDelegatee() : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        JsonParser input = new SeparatorParser(parser);
        if (parser.currentToken().isNumeric()) {
            checkUnit(timeClass, parser, context);
        }
        Object time = parser.hasToken(JsonToken.VALUE_STRING)
                ? checkAndParseText(input.getText(), timeClass, parser, context)
                : null;
        try {
            return time == null ? _delegatee.deserialize(input, context) : time;
        } catch (MismatchedInputException quotesValue) {
            throw createRefusal(timeClass, parser);
        }
    }

    /** Returns null if {@code text} is left to Jackson, which reads it without a loss. */
    static @Nullable Object checkAndParseText(
            String text, Class<?> timeClass, JsonParser parser, DeserializationContext context) throws IOException {
        Pattern droppedPart = DROPPED_PARTS.get(timeClass);
        if (text.isBlank() || (droppedPart != null && droppedPart.matcher(text).find())) {
            throw new RefusedValueException(parser, "the value is not a valid " + timeClass.getSimpleName());
        } else if (NUMBER.matcher(text).matches()) {
            checkUnit(timeClass, parser, context);
            return null;
        }
        try {
            return context.getConfig().getDateFormat() instanceof StdDateFormat
                    ? LegacyTimes.parseTime(timeClass, text.strip(), context.getTimeZone())
                    : null;
        } catch (DateTimeParseException quotesValue) {
            if (context.getAttribute(StoredJsonDecoder.class) == null) {
                throw createRefusal(timeClass, parser);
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

    private static RefusedValueException createRefusal(Class<?> timeClass, JsonParser parser) {
        return new RefusedValueException(
                parser, "the value is not a valid %s: expected ISO 8601 text".formatted(timeClass.getSimpleName()));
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
