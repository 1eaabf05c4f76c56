package io.keylane.api.serialization;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The formats with which successive versions of a job wrote one state. A stored value has the index of its format.
 *
 * <p>Release 0.1.0 listed each format once, so its histories do not say which version followed which. Such a history is
 * continued with its current format twice in a row, which occurs nowhere else. The order holds from there on.
 *
 * @param declaredIndex the index of the format that the running version writes
 */
public record FormatHistory(List<String> formats, int declaredIndex) {
    public static FormatHistory findFormat(List<String> formats, String declaredFormat) {
        int index = formats.lastIndexOf(declaredFormat);
        if (index < 0) {
            throw new IllegalArgumentException("formats=%s lacks format='%s'".formatted(formats, declaredFormat));
        }
        return new FormatHistory(formats, index);
    }

    /** Also finds {@link Serializer#getFormat}, which an application's wrapper of {@code declared} may store instead. */
    public static FormatHistory findFormat(List<String> formats, Serializer<?> declared) {
        String format = declared.getFormat();
        String valueFormat = declared.getValueFormat();
        return findFormat(
                formats, formats.lastIndexOf(format) > formats.lastIndexOf(valueFormat) ? format : valueFormat);
    }

    /**
     * Returns the declared fields that were removed after the version with {@code storedIndex}. A value of that version
     * must read them as absent, like one that was rewritten meanwhile.
     *
     * @param fieldLister returns the fields of a format
     */
    public Set<String> findReaddedFields(int storedIndex, Function<String, Set<String>> fieldLister) {
        int firstOrderedIndex = findFirstOrderedIndex();
        Set<String> earlierFields = new HashSet<>();
        Set<String> removedFields = new HashSet<>();
        for (int index = storedIndex; index < declaredIndex; index++) {
            Set<String> fields = fieldLister.apply(formats.get(index));
            if (index >= firstOrderedIndex) {
                earlierFields.stream().filter(field -> !fields.contains(field)).forEach(removedFields::add);
            }
            earlierFields.addAll(fields);
        }
        removedFields.retainAll(fieldLister.apply(formats.get(declaredIndex)));
        return removedFields;
    }

    /** Identifies each field by its dotted path in the format's {@link Layout}. */
    public Set<String> findReaddedFields(int storedIndex) {
        return findReaddedFields(storedIndex, FormatHistory::listFieldPaths);
    }

    /**
     * Returns the paths of all fields that were removed between their write and this version, if a value keeps the fields
     * that its version does not declare, as Protocol Buffers do. They include those of {@link #findReaddedFields(int)}.
     */
    public Set<String> findRemovedFields(int storedIndex) {
        if (storedIndex >= declaredIndex) {
            return Set.of();
        }
        // Release 0.1.0 described no fields. Its values have those of the first version that ran on a later release.
        int describedIndex = IntStream.range(storedIndex, declaredIndex)
                .filter(index -> FormatEvolution.parseStructure(formats.get(index)) != null)
                .findFirst()
                .orElse(storedIndex);
        Set<String> retainedFields = new HashSet<>(listFieldPaths(formats.get(describedIndex)));
        retainedFields.retainAll(listFieldPaths(formats.get(declaredIndex)));
        Set<String> removedFields = findReaddedFields(storedIndex);
        formats.subList(0, describedIndex + 1).stream()
                .flatMap(format -> listFieldPaths(format).stream())
                .filter(field -> !retainedFields.contains(field))
                .forEach(removedFields::add);
        return removedFields;
    }

    /** Returns whether the history shows that release 0.1.0 may have written the values of {@code storedIndex}. */
    public boolean isFromFirstRelease(int storedIndex) {
        return storedIndex < findFirstOrderedIndex();
    }

    private int findFirstOrderedIndex() {
        return IntStream.range(1, formats.size())
                .filter(index -> formats.get(index).equals(formats.get(index - 1)))
                .findFirst()
                .orElse(0);
    }

    private static Set<String> listFieldPaths(String format) {
        Layout layout = FormatEvolution.parseStructure(format);
        return layout == null ? Set.of() : layout.listFieldPaths("");
    }
}
