package fraudchecker.distributed.log;

import java.util.Map;

/**
 * What one host used in one second.
 *
 * @param role the purpose of the host, by which the report groups it
 * @param counters the increase of each counter of the machine
 * @param processCpuMs the CPU time of the sampled processes, by name
 * @param threads the time of their threads since the last entry that has it, by name
 */
public record HostEntry(
        String host,
        String role,
        long epochSecond,
        Map<String, Long> counters,
        Map<String, Long> processCpuMs,
        Map<String, ThreadTime> threads) {
    /** {@code runQueueMs} is the wait for a core. */
    public record ThreadTime(long runMs, long runQueueMs) {
        public ThreadTime addTime(ThreadTime other) {
            return new ThreadTime(runMs + other.runMs, runQueueMs + other.runQueueMs);
        }
    }
}
