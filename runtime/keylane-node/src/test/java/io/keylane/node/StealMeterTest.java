package io.keylane.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StealMeterTest {
    @Test
    void measuresStolenShareOfDemandSincePreviousCall(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("stat");
        var meter = new StealMeter(file);
        assertThat(meter.takeStolenFraction()).isZero();

        Files.writeString(file, "cpu  9000 0 1000 50000 70 0 0 300 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n");
        meter.takeStolenFraction();
        Files.writeString(file, "cpu  9170 0 1030 50010 70 0 0 490 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n");

        assertThat(meter.takeStolenFraction()).isCloseTo(0.43, within(0.01));
        assertThat(meter.takeStolenFraction()).isZero();
    }
}
