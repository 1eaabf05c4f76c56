package io.keylane.transfer.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.admin.ProgressReporter;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressReporterTest {
    @Test
    void printsOneLineEveryTwoSeconds() {
        var nanos = new AtomicLong();
        var output = new ByteArrayOutputStream();
        var progress = new ProgressReporter("Erasing", nanos::get, new PrintStream(output, true, UTF_8));

        for (int second = 1; second <= 5; second++) {
            nanos.set(TimeUnit.SECONDS.toNanos(second));
            progress.recordFraction(second / 8.0);
        }

        assertThat(output.toString(UTF_8).lines()).containsExactly("Erasing: 25%", "Erasing: 50%");
    }
}
