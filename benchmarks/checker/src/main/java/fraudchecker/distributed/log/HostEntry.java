package fraudchecker.distributed.log;

import java.util.Map;

/**
 * What one host used in one second.
 *
 * @param role the purpose of the host, by which the report groups it
 * @param counters the increase of each counter of the machine
 * @param processCpuMs the CPU time of the sampled processes, by name
 */
public record HostEntry(
        String host, String role, long epochSecond, Map<String, Long> counters, Map<String, Long> processCpuMs) {}
