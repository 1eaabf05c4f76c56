package io.keylane.api.rolling;

/** The statistics of integers. {@code variance} is that of the population. If {@code count} is 0, so are all components. */
public record LongStatistics(long count, long sum, long min, long max, double mean, double variance) {}
