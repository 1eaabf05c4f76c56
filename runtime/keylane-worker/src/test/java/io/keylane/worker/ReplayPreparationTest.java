package io.keylane.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.protocol.SourcePosition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplayPreparationTest {
    /** Has a source for each argument, as for the matches of a topic pattern. The discovery of each source fails. */
    private static final class PatternJob implements Job {
        @Override
        public String getName() {
            return "pattern";
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            Stream.concat(arguments.stream(), graph.listMissingSources("").stream())
                    .filter(name -> !graph.isSourcePostponed(name))
                    .forEach(name -> graph.readFrom(name, EmptyInputJob.createSource(name)));
        }
    }

    @Test
    void hasSourcesOfLastWorkersWithoutReachingTheirInput() {
        List<SourcePosition> positions = List.of(
                createPosition("read"),
                createPosition("deleted"),
                createPosition("removed").withRemoval(true));

        PreparedJob job = PreparedJob.prepareReplay(new PatternJob(), List.of("new", "read", "removed"), positions);

        assertThat(job.discoveryGraph().listSourceNames()).containsExactly("read", "deleted");
        assertThat(job.startPositions()).isEqualTo(positions.subList(0, 2));
    }

    private static SourcePosition createPosition(String source) {
        return new SourcePosition(source, 0, "topic-id", 50, Long.MIN_VALUE);
    }
}
