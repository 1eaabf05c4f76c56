package fraudchecker.distributed.load;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.distributed.log.HostEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostSamplerTest {
    @Test
    void reportsTheIncreaseOfEachRunningProcess(@TempDir Path directory) throws IOException {
        ProcessHandle process = ProcessHandle.current();
        Files.writeString(directory.resolve("worker.1.pid"), process.pid() + "\n");
        Files.writeString(directory.resolve("storage.pid"), "");
        HostSampler sampler = new HostSampler("a", "compute", directory);
        assertThat(sampler.takeSample(0).processCpuMs()).isEqualTo(Map.of("worker", 0L));

        Duration end = process.info().totalCpuDuration().orElseThrow().plusMillis(100);
        while (process.info().totalCpuDuration().orElseThrow().compareTo(end) < 0) {
            Thread.onSpinWait();
        }

        HostEntry entry = sampler.takeSample(5);
        assertThat(entry.processCpuMs().get("worker"))
                .isBetween(100L, process.info().totalCpuDuration().orElseThrow().toMillis());
        assertThat(entry.counters()).containsKeys("busy_cpu_ms", "stolen_cpu_ms", "kernel_cpu_ms");
        assertThat(entry.threads().values()).anyMatch(time -> time.runMs() > 0);
    }
}
