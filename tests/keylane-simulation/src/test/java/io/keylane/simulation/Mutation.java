package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * A change to the source of one production class. The changed class exists only in a class loader of its own, so
 * production code needs no switch for it.
 *
 * @param className the name after {@code io.keylane.}, whose first part is also the module's
 * @param original text that occurs exactly once in the class
 */
record Mutation(String className, String original, String replacement) {
    private void compileMutant(Path outputDirectory) throws IOException {
        Path sourcePath = Path.of(
                "../../runtime",
                "keylane-" + className.substring(0, className.indexOf('.')).replace("stateclient", "state-client"),
                "src/main/java/io/keylane",
                className.replace('.', '/') + ".java");
        String[] parts = Files.readString(sourcePath).split(Pattern.quote(original), -1);
        assertThat(parts.length - 1)
                .as("occurrences of '%s' in %s; adapt the mutation if the code has changed", original, sourcePath)
                .isOne();
        Path mutantPath =
                Files.writeString(outputDirectory.resolve(sourcePath.getFileName()), String.join(replacement, parts));
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-d", outputDirectory.toString(), mutantPath.toString());
        assertThat(exitCode).as("exit code of the compiler").isZero();
    }

    /** Compiles the changed classes into {@code outputDirectory}, and returns a second copy of the class path with them. */
    static URLClassLoader createClassLoader(List<Mutation> mutations, Path outputDirectory) throws IOException {
        for (Mutation mutation : mutations) {
            mutation.compileMutant(outputDirectory);
        }
        List<URL> classPath = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            classPath.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}
