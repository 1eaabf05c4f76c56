package io.keylane.benchmarks.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** The I/O counters that Linux keeps for a process or thread. */
record IoCounters(long readCallCount, long deviceReadBytes, long writtenBytes) {
    /** The read calls that taking a sample adds. */
    static final long READ_CALLS_PER_SAMPLE =
            -readThreadCounters().readCallCount() + readThreadCounters().readCallCount();

    static IoCounters readThreadCounters() {
        return readCounters(Path.of("/proc/thread-self/io"));
    }

    static IoCounters readProcessCounters() {
        return readCounters(Path.of("/proc/self/io"));
    }

    private static IoCounters readCounters(Path path) {
        Properties counters = new Properties();
        try (var reader = Files.newBufferedReader(path)) {
            counters.load(reader);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new IoCounters(
                Long.parseLong(counters.getProperty("syscr")),
                Long.parseLong(counters.getProperty("read_bytes")),
                Long.parseLong(counters.getProperty("wchar")));
    }
}
