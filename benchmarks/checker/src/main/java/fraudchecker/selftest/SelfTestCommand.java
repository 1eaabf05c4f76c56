package fraudchecker.selftest;

import fraudchecker.kafka.TopicOptions;
import fraudchecker.kafka.Topics;
import fraudchecker.util.Json;
import fraudchecker.util.Tasks;
import fraudchecker.verify.VerifyReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "self-test", description = "Checks that verify passes the model's output and fails each corruption.")
public final class SelfTestCommand implements Callable<Integer> {
    private static final int THREAD_COUNT = 4;

    record SelfTestReport(boolean passed, int scenarioCount, int failedScenarioCount) {}

    @Mixin
    TopicOptions topicOptions;

    @Option(names = "--seed", defaultValue = "1", description = "Selects the corrupted records.")
    long seed;

    @Override
    public Integer call() throws Exception {
        CorruptionScenarios corruptions = new CorruptionScenarios(seed);
        List<Scenario> scenarios = new ArrayList<>(VisibilityScenarios.listScenarios(corruptions));
        scenarios.addAll(corruptions.listScenarios());
        scenarios.addAll(LateEventScenarios.listScenarios());
        scenarios.addAll(SampleScenarios.listScenarios());

        Topics baseTopics = topicOptions.getTopics();
        String prefix = baseTopics.prefix() + "self-test-" + System.currentTimeMillis() + "-";
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            Topics topics = new Topics(baseTopics.bootstrapServers(), prefix + tasks.size() + "-");
            tasks.add(() -> runScenario(scenario, topics));
        }
        int failedCount = Collections.frequency(Tasks.runInParallel(THREAD_COUNT, tasks), false);
        Json.printLine(new SelfTestReport(failedCount == 0, scenarios.size(), failedCount));
        return failedCount == 0 ? 0 : 1;
    }

    private static boolean runScenario(Scenario scenario, Topics topics) throws Exception {
        VerifyReport report;
        try (Fixture fixture = new Fixture(topics)) {
            scenario.script().publishRecords(fixture);
            report = fixture.verifyOutput();
        }
        Map<String, Long> defectCounts = new TreeMap<>();
        report.topics().forEach((topic, topicReport) -> topicReport
                .defects()
                .forEach((defect, count) -> defectCounts.put(topic + " " + defect, count)));
        boolean isExpected = defectCounts.keySet().equals(scenario.expectedDefects())
                && report.passed() == scenario.expectedDefects().isEmpty();
        String outcome =
                scenario.name() + (report.passed() ? ": verify passed" : ": verify failed with " + defectCounts);
        if (isExpected) {
            System.out.println("ok     " + outcome);
        } else {
            String examples = String.join("\n", report.messages());
            System.out.println("not ok " + outcome + ", expected " + scenario.expectedDefects() + "\n" + examples);
        }
        return isExpected;
    }
}
