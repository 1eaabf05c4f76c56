package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonFormat.Value;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationContext;
import java.sql.Time;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Matches text strictly against a declared pattern. Jackson's own parsing turns 31 February into another day. */
record TimePattern(String pattern, Predicate<String> matcher) {
    private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'");

    /** A single X parses only the hours of an offset, which is exact if the minutes are zero. */
    private static final Pattern WHOLE_HOUR_OFFSET = Pattern.compile("([+-]\\d\\d):?00$");

    /** Returns null if neither {@code format} nor the mapper has a pattern for {@code timeClass}. */
    static @Nullable TimePattern findPattern(Class<?> timeClass, Value format, DeserializationContext context) {
        Locale locale = format.hasLocale() ? format.getLocale() : context.getLocale();
        // The pattern of a Duration is a unit, and Jackson ignores that of a Time.
        if (timeClass == Duration.class || timeClass == Time.class) {
            return null;
        } else if (timeClass.getPackageName().equals("java.time")) {
            return format.hasPattern() ? createPattern(format, matchFormatter(format.getPattern(), locale)) : null;
        }
        SimpleDateFormat dates = findDateFormat(format, context);
        if (dates == null) {
            return null;
        }
        dates.setTimeZone(format.hasTimeZone() ? format.getTimeZone() : context.getTimeZone());
        dates.setLenient(false);
        String letters = QUOTED_TEXT.matcher(dates.toPattern()).replaceAll("'");
        boolean endsWithHours = letters.endsWith("X") && !letters.endsWith("XX");
        Predicate<String> matcher = text -> matchDateFormat(
                (SimpleDateFormat) dates.clone(),
                endsWithHours ? WHOLE_HOUR_OFFSET.matcher(text).replaceFirst("$1") : text);
        if (letters.contains("Y") && !letters.contains("w")) {
            // With a week-based year, the parser ignores the month and the day.
            String description = dates.toPattern() + ", in which Y is the week-based year; a calendar date needs y";
            return createPattern(format.withPattern(description), text -> false);
        }
        String description = dates.toPattern()
                + (DateFractions.hasOtherWidth(dates)
                        ? " with 3 digits for S, since other digits may be a fraction or a count of milliseconds."
                                + " A java.time type reads a fraction, and lenient = TRUE a count"
                        : "");
        return createPattern(format.withPattern(description), matcher);
    }

    /** Returns a new instance of the declared or configured format of a {@code Date} or {@code Calendar}, or null. */
    static @Nullable SimpleDateFormat findDateFormat(Value format, DatabindContext context) {
        if (format.hasPattern()) {
            return new SimpleDateFormat(
                    format.getPattern(), format.hasLocale() ? format.getLocale() : context.getLocale());
        }
        return context.getConfig().getDateFormat() instanceof SimpleDateFormat configured
                ? (SimpleDateFormat) configured.clone()
                : null;
    }

    private static TimePattern createPattern(Value format, Predicate<String> matcher) {
        return new TimePattern(format.getPattern(), format.isLenient() ? text -> !text.isEmpty() : matcher);
    }

    private static Predicate<String> matchFormatter(String pattern, Locale locale) {
        // A strict formatter resolves the year of "yyyy" only with an era.
        DateTimeFormatter formatter = new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(pattern)
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(locale)
                .withResolverStyle(ResolverStyle.STRICT);
        return text -> {
            try {
                return formatter.parse(text) != null;
            } catch (DateTimeParseException invalid) {
                return false;
            }
        };
    }

    /** Even a strict format ignores trailing text, reads "26" for "yyyy" as the year 26, and ".5" for ".SSS" as 5 ms. */
    private static boolean matchDateFormat(SimpleDateFormat dates, String text) {
        ParsePosition position = new ParsePosition(0);
        if (dates.parse(text, position) == null || position.getIndex() < text.length()) {
            return false;
        }
        int year = dates.getCalendar().get(Calendar.YEAR);
        boolean hasShortYear = year < 1000 && !text.contains(String.format(Locale.ROOT, "%04d", year));
        return !(hasShortYear && dates.toPattern().contains("yyy")) && !DateFractions.isAmbiguous(dates, text);
    }
}
