package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.platform.commons.support.ReflectionSupport;

/** Runs the seeds of a {@link RandomRun} method on mutated production code, until one fails as expected. */
final class MutantRuns {
    private static final int MAX_SEED_COUNT = 1000;

    private MutantRuns() {}

    static void assertViolation(
            String methodName, List<Mutation> mutations, String messagePattern, Path outputDirectory) throws Exception {
        try (URLClassLoader loader = Mutation.createClassLoader(mutations, outputDirectory)) {
            Method runSeed = loader.loadClass(RandomRun.class.getName()).getMethod(methodName, long.class);

            List<Callable<String>> runs = LongStream.range(0, MAX_SEED_COUNT)
                    .<Callable<String>>mapToObj(seed -> () -> {
                        String message = findViolation(runSeed, seed);
                        assertThat(message).matches("(?s)" + messagePattern);
                        return message;
                    })
                    .toList();
            // Unlike a parallel stream, this does not wait for the other running seeds, some of which take many
            // seconds.
            ExecutorService executor =
                    Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
            try {
                assertThatCode(() -> executor.invokeAny(runs))
                        .as("a seed fails with %s", messagePattern)
                        .doesNotThrowAnyException();
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Returns the message of the run's failure, or an empty string. */
    private static String findViolation(Method runSeed, long seed) {
        try {
            runSeed.invoke(null, seed);
            return "";
        } catch (InvocationTargetException exception) {

            return String.valueOf(exception.getCause().getMessage());
        } catch (IllegalAccessException exception) {
            throw new LinkageError("Cannot call " + runSeed, exception);
        }
    }

    /** Random runs need too many seeds to reach the states of these scenarios. */
    static void assertScenarioFails(
            Class<?> testClass,
            String methodName,
            List<Mutation> mutations,
            String promisePattern,
            Path outputDirectory)
            throws Exception {
        try (URLClassLoader loader = Mutation.createClassLoader(mutations, outputDirectory)) {
            Class<?> scenarioClass = loader.loadClass(testClass.getName());
            Object scenario = ReflectionSupport.newInstance(scenarioClass);
            ReflectionSupport.invokeMethod(scenarioClass.getDeclaredMethod("startElasticJob"), scenario);
            assertThatThrownBy(
                            () -> ReflectionSupport.invokeMethod(scenarioClass.getDeclaredMethod(methodName), scenario))
                    .hasMessageMatching("(?s)" + promisePattern + ": .*");
        }
    }
}
