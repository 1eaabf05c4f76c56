package io.keylane.api.serialization;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parsed format of a record or of one of its components, as {@link CodecCompiler} writes it.
 *
 * <pre>
 * type: base, followed by ! for a reference that is never null
 * base: record(NAME:type,...) | enum(NAME,...) | List&lt;type&gt; | Map&lt;type,type&gt; | a scalar, with ? for a box
 * </pre>
 *
 * @param kind {@code record}, {@code enum}, {@code List}, {@code Map} or the name of a scalar
 * @param names the components of a record or the constants of an enum
 * @param children the types of a record's components, or the type arguments
 */
public record Layout(String kind, boolean isNullable, List<String> names, List<Layout> children) {
    /** Starts the name of a record's field that describes one of its subtypes. Stored values may have any subtype. */
    public static final String SUBTYPE_PREFIX = "%=";

    private static final Set<String> PRIMITIVES =
            Set.of("boolean", "byte", "short", "char", "int", "long", "float", "double");

    /** Returns null unless {@code format} is that of a record serializer. */
    static @Nullable Layout parseRecordFormat(String format) {
        return format.startsWith("record(") ? parseFormat(format) : null;
    }

    /** Returns null unless {@code format} is a {@code type}. */
    static @Nullable Layout parseFormat(String format) {
        Parser parser = new Parser(format);
        Layout layout = parser.parseType();
        return parser.isValid && parser.position == format.length() ? layout : null;
    }

    /** Returns the dotted names of all fields at any depth, each after {@code prefix}. */
    Set<String> listFieldPaths(String prefix) {
        Set<String> paths = new HashSet<>();
        for (int index = 0; index < children.size(); index++) {
            if (!names.isEmpty()) {
                paths.add(prefix + names.get(index));
            }
            paths.addAll(children.get(index).listFieldPaths(getChildPrefix(prefix, index)));
        }
        return paths;
    }

    /** The key and the value of a map may have fields of the same name. */
    private String getChildPrefix(String prefix, int index) {
        if (!names.isEmpty()) {
            return prefix + names.get(index) + ".";
        }
        return kind.equals("Map") && index == 0 ? prefix + "<key>." : prefix;
    }

    Layout withoutSubtypes() {
        return new Layout(
                kind,
                isNullable,
                names.stream().filter(name -> !name.startsWith(SUBTYPE_PREFIX)).toList(),
                IntStream.range(0, children.size())
                        .filter(index -> names.isEmpty() || !names.get(index).startsWith(SUBTYPE_PREFIX))
                        .mapToObj(index -> children.get(index).withoutSubtypes())
                        .toList());
    }

    /** Returns this layout with the fields at {@code paths} renamed, so that they match no declared field. */
    Layout withHiddenFields(Set<String> paths, String prefix) {
        return new Layout(
                kind,
                isNullable,
                names.stream()
                        .map(name -> paths.contains(prefix + name) ? "-" + name : name)
                        .toList(),
                IntStream.range(0, children.size())
                        .mapToObj(index -> children.get(index).withHiddenFields(paths, getChildPrefix(prefix, index)))
                        .toList());
    }

    boolean isPrimitive() {
        return PRIMITIVES.contains(kind);
    }

    private static final class Parser {
        private static final String DELIMITERS = "(),:<>!";

        private final String text;
        private int position;
        private boolean isValid = true;

        Parser(String text) {
            this.text = text;
        }

        Layout parseType() {
            String kind = parseName();
            List<String> names = new ArrayList<>();
            List<Layout> children = new ArrayList<>();
            if (skipIfNext('(')) {
                while (isValid && !skipIfNext(')')) {
                    names.add(parseName());
                    if (skipIfNext(':')) {
                        children.add(parseType());
                    }
                    skipIfNext(',');
                }
                isValid &= children.size() == (kind.equals("record") ? names.size() : 0);
            } else if (skipIfNext('<')) {
                while (isValid && !skipIfNext('>')) {
                    children.add(parseType());
                    skipIfNext(',');
                }
            }
            return new Layout(kind, !skipIfNext('!') && !PRIMITIVES.contains(kind), names, children);
        }

        private String parseName() {
            int start = position;
            while (position < text.length() && DELIMITERS.indexOf(text.charAt(position)) < 0) {
                position++;
            }
            isValid &= position > start;
            return text.substring(start, position);
        }

        private boolean skipIfNext(char character) {
            boolean isNext = position < text.length() && text.charAt(position) == character;
            position += isNext ? 1 : 0;
            return isNext;
        }
    }
}
