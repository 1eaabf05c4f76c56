package io.keylane.launcher.process;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.LocalPaths;
import io.keylane.engine.keyed.ArgumentMask;
import io.keylane.node.StartupException;
import io.keylane.worker.JobCode;
import io.keylane.worker.JobFinder;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Loads jobs into the command's own process, to validate their arguments and to use their serializers. */
public final class Jobs {
    private static final Pattern STACK_FRAME_BOUNDARY = Pattern.compile("\n(?=\t|Caused by: )");
    private static final Pattern STACK_FRAME = Pattern.compile("\t+(at .*|\\.{3} \\d+ more)");

    private Jobs() {}

    /** Returns the absolute entries of Java class paths. As for {@code java}, {@code DIR/*} means the jars in DIR. */
    public static List<String> resolveClassPath(List<String> classPaths) {
        List<String> entries = new ArrayList<>();
        for (String classPath : classPaths) {
            for (String entry : classPath.split(File.pathSeparator, -1)) {
                Path path = Path.of(entry).toAbsolutePath().normalize();
                boolean isWildcard = path.endsWith("*");
                if (!Files.exists(isWildcard ? path.resolveSibling("") : path)) {
                    refuseUri(classPath, entry);
                    throw new StartupException("--class-path entry %s does not exist".formatted(path));
                }
                entries.addAll(isWildcard ? listJars(path.resolveSibling("")) : List.of(path.toString()));
            }
        }
        return entries;
    }

    /** The separator of a class path splits a URI, so that its scheme becomes a {@code missingEntry}. */
    private static void refuseUri(String classPath, String missingEntry) {
        try {
            if (classPath.contains(missingEntry + "://")) {
                LocalPaths.parsePath(missingEntry + "://");
            }
        } catch (IllegalArgumentException exception) {
            throw new StartupException("--class-path: " + exception.getMessage(), exception);
        }
    }

    /**
     * Builds the graph of a job from the resolved {@code classPath}, or else from the distribution's {@code jobs/}.
     *
     * @param showsArguments whether an error may quote the values of {@code arguments}
     */
    public static JobGraph buildGraph(
            String jobName, List<String> arguments, List<String> classPath, boolean showsArguments) {
        return applyToJob(jobName, classPath, job -> {
            try {
                return JobGraph.buildGraph(job, arguments);
            } catch (Throwable exception) {
                var mask = new ArgumentMask(showsArguments ? List.of() : arguments);
                throw new StartupException("Job '%s': %s"
                        .formatted(
                                jobName,
                                describeFailure(exception, mask, job.getClass().getClassLoader())));
            }
        });
    }

    /** A job refuses its arguments with an {@link IllegalArgumentException}, and a connector describes its own failure. A {@link LinkageError} names the missing code. Others need their stack trace. */
    private static String describeFailure(Throwable exception, ArgumentMask mask, ClassLoader jobLoader) {
        if (exception instanceof IllegalArgumentException) {
            return mask.maskDerivedText(String.valueOf(exception.getMessage()), exception, jobLoader);
        }
        if (exception instanceof ConnectorException || exception instanceof ConnectorUnavailableException) {
            return mask.maskValues(String.valueOf(exception.getMessage()));
        }
        if (exception instanceof LinkageError && exception.getMessage() != null) {
            return mask.maskValues(exception.toString());
        }
        StringWriter trace = new StringWriter();
        exception.printStackTrace(new PrintWriter(trace));
        return Arrays.stream(STACK_FRAME_BOUNDARY.split(trace.toString().strip(), -1))
                .map(text ->
                        STACK_FRAME.matcher(text).matches() ? text : mask.maskDerivedText(text, exception, jobLoader))
                .collect(Collectors.joining("\n"));
    }

    /** Refuses a {@code classPath} that lacks the job, with which the version in {@code jobs/} would run. */
    public static void requireJob(String jobName, List<String> classPath) {
        Job job = applyToJob(jobName, classPath, Function.identity());
        if (!hasClass(classPath, job.getClass())) {
            throw new StartupException("--class-path=%s has no job '%s'. The job of that name is in %s"
                    .formatted(String.join(File.pathSeparator, classPath), jobName, JobCode.findEntry(job)));
        }
    }

    /** Returns {@code classPath} followed by {@code storedEntries}, of which it replaces those that are jars of jobs. */
    public static List<String> overlayClassPath(List<String> classPath, List<String> storedEntries) {
        boolean hasJobJar = classPath.stream().anyMatch(Jobs::isJobJar);
        return Stream.concat(classPath.stream(), storedEntries.stream().filter(entry -> !hasJobJar || !isJobJar(entry)))
                .toList();
    }

    private static boolean isJobJar(String entry) {
        return Files.isRegularFile(Path.of(entry)) && JobCode.hasFile(Path.of(entry), JobCode.SERVICE_FILE);
    }

    static boolean hasClass(List<String> classPath, Class<?> type) {
        return classPath.stream().anyMatch(entry -> JobCode.hasFile(Path.of(entry), JobCode.getClassFileName(type)));
    }

    private static <T> T applyToJob(String jobName, List<String> classPath, Function<Job, T> function) {
        // The loader stays, because connectors resolve the class names in their properties when the command opens them.
        Thread.currentThread().setContextClassLoader(createClassLoader(classPath));
        try {
            return function.apply(JobFinder.findJob(jobName));
        } catch (LinkageError error) {
            throw new StartupException("Cannot load job '%s': %s".formatted(jobName, error), error);
        }
    }

    /**
     * Returns a loader with the order of a worker's class path. It stays open, because the graph's serializers load
     * classes until the process ends.
     */
    public static URLClassLoader createClassLoader(List<String> classPath) {
        List<String> entries = appendJobJars(classPath);
        URL[] urls = new URL[entries.size()];
        try {
            for (int index = 0; index < urls.length; index++) {
                urls[index] = Path.of(entries.get(index)).toUri().toURL();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return new URLClassLoader(urls, Jobs.class.getClassLoader());
    }

    /** Returns {@code classPath} and then the installed jobs, as a worker has them. */
    public static List<String> appendJobJars(List<String> classPath) {
        List<String> entries = new ArrayList<>(classPath);
        if (System.getProperty("keylane.home") != null) {
            entries.addAll(Installation.getCurrent().listJobJars());
        }
        return entries;
    }

    static List<String> listJars(Path directory) {
        List<String> jars = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.{jar,JAR}")) {
            files.forEach(file -> jars.add(file.toString()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return jars.stream().sorted().toList();
    }
}
