package fraudchecker;

import com.fasterxml.jackson.annotation.JsonInclude;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.TopicOptions;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.Phase;
import fraudchecker.produce.PhaseProducer;
import fraudchecker.produce.ProduceReport;
import fraudchecker.util.Json;
import fraudchecker.verify.VerifyOptions;
import fraudchecker.verify.VerifyReport;
import fraudchecker.watch.WatchOptions;
import fraudchecker.watch.WatchReport;
import fraudchecker.watch.Watcher;
import fraudchecker.workload.Workload;
import fraudchecker.workload.WorkloadOptions;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description =
                "Against a running job: completes the preload, produces and watches the measured phase, verifies.")
final class RunCommand implements Callable<Integer> {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record RunReport(
            boolean passed,
            @Nullable WatchReport preload,
            @Nullable ProduceReport produce,
            @Nullable WatchReport watch,
            @Nullable VerifyReport verify) {}

    @Mixin
    TopicOptions topicOptions;

    @Mixin
    WorkloadOptions workloadOptions;

    @Mixin
    WatchOptions watchOptions;

    @Mixin
    VerifyOptions verifyOptions;

    @Option(names = "--rate", required = true, description = "Events per second, open loop. 0 is unlimited.")
    long rate;

    @Override
    public Integer call() throws Exception {
        Topics topics = topicOptions.getTopics();
        Workload workload = workloadOptions.loadWorkload();
        PhaseProducer producer = new PhaseProducer(topics, workload, Phase.MEASURED, rate);
        Watcher watcher = watchOptions.createWatcher(topics);

        if (workload.getPreloadEventCount() > 0) {
            WatchReport preloadReport = completePreload(topics, workload);
            if (!preloadReport.complete()) {
                Json.printLine(new RunReport(false, preloadReport, null, null, null));
                return 1;
            }
        }

        System.err.println("measured phase: " + workload.eventCount() + " events");
        FutureTask<Watcher.Result> watchTask = new FutureTask<>(() -> watcher.watchPhase(Phase.MEASURED));
        new Thread(watchTask, "watcher").start();
        ProduceReport produceReport = producer.producePhase();
        Watcher.Result watchResult = watchTask.get();
        watchOptions.writeOutputFiles(watchResult);

        System.err.println("verifying after " + Json.formatValue(watchResult.report()));
        VerifyReport verifyReport =
                verifyOptions.createVerifier(topics, workload).verifyOutput(watchResult.observation());
        verifyReport.messages().forEach(System.out::println);
        boolean passed = watchResult.report().complete() && verifyReport.passed();
        System.out.println(passed ? "PASS" : "FAIL");
        Json.printLine(new RunReport(passed, null, produceReport, watchResult.report(), verifyReport));
        return passed ? 0 : 1;
    }

    /** Produces the preload phase if the input topic is empty, and waits for its scores. */
    private WatchReport completePreload(Topics topics, Workload workload) throws Exception {
        System.err.println("preload phase: " + workload.getPreloadEventCount() + " events");
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            admin.createTopics(workload.partitionCount());
            List<Long> endOffsets = admin.getEndOffsets(topics.getPayments(), IsolationLevel.READ_UNCOMMITTED);
            if (endOffsets.stream().allMatch(offset -> offset == 0)) {
                new PhaseProducer(topics, workload, Phase.PRELOAD, 0).producePhase();
            }
        }
        return watchOptions.createWatcher(topics).watchPhase(Phase.PRELOAD).report();
    }
}
