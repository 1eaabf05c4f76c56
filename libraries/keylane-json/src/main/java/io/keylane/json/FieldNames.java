package io.keylane.json;

/** Recognizes two spellings of one field name. It allocates nothing, since it runs for each ignored field. */
final class FieldNames {
    /** Shorter names that differ in one letter, such as id and bid, are usually different words. */
    private static final int MIN_MISSPELLED_LENGTH = 6;

    private static final char END = 0;

    private FieldNames() {}

    /** Ignores case and separators, and in long names also one missing letter or two transposed ones. */
    static boolean areSimilar(String first, String second) {
        return matchSuffixes(first, 0, second, 0, Math.max(first.length(), second.length()) >= MIN_MISSPELLED_LENGTH);
    }

    private static boolean matchSuffixes(
            String first, int firstIndex, String second, int secondIndex, boolean allowsTypo) {
        while (true) {
            char left = getLowerCase(first, firstIndex);
            char right = getLowerCase(second, secondIndex);
            if (isSeparator(left)) {
                firstIndex++;
            } else if (isSeparator(right)) {
                secondIndex++;
            } else if (left != right) {
                return allowsTypo && matchAfterTypo(first, firstIndex, second, secondIndex);
            } else if (left == END) {
                return true;
            } else {
                firstIndex++;
                secondIndex++;
            }
        }
    }

    private static boolean matchAfterTypo(String first, int firstIndex, String second, int secondIndex) {
        char left = getLowerCase(first, firstIndex);
        char right = getLowerCase(second, secondIndex);
        boolean isTransposed = Character.isLetter(left)
                && left == getLowerCase(second, secondIndex + 1)
                && right == getLowerCase(first, firstIndex + 1);
        return (Character.isLetter(left) && matchSuffixes(first, firstIndex + 1, second, secondIndex, false))
                || (Character.isLetter(right) && matchSuffixes(first, firstIndex, second, secondIndex + 1, false))
                || (isTransposed && matchSuffixes(first, firstIndex + 2, second, secondIndex + 2, false));
    }

    private static char getLowerCase(String name, int index) {
        return index < name.length() ? Character.toLowerCase(name.charAt(index)) : END;
    }

    private static boolean isSeparator(char character) {
        return character == '_' || character == '-' || character == ' ';
    }
}
