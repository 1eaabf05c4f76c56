package io.keylane.engine.keyed;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the texts of an exception's message that are constants of the code, and so cannot be derived from any input. */
final class CodeLiterals {
    /** A placeholder of a string concatenation, of {@code String.format}, or of {@code MessageFormat}. */
    private static final Pattern PLACEHOLDER = Pattern.compile("[\\x01\\x02]|%[\\d$,.+#(-]*[a-zA-Z]|\\{\\d*}");

    private static final int UTF8_TAG = 1;
    private static final int INTEGER_TAG = 3;
    private static final int LONG_TAG = 5;
    private static final int DOUBLE_TAG = 6;

    /** The size of each other constant, by its tag (JVM specification, section 4.4). */
    private static final int[] CONSTANT_BYTES = {0, 0, 0, 4, 4, 8, 8, 2, 2, 4, 4, 4, 4, 0, 0, 3, 2, 4, 4, 2, 2};

    private CodeLiterals() {}

    /** Returns the names of the classes of {@code exception} and its causes, and the constants of those and of their stack frames. */
    static Set<String> collectLiterals(Throwable exception, ClassLoader jobLoader) {
        Set<String> classNames = new HashSet<>();
        Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Throwable cause = exception; cause != null && visited.add(cause); cause = cause.getCause()) {
            classNames.add(cause.getClass().getName());
            Arrays.stream(cause.getStackTrace()).forEach(frame -> classNames.add(frame.getClassName()));
        }
        Set<String> literals = new HashSet<>(classNames);
        for (String className : classNames) {
            try (InputStream file = jobLoader.getResourceAsStream(className.replace('.', '/') + ".class")) {
                if (file != null) {
                    readConstants(new DataInputStream(file), literals);
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return literals;
    }

    private static void readConstants(DataInputStream classFile, Set<String> literals) throws IOException {
        classFile.skipNBytes(Long.BYTES);
        int slotCount = classFile.readUnsignedShort();
        for (int slot = 1; slot < slotCount; slot++) {
            int tag = classFile.readUnsignedByte();
            if (tag == UTF8_TAG) {
                PLACEHOLDER
                        .splitAsStream(classFile.readUTF())
                        .map(String::strip)
                        .forEach(literals::add);
            } else if (tag == INTEGER_TAG || tag == LONG_TAG) {
                literals.add(String.valueOf(tag == LONG_TAG ? classFile.readLong() : classFile.readInt()));
            } else {
                classFile.skipNBytes(CONSTANT_BYTES[tag]);
            }
            slot += tag == LONG_TAG || tag == DOUBLE_TAG ? 1 : 0;
        }
    }
}
