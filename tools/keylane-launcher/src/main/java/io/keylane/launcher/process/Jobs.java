package io.keylane.launcher.process;

import io.keylane.api.JobGraph;
import io.keylane.node.StartupException;
import io.keylane.worker.JobFinder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Loads jobs into the command's own process, to validate their arguments and to use their serializers. */
public final class Jobs {
    private Jobs() {}

    /** Returns the absolute entries of Java class paths. As for {@code java}, {@code DIR/*} means the jars in DIR. */
    public static List<String> resolveClassPath(List<String> classPaths) {
        List<String> entries = new ArrayList<>();
        for (String classPath : classPaths) {
            for (String entry : classPath.split(File.pathSeparator, -1)) {
                Path path = Path.of(entry).toAbsolutePath().normalize();
                boolean isWildcard = path.endsWith("*");
                if (!Files.exists(isWildcard ? path.resolveSibling("") : path)) {
                    throw new StartupException("--class-path entry %s does not exist".formatted(path));
                }
                entries.addAll(isWildcard ? listJars(path.resolveSibling("")) : List.of(path.toString()));
            }
        }
        return entries;
    }

    /** Builds the graph of a job from the distribution's {@code jobs/} or from the resolved {@code classPath}. */
    public static JobGraph buildGraph(String jobName, List<String> arguments, List<String> classPath) {
        Thread thread = Thread.currentThread();
        ClassLoader previousLoader = thread.getContextClassLoader();
        thread.setContextClassLoader(createClassLoader(classPath));
        try {
            return JobGraph.buildGraph(JobFinder.findJob(jobName), arguments);
        } catch (IllegalArgumentException exception) {
            throw new StartupException("Job '%s': %s".formatted(jobName, exception.getMessage()), exception);
        } catch (LinkageError error) {
            throw new StartupException("Cannot load job '%s': %s".formatted(jobName, error), error);
        } finally {
            thread.setContextClassLoader(previousLoader);
        }
    }

    /** The loader stays open, because the graph's serializers load classes until the process ends. */
    public static URLClassLoader createClassLoader(List<String> classPath) {
        URL[] urls = new URL[classPath.size()];
        try {
            for (int index = 0; index < urls.length; index++) {
                urls[index] = Path.of(classPath.get(index)).toUri().toURL();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return new URLClassLoader(urls, Jobs.class.getClassLoader());
    }

    private static List<String> listJars(Path directory) {
        List<String> jars = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.{jar,JAR}")) {
            files.forEach(file -> jars.add(file.toString()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return jars.stream().sorted().toList();
    }
}
