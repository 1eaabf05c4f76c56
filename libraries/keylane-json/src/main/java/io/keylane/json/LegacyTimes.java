package io.keylane.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.IOException;
import java.sql.Date;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Calendar;
import java.util.Locale;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the parts of {@code Calendar} and the {@code java.sql} times that Jackson drops: a calendar's offset, a
 * timestamp's nanoseconds, and a time's milliseconds. Other values have Jackson's text.
 */
@SuppressWarnings("JavaUtilDate")
final class LegacyTimes extends BeanSerializerModifier {
    /** A writer's attribute: all values have Jackson's text, as in release 0.1.0. */
    static final String DROPS_PARTS = "keylane.drops-time-parts";

    private static final long serialVersionUID = 1;
    private static final int NANOS_PER_MILLI = 1_000_000;
    private static final DateTimeFormatter DATE_TIME = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /**
     * Returns null if Jackson reads {@code text} without a loss.
     *
     * @param defaultZone applies to a text without an offset
     * @throws DateTimeParseException if {@code timeClass} cannot hold the text
     */
    static @Nullable Object parseTime(Class<?> timeClass, String text, TimeZone defaultZone) {
        if (timeClass == Date.class) {
            // Jackson reads the day in UTC and writes it in the JVM's zone, which can be the day before.
            return Date.valueOf(LocalDate.parse(text));
        } else if (timeClass == Time.class) {
            LocalTime time = LocalTime.parse(text);
            return new Time(Time.valueOf(time).getTime() + time.get(ChronoField.MILLI_OF_SECOND));
        } else if (!text.contains("T")
                || (timeClass != Timestamp.class && !Calendar.class.isAssignableFrom(timeClass))) {
            return null;
        }
        TemporalAccessor fields = DATE_TIME.parse(text);
        ZoneOffset offset = fields.query(TemporalQueries.offset());
        var time = LocalDateTime.from(fields).atZone(offset == null ? defaultZone.toZoneId() : offset);
        if (timeClass == Timestamp.class) {
            return Timestamp.from(time.toInstant());
        }
        long millis = time.toInstant().toEpochMilli();
        boolean hasDefaultOffset =
                defaultZone.getOffset(millis) == time.getOffset().getTotalSeconds() * 1000;
        Calendar calendar = Calendar.getInstance(hasDefaultOffset ? defaultZone : TimeZone.getTimeZone(time.getZone()));
        calendar.setTimeInMillis(millis);
        return calendar;
    }

    /** Returns null if Jackson writes {@code value} without a loss. */
    private static @Nullable String formatTime(Object value, TimeZone defaultZone) {
        if (value instanceof Timestamp timestamp && timestamp.getNanos() % NANOS_PER_MILLI != 0) {
            return OffsetDateTime.ofInstant(timestamp.toInstant(), defaultZone.toZoneId())
                    .format(DateTimeFormatter.ISO_OFFSET_DATE_TIME);
        } else if (value instanceof Time time && time.getTime() % 1000 != 0) {
            return time.toLocalTime()
                    .with(ChronoField.MILLI_OF_SECOND, Math.floorMod(time.getTime(), 1000))
                    .toString();
        } else if (value instanceof Calendar calendar
                && calendar.getTimeZone().getOffset(calendar.getTimeInMillis())
                        != defaultZone.getOffset(calendar.getTimeInMillis())) {
            return new StdDateFormat().withTimeZone(calendar.getTimeZone()).format(calendar.getTime());
        }
        return null;
    }

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription description, JsonSerializer<?> serializer) {
        return config.isEnabled(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
                ? serializer
                : wrapSerializer(config, description.getType(), serializer, false);
    }

    @Override
    public JsonSerializer<?> modifyKeySerializer(
            SerializationConfig config, JavaType type, BeanDescription description, JsonSerializer<?> serializer) {
        return config.isEnabled(SerializationFeature.WRITE_DATE_KEYS_AS_TIMESTAMPS)
                        || !type.isTypeOrSubTypeOf(Calendar.class)
                ? serializer
                : wrapSerializer(config, type, serializer, true);
    }

    private static JsonSerializer<?> wrapSerializer(
            SerializationConfig config, JavaType type, JsonSerializer<?> serializer, boolean isKey) {
        boolean isLegacyTime = type.hasRawClass(Timestamp.class)
                || type.hasRawClass(Time.class)
                || type.isTypeOrSubTypeOf(Calendar.class);
        return isLegacyTime && ExactBinding.isFromJackson(serializer) && config.getDateFormat() instanceof StdDateFormat
                ? new TimeSerializer(serializer, type.getRawClass(), isKey)
                : serializer;
    }

    private static final class TimeSerializer extends JsonSerializer<Object> implements ContextualSerializer {
        private final JsonSerializer<Object> delegate;
        private final Class<?> timeClass;
        private final boolean isKey;

        @SuppressWarnings("unchecked") // Jackson passes only values of timeClass.
        TimeSerializer(JsonSerializer<?> delegate, Class<?> timeClass, boolean isKey) {
            this.delegate = (JsonSerializer<Object>) delegate;
            this.timeClass = timeClass;
            this.isKey = isKey;
        }

        /** A property that declares its format is written as declared. */
        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, @Nullable BeanProperty property)
                throws JsonMappingException {
            JsonSerializer<?> contextual = provider.handlePrimaryContextualization(delegate, property);
            var format = ExactBinding.findFormat(provider, property, timeClass);
            return format.hasPattern()
                            || format.hasTimeZone()
                            || format.getShape().isNumeric()
                    ? contextual
                    : new TimeSerializer(contextual, timeClass, isKey);
        }

        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            String text = provider.getAttribute(DROPS_PARTS) != null ? null : formatTime(value, provider.getTimeZone());
            if (text == null) {
                delegate.serialize(value, generator, provider);
            } else if (isKey) {
                generator.writeFieldName(text);
            } else {
                generator.writeString(text);
            }
        }

        @Override
        public void serializeWithType(
                Object value, JsonGenerator generator, SerializerProvider provider, TypeSerializer types)
                throws IOException {
            var typeId = types.writeTypePrefix(generator, types.typeId(value, JsonToken.VALUE_STRING));
            serialize(value, generator, provider);
            types.writeTypeSuffix(generator, typeId);
        }
    }
}
