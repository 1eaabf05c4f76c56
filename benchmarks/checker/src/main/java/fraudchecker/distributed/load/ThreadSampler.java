package fraudchecker.distributed.load;

import fraudchecker.distributed.log.HostEntry.ThreadTime;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Samples the kernel's scheduler statistics of the threads of some processes. Not thread-safe. */
final class ThreadSampler {
    private static final long NANOS_PER_MS = 1_000_000;

    private Map<Path, ThreadTime> lastTotals = Map.of();

    /** Returns the increase since the previous call, by thread name without its numbers. A new thread starts at its present value. */
    Map<String, ThreadTime> takeSample(Collection<ProcessHandle> processes) {
        Map<Path, ThreadTime> totals = new HashMap<>();
        Map<String, ThreadTime> increases = new TreeMap<>();
        for (ProcessHandle process : processes) {
            try (var directories = Files.newDirectoryStream(Path.of("/proc/" + process.pid(), "task"))) {
                directories.forEach(directory -> addThread(directory, totals, increases));
            } catch (IOException | DirectoryIteratorException exception) {
                // The process has ended.
            }
        }
        lastTotals = totals;
        return increases;
    }

    private void addThread(Path directory, Map<Path, ThreadTime> totals, Map<String, ThreadTime> increases) {
        try {
            String[] columns = Files.readString(directory.resolve("schedstat")).split(" ", -1);
            var total = new ThreadTime(
                    Long.parseLong(columns[0]) / NANOS_PER_MS, Long.parseLong(columns[1]) / NANOS_PER_MS);
            totals.put(directory, total);
            ThreadTime last = lastTotals.getOrDefault(directory, total);
            if (total.runMs() > last.runMs()) {
                // The kernel truncates a name, possibly within a character.
                String name = Files.readString(directory.resolve("comm"), StandardCharsets.ISO_8859_1)
                        .strip()
                        .replaceAll("[-#@ ]*(?<!^[CG])\\d+|[-#@ |]+$", "");
                increases.merge(
                        name,
                        new ThreadTime(total.runMs() - last.runMs(), total.runQueueMs() - last.runQueueMs()),
                        ThreadTime::addTime);
            }
        } catch (IOException exception) {
            // The thread has ended.
        }
    }
}
