package io.keylane.api.serialization;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds to the structure of a {@link ResolvingFormat} whatever else gives its bytes their meaning, such as the pattern of
 * a date. Releases before 0.3.0 stored no annotations, so they are compared only if both roots have {@link #markRoot}.
 *
 * <pre>
 * annotated type: %@NAME=VALUE&lt;type&gt; | %@NAME=VALUE&lt;type,enum(CONSTANT,...)&gt;
 * </pre>
 *
 * <p>Unless its constant says otherwise, an annotation must keep its value, and may only gain constants.
 */
public final class FormatAnnotations {
    /** Marks a collection that drops repeated elements. It may be removed, but not added. */
    public static final String SET = "set";

    /** Begins the name of a declaration that refuses or drops a part of a value. It may be removed, but not added. */
    public static final String LOSS_PREFIX = "restricted-";

    /** Marks a field that may be neither null nor absent, so it cannot be added either. */
    public static final String MANDATORY = LOSS_PREFIX + "presence";

    /** Its constants are the stored field names that a declared field also reads. */
    public static final String ALIASES = "aliases";

    /** Names a group of fields of which only one can be set. It may join only fields that were not stored together. */
    public static final String ONEOF = "oneof";

    /**
     * Its value is the type id that a value of exactly the declared class has, or empty. Its constants are the other ids
     * that the declaration reads, or {@link #ANY_TYPE_ID}. A stored id must remain readable.
     */
    public static final String TYPE_IDS = "type-ids";

    public static final String ANY_TYPE_ID = "*";

    private static final String PREFIX = "%@";
    private static final String ROOT = "root";

    /** The Avro types that read each value of another one unchanged. */
    private static final Map<String, Set<String>> PROMOTIONS =
            Map.of("INT", Set.of("LONG", "DOUBLE"), "FLOAT", Set.of("DOUBLE"), "STRING", Set.of("BYTES"));

    /** A type without its outermost annotations, whose values and constants are mapped by name. */
    record AnnotatedType(Layout type, Map<String, String> values, Map<String, List<String>> constants) {
        static AnnotatedType unwrapType(Layout layout) {
            Map<String, String> values = new HashMap<>();
            Map<String, List<String>> constants = new HashMap<>();
            for (; layout.kind().startsWith(PREFIX); layout = layout.children().get(0)) {
                String[] parts = layout.kind().substring(PREFIX.length()).split("=", 2);
                values.put(parts[0], parts[1]);
                if (layout.children().size() > 1) {
                    constants.put(parts[0], layout.children().get(1).names());
                }
            }
            return new AnnotatedType(layout, values, constants);
        }

        List<String> getConstants(String name) {
            return constants.getOrDefault(name, List.of());
        }
    }

    private final boolean comparesValues;

    private FormatAnnotations(boolean comparesValues) {
        this.comparesValues = comparesValues;
    }

    /** Declares that {@code structure} has all annotations that apply to it. */
    public static String markRoot(String structure) {
        return annotateType(structure, ROOT, "");
    }

    public static String annotateType(String type, String name, String value) {
        return "%s%s=%s<%s>".formatted(PREFIX, name, ResolvingFormat.escapeName(value), type);
    }

    public static String annotateType(String type, String name, String value, Collection<String> constants) {
        return annotateType(
                constants.stream()
                        .map(ResolvingFormat::escapeName)
                        .collect(Collectors.joining(",", type + ",enum(", ")")),
                name,
                value);
    }

    static boolean hasMarkedRoot(ResolvingFormat format) {
        return format.structure().startsWith(PREFIX + ROOT + "=");
    }

    static Layout removeAnnotations(Layout layout) {
        if (layout.kind().startsWith(PREFIX)) {
            Layout type = removeAnnotations(layout.children().get(0));
            return new Layout(type.kind(), layout.isNullable() && type.isNullable(), type.names(), type.children());
        }
        return new Layout(
                layout.kind(),
                layout.isNullable(),
                layout.names(),
                layout.children().stream()
                        .map(FormatAnnotations::removeAnnotations)
                        .toList());
    }

    /** Requires structures that are compatible without their annotations. Throws as {@code checkReadable} does. */
    static void checkAnnotations(ResolvingFormat stored, ResolvingFormat declared) {
        // An encoding that marks no root has only aliases, which need no annotation of the stored format.
        if (hasMarkedRoot(stored) || !hasMarkedRoot(declared)) {
            new FormatAnnotations(hasMarkedRoot(declared))
                    .checkType(
                            Objects.requireNonNull(Layout.parseFormat(stored.structure())),
                            Objects.requireNonNull(Layout.parseFormat(declared.structure())),
                            "");
        }
    }

    private void checkType(Layout storedLayout, Layout declaredLayout, String path) {
        AnnotatedType stored = AnnotatedType.unwrapType(storedLayout);
        AnnotatedType declared = AnnotatedType.unwrapType(declaredLayout);
        if (comparesValues) {
            checkValues(stored, declared, path);
            checkTypeId(stored, declared, path);
        }
        if (!stored.type.kind().equals(declared.type.kind())) {
            return;
        } else if (stored.type.kind().equals("record")) {
            checkFields(stored.type, declared.type, path.isEmpty() ? "" : path + ".");
            return;
        }
        int childCount =
                Math.min(stored.type.children().size(), declared.type.children().size());
        for (int index = 0; index < childCount; index++) {
            checkType(
                    stored.type.children().get(index), declared.type.children().get(index), path);
        }
    }

    private static void checkValues(AnnotatedType stored, AnnotatedType declared, String path) {
        Set<String> names = new TreeSet<>(stored.values.keySet());
        names.addAll(declared.values.keySet());
        names.removeAll(declared.values.containsKey(SET) ? Set.of(ALIASES, ONEOF) : Set.of(ALIASES, ONEOF, SET));
        names.removeIf(
                name -> name.equals(TYPE_IDS) || (name.startsWith(LOSS_PREFIX) && !declared.values.containsKey(name)));
        names.forEach(name -> checkValue(stored, declared, name, path));
    }

    static void checkValue(AnnotatedType stored, AnnotatedType declared, String name, String path) {
        if (!Objects.equals(stored.values.get(name), declared.values.get(name))) {
            throw Conversion.createConflict(
                    path,
                    "is stored %s, but declared %s"
                            .formatted(describeValue(stored, name), describeValue(declared, name)));
        }
        for (String constant : stored.getConstants(name)) {
            if (!declared.getConstants(name).contains(constant)) {
                throw Conversion.createConflict(path, "lacks the stored enum constant " + constant);
            }
        }
    }

    private static void checkTypeId(AnnotatedType stored, AnnotatedType declared, String path) {
        String typeId = stored.values.getOrDefault(TYPE_IDS, "");
        List<String> otherIds = declared.getConstants(TYPE_IDS);
        if (!typeId.isEmpty()
                && declared.values.containsKey(TYPE_IDS)
                && !typeId.equals(declared.values.get(TYPE_IDS))
                && !otherIds.contains(typeId)
                && !otherIds.contains(ANY_TYPE_ID)) {
            throw Conversion.createConflict(
                    path,
                    "is stored with the type id '%s', which no declared class has"
                            .formatted(ResolvingFormat.unescapeName(typeId)));
        }
    }

    private static String describeValue(AnnotatedType type, String name) {
        String value = type.values.get(name);
        return value == null ? "without " + name : "with %s='%s'".formatted(name, ResolvingFormat.unescapeName(value));
    }

    private void checkFields(Layout stored, Layout declared, String prefix) {
        Map<String, Integer> storedIndexesByOneof = new HashMap<>();
        for (int index = 0; index < declared.names().size(); index++) {
            String name = declared.names().get(index);
            Layout field = declared.children().get(index);
            int storedIndex = stored.names().indexOf(name);
            checkSingleSource(stored, declared, index, prefix + name);
            if (storedIndex < 0 && AnnotatedType.unwrapType(field).values.containsKey(MANDATORY)) {
                throw Conversion.createConflict(prefix + name, "is absent from stored values, so it must accept null");
            } else if (storedIndex < 0) {
                checkAliases(stored, declared, field, prefix + name);
                continue;
            }
            checkType(stored.children().get(storedIndex), field, prefix + name);
            String oneof = AnnotatedType.unwrapType(field).values.get(ONEOF);
            Integer otherIndex = oneof == null ? null : storedIndexesByOneof.put(oneof, storedIndex);
            if (otherIndex != null && !areExclusive(stored, storedIndex, otherIndex)) {
                throw Conversion.createConflict(
                        prefix + name,
                        "may be stored together with field='%s%s', but is declared in one oneof with it"
                                .formatted(prefix, stored.names().get(otherIndex)));
            }
        }
    }

    private static boolean areExclusive(Layout record, int firstIndex, int secondIndex) {
        String oneof = AnnotatedType.unwrapType(record.children().get(firstIndex))
                .values
                .get(ONEOF);
        return oneof != null
                && oneof.equals(AnnotatedType.unwrapType(record.children().get(secondIndex))
                        .values
                        .get(ONEOF));
    }

    /** Of two stored fields that one declared field reads, one would replace the other. */
    private void checkSingleSource(Layout stored, Layout declared, int index, String path) {
        String name = declared.names().get(index);
        boolean isStored = stored.names().contains(name);
        List<String> sources = Stream.concat(
                        Stream.of(name),
                        AnnotatedType.unwrapType(declared.children().get(index)).getConstants(ALIASES).stream()
                                .filter(alias -> !declared.names().contains(alias)))
                .filter(stored.names()::contains)
                .toList();
        // Avro, which marks no root, reads a stored field of the same name without its aliases.
        if (sources.size() > 1 && (comparesValues || !isStored)) {
            throw Conversion.createConflict(
                    path, "would read each of the stored fields %s; remove an alias".formatted(sources));
        }
    }

    private void checkAliases(Layout stored, Layout declared, Layout field, String path) {
        for (String alias : AnnotatedType.unwrapType(field).getConstants(ALIASES)) {
            int storedIndex = stored.names().indexOf(alias);
            if (storedIndex < 0) {
                continue;
            } else if (declared.names().contains(alias)) {
                throw Conversion.createConflict(path, "has the alias '%s', which is another field".formatted(alias));
            }
            Layout storedField = stored.children().get(storedIndex);
            String aliasPath = "%s (alias %s)".formatted(path, alias);
            checkPromotion(removeAnnotations(storedField), removeAnnotations(field), aliasPath);
            checkType(storedField, field, aliasPath);
        }
    }

    /** An alias is the only way to promote the type of an Avro field, or to make it optional. */
    private static void checkPromotion(Layout stored, Layout declared, String path) {
        if (stored.kind().equals("UNION")) {
            stored.children().forEach(branch -> checkPromotion(branch, declared, path));
        } else if (declared.kind().equals("UNION")) {
            Layout branch = declared.children().stream()
                    .filter(candidate -> candidate.kind().equals(stored.kind()) || isPromotion(stored, candidate))
                    .findFirst()
                    .orElseThrow(() -> Conversion.createConflict(path, "lacks the stored type " + stored.kind()));
            checkPromotion(stored, branch, path);
        } else if (Set.of("ARRAY", "MAP").contains(stored.kind())
                && stored.kind().equals(declared.kind())) {
            checkPromotion(stored.children().get(0), declared.children().get(0), path);
        } else if (!isPromotion(stored, declared)) {
            ResolvingFormat.checkType(stored, declared, path);
        }
    }

    private static boolean isPromotion(Layout stored, Layout declared) {
        return PROMOTIONS.getOrDefault(stored.kind(), Set.of()).contains(declared.kind());
    }
}
