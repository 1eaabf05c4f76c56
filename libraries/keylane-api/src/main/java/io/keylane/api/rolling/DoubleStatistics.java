package io.keylane.api.rolling;

/** Like {@link LongStatistics}, for floating-point numbers. */
public record DoubleStatistics(long count, double sum, double min, double max, double mean, double variance) {}
