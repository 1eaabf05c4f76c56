package io.keylane.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessIdentityTest {
    @Test
    void signalsOnlyTheProcessWithTheRecordedStartTime(@TempDir Path directory) throws InterruptedException {
        Process process = DetachedProcess.startProcess(List.of("sleep", "600"), directory.resolve("log"));
        try {
            ProcessIdentity identity = ProcessIdentity.identifyProcess(process.pid());
            var earlierOwnerOfPid = new ProcessIdentity(process.pid(), identity.startTime() + "0");
            assertThat(earlierOwnerOfPid.isAlive()).isFalse();
            earlierOwnerOfPid.killProcess();
            assertThat(identity.isAlive()).isTrue();

            identity.requestExit();
            assertThat(identity.waitForExit(Duration.ofMinutes(1))).isTrue();
            assertThat(process.waitFor()).as("ended by SIGTERM, not SIGKILL").isEqualTo(128 + 15);
        } finally {
            process.destroyForcibly();
        }
    }
}
