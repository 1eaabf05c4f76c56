package io.keylane.coordinator.admin;

/**
 * The recent load of one task.
 *
 * @param recordsPerSecond the records of its keyed operators
 * @param busyFraction the share of the time in which its thread ran
 */
public record TaskStatus(int task, String worker, long recordsPerSecond, double busyFraction) {}
