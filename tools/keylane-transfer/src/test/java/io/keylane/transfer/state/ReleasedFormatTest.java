package io.keylane.transfer.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.engine.worker.ReleasedSchemas;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleasedFormatTest {
    @ParameterizedTest
    @CsvSource({"pattern, ordering-sequence", "join, first-extent", "join, second-extent"})
    void readsBuiltInStateToWhichThisReleaseHasAddedField(String operator, String state) {
        JobGraph graph = new JobGraph();
        Duration second = Duration.ofSeconds(1);
        var keyed = TestExports.addSource(graph, "input").keyBy(time -> time, Serializers.LONG, Serializers.LONG);
        keyed.joinWithin(
                "join", keyed, JoinInterval.<Long, Long>create(time -> time, time -> time, second, second), Long::sum);
        keyed.matchPattern(
                "pattern",
                SequencePattern.<Long>builder(second).addSteps(2, time -> true).build(),
                time -> time);
        var released = new StateCatalog(ReleasedSchemas.convertSchemas(StateSchema.describeGraph(graph)));
        int stateId = released.getStateId(operator, state);

        StateFormat format = StateFormat.getCompleteFormat(graph, released, stateId);

        assertThat(format.schema().valueFormat())
                .isNotEqualTo(released.schemas().get(stateId).valueFormat());
    }
}
