package io.keylane.worker;

import io.keylane.api.Job;
import io.keylane.node.StartupException;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Finds jobs on the class path. */
public final class JobFinder {
    private JobFinder() {}

    /** @throws StartupException unless exactly one job has {@code name} */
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
        if (matches.size() > 1) {
            throw new StartupException("Several jobs are named '%s': %s"
                    .formatted(
                            name,
                            matches.stream()
                                    .map(job -> job.getClass().getName())
                                    .toList()));
        }
        return matches.get(0);
    }
}
