package io.keylane.benchmarks.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** The I/O counters that Linux keeps for a process or thread. */
record IoCounters(long deviceReadBytes, long writtenBytes) {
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
                Long.parseLong(counters.getProperty("read_bytes")), Long.parseLong(counters.getProperty("wchar")));
    }
}
