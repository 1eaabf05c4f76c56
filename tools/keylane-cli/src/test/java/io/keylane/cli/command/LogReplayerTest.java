package io.keylane.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.keylane.coordinator.admin.StatusResponse;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogReplayerTest {
    @ParameterizedTest(name = "jobState={0}, taskCount={1}")
    @CsvSource({"STARTING, 0, true", "STARTING, 1, false", "STOPPING, 1, false", "STOPPED, 1, true"})
    void waitsForStopOnlyWhileCommandHasAttempt(String jobState, int taskCount, boolean expectedResult)
            throws IOException {
        String json = "{\"jobState\":\"%s\",\"workers\":[{\"name\":\"tool-1\",\"isAlive\":true,\"taskCount\":%d}]}"
                .formatted(jobState, taskCount);

        assertThat(LogReplayer.hasReplayAttemptEnded(new ObjectMapper().readValue(json, StatusResponse.class)))
                .isEqualTo(expectedResult);
    }
}
