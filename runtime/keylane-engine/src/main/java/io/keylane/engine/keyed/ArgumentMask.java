package io.keylane.engine.keyed;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Replaces the value of each argument in a message by its number, as in {@code --api-key=<argument 2>}, because any may be a credential.
 * A short value or a part of a value may also be a word of the message, so it is replaced only after a quote or a separator,
 * or beside an adjacent argument.
 */
public final class ArgumentMask {
    private static final int MAX_SHORT_VALUE_LENGTH = 3;
    private static final Pattern OPTION_NAME = Pattern.compile("(--[A-Za-z][\\w.-]*|-[A-Za-z]|--$)(=|$)");
    private static final Pattern PART_SEPARATOR = Pattern.compile("[\\s=:,;@/?&'\"]+");
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+");
    private static final String HIDDEN_TEXT = "<hidden>";
    private static final Pattern REPEATED_HIDDEN_TEXT =
            Pattern.compile(HIDDEN_TEXT + "[^\\p{L}\\p{N}\\n]*?(?=" + HIDDEN_TEXT + ")");
    private static final String PLACEHOLDER = "<argument \\d+>";
    private static final String WORD_BOUNDARY = "(?:(?<![\\p{L}\\p{N}])|(?![\\p{L}\\p{N}]))";
    private static final String DELIMITER = "[^\\p{L}\\p{N}]{1,4}";

    /** A text after a quote or an operator, or an element of a list that no word follows. */
    private static final String QUOTED_TEXT =
            "(?<=[=:@'\"\\[])%1$s" + WORD_BOUNDARY + "|(?<=[,:] )%1$s(?! ?[\\p{L}\\p{N}])";

    private final List<String> arguments;
    private final Map<String, Integer> argumentNumbersByText = new HashMap<>();
    private final Set<String> longValues = new HashSet<>();
    private final List<String> joinedValuePatterns = new ArrayList<>();

    public ArgumentMask(List<String> arguments) {
        this.arguments = arguments;
        for (int index = 0; index < arguments.size(); index++) {
            String value = parseValue(arguments.get(index));
            addValue(value, index + 1);
            if (!value.isEmpty() && value.length() <= MAX_SHORT_VALUE_LENGTH) {
                addJoinedValuePatterns(value, index);
            }
            // The value may be a property.
            addValue(value.substring(value.indexOf('=') + 1), index + 1);
            for (String part : PART_SEPARATOR.split(value, -1)) {
                argumentNumbersByText.putIfAbsent(part, index + 1);
            }
        }
        argumentNumbersByText.remove("");
    }

    public String maskValues(String message) {
        String alternatives = argumentNumbersByText.keySet().stream()
                .sorted(Comparator.comparingInt(String::length).reversed())
                .map(text -> longValues.contains(text)
                        ? "|" + quoteWord(text)
                        : "|" + QUOTED_TEXT.formatted(Pattern.quote(text)))
                .collect(Collectors.joining());
        Pattern pattern = Pattern.compile(PLACEHOLDER + alternatives + String.join("", joinedValuePatterns));
        return pattern.matcher(message).replaceAll(match -> {
            Integer number = argumentNumbersByText.get(match.group());
            return number == null ? match.group() : "<argument " + number + ">";
        });
    }

    /**
     * Masks {@code message}, which describes an exception of a job's or library's code. That code may have transformed an argument in any way,
     * so only its own constants remain, and the placeholders of unchanged arguments.
     */
    public String maskDerivedText(String message, Throwable exception, ClassLoader jobLoader) {
        if (arguments.isEmpty() || RedactedException.isThrownByKeylane(exception)) {
            return maskValues(message);
        }
        Set<String> literals = CodeLiterals.collectLiterals(exception, jobLoader);
        // Single characters could spell an argument.
        literals.removeIf(literal -> literal.length() <= 1);
        literals.addAll(List.of("Caused by", "0", "1", String.valueOf(arguments.size())));
        BitSet isKnown = new BitSet();
        literals.forEach(literal -> markOccurrences(message, literal, true, isKnown));
        for (String argument : arguments) {
            String value = parseValue(argument);
            String optionName = argument.substring(0, argument.length() - value.length());
            markOccurrences(message, value, false, isKnown);
            markOccurrences(message, optionName.replace("=", ""), false, isKnown);
        }
        String masked =
                WORD.matcher(message).replaceAll(word -> isKnown.get(word.start()) ? word.group() : HIDDEN_TEXT);
        return maskValues(REPEATED_HIDDEN_TEXT.matcher(masked).replaceAll(""));
    }

    /** Marks the whole words of each occurrence of {@code text}. One that begins or ends within a word needs {@code acceptsAffix}. */
    private static void markOccurrences(String message, String text, boolean acceptsAffix, BitSet isKnown) {
        if (text.isEmpty()) {
            return;
        }
        for (int index = message.indexOf(text); index >= 0; index = message.indexOf(text, index + 1)) {
            int start = index;
            int end = index + text.length();
            while (start < end && splitsWord(message, start)) {
                start++;
            }
            while (start < end && splitsWord(message, end)) {
                end--;
            }
            if (acceptsAffix || end - start == text.length()) {
                isKnown.set(start, end);
            }
        }
    }

    private static boolean splitsWord(String text, int index) {
        return index > 0
                && index < text.length()
                && Character.isLetterOrDigit(text.codePointBefore(index))
                && Character.isLetterOrDigit(text.codePointAt(index));
    }

    /**
     * Masks a message that names a path or a topic, as those of Keylane's connectors do. It keeps the values that are neither a property nor a
     * URL, unless the job has passed their option's name too.
     */
    public String maskValuesExceptNames(String message) {
        return new ArgumentMask(arguments.stream()
                        .map(argument -> {
                            String quotedText = message.contains(argument) ? argument : parseValue(argument);
                            return quotedText.contains("=") || quotedText.contains(":") ? argument : "";
                        })
                        .toList())
                .maskValues(message);
    }

    private static String parseValue(String argument) {
        Matcher name = OPTION_NAME.matcher(argument);
        return name.lookingAt() ? argument.substring(name.end()) : argument;
    }

    /** Adds alternatives that match the {@code value} of the argument at {@code index} where a message has joined the arguments. */
    private void addJoinedValuePatterns(String value, int index) {
        String argument = arguments.get(index);
        String previousArgument = index > 0 ? arguments.get(index - 1) : "";
        String prefix = argument.equals(value)
                ? previousArgument
                : argument.substring(0, argument.length() - value.length() - 1);
        String suffix = index + 1 < arguments.size() ? arguments.get(index + 1) : "";
        if (!prefix.isEmpty()) {
            joinedValuePatterns.add("|(?<=" + quoteWord(prefix) + DELIMITER + ")" + quoteWord(value));
        }
        if (!suffix.isEmpty()) {
            joinedValuePatterns.add("|" + quoteWord(value) + "(?=" + DELIMITER + quoteWord(suffix) + ")");
        }
    }

    private static String quoteWord(String text) {
        return WORD_BOUNDARY + Pattern.quote(text) + WORD_BOUNDARY;
    }

    private void addValue(String value, int argumentNumber) {
        argumentNumbersByText.put(value, argumentNumber);
        if (value.length() > MAX_SHORT_VALUE_LENGTH) {
            longValues.add(value);
        }
    }
}
