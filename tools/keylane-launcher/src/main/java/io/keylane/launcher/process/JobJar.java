package io.keylane.launcher.process;

import io.keylane.api.Job;
import io.keylane.node.StartupException;
import io.keylane.worker.JobCode;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A user's jar or directory of classes. It is the first entry of {@code classPath}. */
public record JobJar(List<String> classPath) {
    public static JobJar openJar(Path jar, List<String> libraries) {
        if (!Files.exists(jar)) {
            throw new StartupException("The job's jar %s does not exist".formatted(jar));
        }
        return new JobJar(
                Stream.concat(Stream.of(jar.toAbsolutePath().normalize().toString()), libraries.stream())
                        .toList());
    }

    /** Returns {@code requestedName}, or the name of the jar's only job if it is null. */
    public String selectJobName(@Nullable String requestedName) {
        List<String> names = listJobNames();
        if (names.isEmpty()) {
            throw new StartupException("%s has no job. It must be a jar that names the job's class in %s."
                    .formatted(classPath.get(0), JobCode.SERVICE_FILE));
        } else if (requestedName == null ? names.size() > 1 : !names.contains(requestedName)) {
            throw new StartupException("--job must be one of the jobs of %s: %s".formatted(classPath.get(0), names));
        }
        return requestedName == null ? names.get(0) : requestedName;
    }

    /** The jobs of the distribution are left out, unless the jar has the same class. */
    private List<String> listJobNames() {
        try (URLClassLoader loader = Jobs.createClassLoader(classPath)) {
            return ServiceLoader.load(Job.class, loader).stream()
                    .filter(provider -> Jobs.hasClass(classPath, provider.type()))
                    .map(provider -> provider.get().getName())
                    .sorted()
                    .toList();
        } catch (ServiceConfigurationError | LinkageError | IOException error) {
            throw new StartupException(
                    "Cannot load the jobs of %s: %s%s"
                            .formatted(
                                    classPath.get(0),
                                    error.getMessage(),
                                    error.getCause() == null ? "" : ": " + error.getCause()),
                    error);
        }
    }
}
