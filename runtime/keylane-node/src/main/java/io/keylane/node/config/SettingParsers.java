package io.keylane.node.config;

import io.keylane.api.connector.LocalPaths;
import io.keylane.protocol.NodeEndpoint;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers for {@link Setting}. Each throws {@link IllegalArgumentException} with the constraint that the text breaks. */
public final class SettingParsers {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,19}(?:\\.[0-9]{1,9})?)\\h*([a-zA-Z]+)");
    private static final Pattern AMBIGUOUS_SIZE = Pattern.compile("([0-9.]+)\\h*([KMGT])B?");
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final Pattern ENDPOINT = Pattern.compile("([^@]+)@(?:\\[([^\\]]+)]|([^:@\\s]+)):([^:]+)");
    private static final Map<String, Long> BYTE_UNITS = Map.of(
            "b", 1L, "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30, "tib", 1L << 40, "ki", 1L << 10, "mi", 1L << 20,
            "gi", 1L << 30, "ti", 1L << 40);
    private static final Map<String, Long> NANOSECOND_UNITS = Map.of(
            "us", TimeUnit.MICROSECONDS.toNanos(1),
            "ms", TimeUnit.MILLISECONDS.toNanos(1),
            "s", TimeUnit.SECONDS.toNanos(1),
            "m", TimeUnit.MINUTES.toNanos(1),
            "min", TimeUnit.MINUTES.toNanos(1),
            "h", TimeUnit.HOURS.toNanos(1),
            "d", TimeUnit.DAYS.toNanos(1));

    private SettingParsers() {}

    /** Parses a size such as {@code 128MiB} or {@code 128Mi} into bytes. */
    public static long parseByteSize(String text) {
        Matcher ambiguous = AMBIGUOUS_SIZE.matcher(text.toUpperCase(Locale.ROOT));
        if (ambiguous.matches()) {
            throw new IllegalArgumentException("the unit may be decimal or binary; write %s%siB"
                    .formatted(ambiguous.group(1), ambiguous.group(2)));
        }
        return parseQuantity(text, BYTE_UNITS, "a size with unit B, KiB, MiB, GiB or TiB, such as 128MiB");
    }

    /** Parses a duration such as {@code 100ms}. */
    public static Duration parseDuration(String text) {
        return Duration.ofNanos(
                parseQuantity(text, NANOSECOND_UNITS, "a duration with unit us, ms, s, min, h or d, such as 100ms"));
    }

    /** Returns a parser of the sizes from {@code minText} to {@code maxText}, such as {@code "1MiB"}. */
    public static Function<String, Long> createByteSizeParser(String minText, String maxText) {
        return createRangeParser(SettingParsers::parseByteSize, minText, maxText);
    }

    /** Returns a parser of the durations from {@code minText} to {@code maxText}, such as {@code "1ms"}. */
    public static Function<String, Duration> createDurationParser(String minText, String maxText) {
        return createRangeParser(SettingParsers::parseDuration, minText, maxText);
    }

    /** Returns a parser of the integers from {@code min} to {@code max}. */
    public static Function<String, Integer> createIntParser(int min, int max) {
        return text -> {
            if (text.matches("-?[0-9]{1,18}")) {
                long value = Long.parseLong(text);
                if (value >= min && value <= max) {
                    return (int) value;
                }
            }
            throw new IllegalArgumentException("expected an integer from %d to %d".formatted(min, max));
        };
    }

    /** Returns a parser that maps {@code keyword}, such as {@code auto}, to empty and other text with {@code parser}. */
    public static <T> Function<String, Optional<T>> createOptionalParser(String keyword, Function<String, T> parser) {
        return text -> {
            try {
                return text.equalsIgnoreCase(keyword) ? Optional.empty() : Optional.of(parser.apply(text));
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException(exception.getMessage() + ", or " + keyword, exception);
            }
        };
    }

    public static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        };
    }

    public static String parseNonEmptyText(String text) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("expected a non-empty value");
        }
        return text;
    }

    /** Parses a node name, which is safe in file names, URLs and log lines. */
    public static String parseName(String text) {
        if (!NAME.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "expected a name of 1 to 64 ASCII letters, digits, '.', '_' or '-' that starts with a letter or digit");
        }
        return text;
    }

    /** Parses a path. {@link ConfigurationFile} resolves a relative one against the directory of its file. */
    public static Path parsePath(String text) {
        return LocalPaths.parsePath(parseNonEmptyText(text));
    }

    /** Parses {@code name@host:port,...}; an IPv6 host is in brackets. */
    public static List<NodeEndpoint> parseEndpoints(String text) {
        Map<String, NodeEndpoint> endpoints = new LinkedHashMap<>();
        for (String element : text.split(",", -1)) {
            Matcher matcher = ENDPOINT.matcher(element.strip());
            if (!matcher.matches()) {
                throw new IllegalArgumentException("expected name@host:port, but found '%s'".formatted(element));
            }
            String name = parseName(matcher.group(1));
            String host = matcher.group(2) != null ? matcher.group(2) : matcher.group(3);
            int port = createIntParser(1, 65535).apply(matcher.group(4));
            if (endpoints.put(name, new NodeEndpoint(name, host, port)) != null) {
                throw new IllegalArgumentException("expected distinct names, but %s occurs twice".formatted(name));
            }
        }
        return List.copyOf(endpoints.values());
    }

    private static <T extends Comparable<T>> Function<String, T> createRangeParser(
            Function<String, T> parser, String minText, String maxText) {
        T min = parser.apply(minText);
        T max = parser.apply(maxText);
        return text -> {
            T value = parser.apply(text);
            if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
                throw new IllegalArgumentException("expected a value from %s to %s".formatted(minText, maxText));
            }
            return value;
        };
    }

    private static long parseQuantity(String text, Map<String, Long> units, String expectedForm) {
        if (text.equals("0")) {
            return 0;
        }
        Matcher matcher = QUANTITY.matcher(text);
        Long unit = matcher.matches() ? units.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
        if (unit == null) {
            throw new IllegalArgumentException("expected " + expectedForm);
        }
        BigInteger value = new BigDecimal(matcher.group(1))
                .multiply(BigDecimal.valueOf(unit))
                .toBigInteger();
        if (value.bitLength() >= Long.SIZE) {
            throw new IllegalArgumentException("expected a value that fits a 64-bit integer");
        }
        return value.longValue();
    }
}
