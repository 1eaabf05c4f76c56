package fraudchecker.selftest;

import java.util.Set;

/**
 * One self-test case.
 *
 * @param expectedDefects entries of the form "TOPIC DEFECT"; verify must report exactly these, and pass if empty
 */
record Scenario(String name, Set<String> expectedDefects, Script script) {
    /** Publishes input and output through {@code fixture}, which is verified afterwards. */
    @FunctionalInterface
    interface Script {
        void publishRecords(Fixture fixture) throws Exception;
    }
}
