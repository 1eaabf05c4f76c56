package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static io.keylane.testing.GraphJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MemorySourceTest {
    @Test
    void emitsUnchangedRecordAtEachReplay() {
        for (int seed = 0; seed < 6; seed++) {
            JobHarness harness = JobHarness.builder(
                            new GraphJob(graph -> graph.readFrom("input", Placeholders.createSource(long[].class))
                                    .map(amount -> amount[0] *= 100)
                                    .writeTo(Placeholders.createSink())))
                    .setSeed(seed)
                    .start();
            long[] record = {5};
            harness.addRecords("input", (Object) record);
            harness.crashAndRestore();

            assertThat(harness.getOutput(Long.class)).containsExactly(500L);
            assertThat(record).containsExactly(5);
        }
    }

    @Test
    void measuresIdleTimeoutOnTheManualClock() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> keyEvents(readEvents(graph, "input")
                                .withEventTime(Event::timeMillis, Duration.ZERO, Duration.ofMillis(500)))
                        .window(Windows.createTumbling(Duration.ofSeconds(1)), Event::timeMillis)
                        .countRecords("count")
                        .map(WindowResult::value)
                        .writeTo(Placeholders.createSink())))
                .setPartitionCount(2)
                .start();
        harness.addRecords("input", new Event("a", 1), new Event("a", 9000));

        harness.advanceProcessingTime(Duration.ofMillis(499));
        assertThat(harness.getOutput(Long.class)).isEmpty();
        harness.advanceProcessingTime(Duration.ofMillis(1));
        assertThat(harness.getOutput(Long.class)).containsExactly(1L);
    }

    @Test
    void refusesRenamedSourceUnlessItsRemovalIsConfirmed() {
        JobHarness refusing = JobHarness.builder(createCopyJob("input", false)).start();
        assertThatThrownBy(() -> refusing.upgradeJob(createCopyJob("renamed", false)))
                .hasMessageContaining("worker.confirmed-removals=input");

        JobHarness harness = JobHarness.builder(createCopyJob("input", false)).start();
        harness.upgradeJob(createCopyJob("renamed", true));
        harness.addRecords("renamed", "record");
        assertThat(harness.getOutput(String.class)).containsExactly("record");
    }

    private static GraphJob createCopyJob(String sourceName, boolean confirmsRemoval) {
        return new GraphJob(graph -> {
            // Any source that is no placeholder stands for a connector.
            graph.readFrom(sourceName, new MemorySource("", 1, new JobErrors(0)))
                    .writeTo(Placeholders.createSink());
            if (confirmsRemoval) {
                graph.confirmRemoval("input");
            }
        });
    }
}
