package io.keylane.worker;

import io.keylane.api.Job;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Finds jobs on the class path. */
public final class JobFinder {
    private JobFinder() {}

    /**
     * Returns the job of the first class path entry that has one named {@code name}.
     *
     * @throws StartupException if there is none, or if the order of the class path does not select one version
     */
    public static Job findJob(String name) {
        List<Job> jobs = new ArrayList<>();
        try {
            ServiceLoader.load(Job.class).forEach(jobs::add);
        } catch (ServiceConfigurationError error) {
            throw new StartupException("Cannot load the jobs on the class path: " + error.getMessage(), error);
        }
        List<Job> matches =
                jobs.stream().filter(job -> job.getName().equals(name)).toList();
        if (matches.isEmpty()) {
            throw new StartupException(
                    "No job is named '%s'. The class path has the jobs %s; a jar lists its jobs in META-INF/services/%s."
                            .formatted(
                                    name,
                                    jobs.stream().map(Job::getName).sorted().toList(),
                                    Job.class.getName()));
        }
        Job job = matches.get(0);
        Path entry = JobCode.findEntry(job);
        for (Job other : matches.subList(1, matches.size())) {
            Path otherEntry = JobCode.findEntry(other);
            if (otherEntry.equals(entry) || areJarsOfOneDirectory(entry, otherEntry)) {
                throw new StartupException("Several jobs are named '%s': %s in %s, and %s in %s"
                        .formatted(
                                name,
                                job.getClass().getName(),
                                entry,
                                other.getClass().getName(),
                                otherEntry));
            }
        }
        for (Path otherEntry : listJarsWithClass(job)) {
            if (areJarsOfOneDirectory(entry, otherEntry) && JobCode.haveConflictingClass(entry, otherEntry)) {
                throw new StartupException(
                        "%s and %s have different versions of job '%s'. Keep only one of them on the class path"
                                .formatted(entry, otherEntry, name));
            }
        }
        return job;
    }

    /** Such jars come from {@code jobs/} or a wildcard, so their order expresses no choice. */
    private static boolean areJarsOfOneDirectory(Path first, Path second) {
        return Files.isRegularFile(first)
                && Files.isRegularFile(second)
                && Objects.equals(first.getParent(), second.getParent());
    }

    private static List<Path> listJarsWithClass(Job job) {
        List<Path> jars = new ArrayList<>();
        try {
            for (URL copy : Collections.list(
                    job.getClass().getClassLoader().getResources(JobCode.getClassFileName(job.getClass())))) {
                if (copy.openConnection() instanceof JarURLConnection jar) {
                    jars.add(Path.of(jar.getJarFileURL().toURI()).toRealPath());
                }
            }
        } catch (IOException | URISyntaxException exception) {
            throw new StartupException("Cannot read the class path: " + exception, exception);
        }
        return jars;
    }
}
