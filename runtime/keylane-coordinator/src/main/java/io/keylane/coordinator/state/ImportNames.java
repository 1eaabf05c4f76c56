package io.keylane.coordinator.state;

/** An unfinished import is a job of its own, whose name is derived from that of the job that it will become. */
public final class ImportNames {
    private static final String SUFFIX = " (import)";

    private ImportNames() {}

    public static String toImportName(String jobName) {
        return jobName + SUFFIX;
    }

    public static boolean isImportName(String name) {
        return name.endsWith(SUFFIX);
    }

    /** Returns the job that {@code name} will become, or {@code name} itself if it is not an import's. */
    public static String toJobName(String name) {
        return isImportName(name) ? name.substring(0, name.length() - SUFFIX.length()) : name;
    }
}
