package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonFormat.Value;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import java.io.IOException;
import java.sql.Time;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The S of a {@link SimpleDateFormat} counts milliseconds, whereas other producers write a fraction there: "05.5" is 5.005 s
 * or 5.5 s. Both meanings agree only on three digits and on zero, so input must have those, and output has three digits.
 */
@SuppressWarnings("JavaUtilDate")
final class DateFractions extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;
    private static final String MILLIS = "SSS";

    /** Group 1 is the S after the seconds, unless a number follows that fixes its width. */
    private static final Pattern FRACTION =
            Pattern.compile("^(?:[^']|'[^']*')*?s(?:[.,:]|'[.,:]')?(S++)(?![yYMLwWDdFuHkKhms])");

    static boolean hasOtherWidth(SimpleDateFormat dates) {
        Matcher fraction = FRACTION.matcher(dates.toPattern());
        return fraction.find() && !fraction.group(1).equals(MILLIS);
    }

    /** Returns whether the two meanings differ for {@code text}, which matches {@code dates}. */
    static boolean isAmbiguous(SimpleDateFormat dates, String text) {
        Matcher fraction = FRACTION.matcher(dates.toPattern());
        if (!fraction.find()) {
            return false;
        }
        var prefixFormat = (SimpleDateFormat) dates.clone();
        prefixFormat.applyPattern(dates.toPattern().substring(0, fraction.start(1)) + MILLIS);
        // Without its offset, a valid time may be one that the zone skips.
        prefixFormat.setLenient(true);
        ParsePosition position = new ParsePosition(0);
        Date time = prefixFormat.parse(text, position);
        return time != null
                && time.getTime() % 1000 != 0
                && countFinalDigits(text.substring(0, position.getIndex()))
                        != countFinalDigits(prefixFormat.format(time));
    }

    private static int countFinalDigits(String text) {
        int index = text.length();
        while (index > 0 && Character.isDigit(text.charAt(index - 1))) {
            index--;
        }
        return text.length() - index;
    }

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription description, JsonSerializer<?> serializer) {
        Class<?> type = description.getBeanClass();
        boolean isDate =
                (Date.class.isAssignableFrom(type) && type != Time.class) || Calendar.class.isAssignableFrom(type);
        return isDate
                        && (ExactBinding.isFromJackson(serializer)
                                || serializer.getClass().getEnclosingClass() == LegacyTimes.class)
                ? new FractionSerializer(serializer, type, null)
                : serializer;
    }

    private static final class FractionSerializer extends JsonSerializer<Object> implements ContextualSerializer {
        private final JsonSerializer<Object> original;
        private final Class<?> timeClass;
        private final @Nullable SimpleDateFormat threeDigitFormat;

        @SuppressWarnings("unchecked") // Jackson passes only values of timeClass.
        FractionSerializer(
                JsonSerializer<?> original, Class<?> timeClass, @Nullable SimpleDateFormat threeDigitFormat) {
            this.original = (JsonSerializer<Object>) original;
            this.timeClass = timeClass;
            this.threeDigitFormat = threeDigitFormat;
        }

        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, @Nullable BeanProperty property)
                throws JsonMappingException {
            JsonSerializer<?> contextual = provider.handlePrimaryContextualization(original, property);
            // Jackson writes a Timestamp with the overrides of Date, and each calendar with those of Calendar.
            Class<?> formatClass = Calendar.class.isAssignableFrom(timeClass)
                    ? Calendar.class
                    : timeClass == java.sql.Date.class ? timeClass : Date.class;
            Value format = ExactBinding.findFormat(provider, property, formatClass);
            boolean declaresText = format.hasPattern()
                    || format.hasLocale()
                    || format.hasTimeZone()
                    || format.getShape() == Shape.STRING;
            // Without a declaration, Jackson writes only the day of a java.sql.Date.
            boolean isText = !format.getShape().isNumeric()
                    && (declaresText
                            || (timeClass != java.sql.Date.class
                                    && !provider.isEnabled(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)));
            SimpleDateFormat dates =
                    isText && !format.isLenient() ? TimePattern.findDateFormat(format, provider) : null;
            if (dates == null || !hasOtherWidth(dates)) {
                return contextual;
            }
            if (format.hasTimeZone() || format.hasPattern()) {
                dates.setTimeZone(format.hasTimeZone() ? format.getTimeZone() : provider.getTimeZone());
            }
            dates.applyPattern(FRACTION.matcher(dates.toPattern())
                    .replaceFirst(
                            match -> Matcher.quoteReplacement(match.group().substring(0, match.start(1)) + MILLIS)));
            return new FractionSerializer(contextual, timeClass, dates);
        }

        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            if (threeDigitFormat == null || provider.getAttribute(ZonedPatterns.KEEPS_JACKSON_TEXT) != null) {
                original.serialize(value, generator, provider);
            } else {
                Date time = value instanceof Calendar calendar ? calendar.getTime() : (Date) value;
                generator.writeString(((SimpleDateFormat) threeDigitFormat.clone()).format(time));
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
