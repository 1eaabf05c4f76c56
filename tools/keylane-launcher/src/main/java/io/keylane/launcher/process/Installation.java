package io.keylane.launcher.process;

import io.keylane.node.StartupException;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The directory of a distribution, and the command lines of the programs in it. */
public record Installation(Path homeDirectory) {
    /** Returns the distribution whose {@code bin/keylane} started this process. */
    public static Installation getCurrent() {
        String home = System.getProperty("keylane.home");
        if (home == null) {
            throw new StartupException("The system property keylane.home is not set; run bin/keylane");
        }
        return new Installation(Path.of(home));
    }

    /** Returns the command line of a node. Only a worker has {@code jobClassPath}, and after it {@code jobs/}. */
    public List<String> createNodeCommand(
            NodeConfiguration node, int localNodeCount, List<String> jvmOptions, List<String> jobClassPath) {
        List<String> classPath = new ArrayList<>(List.of(getJars("lib")));
        if (node.role() == Role.WORKER) {
            classPath.addAll(jobClassPath);
            classPath.addAll(listJobJars());
        }
        List<String> command = createJavaCommand(JvmOptions.selectOptions(node, localNodeCount, jvmOptions), classPath);
        command.add("-Dkeylane.home=" + homeDirectory);
        command.add(NodeMain.class.getName());
        command.addAll(NodeMain.formatArguments(node));
        return command;
    }

    /** Returns the command line of the fraud job's checker, which also contains a Kafka broker. */
    public List<String> createCheckerCommand(List<String> jvmOptions, List<String> arguments) {
        List<String> command = createJavaCommand(jvmOptions, List.of(getJars("checker/lib")));
        command.add("fraudchecker.Main");
        command.addAll(arguments);
        return command;
    }

    public Path getWorkloadFile(String workloadName) {
        return homeDirectory.resolve("checker/workloads").resolve(workloadName + ".properties");
    }

    /** Returns the jars in {@code jobs/}, in the same order on each machine. */
    List<String> listJobJars() {
        Path directory = homeDirectory.resolve("jobs");
        return Files.isDirectory(directory) ? Jobs.listJars(directory) : List.of();
    }

    private String getJars(String directoryName) {
        return homeDirectory.resolve(directoryName).resolve("*").toString();
    }

    private static List<String> createJavaCommand(List<String> jvmOptions, List<String> classPath) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmOptions.getCommonOptions());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath)));
        return command;
    }
}
